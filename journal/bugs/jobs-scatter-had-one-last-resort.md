# A job's scatter raised for a late home, if it had already passed that home over

Status: fixed.

**How it showed.** A hundred producers scattered to one node that was starved of CPU. One call raised `NodeUnreachable` for 172 of its 960 objects, though a job's scatter should pass over a late home.

**Cause.** This was found by reading, and is not proved to be that run's. When all its homes are late, a call puts the rest of its buffers on its own node, and does that only once, since its own node may refuse them too.
If the late home had stored some objects whose second copies are then outstanding, the call begins again. Those objects still named the late home, and had nowhere left to go.

**Fix.** Each new beginning has its own last resort. A call begins at most 16 times.

**Test.** `Homes.ACallThatBeginsAgainAlsoMovesWhatItsOnlyHomeHadStored`. The simulator has a worker of its own, so no seed could have shown this.
