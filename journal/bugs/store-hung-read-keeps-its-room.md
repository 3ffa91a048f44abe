# A read that hung kept the object's room, so another holder could not serve
Status: fixed.
Reproducer: `store_hung_disk_keeps_another_holder_from_serving`

**How it showed.** A get raised `StoreFull` unless the store had room for the object twice.

**Cause.** The disk read straight into the store, and might do so at any later time, so the room had to stay pinned.

**Fix.** The disk thread reads into a buffer of 256 KiB and copies from there. A read that is given up copies nothing more, so its room is free at once.

**Test.** `test_another_holder_serves_into_the_room_that_a_hung_read_had`.

**Cost.** Speed: one more copy of each byte that is read from the spill file.

**Review.** An independent review reran its test and its reproducer, and tried nothing else.
