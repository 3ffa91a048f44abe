# A repair evicted last copies that their owner's sweep had yet to reach

Status: fixed.

**How it showed.** An independent tester attacked [the round of checks before a repair](owners-repair-outran-other-owners.md). The home of 1,000,000 objects was reset, and came back empty within a second. One reader had cached 20,000 of them, and another the last 20. Another worker's repair evicted 15 of those 20, in 4 of 4 runs at the default timeout. With `--timeout 2`, 200,000 objects were enough.

**Cause.** There were two.
- Only 16,384 last copies go ahead of the owner's sweep of its records. The owner answered `CheckHolders` although the sweep had yet to find the others. The reader saw no promotion, and opened its gate.
- A restarted home may have been given an object since, so the owner asks it about each. It did that before it promoted the cached copy, which so waited in line behind a million questions.

**Fix.** An owner that has left a last copy to the sweep answers no check until the sweep has passed it. That includes those which an owner that is short of heap drops from the line. The check's probes still go out at once. An object without a primary has a copy promoted before any holder is asked that may have none.

**Test.** `ManyLastCopies.ACheckWaitsForThoseThatAreLeftToTheSweep`, `ManyLastCopies.NoneWaitsBehindTheQuestionsToARestartedHome`, `ScatteredShortOfHeap.ACheckWaitsForTheLastCopiesThatFindNoPlaceInLine` and `Repair.AHomeThatHasItsCopyAfterAllTakesItsPlaceFromThePromotedCache`. The tester's case lost nothing in 4 runs, with 200,000 to 2,000,000 objects.
`Standing.AHomeThatLostItsCopyAndThenLeftTheListIsAReaderLikeAnyOther` had the old order in its setup. It now gives the same two answers in the new order.

**Cost.** After a loss that leaves an owner with over 16,384 last copies, a repair that must evict waits for that owner's sweep. With 1,000,000 objects, the repair was done 0.3 s after a kill. A round still ends after `1.5 T`, even if the sweep has not. If the news of a restart was old and the home has its copy, the cached copy is promoted and demoted again.

**Wrong guesses.** The restart is not needed: after a plain death the answer also came before the sweep. The sweep is only much quicker then, if the other objects have no copy left to repair.
