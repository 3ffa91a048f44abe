# The rename of another hard link to an input failed a run

Status: fixed.

**Who found it.** It was a model's lead, and a test showed it.

**How it showed.** Another job linked to a covered file and renamed that link. If anything then wrote in the input's directory, the run ended with 125, though the input had never moved.

**Cause.** [The watch for renames](covers-swapped-master-goes-unseen.md) was on the file, so it could not tell which name had moved. It guessed from the directory's ctime.

**Fix.** The file's directory is watched too, and its events name the entry. It takes an event of each kind. To read an event removes it, so a cover keeps what it has heard in a page that forked children share.

**Test.** `test_a_new_ctime_in_a_busy_directory_is_no_rename`, `test_a_rename_fails_the_check_though_a_forked_child_has_heard_of_it`.

**Cost.** The kernel queues the other renames in those directories until the next check. The old guess still decides if that queue overflows, if the directory cannot be read, or if a namesake of a covered file has been renamed in a watched directory too.

**What failed.** The first fix, ba439809, watched only the directories. An independent tester (a model) showed that the rename of a namesake then counted.
