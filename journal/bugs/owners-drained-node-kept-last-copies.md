# A drained node kept last copies for good, and had no room to read

Status: fixed.

**How it showed.** An independent review drained a node that had cached most of a store's worth of objects, and then restarted their home. The objects were saved again elsewhere,
but a get on the drained node raised `StoreFull`, against promise 8b.

**Cause.** A drained node [retains a last copy](owners-last-copy-stayed-evictable.md) that it refuses to promote. Only the end of a drain let go of retained copies, and that drain had already ended.

**Fix.** Once a drain has succeeded, `Demote` for a retained copy starts the same two rounds as on a node in service.

**Test.** `test_a_drained_node_has_room_to_read_once_its_last_copies_are_saved` and `Handover.ADrainedNodeLetsGoOfALastCopyOnceThatIsSavedElsewhere`.

**Cost.** None.

**Review.** A second independent review found, by reading, no way in which this gives up a last copy, also if its owner had declined to record it. On real nodes it found [the same lack of room after a drain that fails](owners-failed-drain-kept-readers-room.md).
