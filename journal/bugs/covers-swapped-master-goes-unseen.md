# An input that was replaced and put back failed no run

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** During a run, an input was renamed aside, replaced, and put back. The command read both versions, and its output was saved with status 0 (10f). A directory above the input did the same.

**Cause.** The rename takes the mount away from that name. The check forgave the changed ctime, since the bytes matched again, and it did not look at the directories above a mount.

**Fix.** A cover has fanotify report a rename of any covered file, or of a directory on the way to one. A file that has a new ctime and has lost its mount counts too, which is how another machine's rename shows once the command has looked.
Where there is no fanotify, an entry counts if only its ctime is new, and its parent was written within 20 ms of that.

**Test.** `test_a_run_that_read_a_replaced_master_fails`, `test_a_directory_that_was_away_for_a_while_fails_the_check_too`. Renames on another machine have no test.

**Cost.** A mark for each mount. A master that is replaced by an equal file now fails the run.

**What failed.** The first fix, bbbee23c, went by the times alone, and took any later write to the parent for proof. An independent tester (a model) showed that a nightly `chmod -R` then failed running jobs: `test_a_new_ctime_in_a_busy_directory_is_no_rename`.
The second, b9d210cb, failed a run when another job staged the input with `ln -f`, since fanotify reports the rename of any hard link. A file's rename now counts only if its parent was written then or later: `test_another_name_of_an_input_may_be_renamed`.

**Not built.** inotify would do as well, but a user has 128 instances, which one machine's jobs would take from other programs.
