# A drain that was cancelled went on, and succeeded over objects that would die

Status: fixed.
Reproducer: `owner_cancelled_drain_goes_on`

**How it showed.** After `resume()`, a put succeeded. Within 20 ms the node was draining again, and the unforced drain then succeeded.

**Cause.** The client polled with the message that starts a drain.

**Fix.** Starting, polling and stopping are separate steps. The node counts its stops, and a drain that sees the count change raises an error.

**Test.** `test_a_drain_that_is_cancelled_ends` and `Handover.APollDoesNotRestartADrain`.

**Cost.** `Drain` and `Undrained` change.

**Review.** An independent review cancelled and restarted drains at random moments, three nodes at a time, while nodes were being paused. In 180 rounds each cancelled drain raised or had already ended, and nothing was lost.
