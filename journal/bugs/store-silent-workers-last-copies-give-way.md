# A silent worker's last copies gave way in a full cluster

Status: fixed in version 3.0. The page describes version 2.1, up to its last two paragraphs.

**Found by** an independent tester (a model).

**How it shows.** A worker is paused or cut off, every primary of its objects is lost meanwhile, and their only cached copies are the only room in the cluster. Those are evicted, against 6c:
- by a last copy, 12 s after its node has had SIGTERM;
- by a repair or a put's further copy, if the worker's node is down and refuses connections, as behind a firewall that rejects them.

**Cause.** The room cannot go to both, and silence does not tell a worker that will return from one that has vanished.

**What was fixed.** Such cache is now [spilled, or kept on just one of its holders](../durability.md#room-for-both), and mere silence no longer costs it its room.

**Why no fix is possible for the rest.** Two objects need the one place. In one run the worker has vanished and the stopping node is killed, so the cache must go. In another the worker returns and nothing is killed, so it must stay. The two look the same until it is too late. A known last copy outranks a possible one.
A rejecting firewall likewise looks the same as a crashed node, which is far more common. Never giving way there (c9e5427a) lost another job's result at its second crash.

**Fix.** The argument above shows that some object is at risk, but not that the store must pick it. [Nothing evicts cache in doubt now](../cache-in-doubt.md), which also ends a third exception, for readers and first copies. The stopping node stays and the repair waits, and both say so. A kill or a second crash meanwhile is [a loss that has no fix](owners-vanished-workers-cache-delays-repairs.md).

**Test.** `test_a_stopping_node_costs_a_paused_worker_no_possible_last_copy`, `test_a_repair_waits_and_says_so_beside_the_last_copies_of_a_node_that_refuses` and `test_a_reader_never_evicts_last_copies`.
