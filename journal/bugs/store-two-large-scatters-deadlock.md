# Two nodes with no spill directory that scatter over half of their room to each other at once raise StoreFull

Status: open.

**How it showed.** An independent tester of the nodes found it. Each of two nodes scattered 55 MiB to the other, with stores of 100 MiB. Both waited for `--full-timeout`. One after the other, they succeed. Nothing is lost.

**Cause.** Each node holds its own staged object, and has no room for the other's beside it.

**Fix.** The cases [of cache](store-staged-object-split-the-room.md), and [of fragments or a spill directory](store-staged-objects-were-pinned.md), are fixed. Without a spill directory, one call would have to give its room back and be written again, as for [other calls that overfill each other's nodes](store-puts-to-others-deadlock.md).

**Test.** `test_nodes_that_cannot_spill_can_scatter_over_half_a_store_to_each_other` is expected to fail.

**Cost.** None.
