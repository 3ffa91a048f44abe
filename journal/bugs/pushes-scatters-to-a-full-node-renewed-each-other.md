# Scatters to a full node renewed each other's wait

Status: fixed.

**How it showed.** A tester's check of the promises found it, with no fault. A node had 100 KB free, and two workers each scattered objects of 500 KB and 1 KB to it. The second call raised `StoreFull` after twice `--full-timeout`. Of ten such calls, eight took three times (3e).

**Cause.** A scatter's small objects wait behind its large one, and go on when that has failed. This had two effects.
1. The small object took its room just before the next scatter became the head of the line. To a head, all memory that was taken before it led counted as older, so the small object's arrival started its clock again.
2. Scatters that failed together were all told of the same free room. Those whose small objects then found it taken began a new wait.

**Fix.**
1. When a head leaves unmet, the next one's clock knows how much was let past meanwhile. If it could not fit even without all of that, only memory from before its own wait counts as older.
2. For `--timeout` after a scatter's wait has failed at a node, its next objects there get a last attempt at once instead of a wait. They still wait while room is being made for them.

**Test.** `Waits.OneThatCannotFitGainsNothingFromWhatPassedTheHeadBeforeIt` and `WaitingPush.AScatterWhoseWaitHasFailedDoesNotWaitAgainForItsNextObject`, which both fail without the fix. In the tester's program all twelve calls now end after one `--full-timeout`.

**Cost.** A scatter that raises `StoreFull` may save fewer of its other objects, if the destination makes room later.

**Wrong guesses.** That the small object was met as the head of the line, which also starts the next clock again. A trace showed that it passed an open gate.
Counting nothing that passed an earlier head as older would be simpler. But a request that needs just that room would have less time than before, and could fail falsely.
