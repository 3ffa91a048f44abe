# Every reader retains a dataset whose primary no node can take

Status: open.

**Who found it.** It was a known cost of [making datasets objects of a job](../one-durability-protocol.md).

**How it shows.** A dataset's only primary dies, and the quotas of its three readers forbid a new one. All three then keep their cached copies, where one would do. A put that needs that room raises `StoreFull` on each.

**Cause.** A cached copy that is refused promotion is retained, since it may be the last. Nothing counts how many are.

**What was tried.** No fix was built. Only `copies` of the readers should retain.

**Test.** `test_not_every_reader_keeps_a_dataset_whose_primary_no_node_can_take`, expected to fail.
