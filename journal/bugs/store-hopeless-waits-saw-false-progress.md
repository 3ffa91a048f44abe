# Two kinds of false progress kept a hopeless wait for room from ending

Status: fixed.

**Who found it.** The simulator, in its kind `dataset-spills`.

**How it showed.** An open of a dataset waited for ever, where it should have raised `StoreFull` (3e). Any call that needs room could.

**Cause.**
- A drain that found no taker retained the same copy every second. Each time ended a pin of old memory, which counts as progress on a node that can spill.
- A freed dataset's room counted as on its way back. But an offer still pinned it, and was in line behind another offer that waited for this very room.

**Fix.** To retain a retained copy does nothing. A room that stays pinned for `0.7 T` or `--full-timeout` no longer counts as on its way.

**Test.** `Waits.OneThatCannotFitEndsThoughADrainRetainsACopyAgainAndAgain`, `FreedDatasets.ThatStayPinnedKeepNoCallWaitingForEver`.

**Cost.** None.
