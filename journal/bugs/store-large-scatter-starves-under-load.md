# On an overloaded machine, small scatters can starve a large one
Status: fixed.
Reproducer: `test_a_large_scatter_is_not_starved_by_small_ones_that_overlap`, rarely.

**How it showed.** Six workers kept scattering a tenth of the stores each. A scatter of nine tenths raised `StoreFull` after its `--full-timeout` of 20 s, while five of them held room on its node.
That happened once, in a run of the whole suite on a busy machine. It did not recur in about 400 runs under load, with stuttering nodes or slow workers. Once, with nodes that were stopped nearly all the time, a small scatter timed out behind the large one instead.

**Reproduced** with each node stopped again and again for up to 1.2 s, and workers that keep their objects for 0.5 to 1 s. The large scatter raised `StoreFull` in 2 runs of 8, and small ones did in most.

**Cause.** A closure of the line started at 50 ms and doubled, with as long open in between, so the head's time could run out before slow workers had drained. And a call that waited for an older one saw no progress while that one was saving.

**Fix.** If only calls that have passed keep the head out, the line stays closed for the second half of its `--full-timeout`, and for as long as their room keeps coming back. To wait for older calls that are still saving counts as progress. All 8 runs then passed.
Earlier, passes had been kept apart from the tenants' records, which was not enough.

**Test.** `BookedRoom.NoCallPassesAHeadInTheSecondHalfOfItsTime`, `BookedRoom.ACallWaitsForAnOlderOneHoweverLongThatSaves`.

**Cost.** A head that fails all the same can hold up younger calls for half of `--full-timeout` at a stretch.
