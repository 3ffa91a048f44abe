# While a member is down, a job can outlast the restart of its creator's node

Status: fixed.

**How it showed.** It is the price of [not burying a living node](node-namesake-buried-a-paused-node.md). A node restarts, and none of its present observers had reached its earlier life.
That life's jobs then last until no member has been accused for `2 T`. A member that stays down, or that nobody can dial, keeps them until it is removed. Nothing is lost, and the jobs can be ended by hand.

**Cause.** The new life cannot tell this from being a hidden namesake that is cut off from the members that still reach the rightful node.

**Fix.** The new life has [proof of its own](../lives.md), and buries the old one as it starts. That frees its workers' objects. Its jobs [now outlast it on purpose](jobs-ended-with-their-drivers-node.md).

**Test.** `test_the_objects_of_a_life_that_no_observer_reached_end_when_its_node_restarts[True]`.

**Cost.** The node must keep its `--socket`.
