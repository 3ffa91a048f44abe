# A get that waited in line for room reported a failure only at its turn

Status: fixed.
Reproducer: `history_gather_in_line_hears_late_of_failures`

**How it showed.** Behind a large put, a get of a local object and of one whose owner had ended, and a get of a spilled object that was freed, both waited for about four timeouts.

**Cause.** A gather left the line only when every read had failed, and nothing watched a copy that was whole on the node.

**Fix.** A gather leaves the line once all that it lacks has failed. While it waits, it looks at its local copies at each tick.

**Test.** `GatherInLine.LeavesItOnceAllThatItLacksHasFailed`, `GatherInLine.HearsThatACopyWhichWasHereHasBeenFreed`.

**Cost.** None.

**Review.** An independent review read how a gather leaves the line, and found nothing.
