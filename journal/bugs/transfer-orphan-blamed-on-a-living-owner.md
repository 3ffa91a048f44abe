# A get was told that a living owner had closed

Status: fixed.

**How it showed.** The simulator's seeds 321411 and 404685 gave `OwnerDied`, "it has closed its connection", to a call that had waited through only a short cut.

**Cause.** The orphan time of a cached copy ran out just as a long cut healed. A read that was waiting for that copy's lease took the drop for the owner's end.

**Fix.** Such a read fetches the object again. It then hears of the owner's end or silence from the failure detector, like any other. A push does the same.

**Test.** `Orphans.AReadWhoseCopyIsDroppedAsAnOrphanFetchesItAgain` and `Orphans.APushWhoseCopyIsDroppedAsAnOrphanFetchesItAgain`.

**Cost.** None.

**Review.** An independent review checked by reading that the new fetch still hears of the owner's real end.
