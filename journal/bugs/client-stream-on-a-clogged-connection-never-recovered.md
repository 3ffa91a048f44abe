# A stream that began while its node was paused could fail for ever

Status: fixed.

**How it showed.** An independent tester of the clients suspected it by reading, and a test confirmed it. A stream that was made with 16 MiB of requests unsent raised `NodeUnreachable` at every step, long after the thaw (2c).

**Cause.** Such a connection refuses new requests. The stream kept the refused one, and waited for it again at each step.

**Fix.** A request that was never sent is made again at the next step.

**Test.** `test_a_stream_that_began_on_a_clogged_connection_goes_on_after_the_thaw`.

**Cost.** None.

**Review.** Another tester ran four streams across a clogged connection, and all completed.
