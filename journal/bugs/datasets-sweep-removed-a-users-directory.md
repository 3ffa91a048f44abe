# A sweep removed a user's directory for its name

Status: fixed.

**How it showed.** An independent tester (a model) found it. A user staged files in `/dev/shm/plasmid-datasets-staging`, and the put that was to save them removed them.

**Cause.** Any unlocked directory of the user's with that prefix passed for a dead node's. `plasmid-files-` with 16 digits in `$TMPDIR` did likewise.

**Fix.** The name of a node's directory ends with a digest of its own inode, and that of a private copy has a digest of its number. A sweep checks those. A marker file would not do, since cleaners remove files.

**Test.** `test_a_sweep_removes_no_directory_for_its_name_alone`.

**Cost.** What killed nodes of earlier versions have left is not swept.
