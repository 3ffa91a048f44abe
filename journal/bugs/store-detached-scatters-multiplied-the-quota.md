# Detached objects from each node had a quota of their own

Status: fixed.

**How it showed.** An independent tester of the nodes found it. Workers on six nodes scattered detached objects to one node with `--quota 2MiB`, which kept 12 MiB of them. Promise 9d says that detached objects share one quota.

**Cause.** The store counted by owner, and each node's resident is another owner.

**Fix.** An `Offer` says whether its owner is a resident, and the store counts the primaries of all residents together.

**Test.** `test_detached_objects_from_all_nodes_share_one_quota`. The simulator checks the sum too. It and the fault test accept the sum as the cause of a refusal.

**Cost.** `Offer` has one more field, in the same size. A node with a quota takes fewer detached objects, also in repairs and drains.
