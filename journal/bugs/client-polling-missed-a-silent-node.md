# A push or stream that was waited for in short steps never heard that its own node was silent

Status: fixed.

**How it showed.** An independent tester of the clients froze a worker's node and looped on `push.wait(timeout=T/4)`, as a program that shows progress does. It got `Timeout` for ever, and so did a stream (3c).

**Cause.** Each wait counted the node's silence from zero, and so never even sent a ping. Only [waits with a `ready`](client-event-loop-missed-a-silent-node.md) kept the count.

**Fix.** A wait that gives up leaves its count with the request, and the next goes on from there unless the node has been heard. The time between two waits counts too, but never past the ping, nor into the last `0.2 T` before the verdict. So a wait that begins just after a thaw is not failed for the pause.

**Test.** `test_waits_in_short_steps_hear_that_their_node_is_silent` and `test_a_wait_that_goes_on_after_a_thaw_is_not_failed_for_the_pause`.

**Cost.** A quiet node is pinged while a program polls. A program that sleeps between waits of no length needs about seven of them to hear of the silence.

**Wrong guesses.** To have the session's thread count, as it does for `ready`, would keep an abandoned push pinging, and leave its verdict for a wait after the thaw.
