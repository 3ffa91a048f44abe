# In a full cluster with no disk, a vanished worker's last copies hold up repairs

Status: no fix exists. It is in the [failure model](../../docs/guarantees.md#failure-model), and an independent tester (a model) has checked the argument.

**Who found it.** An independent tester (a model).

**How it shows.** A worker's machine vanishes, the home of its objects dies, and their only cached copies are the only room in the cluster. Another job's repair then waits until that machine is removed or `--orphan-time` has passed. If that object's other holder dies meanwhile, it is lost.

**Cause.** The cache may be the last copies of a worker that will return, and a possible last copy outranks a second copy.

**What was fixed.** The repair [no longer waits](../durability.md#room-for-both) if the node can spill, or if another node has the same cache.

**Why no fix is possible for the rest.** If the worker returns, evicting loses its objects. If it does not and the other holder dies, waiting loses the job's. No node can know which will happen. [Shorter waits](../durability.md#the-rules-for-cache-in-doubt) lost objects too.

That is a full cluster, as with any other data, and the same holds for a stopping node's last copy. The checker asked why such a copy does not take the place of another object's second copy, since one loss is likely and the other needs a further crash. A copy that a put has confirmed is never taken back (6a), and the node does not know that it will be killed, so it stays.

**Test.** `test_a_repair_waits_and_says_so_beside_the_last_copies_of_a_node_that_refuses` shows the wait, the count of objects that are short of copies, and the end of both.
