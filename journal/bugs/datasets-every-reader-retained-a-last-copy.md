# One crash made every reader of a dataset retain its copy

Status: fixed.

**How it showed.** An independent tester of earlier fixes found it. The node with a dataset's only primary was killed, and four readers with cached copies had no `--quota` left for a new one.
All four then raised `StoreFull` for an unrelated dataset, until that node returned. Three of those copies were not the last, so this broke promise 9a.

**Cause.** [The fix for an evicted last copy](datasets-last-copy-stayed-evictable.md) had the keeper tell every holder to retain its copy while no primary was left.

**Fix.** Retained copies stand in for primaries, so `copies` of them are enough. A holder reports that it retains its copy, and the keeper then watches it as it would a primary.
A holder is relieved only once `copies` others have made that report, on nodes that are not draining and that come before it in the key's ranking. The ranking keeps two keepers with old news from each letting a copy go in favour of the other.
A keeper that knows too little still tells everyone to retain.

**Test.** `LastCachedCopies.AreRetainedByAsManyReadersAsThereShouldBePrimaries`. `AreRetainedInTurnAsTheirNodesCrash`, `AreRetainedInTurnAsTheirNodesFallSilent` and `AreNotLeftToADrainingNodeAlone` guard the other side.

**Cost.** The other readers' copies are cache again, as they are beside a primary. So if the retained copies are lost or damaged too, the others can be evicted [until the keeper knows of it](datasets-last-cached-copy-was-promoted-late.md).
The nodes that retain a copy can still raise `StoreFull`, and are chosen by rank and not by room. `DatasetStatus` has a new role, and a field of `DatasetAdvice` has a new meaning.

**Wrong guesses.** That the keeper could choose among the holders that it had lately heard from. It forgets a cached copy after four beats, and such a copy reports only every ten.
