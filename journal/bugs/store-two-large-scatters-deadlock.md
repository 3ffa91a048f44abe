# Two nodes that scatter over half of their room to each other at once raise StoreFull

Status: open.

**How it showed.** An independent tester of the nodes found it. Each of two nodes scattered 55 MiB to the other, with stores of 100 MiB and an empty spill directory. Both waited for `--full-timeout`. One after the other, they succeed. Nothing is lost.

**Cause.** Each staged object is pinned until the other node has stored it, so it can be neither spilled nor moved. Smaller objects do the same if primaries leave no stretch for two.

**Fix.** [Only the case of cache](store-staged-object-split-the-room.md) is fixed. A staged object would have to be kept without a pin, and be served from the file. Without a spill directory, one call would have to give its room back and be written again.

**Test.** `test_nodes_that_spill_can_scatter_over_half_a_store_to_each_other` is expected to fail.

**Cost.** None.
