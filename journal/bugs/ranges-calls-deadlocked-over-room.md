# Gets of ranges held part of their room, and waited for the rest

Status: fixed.

**Who found it.** An independent tester (a model), in four ways, none with a fault.

**How it showed.** Each stood still for `--full-timeout`, and then raised `StoreFull`:
- four calls of `get_ranges` of 40 MB each, in a store of 64 MiB;
- one call of 8 MiB, whose cached objects filled the store;
- sixteen readers of a shuffle that had partly spilled;
- a call that could never fit, which held the whole store meanwhile.

**Cause.** A call sent one request for each object, and the node admitted each by itself. The call kept the rooms that it had got while it waited for the others. And a range of an object in memory pinned all of that object, however few bytes were wanted.

**Fix.** A call of several objects first sends a `ClaimRanges`, which is admitted whole or holds nothing, and is refused at once if it can never fit. That covers the objects that it wants whole too. Once half of the store is pinned, small ranges of objects in memory are copied into rooms.
A claim that waits watches its objects, so lost ones still fail in time. Shuffles and snapshots of keys read through the same call. [Ranges](../ranges.md#room-for-a-call-of-several-objects) has the alternatives.

The first version let a claim slip past a waiting call on the size of its ranges, though it pins whole objects. An independent tester (a model) starved a put with that. Its pins now count, as a gather's do: `test_a_put_is_not_starved_by_ranges_whose_views_overlap`. It also waited for a hung disk to make rooms where pins would do (`test_ranges_of_objects_in_memory_do_not_wait_for_a_hung_disk`).

**Test.** `test_calls_for_ranges_that_each_fit_all_finish`, `test_cached_objects_leave_room_for_the_other_ranges_of_their_call`, `test_readers_of_a_shuffle_that_has_partly_spilled_all_finish`, `test_ranges_that_can_never_fit_are_refused_at_once` and `test_ranges_that_wait_for_room_hold_none`.

**Cost.** A new message between a worker and its node; with either of 3.0, a call behaves as it did. A call of several objects takes one more local round trip. For two objects on the same node, that makes 43 to 52 µs of 27 to 29. With 2,000 objects it is lost in the noise.
