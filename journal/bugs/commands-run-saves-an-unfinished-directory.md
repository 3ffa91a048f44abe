# `plasmid run` saves a directory that a later stage of its pipe has yet to fill

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** In `plasmid run -o OUT=results -- tool | sorter results`, the tool writes a log in `results`, and the sorter takes over 3 s to open its file. The run saves the sorter's old file, with status 0 (10g).

**Cause.** Since 7d94eefe a stage that names an output, or outlives the wait, counts only if the command has not touched that output.

**Fix.** A stage that both names an output and outlives the wait is refused. To refuse each stage that names one had failed runs whose log filter only named a sample.

**Cost.** A harmless stage that does both fails the run.

**Test.** `test_an_output_that_a_later_stage_names_is_refused_or_whole`.
