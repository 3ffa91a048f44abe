# A put of many large objects began by spilling other unfinished ones, and none could finish

Status: fixed.

**How it showed.** An independent tester of [the earlier fix](store-batched-puts-counted-on-a-whole-spill-file.md) found it. With a store of 64 MiB and a `--spill-limit` of 32 MiB, three workers each called `put_many` with five objects of 12 MiB, and freed them at once. All raised `StoreFull`.

**Cause.** The room that a put needs for its rest was capped at the store's size. The third put needed 60 MiB and 12 of headroom, and so asked for only an empty store. Spilling the other two gave it that, and filled the disk.

**Fix.** There is no such cap. The put waits until the others have had their room.

**Test.** `test_puts_that_fit_the_store_only_without_headroom_all_finish`. The tester's program passes.

**Cost.** No room is kept for such a put while it waits, so it needs a moment at which no other is unfinished.
