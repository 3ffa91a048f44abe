# At the spill limit, saved objects could not be read, in three more ways

Status: fixed.

**How it showed.** An independent tester of the nodes found it. A get of a spilled object raised `StoreFull` for good, with nothing pinned. The object was over a quarter of the store, or a put had been made while views pinned the other primaries, or a cached copy had been promoted.

**Cause.** The room that is kept for reading back was capped at a quarter of the store, and at what was not pinned. A promotion ignored it.

**Fix.** Once the disk could not take enough to make that room, a new primary must leave all of it, whatever is pinned. A node declines to promote a copy that lies in it. If that may be the last copy, the node retains it while the owner copies it elsewhere.

**Test.** `test_at_the_spill_limit_an_object_of_over_a_quarter_of_the_store_can_be_read`, `test_a_put_beside_views_does_not_take_the_room_to_read_back` and `test_a_last_copy_in_the_room_to_read_back_is_saved_elsewhere`.

**Cost.** Availability: near the spill limit, puts fail sooner. [One case is left](store-last-copy-in-the-room-to-read-back.md).

**Review.** Another tester found that one failed write then [refused puts for good](store-room-to-read-back-outlasted-its-cause.md).
