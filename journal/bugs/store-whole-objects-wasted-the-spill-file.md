# Three puts or one adoption near the spill limit left a spilled object unreadable

Status: fixed.

**How it showed.** An independent tester of the store found both, with a store of 64 MiB. With a spill limit of 84 MiB, a worker put 41, 15 and 32 MiB. With one of 65 MiB, it put 20 MiB and adopted 50 MiB. A get of the first object then raised `StoreFull` until something was freed (M3, 9f).

**Cause.** New primaries [left no room to read](store-small-puts-took-the-room-to-read-back.md) while the file had room for the largest object. But objects are spilled whole, idlest first. Once the 15 MiB had been written, the 32 MiB no longer fitted. And an adoption or a promotion never compared its own size with the file's room.

**Fix.** Unless the file can take all that is in memory, its room counts only beyond the size of the largest primary that is not spilled, the new one included. What that leaves short of the largest spilled object must stay obtainable. Spilling keeps this true, since it takes as much from the file as it gives to the store.

**Test.** `test_puts_of_uneven_sizes_leave_room_to_read_back` and `test_adopting_more_than_the_spill_file_takes_leaves_room_to_read_back`.

**Cost.** Availability: within two large objects of the spill limit, a put, an adoption or a promotion can be refused although a lucky order of spilling would have left room.

**Review.** The same tester found that small puts beside an open draft used up the room that the file needed for it. A draft, and a primary that is still arriving, now count as the primaries that they will be: `test_small_puts_beside_an_open_draft_leave_room_to_read_back`.
