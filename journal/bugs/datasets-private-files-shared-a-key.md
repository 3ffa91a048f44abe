# A job was given the file of another job's private filesystem

Status: fixed.
Reproducer: `datasets_private_files_of_two_jobs_share_a_key`

**How it showed.** Tasks that each wrote `sample.txt` in a tmpfs of their own, in the same tick, read one another's samples.

**Cause.** The key had nothing that tells filesystems apart.

**Fix.** The key has a name for each file's filesystem: the type and source of a known network filesystem, and otherwise the boot, the device and the
filesystem's id. Images and FUSE add the mount's id.

**Test.** `test_files_at_one_path_of_two_private_filesystems_are_told_apart`.

**Cost.** A shared filesystem of a type that is not in the list is read once on each machine, and one that is mounted under two spellings once for
each.

**Review.** An independent review read how filesystems are named, and found nothing. It had no network filesystem to try.
