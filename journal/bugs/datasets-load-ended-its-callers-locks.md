# Loading a dataset ended its caller's locks, and SQLite lost a commit

Status: fixed.

**How it showed.** An independent tester (a model) found it. A driver had a database open in a directory that it then covered. Of three rows that were committed afterwards, one was gone.

**Cause.** Closing any descriptor of a file ends all the `fcntl` locks that the process has on it. Scans, loads and the final check opened master copies in the caller's process.

**Fix.** All of those run on a thread with a table of descriptors of its own. If there can be no such thread, a caller that has such locks gets an error.

**Test.** `test_a_caller_keeps_its_locks_on_the_files_that_it_loads`.

**Cost.** One thread is started for each scan, load and check.
