# Stopping a node just after its drain failed opens of its datasets with `ObjectLost`

Status: fixed.

**How it showed.** An independent tester of the operations found it, with a rolling restart and no fault. An open had begun less than a beat before
the drained node stopped, and was waiting for room. It raised `ObjectLost`, although the primary was on a healthy node: 29 of 400 opens.

**Cause.** A keeper said that no copy exists if it knew no source and every member had answered its latest census. But a census is no snapshot. The new holder had
answered before the drain gave it the primary, and the draining node is its own keeper, so this keeper did not hear of the move.

**Fix.** A loss is proved only by two complete censuses in a row, during which no member has said that it has a copy. The second begins as soon as the first is over.
To deceive both, a primary would have to move during each, away from a node that restarts before it answers.

**Test.** `DatasetCensus.ThatFoundOnlyADrainedNodeIsNoProofOfALoss`, `DatasetCensus.ThatAPrimaryHasMovedPastIsNoProofOfALoss`.

**Cost.** An open of a name that really is lost takes one more census on its own node, and up to one more on its keeper: a round trip to every member.

**Wrong guesses.** Discarding the census when a source is lost is not enough. If the old holder's poll is delayed until it has restarted, it never is a source. The second test shows that.

**Review.** Another tester made 3,760 first opens across 257 drains and restarts, and got no error.
