# `plasmid run ... | gzip >out.gz` saved a cut-off output

Status: fixed.

**How it showed.** An independent tester (a model) found it. The dataset lacked the file's end every time, with status 0.

**Cause.** `plasmid run` kept the pipe open while it saved, so the next stage could not finish first.

**Fix.** The run finds the later stages of its pipes in `/proc`, and refuses an output that one of them has open or names after `-o`, before the command starts. Afterwards it refuses one that any outsider has open.
It also closes its pipes and gives the stages 3 s. An output that changes meanwhile is refused, and so is one that the command never wrote, if a stage is still running. Files that the run's own callers have open are exempt, as with `>FILE`.

**Test.** `test_an_output_that_a_later_stage_writes_is_refused`, `test_a_process_that_writes_no_output_any_more_holds_up_nothing`.

**Cost.** Up to three looks at all descriptors on the machine for a run with outputs. `| tee out/log` inside an output is refused. Other users' processes are seen only by root. [A script that opens an output only after the run](commands-run-misses-a-late-writer.md) was dealt with later.

**What failed.** The first fix (00c7ef5a) waited for the stages and then saved. An independent tester (a model) showed that it saved the file of a `gzip` that had failed, since only a parent learns a status, and that it hung beside a stage that waited for the names.
It also took any argument with an output's last name for that output.
