# Puts of many objects waited for each other beside a small spill file

Status: fixed.

**How it showed.** An independent tester of [the earlier fix](store-batched-puts-deadlocked.md) found it. With a store of 64 MiB and a `--spill-limit` of 32 MiB, four workers each called `put_many` with ten objects of 4 MiB, and freed them at once. All raised `StoreFull`. Without a spill file they passed.

**Cause.** All the room in the file counted as room that a put could have later. But its last piece may take no object, and once something is spilled, room must be kept to read it back.

**Fix.** Twice the largest object is taken off, less the headroom that is kept already. The largest is that of the spilled objects and of the unfinished puts' batches.

**Test.** `test_puts_of_many_objects_all_finish_beside_a_small_spill_file`. The tester's program passes.

**Cost.** A put that would only just fit with the spill file waits until another unfinished one has ended.
