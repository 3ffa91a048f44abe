# `plasmid run ... | gzip >out.gz` saved a cut-off output

Status: fixed.

**How it showed.** An independent tester (a model) found it. The dataset lacked the file's end every time, with status 0.

**Cause.** `plasmid run` kept the pipe open while it saved, so the next stage could not finish first.

**Fix.** It closes its standard output, and waits for the later stages, which it finds in `/proc`. A stage whose pipe another process holds cannot end. If that stage names an output, or any process has an output open for writing, the run fails. Files that the run's own callers have open are exempt, as with `>FILE`.

**Test.** `test_an_output_is_saved_once_the_later_stages_of_its_pipe_have_ended`, `test_an_output_is_refused_if_its_pipe_cannot_end_before_the_run`, `test_a_process_that_writes_no_output_any_more_holds_up_nothing`.

**Cost.** A look at all descriptors on the machine before each saving. `| less` delays the saving until it is left. `2>&1 | tee out/log` inside an output is now refused. Other users' processes are seen only by root.

**What failed.** Looking for open files alone misses `samtools sort -o`, which opens its output last. And looking for the stages after closing the pipe lost the third stage, since the second had ended by then.
