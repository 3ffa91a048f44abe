# A large put is starved by small objects that are put, read and soon freed

Status: open.

**How it showed.** It was found by varying the test of [the starved put](store-large-put-starved-by-small-puts.md). On a store of 64 MiB with no spill file, four workers each put 8 MiB, read it 0.05 s later, and free it after as long again. A put of 56 MiB raised `StoreFull` after `--full-timeout`, in 3 of 3 runs.

**Cause.** By reading, there are two. A read gives a primary a new epoch, so its free does not show the gate that it opened too soon. And a closed gate holds up the read itself, so the worker does not come to its free until the gate opens for the next puts too.

**Fix.** None. Counting idle primaries as newer memory was tried, and cures only the case with no reads. To close the gate at each free of a newer primary was considered and rejected: a lasting object that is read looks the same, so a hopeless put would hold up all others for up to half of `--full-timeout` at a time. A fix needs the epoch in which a copy took its room, besides that of its last use. It must also let reads of primaries that cannot be spilled pass a head that lacks bytes.

**Test.** `test_a_large_put_is_not_starved_by_objects_that_are_put_read_and_freed`, which is expected to fail.

**Cost.** None.
