# A restart of the node between two outputs of `plasmid run` left the first saved

Status: fixed.

**How it showed.** By an independent review. With `--copies 2`, the node was restarted while the second output was being put. The run exited with 125, but the first output stayed on the other node.

**Cause.** The run freed its earlier outputs through the connection that had just ended.

**Fix.** It waits up to 20 s for the node to come back, and frees them through a new connection. [If the node stays away](commands-dead-node-leaves-earlier-outputs.md), the run can only name them.

**Test.** `test_a_restart_of_the_node_between_two_outputs_leaves_neither`.

**Cost.** Such a run fails up to 20 s later.

**Review.** An independent review killed the node for good, which has [an entry of its own](commands-dead-node-leaves-earlier-outputs.md).
