# The last copy of a dataset stayed cache for up to `2 T`, and was evicted

Status: fixed.

**How it showed.** An independent tester of the commands found it. Twenty datasets with one primary had been read on a second node. Their primaries' node was killed, and `1.5 T` later jobs on the second node read other files. Twelve of the datasets were lost.

**Cause.** A keeper has primaries made only while some holder asks, and a cached copy reported only every 40 beats.

**Fix.** A cached copy of a put reports every 10 beats, as a primary does. It is promoted within `T` of a crash, and within `1.5 T` of a silence.

**Test.** `LastCachedCopies.ArePromotedWithinATimeoutOfACrash`, `LastCachedCopies.ArePromotedWithinOneAndAHalfTimeoutsOfASilence`.

**Cost.** Cached copies of puts send four times as many heartbeats: one every 5 s by default. Until its promotion a last copy is still cache. Only `copies` of two or more protect a dataset from one crash.
