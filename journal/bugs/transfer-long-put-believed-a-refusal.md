# A long put of several copies failed at one refused dial

Status: fixed.

**How it showed.** An independent review of [the fix for brief refusals](transfer-brief-refusal.md) rejected the dials to the only other node for a tenth of a timeout, while a put with `copies=2` had been copying for over a timeout. The put raised `NodeUnreachable` at once.

**Cause.** An owner takes a node that refuses for dead, so that repairs begin early, and a call waited for such a node only in its first 16 ticks. The owner also looked for the node's return only every 4 ticks, which could miss the end of a refusal of over 8.

**Fix.** No call for copies fails while a node that refused has been away for under 12 to 16 ticks. The probe that follows a failed one believes no refusal, and stays open until the node answers or times out.

**Test.** `LongPut.OutlastsABriefRefusal`, `BriefTroubles.AnOwnerHearsAtOnceThatAHolderWhichRefusedIsBack`, and `LongPut.FailsWithinATimeoutIfTheRefusalsGoOn` for the deadline.

**Cost.** A put that cannot make its copies raises up to 0.8 of a timeout after any of its owner's holders was killed.

**Review.** An independent review read this fix, and found no fault in it.
