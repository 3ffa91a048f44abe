# With thousands of asyncio calls of the rarer kinds waiting, later ones wait for a thread

Status: fixed.

**How it showed.** With 4,096 calls of `create` waiting for room, a further write of one `AsyncStore` does not begin until one of them ends, and so hears late of a failure. The same goes for the seal, `adopt`, `open` and `run`, for over 20,000 calls of `locations`, and for writes beyond 65,536 that wait. Thousands of writes that are begun together also take their turns to start, at about 0.3 ms each on a busy machine, so the last of 2,000 hears of a frozen node after 1.1 timeouts of 4 s. Nothing is lost, and every call ends.

**Cause.** Each is a blocking call on a thread, and a pool has at most 4,096. Paused writes are bounded because the node keeps only so many of one worker's requests.

**What was tried.** Gets, streams, pushes, [frees](client-asyncio-frees-heard-late.md) and [writes](client-queued-asyncio-writes.md), which a job makes by the thousand, now wait without a thread. So do 16,384 calls of `locations`, with which this first showed: `test_other_calls_beyond_the_most_threads_hold_up_no_other` and `test_locations_beyond_any_number_of_threads_hear_of_a_silent_owner_in_time`. That took a new class of the C++ client, `PendingLocations`. Each other call has several steps, and would need a form of its own that can pause at each. `run` takes the caller's blocking code, which can have none.

**Fix.** Each call now runs its blocking code on a stack of its own, in [the completion queue](../completion-queue.md), and needs no form that can pause. `open` and `run` get a thread each, with no limit.

**Test.** `test_creates_beyond_the_most_threads_hold_up_no_other_call`, with 5,000 calls.

**Cost.** None.
