# `plasmid run` saves an old output that a script in its pipe is about to replace

Status: open.

**How it shows.** It is what remains of [a wider bug](commands-run-saved-what-a-pipe-still-wrote.md), which an independent tester (a model) found. In `timeout 1h plasmid run -o OUT=out -- tool | finish.sh`, the script opens `out` only once its input ends, which is after the run.
If an earlier `out` is there, that is saved with status 0.

**Cause.** Until the run has ended, nothing tells such a script from `tee log`.

**What was tried.** To wait for the stage was built (00c7ef5a), and cannot help, since `timeout` holds the pipe. To refuse every output that the command has not touched would, but that also fails `make` with nothing to do in any script whose log is a pipe. It was not built.

**Test.** `test_an_output_that_a_script_opens_only_after_the_run_is_refused`, expected to fail.
