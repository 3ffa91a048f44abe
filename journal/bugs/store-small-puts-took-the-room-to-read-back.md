# Small puts near the spill limit left a spilled object unreadable

Status: fixed.

**How it showed.** An independent tester of the store found it. A store of 64 MiB had spilled 22 MiB to a file of at most 128 MiB. A job held a view of a primary of 44 MiB while it put 80 MiB of small objects. With nothing pinned, a get of the spilled object then raised `StoreFull`, until something was freed.

**Cause.** Puts [need leave no room to read](store-full-disk-left-no-room-to-read-back.md) while the file has room for as much as the largest spilled object. But the object that had to make way was larger than the room that the file had left.

**Fix.** The file must also have room for the largest primary, after the spilling that the put itself causes.

**Test.** `test_small_puts_beside_a_large_view_leave_room_to_read_back`.

**Cost.** Near the spill limit, puts beside a view of a large primary wait, and raise `StoreFull`, sooner than before.

**Review.** Another tester found that a large dataset then made puts fail that fitted, although it is never spilled. A dataset no longer counts: `Waits.ADatasetNeedsNoRoomInTheSpillFile`. At first all adopted bytes were left out for that, and a third tester brought the bug back with an `adopt` of another node's object. A dataset's room is now marked as such, and only that is left out: `Waits.AnObjectAdoptedFromACachedCopyNeedsRoomInTheSpillFile`.
