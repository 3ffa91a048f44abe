# A stream's error is late if an object is freed before its turn, and its owner then dies

Status: fixed.

**How it showed.** At seed 567653 of a million, a stream named an object twice. Its owner freed it after the first delivery, while the worker was paused. The owner's node lost power `0.29 T` later. A whole `T` after the free, the second entry still had no answer.

**Cause.** By the trace, the stream first asks about that entry when its turn comes. By then nobody can say that it was freed, so the stream must wait until the owner has failed. The error is in time for the second fault, but late for the first.

**Fix.** [A stream's lookout](../failure-detector.md#revisited-a-long-calls-verdict-is-a-lookup) asks about every object that it has not reached and that is not here, every 3 to 12 ticks. A home's or an owner's word of a free is a verdict.

**Test.** `LongStream.HearsOfAFreeFromTheHome`. The seed passes too, but changes have shifted it.

**Cost.** That of [the long stream's fix](transfer-long-stream-behind-many-searches.md).
