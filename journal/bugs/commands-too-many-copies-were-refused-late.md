# `plasmid run` refused too many `--copies` only after its command had run

Status: fixed.

**How it showed.** An independent tester of the commands saw it. With `--copies 5` in a cluster of three, the command ran to its end, and the run then exited with 125.

**Cause.** Only the put of the first output compared the number with `--peers`.

**Fix.** A run that has outputs compares them before it opens its inputs.

**Test.** `test_too_many_copies_are_refused_before_the_command_runs`.

**Cost.** A run can no longer count on `--peers` growing while its command runs.
