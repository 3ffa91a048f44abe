# A steward that has missed a drain can call an object lost

Status: open.

**Who found it.** We did, by reading, after [a like case](jobs-verdicts-on-incomplete-rolls.md). It has not been seen on real nodes, nor in the simulator.

**How it shows.** A node joins, and takes a last copy in another's drain. The steward hears of neither, but does hear from the drained node's next life that the old one has ended. Until word of the new node arrives, a get raises `ObjectLost`. The object is not harmed, and a later get finds it.

**Cause.** A steward holds back its verdict for `0.7 T` only after the end of a life that it knew to be draining or stopping.

**What was tried.** To wait after every restart made true losses slow to report after a crash, which two tests forbid. A reader could instead ask the members that it has lately first heard of. That was not built: it would delay every true loss for a timeout after any join.

**Test.** `test_a_steward_that_missed_a_drain_waits_for_word_of_the_taker`, expected to fail.
