# A drain gave up behind a nearly full node that had room for each object, but not for all

Status: fixed.

**How it showed.** An independent tester of [an earlier fix](owners-insisted-on-a-full-node-first.md) found it, and it is older than that fix. A node with six objects of 1 MiB was drained. The next in line had 2 MiB free, and the only other 14 MiB, which was under a quarter of its store. The drain stalled for `--full-timeout`, which by default is also its patience. Nothing was lost.

**Cause.** Both nodes declined, and both said that each object would fit. So the owner insisted on the first in line with all six, and those that found no room waited there. With racks, it also waited at a full node in a new rack while one in the same rack had room.

**Fix.** An owner that insists first asks for the copy only if it fits. The node answers for each object as its turn comes, so it counts those before it. An offer waits for room only when every node that may take it is known to lack room, in whatever rack.

**Test.** `test_a_drain_does_not_wait_at_a_node_that_has_room_for_only_some`, `Refusals.NoNodeIsWaitedForWhileAnotherMayHaveRoom`, `Racked.ARackIsSharedBeforeAFullOneIsWaitedFor` and `Offered.ANodeTakesAsManyAsFitAndRefusesTheRestAtOnce`.

**Cost.** `Offer` has one more kind. In a cluster that is full, a copy is refused once more by each node before it waits.

**Wrong guesses.** To remember which sizes do not fit cured only the case of large objects.

**Review.** A tester found that the only node with room then looked like all the full ones, once it had taken what fitted. The rest of a batch waited at those, though a view was about to end there. A node now says whether only what is in use is in the way, and the owner waits at such nodes first: `Refusals.TheFirstWaitIsAtANodeWhoseRoomIsOnlyInUse`.
