# An adopted object was saved on bytes that were already damaged on disk

Status: fixed.

**How it showed.** It was suspected by reading the code, and then shown on a real node. A primary had been spilled and read back, and its bytes in the spill file were then damaged or cut off.
Another worker adopted it, and was given a ref. At the next shortage of room the pages left memory, and a get of that ref raised `ObjectCorrupt` or `ObjectLost`, although no fault had come since it was saved.

**Cause.** The worker hashed the bytes in memory. But the new object shares the first one's range in the spill file too, and leaves memory without being written again.
[A drain had the same bug](owners-unchecked-bytes-on-disk.md).

**Fix.** An adoption is a request that can wait (`core/writing/adoption.cc`). If the bytes are spilled, the node checks them on disk before it answers. If they are damaged or cannot be read, it gives them up, and writes them anew when it next needs their room.
If another reader has meanwhile found the pages in memory damaged, the worker gets the object again.

**Test.** `test_an_adopted_object_does_not_rest_on_bad_bytes_on_disk` and `test_an_adoption_that_is_given_up_at_a_hung_disk_leaves_nothing`.

**Cost.** Speed: adopting a spilled object reads it from the disk once more. Availability: if the disk hangs, that adoption waits until the node gives up on the disk, and then succeeds.

**Wrong guesses.** None.

**Review.** An independent tester made 3,700 adoptions with 340 damaged ranges and a disk that hung, and raced them with frees, drains and the owner's end. Nothing was lost.
