# In a full cluster with no disk, a vanished worker's last copies hold up repairs

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** A worker's machine vanishes, the home of its objects dies, and their only cached copies are the only room in the cluster. Another job's repair then waits until that machine is removed, `--orphan-time` has passed, or a reader has evicted them (6b). If that object's other holder dies meanwhile, it is lost.

**Cause.** The cache may be the last copies of a worker that will return, and a possible last copy outranks a second copy.

**What was fixed.** The repair [no longer waits](../durability.md#room-for-both) if the node can spill, or if another node has the same cache.

**Why no fix is possible for the rest.** If the worker returns, evicting loses its objects. If it does not and the other holder dies, waiting loses the job's. No node can know which will happen. [Shorter waits](../durability.md#the-rules-for-cache-in-doubt) lost objects too.

**Test.** `test_a_vanished_workers_cache_costs_no_other_object_its_repair`, expected to fail.
