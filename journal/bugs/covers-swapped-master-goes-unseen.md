# An input that was replaced and put back failed no run

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** During a run, an input was renamed aside, replaced, and put back. The command read both versions, and its output was saved with status 0 (10f). A directory above the input did the same.

**Cause.** The rename takes the mount away from that name. The check forgave the changed ctime, since the bytes matched again, and it did not look at the directories above a mount.

**Fix.** A file, or any directory on the way to it, counts as changed if only its ctime is new and its parent was written at that time or later. A changed count of links still excuses a file.

**Test.** `test_a_run_that_read_a_replaced_master_fails`, `test_a_directory_that_was_away_for_a_while_fails_the_check_too`.

**Cost.** A `chmod` to the same mode, or a hard link that comes and goes between two checks, fails the run if an entry is also made beside that file.

**What it cannot see.** A directory that is put back and then gets a new entry before the next check has the times of one that only got the entry. Its command has read just what it would have read without Plasmid.

**Not built.** inotify reports a rename exactly, but only one on this machine. A user has 128 instances, which one machine's jobs would use up.
