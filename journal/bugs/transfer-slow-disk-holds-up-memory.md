# A spill disk that is slow, or that hangs again, holds up objects that are in memory

Status: open.

**How it showed.** By reading, and an independent review reproduced it. With `T` = 1 s, each job of a disk took about 0.3 s, and a peer gathered 3,000 spilled objects. Its get of an object in memory took up to 12.7 s, against 9.0 s in one run at cf3ea7a. After a hang of 1.5 s, a second one within `T` holds up such a get too. Only peers that are also reading spilled objects from that node wait, and every read succeeds.

**Cause.** A peer's grants are answered in order. They are [given back while the disk has stalled](transfer-hung-disk-holds-up-memory.md), but that wastes the reads under way. So after one stall the sender waits twice as long before it declares the next, until the disk has been quick for `T`.

**What was tried.** Only that fix was built. With less patience, a disk that is merely slow would get no read through, and its objects could not be read at all. Letting pieces from memory overtake is not enough, since the waiting grants keep the reader's credit. What is left to try is to keep the blocks that were read for grants that were given back.

**Test.** `test_a_disk_that_hangs_again_delays_no_object_that_is_in_memory`, expected to fail.
