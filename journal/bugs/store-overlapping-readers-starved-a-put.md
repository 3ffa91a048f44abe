# Readers whose views of a cached object overlapped kept it from being evicted for a put

Status: fixed.

**How it showed.** An independent tester of earlier fixes found it. On a store of 64 MiB, three workers read one remote object of 40 MiB in a loop, for 20 ms at a time. A put of 30 MiB raised `StoreFull`, though 500 views were released while it waited.

**Cause.** A read of a copy that was pinned already took its turn [only while holes were being joined](store-hot-object-blocks-compaction.md). It passed a head that lacked bytes, so the copy never lost its last pin.

**Fix.** It takes its turn then too, if the copy could be evicted or spilled and no room is being made otherwise. The end of such a view counts as draining, as it does for holes.

**Test.** `HotObject.ACachedOneIsEvictedForAPutThoughItsViewsAlwaysOverlap`. `HotObject.ACachedOneThatAWorkerKeepsForGoodHardlyHoldsUpItsOtherReaders` bounds the cost. The tester's program passes.

**Cost.** Speed: such a read waits behind an earlier call, as one of a copy without pins does.

**Review.** Another tester found that a put or push that could never fit then stalled workers for up to half of `--full-timeout`, if they put while they shared a view of a small object. Shared views now count only if all pinned bytes together would be enough: `test_a_hopeless_put_holds_up_no_workers_that_share_a_view`.
A third found that this starved a put which also needed idle primaries to spill, so those count too. Its program passes, as does `Waits.OneThatNeedsBothSpillingAndTheEndOfAViewHoldsUpTheNextReader`.
