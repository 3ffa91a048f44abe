# Old word that a destination was full failed a new scatter

Status: fixed.

**How it showed.** At the simulator's seed 910118 in version 1.0, a scatter raised `StoreFull` 6 µs after it began, when its own node woke from a pause.

**Cause.** The destination had said `Full` about one offer at every tick of the pause. The sender read these words up to 24 s late, and applied each to all later offers, even after it had withdrawn the one that they were about.

**Fix.** `Full` counts only while its own offer is open, and only in that offer's queue.

**Test.** `Offering.OldWordThatTheDestinationIsFullFailsNoLaterOffer`.

**Cost.** None.
