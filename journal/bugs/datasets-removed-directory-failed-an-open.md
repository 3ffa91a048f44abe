# An open failed if another job removed its directory in the input

Status: fixed.

**How it showed.** An independent tester (a model) found it. `plasmid run` exited with 125 and "No such file or directory", for a temporary directory that its command never wanted.

**Cause.** An entry that had gone counted as a change only at its `stat`, and as an error when it was opened or listed a moment later.

**Fix.** It is a change at each of those steps, so the scan is repeated.

**Test.** `test_a_directory_that_goes_during_a_scan_fails_no_open`.

**Cost.** None.
