# `plasmid run` left an output that a drain had moved before its node restarted

Status: fixed.

**How it showed.** An independent tester of operations found it. The node was drained and restarted between two outputs. The run exited with 125, and the first output stayed on another node, against promise 10g.

**Cause.** The run [waited for its node to come back](commands-restart-between-outputs.md) only with `--copies`, since it took a single copy to have died with the node.

**Fix.** It always waits.

**Test.** `test_an_output_that_a_drain_has_moved_is_freed_after_a_restart`.

**Cost.** A run whose node dies for good between two outputs fails 20 s later, with one copy too.
