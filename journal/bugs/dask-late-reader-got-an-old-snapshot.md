# Under Dask, a late reader got a result as it was first sent

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** One worker added three lanes to an array in place, and another fetched it after each. Plain Dask reported 1, 2 and 3 lanes, and Plasmid's workers 1, 1 and 1. The manual had excused this as undefined in plain Dask, which is false with one holder.

**Cause.** A snapshot lasted until its result was dropped or spilled.

**Fix.** For each request the holder serializes the result, as plain Dask would, and compares its checksums with the snapshot's. Requests that wait together share one comparison.

**Test.** `test_each_reader_gets_a_result_as_it_then_is`, on both kinds of worker, and `test_an_unchanged_result_keeps_one_snapshot_on_all_its_holders`.

**Cost.** A result is hashed twice more when it is first sent, once more by each reader, and once for each later group of requests. The time was not measured.

**Not built.** To drop a snapshot whenever a task has had the original needs no hashing. But it misses a change through a view, an actor or `client.run`, and it splits a broadcast whenever the holder's tasks only read.
