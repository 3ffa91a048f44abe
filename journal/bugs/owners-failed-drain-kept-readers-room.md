# A node whose drain had failed kept what it had handed over, and had no room to read

Status: fixed.
Reproducer: none; an independent review of [an earlier fix](owners-drained-node-kept-last-copies.md) found it.

**How it showed.** A drain moved most of a store's worth of primaries, and then gave up on one object that had nowhere to go. A get on that node raised `StoreFull`, against promise 8b,
although all that filled it was saved elsewhere.

**Cause.** A drain retains what it has handed over, and cached copies that become the last, until it succeeds or is cancelled. Nothing ended one that had failed or was interrupted.

**Fix.** A drain lapses when it has not been polled for `T`. The node still takes no primaries, and lets go of retained copies after the same two rounds as a node in service.
If the caller was only slow, its next poll starts the drain again, with twice the time to lapse.

**Test.** `test_a_node_whose_drain_has_failed_has_room_to_read`, `Handover.WhatAnAbandonedDrainHasMovedBecomesCacheOnceItIsConfirmed` and `Handover.ADrainThatIsPolledSlowlyStartsAgainAndThenHasMoreTime`.

**Cost.** A drain whose caller pauses for `T` has the other copies hashed again. While a retained copy's object lacks primaries, a draining node asks about it once in each `T`, which has the others hashed each time.
