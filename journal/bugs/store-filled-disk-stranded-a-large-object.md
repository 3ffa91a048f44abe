# A large spilled object could not be read once others had filled the disk

Status: fixed.

**How it showed.** An independent tester of the store put 24 MiB and then 80 objects of 1 MiB in a store of 64 MiB, and filled the spill disk from outside. A get of the first object raised `StoreFull` for as long as the disk was full (M3). Other nodes could read it.

**Cause.** Below the spill limit, puts left at most a quarter of the store for reading back, and counted on later spilling for the rest. But the file is sparse, and had not reserved those blocks.

**Fix.** Puts leave room for the whole of the largest spilled object. Beyond the quarter, pinned memory counts toward that room. [One case is left](store-disk-fills-behind-a-large-put.md).

**Test.** `test_a_large_spilled_object_can_be_read_after_others_have_filled_the_disk`.

**Cost.** Speed: while an object of over a quarter of the store is spilled, other primaries are written to disk sooner. They stay in memory until their room is needed. If that object is nearly as large as the store, every put waits for the disk.
