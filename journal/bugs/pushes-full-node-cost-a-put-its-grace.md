# A put that had met a full node outlasted only one brief refusal

Status: fixed.

**How it showed.** Found by reading the code, and reproduced on a simulated clock. One node was full, and the only other refused dials again and again, each time for under `T/2`. The put raised `NodeUnreachable` or `StoreFull`, although its copying went on in between.

**Cause.** A node that is over its quota takes all the bytes before it refuses. So after any `StoreFull`, [no bytes counted as progress](pushes-refusing-nodes-kept-a-put-waiting.md).

**Fix.** `Advancing` says whether the copy is over the quota, and all other bytes count. So does saving the object that the call was waiting for.

**Test.** `PutBesideAFullNode.*` and `LongPut.OutlastsBriefRefusalsWhileItsObjectsAreSaved`.

**Cost.** Protocol: a field in `Advancing`.
