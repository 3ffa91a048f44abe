# One wrong read of the spill disk dropped a sound last copy

Status: fixed.

**Who found it.** An independent tester (a model), with a filesystem that flips one bit of one read.

**How it showed.** The get raised `ObjectCorrupt`, and the object was gone for good, although its bytes on the disk were right.

**Cause.** Both readers of the spill file, `SpillBuffers` and the `Restorer`, took the first mismatch for damage. A cable, a controller or the buffer in between can spoil a read as well.

**Fix.** Both read again, past the page cache as always, and a copy is damaged only if the same block is wrong twice. If the `Restorer` finds another block wrong in each of four reads, the copy counts as unreadable, and is kept.

**Test.** `test_one_wrong_read_of_the_disk_costs_no_copy`, for every way of reading, on the holder and on another node.

At 642eeda2, seed 24000000036 seemed to show another false drop, but the simulator's checker was wrong. A bit flipped in a spilled copy. The disk failed, so the node set that copy aside to fetch the object anew, and took it back when the fetch failed. The checker took it for a new copy, and so called its later drop as damaged false. It now knows a copy that comes back.

**Cost.** A damaged copy is read twice before its reader turns to another.
