# In a full cluster, the last copies of a worker that is silent for long give way

Status: open.

**Found by** an independent tester (a model).

**How it shows.** A worker is paused or cut off, every primary of its objects is lost meanwhile, and their cached copies are the only room in the cluster. Those are evicted, against 6c:
- by a repair or a put's further copy, once the worker's node has been down for `4 T` and at least 30 s, or is down behind a firewall that refuses connections;
- by the last copy of a job's object, 12 s after its node has had SIGTERM.

**Cause.** Silence does not tell a worker that will return from one that has vanished, and the room cannot go to both.

**What was tried.** [Shorter waits, and waiting for ever](../durability.md#the-rules-for-cache-in-doubt). The latter lost other jobs' objects instead. Spilling such cache, on a node that has a disk, is untried.

**Test.** `test_a_stopping_node_costs_a_paused_worker_no_possible_last_copy`, expected to fail.
