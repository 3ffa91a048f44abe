# A relay's refusal was taken for the holder's, and a get raised `ObjectLost`

Status: fixed.

**How it showed.** A scarce round of the fault test broke rule 2b, on a machine with a load of 80. Two gets on one node raised `ObjectLost` after 0.6 s, for an object whose home had no fault. The error blamed a third node, which "no longer has a copy". The record was not kept.

**Cause.** A download keeps a refusal until the end of the loop's round, and the fetch then charges it to the holder that it has by that time. A fetch that was referred to a relay goes back to the referring holder if the relay is slow, denies a poll, or loses its link.
If that happened in the round of the relay's refusal, the holder counted as having no copy. The search asked it again, but does not wait for a node that has said no. A holder that refers readers is swamped, so its answer could come after the owner's final list.

Twenty more rounds with a log of denials had no violation, but one of them charged two refusals to the wrong node. So this cause fits the message and the time, and does occur. That it was the cause in the lost round is an inference.

**Fix.** A download forgets an unreported refusal when it turns to a holder, as a range's download already did.

**Test.** `Referred.ARelaysRefusalIsNotTakenForTheHolders`.

**Cost.** If the holder is the same, it is asked once more.
