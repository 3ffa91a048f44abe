# A repair evicted last copies for their heap, without waiting for their promotion

Status: fixed.

**How it showed.** An independent tester froze the home of 20 objects with one copy, which a node in a tight cgroup had cached. Another owner's repair of 300,000 small objects went to that node, and all 20 were lost, in 3 of 3 runs (6c).

**Cause.** A new copy skipped [the round of questions](owners-repair-outran-other-owners.md) if the store had a hole for it. But cache is also evicted for its records, once under a quarter of the heap is left.

**Fix.** A new copy skips the round only if half of the heap is left too. The gap to a quarter is for what is taken between two readings of the free memory. Copies of datasets pass the same gate.

**Test.** `Offered.ANewCopyAfterALossWaitsForOwnersIfItMayEvictForHeap`.

**Cost.** On a node that has used half of its heap, the first new copy after a loss waits for a round, as it does in a full store. A neighbour that takes a quarter of the heap within 0.2 s can still cause such an eviction.
