# A spill disk that is slow, or that hangs again, holds up objects that are in memory

Status: open.

**How it showed.** By reading, and an independent review reproduced it. With `T` = 1 s, each job of a disk took about 0.3 s, and a peer gathered 3,000 spilled objects. Its get of an object in memory took up to 12.7 s, against 9.0 s in one run at cf3ea7a. After a hang of 1.5 s, a second one within `T` holds up such a get too. Only peers that are also reading spilled objects from that node wait, and every read succeeds.

**Cause.** A peer's grants are answered in order. They are [given back while the disk has stalled](transfer-hung-disk-holds-up-memory.md), but that wastes the reads under way. So after one stall the sender waits twice as long before it declares the next, until the disk has been quick for `T`.

**What was tried.** With less patience, a disk that is merely slow would get no read through, and its objects could not be read at all. Letting pieces from memory overtake is not enough, since the waiting grants keep the reader's credit.

Commit 43185829 kept the blocks that were read for grants that were given back, and doubled the patience only if those went to waste. The test below then passed, but a disk that is merely slow got worse.
With `T` = 1 s and a disk of 3.3 MB/s, a spilled object of 6 MB took 4.5 s instead of 2.1 s, and the worst get from memory took 0.47 s against 0.45 s, in one run each. Presumably every job now stalled, and cost its reader a retry. So it was removed.

**Fixed in part.** Gathers of objects of up to 256 KiB now [pass in a lane of their own](../limits.md#spilling), once a piece from that disk has been slow: `test_a_gather_from_memory_passes_those_that_wait_for_a_slow_disk`.
Larger objects, shared swarms and pushes still wait.

**Test.** `test_a_disk_that_hangs_again_delays_no_object_that_is_in_memory`, expected to fail.
