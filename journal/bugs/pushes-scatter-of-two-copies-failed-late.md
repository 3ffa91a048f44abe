# A scatter of two copies took a second timeout for a node that had already failed it

Status: fixed.

**How it showed.** With one destination silent, `scatter(..., copies=2)` raised `NodeUnreachable` after up to 2.4 timeouts.

**Cause.** The scatter waited out the silence, but its owner did not hear of that. It chose the same node for second copies, and probed it for another timeout. Then each request for copies waited 0.8 of a timeout more, in case a node that was taken for dead came back.

**Fix.** The node tells the owner when a scatter's destination has timed out. A request for copies carries the age of its call, and waits for a node's return only while the call, or that node's absence, is younger than a timeout.

**Test.** `Offering.AScatterTellsItsOwnerOfANodeThatHasTimedOut`, `Placing.ANodeThatAScatterHasSeenTimeOutCostsItsCopiesNoSecondTimeout`, `Placing.ANodeThatHasOnlyRefusedAConnectionIsAwaitedHoweverOldTheCall`.

**Cost.** `Probed` and `Replicate` each have a new field.

**Review.** An independent review ran the promise check's `busy` and `bulk` profiles, whose scatters of several copies were all in time.
