# The check of a cover passed after changes that tools can see

Status: fixed.

**How it showed.** An independent tester (a model) found three cases. `make` missed a `touch`. A file that was added to an input of over 4,096 files was not listed. And `cover.run` returned the status 1 of a `grep` that had read old bytes.

**Cause.** The check compared only bytes, skipped directories, and counted only after a status of 0.

**Fix.** It compares times of modification, modes, owners, attributes, and the entries of directories that are covered whole. It follows every program, and its failure replaces any status. A change that has once been seen fails every later check.

**Test.** `test_a_command_fails_if_a_covered_file_has_changed_under_it`, `test_a_file_that_is_added_is_seen_or_fails_the_program`, `test_an_answer_of_no_is_checked_too`.

**Cost.** A `touch` of a covered file, or a temporary file in a directory that is covered whole, now fails the jobs that are using it. A new hard link still does not.

**Wrong guesses.** We had written that a `touch` changes "no result", and that an added file "might as well have been added afterwards".
