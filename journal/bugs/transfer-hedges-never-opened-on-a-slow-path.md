# After a cut, no fresh dial could open if the round trip was over a tick

Status: fixed.

**How it showed.** In the promise check's profile `slow`, a reader had no proof of a healthy owner for 9 ticks after a short cut had healed, and raised `OwnerDied`. The cause was then found by reading.

**Cause.** A dial that has not opened is tried afresh at each tick, and each such hedge closed the one before. On a long or queued path none lived to hear its answer, so the dial waited for TCP's own retry. The simulator's hedges never expire, so it could not show this.

**Fix.** A hedge lasts three ticks. The seed that had shown two errors then showed none, nor did a new one.

**Test.** `SlowDial.KeepsAHedgeForARoundTripOfOverTwoTicks`.

**Cost.** A dial to a silent node holds up to four descriptors instead of two, if there are some to spare.
