# The first pieces of a broadcast filled a slow link, and a short cut then gave an error

Status: fixed.

**How it showed.** The promise check's profile `slow`, with links of 5 Mbit/s, gave false `OwnerDied` after cuts of under half a timeout. In the one that was traced, no proof came in the 5 ticks between the broadcast's start and the cut.

**Cause.** The [limit on a node's queue](transfer-own-payload-made-a-node-seem-dead.md) began at 512 KiB, which is 5 ticks of that link. One piece that passed in a shaper's first burst could raise it without bound. Its goal of two ticks at each end also left too little time to reconnect.

**Fix.** The limit starts at two blocks, at most doubles in a round trip, and aims at one tick. Two runs of a minute gave 6 false errors before, 1 with the slow start alone, and none with both. Two other seeds still gave 2, which led to [a bug in dialing](transfer-hedges-never-opened-on-a-slow-path.md). A reader that finds the queue full of stalled peers' pieces is now pinged at once, where it waited for up to a tick.

**Test.** `Congestion.ASenderWhoseLinkDeliversNothingYetQueuesNoMoreForOtherReaders`, `Congestion.OneQuickAcknowledgementDoesNotOpenTheLinkToAllReaders`, `Congestion.AReaderThatComesAfterOthersHaveStalledWaitsOnlyARoundTrip`.

**Cost.** A node's first transfer takes a few more round trips. A node whose readers are all over a tick away sends two blocks in each round trip.
