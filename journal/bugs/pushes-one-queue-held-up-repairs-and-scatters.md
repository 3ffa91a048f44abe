# Repairs, scatters and pushes waited for each other, and objects were lost meanwhile

Status: fixed.
Reproducer: `known_repairs_stall_behind_a_silent_source`, `owner_waiting_push_blocks_repairs_and_scatters`, `known_push_waits_for_a_third_node`, `history_scatter_fails_late_behind_a_repair`, `store_scatters_deadlock_behind_large_pushes`

**How it showed.** After 20,000 objects had lost one holder and the other fell silent, their owner repaired nothing for 55 timeouts, and lost an object whose holders died 20 timeouts apart. One push that waited for room made every scatter and repair to a half-empty node fail. Two nodes that each pushed and then scattered deadlocked.

**Cause.** Everything for one destination went through one ordered queue, although only pushes are promised an order. And an owner had one limit for all its placements, which those that could not be made filled.

**Fix.** A link has several queues, each with its own window and its own place in the line for room. Pushes share one, each scatter has one, and an owner's placements have one for each source. Placements that may wait for room are also divided by size, in powers of two. The owner limits its placements by the same *flows*: a flow takes at most half of what the others leave, and may always have 64. It cancels a placement whose source is down. At the receiver, primaries have a lane of their own, so they do not wait for the bytes of a long push. `Full` now fails only the objects that will not fit.

One order is kept across queues. An owner's question about an object that is still being scattered goes behind that object, or the home would deny having it.

**Test.** `Offering.NothingWaitsBehindWhatMayBeStuckForAnotherReason`, `Offering.QueuesThatAreStuckLeaveOffersForAnother`, `Offering.AFullDestinationFailsOnlyWhatWillNotFit`, `Offered.APrimaryPassesAPushThatWaitsForRoomAndAPlacementFromASilentSource`, `Offered.APrimaryIsGrantedWhileALongPushFromTheSameSenderIsUnderWay`, `Placing.ARepairPassesAnyNumberThatAreStuck`, `Placing.PlacementsFromASourceThatHasFailedAreCancelled`, `test_a_push_that_waits_for_room_holds_up_no_repair_and_no_scatter`.

**Cost.** The messages of a push name their queue, and an offer takes 104 bytes instead of 80. A destination reserves up to 32 MiB for each queue instead of for each sender. A repair from one source has 8,192 objects under way instead of 16,384. A copy from a source that the owner takes for dead is given up, even if its destination could still reach that source.

**Review.** An independent review found two ways in which a repair still waited: [behind a slightly larger one](pushes-copy-waited-behind-a-larger-one.md), and [behind very many stuck queues](pushes-many-queues-took-every-offer.md). Both are fixed. By reading, it found no way to reorder pushes, with or without resets. With 100,000 pushes queued for a full node, 1.2 GB to another took the sender no more CPU than with none. The promise check's `bulk`, `busy` and `shares` profiles passed.
