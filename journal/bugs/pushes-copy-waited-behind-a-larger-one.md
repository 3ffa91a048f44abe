# A copy that fitted waited behind a larger one that did not

Status: fixed.

**How it showed.** A node had 6 MiB free, and a second copy of 7 MiB waited for room there. A second copy of 5 MiB from the same owner and source then waited for the whole `--full-timeout`.

**Cause.** Placements within a factor of two in size share a queue, which is settled in order. So do placements of any size that the destination may decline, although those too can wait, for spilling or for a hole.

**Fix.** While a placement waits for room, its destination says so at each tick (`Waiting`), and says how much room there is. The sender moves the smaller placements that would fit to another queue. The one that waits keeps its place in the line for room, and its clock.

**Test.** `test_a_copy_that_fits_passes_a_slightly_larger_one_that_waits_for_room`, `Offering.PlacementsThatFitLeaveAQueueThatWaitsForRoom`, `Offering.APlacementCanBeCancelledAfterItHasPassedAnother`, `Offered.APlacementThatWaitsForRoomIsToldOfAndAPushIsNot`.

**Cost.** One new message, and a node ticks while it has offers. A copy takes up to two ticks to pass. It is then a primary, but if the owner ordered both copies in one batch, it counts them together.
