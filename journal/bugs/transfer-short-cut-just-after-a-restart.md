# A short cut just after a node's quick restart fails calls to it

Status: fixed.

**How it showed.** In the promise check's profile `churn`, with seed 5304 at a5e12788. A drained node stopped and restarted at once, and its packets were then lost for `0.47 T`.
Four calls that sent to it raised `NodeUnreachable`, and a get of its new object `ObjectLost`. Those that were read failed after `0.15 T`, when the node had been away for under `T/2` in all. Nothing was lost.

**Cause.** The views had the address as gone, since no word of the new life could pass, and a call gave such an address three ticks. But *gone* is proof about one incarnation, and says nothing of the next.

**Fix.** An address counts as down only 13 ticks after it was gone, which is when observers would have found it so. Placements, handovers and jobs' puts still give up after three ticks, since they go on elsewhere.
To believe a refused dial as well would have kept more errors quick. It was rejected by reasoning, since a node may restart within `T/2`.

**Test.** `Absence.ACallToANodeThatHasJustGoneHasItsFullTime`, which replaces a test that demanded the three ticks. The seed then passed, in one run.

**Cost.** A push or a worker's scatter to a node that has just left fails after `0.8 T` instead of `0.15 T`. Its owners' objects still fail at once.
