# A placement that brought no byte renewed a drain's patience

Status: fixed.

**How it showed.** In a tester's check of the promises, a drain with a `--patience` of 4 s moved no primary for 10 s amid cuts and kills, and then succeeded. The record does not say what renewed it. Reading every source of progress gave one that is right and one that was not.

**Cause.** Each kill and cut starts repairs of objects that the draining node caches. The drain has to wait for those too, so their bytes are progress. But the first word of each placement counted as well, even if it said that nothing had arrived, as when its source is cut off.

**Fix.** Only bytes count.

**Test.** `Handover.APlacementThatHasBroughtNoByteIsNoProgress`.

**Cost.** None.
