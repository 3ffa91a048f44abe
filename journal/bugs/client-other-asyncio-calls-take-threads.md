# With thousands of asyncio calls of the rarer kinds waiting, later ones wait for a thread

Status: open.

**How it showed.** With 4,096 calls of `locations` waiting for a frozen owner, a further call of one `AsyncStore` does not begin until one of them ends, and so hears late of a failure. The same goes for `create`, the seal, `adopt`, `open` and `run`, and for writes beyond 65,536 that wait. Thousands of writes that are begun together also take their turns to start, at about 0.3 ms each on a busy machine, so the last of 2,000 hears of a frozen node after 1.1 timeouts of 4 s. Nothing is lost, and every call ends.

**Cause.** Each is a blocking call on a thread, and a pool has at most 4,096. Paused writes are bounded because the node keeps only so many of one worker's requests.

**What was tried.** Gets, streams, pushes, [frees](client-asyncio-frees-heard-late.md) and [writes](client-queued-asyncio-writes.md), which a job makes by the thousand, now wait without a thread. Each other call would need a form of its own that can pause. `run` takes the caller's blocking code, which can have none.

**Test.** `test_other_calls_beyond_the_most_threads_hold_up_no_other`, which is expected to fail.

**Cost.** None.

**Review.** An independent review ran the test and read the code, and tried no fix.
