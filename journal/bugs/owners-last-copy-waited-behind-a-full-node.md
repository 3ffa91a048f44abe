# A last copy stayed evictable while its object's repair waited at a full node

Status: fixed.

**How it showed.** An independent tester of [an earlier fix](owners-refused-copy-passed-for-a-primary.md) found it. An object had two primaries, and a cached copy on a drained node. The other nodes were full. The two holders died one after the other, and ordinary reads evicted the last copy, even 75 s later (6c).

**Cause.** The repair that the first death had begun outlived the last primary. It remembered that the drained node had refused, so it sent no promotion there, and went on to wait at one full node after another. If the last primary was lost by a restart or by damage, the repair did not even stop waiting, and the tester lost a healthy node's copy in that way too.

**Fix.** When an object loses its last live primary, its repair stops waiting, and forgets the refusals of the nodes that have a copy. So the last copies are promoted, or retained, first.

**Test.** `WaitingRepair.*`. The tester's program passes.

**Cost.** The placement that was waiting may be made a second time.

**Review.** The tester then lost a copy that was read only after the last primary had gone, while the repair waited again. Such a copy now ends the wait too.

A third case lost the copy of a node that had refused the repair, for lack of room, before it read the object. All came of judging by a node's role or by its refusals of any kind, though only a promotion makes it retain a copy. A location now records whether its present copy has been refused a promotion. While an object has no live primary, every other readable copy ends a wait and is promoted: `WaitingRepair.TurnsToACopyThatIsReadBy*`. That costs one more bit of a location, and a copy that such a repair has just made may be promoted, and so hashed, once more.

At first a crowded node's refusal cleared that record, so the node was asked for ever and the object was never saved elsewhere. `test_a_last_copy_in_the_room_to_read_back_is_saved_elsewhere` showed it, and `WaitingRepair.GoesOnPastALastCopyOnACrowdedNode` covers it too.
