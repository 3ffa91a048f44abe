# After a disk had hung, objects counted as spilled before they were written

Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Some objects were freed while the spill disk hung. Once the disk was back, 35 of 118 other saved objects gave `ObjectCorrupt`, though the disk had failed no call (2a, 9g).

**Cause.** [An earlier fix](store-hung-disk-holds-freed-room.md) abandons a hung write when one of its objects is freed. If that write waited behind another job, the spiller could begin a new write before it ended, and took its end for the new one's. That memory went to other puts before the disk had read it.

**Fix.** Each write carries a series number, as each read does, and the end of an abandoned one is ignored.

**Test.** `HungWrite.IsNotTakenForALaterWriteWhenItEnds`.

**Cost.** None.
