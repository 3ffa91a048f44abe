# A large gather never ended once its holder had been killed

Status: fixed.
Reproducer: `transfer_large_gather_hangs_when_its_holder_dies`

**How it showed.** A gather of 700,000 objects from a killed node had no error after eight timeouts, and each round of its node's loop took seconds.

**Cause.** The dead node refused a dial at every tick, and each refusal had every search reviewed at once. The first break also started all the searches in one round.

**Fix.** A broken link concerns only the searches to which that peer has claimed a copy. One round starts or reviews at most 16,384 searches.

**Test.** `LargeSearches.ARefusedDialOfAHolderThatHasClaimedNothingMakesNoWork`, `LargeSearches.StartOverSeveralRoundsOfTheLoop`.

**Cost.** None.

**Review.** An independent review killed three holders of 30,000 objects together. The gather failed after 0.92 of a timeout.
