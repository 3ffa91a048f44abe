# `plasmid run` saved an old output that a script in its pipe was about to replace

Status: fixed.

**How it showed.** It was what remained of [a wider bug](commands-run-saved-what-a-pipe-still-wrote.md), which an independent tester (a model) found. In `timeout 1h plasmid run -o OUT=out -- tool | finish.sh`, the script opens `out` only once its input ends, which is after the run.
An earlier `out` was saved with status 0.

**Cause.** A stage counted as a possible writer only if the run could end its input.

**Fix.** An output that the command has not touched, or a directory that a stage names, is refused while any stage lives. Plain filters such as `tee` and `grep` do not count, since they open no file once they read.

**Test.** `test_an_output_that_a_script_opens_only_after_the_run_is_refused`, `test_an_output_that_is_up_to_date_is_saved_beside_a_log`.

**Cost.** `make` with nothing to do fails with 125 if its log is piped into a script.

**What failed.** To wait for the stage (00c7ef5a) cannot help, since `timeout` holds the pipe. We had also written that nothing tells such a script from `tee log`. The name of its program does.
The first version of this fix took `awk -v sample=s1` for a writer of `s1`, as a second tester (a model) showed.
