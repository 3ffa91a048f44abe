# Detached objects from each node had a quota of their own

Status: fixed.

**How it showed.** An independent tester of the nodes found it. Workers on six nodes scattered detached objects to one node with `--quota 2MiB`, which kept 12 MiB of them. Promise 9d says that detached objects share one quota.

**Cause.** The store counted by owner, and each node's resident is another owner.

**Fix.** An `Offer` says whether its owner is a resident, and the store counts the primaries of all residents together.

**Test.** `test_detached_objects_from_all_nodes_share_one_quota`. The simulator checks the sum too. It and the fault test accept the sum as the cause of a refusal.

**Cost.** `Offer` has one more field, in the same size. A node with a quota takes fewer detached objects, also in repairs and drains.

**Review.** An independent tester showed a further cost. The detached objects of a dead node cannot be freed, and hold their part of the quota until that node restarts or `--orphan-time` has passed. They hold their room for as long, since a dead node looks like a silent one, whose objects must be kept. Leaving them out would break 9d after a thaw. The error now says that they count.
