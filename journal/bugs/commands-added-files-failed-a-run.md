# `plasmid run` failed a good command because of files that were not its input's

Status: fixed.

**How it showed.** By an independent review. One job, as root, had a temporary file beside its input, and removed it while a second job ran. The second exited with 125 and saved nothing. So did a job whose container had added a directory that the run could not read.

**Cause.** [The look for removed files](commands-half-cleaned-input.md) counted all that was in the tree at the start, and walked the whole tree again at the end.

**Fix.** It notes only read-only entries, as all of a dataset's are right after an open, and at the end looks only at those.

**Test.** `test_a_command_succeeds_though_another_job_removes_its_own_file`, `test_a_command_succeeds_though_it_adds_a_directory_that_the_run_cannot_read`.

**Cost.** Two `lstat` for each entry. Another job's temporary file still counts if it is read-only.

**Review.** Beside a job that made and removed a file 100 times a second, an independent review saw 4 of 200 first walks fail. To pass over a file that has gone would hide a cleaner, so `run` now opens the input again, up to five times in all.
`test_a_command_succeeds_though_another_job_adds_a_file_as_it_starts` shows it.

A second review found that `plasmid get` failed likewise, in its first walk or while it copied. It now opens again as `run` does, and its copy passes over what has gone, since the check at the end knows whether that was the dataset's.
Since then, [an open leaves out other jobs' files](datasets-opens-gave-a-running-jobs-files.md), and `get` copies only what it first listed.
`test_a_get_leaves_out_what_another_job_adds_as_it_starts` shows that.
