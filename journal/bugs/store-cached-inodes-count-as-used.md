# Under cgroup version 1, cached inodes count against a node's heap
Status: open.
Reproducer: none; an independent review of the heap's budget found it.

**How it showed.** Another process in the node's cgroup made 90,000 files on a disk and ended. The node then raised `StoreFull` after 55,000 objects, with a limit that should hold 400,000. Nothing is lost.

**Cause.** The cgroup's usage includes the kernel's caches of inodes and names, which it would give up. Only the page cache was subtracted.

**Fix.** Under version 2 they are subtracted too, less what tmpfs may be keeping. Version 1 gives only the sum of all kernel memory, which includes page tables and the inodes of datasets. To subtract that would get nodes killed, so there it stays open.
A node could instead make the kernel give them up, by filling its cgroup with pages that it has marked `MADV_FREE`. In a trial, 128 MiB of those freed 14 of 25 MiB of inodes in 0.26 s, and 900 MiB more freed nothing further.
That would stall the node, hold the cgroup at its limit and evict its jobs' page cache, so it was not built.
Now that [the node is the OOM killer's last choice](../oom-killer.md), subtracting all kernel memory would kill a job instead, where a put now only fails. So that was not built either.
Two other sources of the figure were looked at. `memory.kmem.slabinfo` was empty. The whole machine's unreclaimable kernel memory bounds the cgroup's, but it was over 400 MiB, against the trial's 25 MiB of inodes.

**Test.** `CgroupTwo.CachedInodesDoNotCountButThoseOfTmpfsDo`, on imitations of the files. `test_cached_inodes_leave_its_room_to_a_heap_of_no_given_size` is expected to fail under version 1. One turn of it has passed under version 2 on Linux 6.1.

**Cost.** None.

**Later fix, in part.** A node that is given `--heap` [commits it at its start](../heap.md), and the test then passes under version 1. Without `--heap` the bug stays. To ignore the cgroup there was built, and the test once lost its node, presumably to inodes that were not yet written.
