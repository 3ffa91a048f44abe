# A disk that hung just after a large put kept that put's room after its free

**How it showed.** The reproducer of an earlier bug, in 2 of 2 runs. It puts a large object, frees it, and hangs the spill disk. 120 of the store's 128 MiB stayed held, and a get of a spilled object raised `StoreFull` though another node had a copy. That broke promise 9g. Nothing was lost.

**Cause.** A put that takes the room for reading spilled objects back is itself spilled at once. The spiller pinned it until the write ended, which was never.

**Fix.** Once the disk counts as hung and any queued object has been freed, the spiller unpins them all. The hung write only reads their memory, and its ranges of the file are erased after it.
Doing so at every hang would be simpler, but a disk that is only very slow would then never finish a spill.

**Test.** `test_another_holder_serves_into_the_room_that_a_hung_write_had`, which failed 3 of 3 runs before, and `HungWrite.GivesBackAFreedObjectsRoomAndItsLateEndSpillsNothing`.

**Cost.** The other objects of that write are written again. If the freed object was paged, the late write can fail with `EFAULT`, which counts as one error of the disk.
