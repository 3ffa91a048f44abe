# A removed node that returned served a freed object again

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A worker's node was frozen and removed, and a free of its object succeeded. After the node thawed, every node served the object again.

**Cause.** A free succeeds if the owner has ended, which a removal declares. But a removed node that runs rejoins with its workers, and nobody had kept the free.

**Fix.** The node that answers such a free keeps it, and sends it to the owner if that node rejoins. [It does not outlast that node](frees-for-a-removed-node-end-with-their-sender.md).
Failing the free would break the clean-up of every program after the removal of a machine that really is dead. Ending all of a returning node's objects would lose those that nobody has freed.

**Test.** `test_a_free_reaches_the_owner_on_a_removed_node_that_returns`.

**Cost.** Up to 512 KiB on a node that frees objects of ended nodes.
