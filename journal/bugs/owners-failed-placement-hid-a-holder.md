# One failed copy made an owner take a holder that answered for dead

Status: fixed.

**How it showed.** The promise check once saw `locations` name too few holders soon after a put of several copies, while a node could receive no payload. That run was not kept.
A scripted test of the same fault gives the same answer: a copy of another object cannot reach the holder, and `locations` then leaves the holder out.

**Cause.** A placement that failed with `NodeUnreachable` made the owner take its destination for dead, although the destination was answering every probe. All its
primaries stopped counting until the next probe, and were copied elsewhere for nothing.

**Fix.** A destination that has answered a probe in this beat or the last is only passed over. It is still probed, and the failure detector decides.

**Test.** `Standing.AHolderThatAnswersIsNotTakenForDeadWhenAnotherCopyCannotReachIt`.

**Cost.** None.

**Wrong guesses.** That [a stale verdict](owners-stale-verdict-hid-a-holder.md) was the only cause of that answer.

**Review.** An independent review found nothing, by reading.
