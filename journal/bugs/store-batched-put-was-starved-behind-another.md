# Small calls starved the one unfinished put that could have finished

Status: fixed.

**How it showed.** An independent tester of [the earlier fix](store-batched-puts-deadlocked.md) found it. On a store of 64 MiB, two workers called `put_many` with 40 objects of 1 MiB, while five others held drafts of 8 MiB for 0.1 s at a time. The puts stopped at 25 MiB and 1 MiB, and raised `StoreFull`.

**Cause.** Each needed all its rest at once for its next batch. The one that could never have it led the line, so no room was kept for the other, and the drafts took each hole.

**Fix.** Of the puts that have begun, the one with the least rest needs only the room of its batch. That is safe, since if any can finish, that one can.

**Test.** `BatchedPuts.TheOneWithTheLeastRestTakesWhatOthersLeave`. The tester's program passes.

**Cost.** None.
