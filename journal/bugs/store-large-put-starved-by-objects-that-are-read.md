# A large put was starved by small objects that were put, read and soon freed

Status: fixed.

**How it showed.** It was found by varying the test of [the starved put](store-large-put-starved-by-small-puts.md). On a store of 64 MiB with no spill file, four workers each put 8 MiB, read it 0.05 s later, and freed it after as long again. A put of 56 MiB raised `StoreFull` after `--full-timeout`, in 3 of 3 runs.

**Cause.** There were two. A read gave a primary a new epoch, so its free did not show the gate that it had opened too soon. And a closed gate held up the read itself, so the worker did not come to its free until the gate opened for the next puts too.

**Fix.** Without a spill file, only a free gives a primary's bytes back, so its reads are of no concern to a call that lacks bytes. While all heads lack bytes, a read leaves the primary's epoch as it is, and passes the gate. While one needs holes joined, reads count as before.

**Test.** `test_a_large_put_is_not_starved_by_objects_that_are_put_read_and_freed` and `ChurningStore.ALargeClaimIsNotStarvedByPrimariesThatAreReadAndSoonFreed`.

**Cost.** None.

**Wrong guesses.** Counting idle primaries as newer memory cures only the case with no reads. To close the gate at each free of a newer primary would let a hopeless put hold up all others. A second epoch for each copy is not needed.
