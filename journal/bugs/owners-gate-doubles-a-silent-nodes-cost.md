# One silent node costs a put or a scatter two timeouts if the next node must evict

Status: fixed.

**How it showed.** A tester froze one node. The next in line was full of cache, of which one object had its owner on the frozen node. A put with `copies=2` took `1.85 T`, and a scatter with `copies=2`
raised `NodeUnreachable` after as long, in 4 of 4 runs. With room on the next node both took `0.95 T`. That breaks 3c and 6a. Nothing is lost.
Since [the fix for evictions for heap](owners-repair-evicted-last-copies-for-heap.md), it also shows on a nearly empty store once half of the heap is used, as another tester found. That fix prevents a loss, so it stays.

**Cause.** The owner finds the node silent after `0.95 T`, and turns to the next. Only then does that node's [`PromotionGate`](owners-repair-outran-other-owners.md) begin its round, which waits `0.9 T` for the same silent node.

**Fix.** The round gives a node that the view has down two ticks to answer, as it does one that refuses dials. That node's observers have already waited out its silence. Its cache stays in doubt for repairs as before.

Two other fixes were considered before there was a view.
- Less patience in the round would let the copy evict the last copies of an owner that has only paused. That trades a delay for a loss.
- The round could begin as soon as the owner scouts beyond a late node. It would then run on eight nodes at each short pause, and each round makes every owner of their cache probe all its holders.
  It would also begin before the copy is ordered, so it would miss a loss in between.

**Test.** `test_a_silent_node_costs_a_put_one_timeout_though_the_next_must_evict`.
