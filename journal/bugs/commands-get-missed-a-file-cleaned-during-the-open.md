# `plasmid get` and `plasmid run` missed a file that was removed, or took in one that was added, during the open

Status: fixed.

**How it showed.** An independent tester of operations found it. A cleaner removed one of 10,000 files after the node's check had passed it. `get` wrote the other 9,999 and exited with 0. A tester of [the fix for added files](datasets-opens-gave-a-running-jobs-files.md) found that `get` still copied a file that was added during that check, and that one in six parallel jobs that each added an index failed before its command began.

**Cause.** The commands took their first listing for the dataset. That fix had them distrust it if a directory's time was new, but a cleaner or the node can restore the time. And of several jobs that shared a new tree, all but the quickest had to open again, which they did only five times.

**Fix.** The node tells how many entries the dataset has, and a digest of their paths. The commands leave writable entries out of their listing, and open again unless that gives exactly those. After five opens with too many, as when other jobs keep adding read-only files, `run` goes on and `get` fails.

**Test.** `test_a_get_has_a_file_that_was_cleaned_away_just_after_the_open`, `test_jobs_that_keep_adding_files_fail_no_command_and_spoil_no_copy`.

**Cost.** `DatasetOpened` has 16 bytes more.

**Wrong guesses.** The count alone. An independent tester showed that it missed a file that root had renamed.

**Review.** An independent tester attacked the count, as above. The digest has had only that tester's script.
