# `plasmid run --copies` leaves its earlier outputs if its node dies for good

Status: fixed.

**How it showed.** By an independent review. With `--copies 2`, the node was killed while the second output was being put. The run exited with 125, and the first output stayed on the other node, against promise 10g.

**Cause.** Each output was a put of its own, which was final once it had given its name. A run can free it only through its own node, and [waits 20 s for that](commands-restart-between-outputs.md).

**Fix.** A dataset's put is now [a put into a job](../one-durability-protocol.md): a seal on the caller's node, and then a request for the further copies. So a run seals all its outputs, and has them copied and committed by one request.
What remains is [the last round trip](datasets-put-whose-node-dies-at-its-end.md), and an output that a drain has moved away before the node dies.

**Test.** `test_a_node_that_dies_for_good_between_two_outputs_leaves_neither`.

**Cost.** No output's further copies begin until the last output has been read.
