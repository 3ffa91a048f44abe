# A count of detached objects was short if a drained node and one other were cut off

Status: fixed.

**Who found it.** The simulator, in seed 17000014868.

**How it showed.** A node had drained, and still had workers. It was cut off together with one other node, and passed a detached put on to that one. On the other side `jobs` counted none, with no error.

**Cause.** A node's first such put needs [one witness](../lists-by-audits.md), since lists raise while two members that may be saving are silent. They do not count one that has drained.

**Fix.** Two members that have not drained must know, unless at most one other may be running.

**A second fault there.** A member that had refused one dial was never asked again, though it had restarted during the call. The call then raised `NodeUnreachable` (seeds 17000003809 and 17000011623).

**Test.** `Witnesses.ANodeThatHasDrainedAndOneOtherSaveNothingUnannounced` and `Witnesses.AMemberThatRefusedAndHasRestartedIsOne`.

**Cost.** Such a pair cannot make a job, or a first detached object with one copy. The simulator allows that error to a draining node with one other in reach.
