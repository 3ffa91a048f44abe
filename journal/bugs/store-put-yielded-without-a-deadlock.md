# A put that only waited for a free gave its room to a later scatter, and raised StoreFull

Status: fixed.

**How it showed.** An independent tester found it in plain use (9a), as a regression of [the fix that has a put yield](store-put-deadlocked-with-another-nodes-call.md). In a store of 64 MiB, a `put_many` of 36 MiB waited for 30 MiB that were freed after 0.8 of `--full-timeout`. A later scatter to that node got the put's room, and the put failed with nothing saved, in 3 of 3 runs. Before that fix, both succeeded.

**Cause.** A stall of half of `--full-timeout` was taken for a deadlock, though both calls were waiting for a third party.

**Fix.** The put yields only when a wait is about to run out: two ticks before, which is after 59 of 60 s with the default options. That is checked at each tick, and no wait is failed in a tick in which a put has yielded.

The tester's random loads keep their gain. With one put, one scatter and one holder, 0 of 308 calls failed, against 11 of 312 without yielding. With a put of 45 to 58 MiB beside five small scatters, 1 of 353 failed, against 56 of 341. That one was the put, and [stays open](store-scatters-to-one-node-deadlock.md).

**Test.** `BatchedPuts.OneKeepsItsRoomAndItsTurnWhileAFreeCanStillComeInTime`.

**Cost.** A true deadlock lasts for about `--full-timeout` instead of 5/8 of it. Beside those five scatters, the slowest put took 8 times `--full-timeout`. A put can still yield in vain if the free comes within those last two ticks, or if it is the other call's wait that is running out.

**Wrong guesses.** To yield at the very end of the wait. A sender with little room waits just as long to stage its next batch, and failed first in 23 of 24 scatters. With the margin, 0 of 25 failed.
To start all waits anew at a yield was not built: workers that deadlock in a loop could then keep a hopeless call waiting for ever.
