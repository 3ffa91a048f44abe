# A steward that had missed a drain could call an object lost

Status: fixed.

**Who found it.** We did, by reading, after [a like case](jobs-verdicts-on-incomplete-rolls.md). It was never seen on real nodes, nor in the simulator.

**How it showed.** A node joins, and takes a last copy in another's drain. The steward hears of neither, but does hear from the drained node's next life that the old one has ended. Until word of the new node arrived, a get raised `ObjectLost`. The object was not harmed.

**Cause.** A steward held back its verdict for `0.7 T` only after the end of a life that it knew to be draining or stopping.

**What failed.** To wait after every restart made true losses slow to report after a crash, which two tests forbid.

**Fix.** It waits after any end, but only until the catalog has told of that end. The catalog tells of lives in order, so by then the steward knows every node that had joined before. That usually takes a round trip.

**Test.** `HeirsOfALeaver.TheSameIfOnlyItsNextLifeTellsOfItsEnd`.

**Cost.** A steward that cannot reach the catalog reports a true loss after a restart up to `0.7 T` later.
