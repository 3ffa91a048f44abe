# A range gave another object's bytes, or a flipped bit, with no error

Status: fixed.

**Who found it.** An independent tester (a model), in four ways: a range, a shuffle's reader and a snapshot of keys after a lost write of the spill disk, and a range after a flipped bit in its holder's memory.

**How it showed.** Where the spill file still had a freed object of the same size, a whole get raised `ObjectCorrupt`, but a range returned the freed object's bytes. So did `read_shuffle` and `plasmid run --snapshot`. A bit that flipped while a spilled block waited to be sent reached the reader too.

**Cause.** A holder compared a block with its entry in the object's list, and never compared that list with the ref. That was so in memory as on disk. A block from the disk was not checked again when its slice was hashed, and a local range of a spilled copy was not hashed in its place at all.
A shuffle's reader skipped the store's checks of local packs, and relied on the pack's own, which name no pack.

**Fix.** `SliceSums` is the one place that vouches for a slice. The list must hash to the ref's checksum, and a private copy of the block to its entry, and the slice is hashed in that copy. Whoever takes the slice from the store compares it with that sum, so it does not matter when the damage strikes.
A batch that is read from the disk for slices has all of the list. A shuffle's reader uses the store's checks. [Ranges](../ranges.md#tying-a-slice-to-its-ref) has the alternatives.

**Test.** `test_no_way_of_reading_gives_a_damaged_byte` damages each block and each entry in turn, in memory and on disk, with a flipped bit and with another object's content. With a second copy, every read must succeed. Also `test_a_shuffle_never_gives_another_packs_pieces`, `test_a_snapshot_of_keys_never_has_another_objects_bytes` and `test_a_block_that_is_damaged_while_it_waits_to_be_sent_is_read_again`.

**Cost.** Many small ranges from a peer's memory take about a fifth longer, and a shuffle's local pieces two to four times as long to read: see the same entry. On a store of over 2 GB, a spilling node's buffers grow by up to 15 MiB. No format or message changes. A holder of 3.0 still vouches as it did.
