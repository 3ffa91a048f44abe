# An open raised `StoreFull` early because another's wait for the same dataset ran out

Status: fixed.

**How it showed.** An independent tester of the operators' tools found it. With a `--full-timeout` of 4 s, one job opened a path at 0 s and another at 3.5 s. The second raised `StoreFull` after 0.5 s, though room came after 1.5 s.

**Cause.** All who wait for a dataset share one request for room, and its failure failed them all.

**Fix.** It fails only the calls that were waiting when it was made, or that have waited for `--full-timeout`. The others make a new one.

**Test.** `DatasetWaits.AnOpenThatJoinsAWaitForRoomHasATimeoutOfItsOwn`.

**Cost.** If no room comes, a call that joined a wait raises after up to twice `--full-timeout`.
