# An error waited for a dead node that had only been chosen to get a copy

Status: fixed.

**How it showed.** `ObjectLost` was late at the simulator's seed 2000092159 in version 1.0, and at 321036 later.

**Cause.** An owner records a placement's destination before the copy is made, and named it to searches like any holder. If the owner's list came late, the search then gave that node a whole timeout, as promise 2b requires only for a recorded holder.

**Fix.** `Found` says whether the owner knows of a copy there. If not, the node is still asked, but is awaited only for 16 ticks from the start of the search, or for as long as it answers.

**Test.** `LateErrors.ANodeThatWasOnlyMeantToGetACopyIsNotAwaitedLikeAHolder`, `Repair.ALookupTellsTheDestinationOfAPlacementFromAHolder`.

**Cost.** Protocol: one field of `Found`.

**Wrong guesses.** That this was [the conflict of 2b and 3a](transfer-holder-named-late.md), and that the simulator should excuse it.

**Review.** An independent review read this fix, and found no fault in it.
