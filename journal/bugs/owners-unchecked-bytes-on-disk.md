# A drain counted on a copy that was sound in memory and damaged on disk

Status: fixed.

**How it showed.** By reading, and then on real nodes. A primary had been spilled and read back, and its bytes in the spill file were then damaged. Another node had a sound copy, was drained, and was stopped.
At the next shortage of room the primary left memory, and a get raised `ObjectCorrupt`.

**Cause.** The check hashed the bytes in memory. But a copy that is also on disk leaves memory without being written again, so the unchecked bytes were the ones that lasted.

**Fix.** A copy that passes the check in memory gives up its bytes on disk, unless the check has just read them back. It is written anew when it is next spilled.

**Test.** `test_a_drain_does_not_count_on_a_copy_whose_bytes_on_disk_are_damaged`.

**Cost.** One more write of such a copy, if it is spilled again.
