# A large gather's error came late if its own node had lost the objects

Status: fixed.
Reproducer: none; the simulator showed it at seed 77234.

**How it showed.** A worker read 195 refs to an object whose only copy, on its own node, was damaged. With six reads open at a time, `ObjectCorrupt` had not come after a timeout. A real node needs a gather of many times the reads that it has heap for, as after a restart of the home.

**Cause.** Each slice's searches waited anew for reports on their way to the owner. [That wait is shared](store-slices-add-up-their-waits.md) from a home's first denial, but a node does not ask itself, and so never denied anything.

**Fix.** A search for an object whose home is the searching node counts as that home's denial.

**Test.** `Heap.TheSlicesOfAGatherShareOneGraceIfTheirOwnNodeIsThatHome`.

**Cost.** None. The final list of holders still dates from four ticks after the call began, or later.

**Review.** An independent review let one get use up the grace, and had the owner hear of the next get's only copy as late as a report can be held back. That gave no error (`Heap.AGraceThatOtherGetsHaveUsedUpStillLeavesTimeForAHeldBackReport`).
