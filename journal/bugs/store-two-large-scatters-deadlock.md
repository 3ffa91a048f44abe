# Two nodes with no spill directory that scattered over half of their room to each other at once raised StoreFull

Status: fixed.

**How it showed.** An independent tester of the nodes found it. Each of two nodes scattered 55 MiB to the other, with stores of 100 MiB. Both waited for `--full-timeout`. One after the other, they succeed. Nothing is lost.

**Cause.** Each node holds its own staged object, and has no room for the other's beside it.

**Fix.** One of the calls is [preempted](store-puts-to-others-deadlock.md): it gives up its staged object, and writes it again. The cases [of cache](store-staged-object-split-the-room.md), and [of fragments or a spill directory](store-staged-objects-were-pinned.md), were fixed earlier and need no preemption.

**Test.** `test_nodes_that_cannot_spill_can_scatter_over_half_a_store_to_each_other`.

**Cost.** Both wait for up to 3/8 of `--full-timeout` first. As when they run one after the other, the second can be staged only once the first has been freed, or if it fits beside it. The test did not free the first, and now does.
