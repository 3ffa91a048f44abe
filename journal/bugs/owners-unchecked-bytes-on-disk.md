# A drain counted on a copy that was sound in memory and damaged on disk

Status: fixed.

**How it showed.** By reading, and then on real nodes. A primary had been spilled and read back, and its bytes in the spill file were then damaged. Another node had a sound copy, was drained, and was stopped.
At the next shortage of room the primary left memory, and a get raised `ObjectCorrupt`.

**Cause.** The check hashed the bytes in memory. But a copy that is also on disk leaves memory without being written again, so the unchecked bytes were the ones that lasted.

**Fix.** A copy that passes the check in memory is checked on disk too, unless it has just been read back. If those bytes are damaged or cannot be read, it gives them up,
and is written anew when it is next spilled.

**Test.** `test_a_drain_does_not_count_on_a_copy_whose_bytes_on_disk_are_damaged` and `test_a_drain_leaves_a_holder_with_a_full_disk_room_to_read`.

**Cost.** One read of such a copy from the disk. If the disk hangs, its confirmation waits until the node gives up on the disk.

**Wrong guesses.** That the bytes on disk can be given up unread. With a full disk they could not be written again, so they filled the store, and a get of another spilled object raised `StoreFull`.

**Review.** An independent review found that wrong guess on real nodes, and replaced it. It then drained beside a disk that hung, was truncated or was damaged, with small, large and adopted objects. Nothing was lost.
A second review found, on real nodes, that a check which waits for a hung disk [holds up other promotions](owners-hung-disk-holds-up-promotions.md).
