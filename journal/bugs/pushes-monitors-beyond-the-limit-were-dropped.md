# With several senders, pushes far down their queues still missed a loss

Status: fixed.

**How it showed.** An independent tester found it in [the fix for such pushes](pushes-far-down-a-queue-miss-a-loss.md). Four nodes each pushed 5,000 objects behind a push that waited for room, and their owner was killed. Three of the pushes were still waiting five timeouts later.

**Cause.** The senders' batches together exceeded what the destination monitors. It dropped the rest in silence, and they were never repeated.

**Fix.** An object that fails at once takes no place, so a dead owner needs none. Any other that finds no place is refused. Its sender repeats it at the next tick if it has heard of a loss within the last timeout, and otherwise after a timeout.

**Test.** `FarDown.ARequestThatFoundNoPlaceIsRepeatedAndSoonerAfterALoss` and `Monitored.TheNumberOfObjectsIsBounded`.

**Cost.** While a destination is at its limit, the senders that it refuses repeat their requests once in a timeout. `ObjectLost` for more objects than that limit, from several senders, takes about a tick more for each 8,192.
