# Until it was found out, a namesake denied the copies of the node whose name it took

Status: fixed.

**How it showed.** A test started [a namesake that nobody can dial](node-namesake-of-a-reachable-node.md) ten times, as a supervisor would, while a third node read the rightful node's new objects.
In 2 of 6 runs a get raised `ObjectLost` ("it no longer has a copy"). Nothing was lost.

**Cause.** The check itself. The namesake sent its `DialBack` on a usual link, which replaced the reader's connection to that name. The reader's next grant went to the namesake.

**Fix.** The check uses a spare link, which carries no grants. A node that has never been dialed, and whose view has a living rival at its name, also holds back its other dials for up to `T/2`.
A node that has merely restarted is dialed within a round trip, since its first observer sees the new incarnation.

**What was left.** A namesake that a hidden neighbour dialed, or that was in no cluster, could still replace a connection until it was found out.
[The catalog](../members-in-the-catalog.md) has ended that, and replaced the fix above: a node that has not been given its name has no connections, and one that has lost it is another peer.

**Test.** `test_a_namesake_that_keeps_restarting_is_refused_and_fails_no_get`, `test_a_displaced_node_hands_back_its_copies_and_fails_no_get_of_its_successors`.
