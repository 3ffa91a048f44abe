# An asyncio push or stream that was waited for in short steps never heard that its own node was silent

Status: fixed.

**How it showed.** The promise check saw a call outlast its frozen node by `1.3 T`. An independent tester then looped on `await push.wait(0.01)` with a pause between steps, and got only `Timeout` for `4 T` (3c).

**Cause.** `plasmid.aio` has one watch for all who wait. It looks for them every 50 ms, and gives its verdict only to those who wait at that instant.

**Fix.** A wait whose timeout has passed ends with one blocking attempt of no length, which at first [held up the loop](client-asyncio-timeout-hashed-on-the-loop.md). So the request counts the silence, [as for blocking calls](client-polling-missed-a-silent-node.md). The tester's cases now fail after 0.81 to `0.89 T`.

**Test.** `test_asyncio_waits_in_short_steps_hear_that_their_node_is_silent`.

**Cost.** One more attempt for each `Timeout`.

**Cancelled waits.** A wait that `asyncio.wait_for` kept cancelling still left no count, as a test then confirmed. It cannot make that last attempt, which might take a stream's item and lose it. So the next wait begins with one: `test_asyncio_waits_that_keep_being_cancelled_hear_that_their_node_is_silent`.

**Wrong guesses.** For the watch to keep its verdict would fail a wait that begins just after a thaw.
