# A repair evicted the last copies of other objects

Status: fixed.

**How it showed.** An independent tester of the nodes found it. A killed node was the home of 2,000 objects that a reader had cached, and held one of the two copies of a large object. The large one was repaired onto the reader's node, and all 2,000 were lost, though nobody read or wrote.

**Cause.** One loss starts both new copies and promotions, of one owner or of several. Nothing ordered them, and a new copy takes its room at once, by evicting cache.

**Fix.** The destination orders them, since only it sees all owners. An offer says whether its owner has just lost a holder. A node that has any cache holds such a new copy back for a tick, or half a second if that is less. It holds back every new copy until it has promoted no cached one for that long. An owner begins with its last copies, ahead of its sweep of the records.

**Test.** `test_a_repair_does_not_evict_the_last_copies_of_other_objects`, `Offered.ANewCopyAfterALossEvictsNothingWhileLastCopiesAreBeingPromoted`, `Repair.OnlyThePlacementsStraightAfterALossSaySo` and `Repair.ALastCopyIsPromotedBeforeALongSweepHasReachedIt`.

**Cost.** `Place` and `Offer` have one more field, in the same size. A repair begins up to half a second later, and further copies of puts and drains wait for promotions too. This fix missed [owners that hear of the loss later](owners-repair-outran-other-owners.md).
