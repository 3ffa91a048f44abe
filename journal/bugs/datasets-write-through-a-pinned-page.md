# A write through a page that has outlasted its mapping goes unseen, if the page's holder is out of sight

Status: open.

**How it showed.** By an independent review. A process mapped a master copy in tmpfs, registered the mapping with io_uring, and then unmapped and closed the file. A later read into that buffer changed the file,
and opens went on giving the old bytes. Memory that is registered for RDMA is pinned in the same way. A program that keeps its mapping while it uses the buffer is not affected.

**Cause.** The kernel no longer counts that process as a writer, and such a write changes no time and makes no event. [The watch](datasets-tmpfs-master-is-read-again.md) has nothing to see.

**What is closed.** Only a writer can pin a page for writing, and a writer ends the watch's epoch. So if nobody has registered buffers at one moment of an epoch, none can change the file for the rest of it.
A loader looks for them before it copies files that are known by their epochs: for `VmPin`, and for an io_uring with buffers, in each process in `/proc`. If it finds any, the open hashes the files instead.
An open that finds a copy relies on that copy's loader, so promise 10b holds on a machine without such buffers. While the kernel counts pinned pages, the node looks too and withholds the watch,
so that opens do not have room made for a load that would be given up.

**What is left.** A holder that the loader cannot see: one in another PID namespace, root's io_uring if the loader is not root, a driver that does not count in `VmPin`, or a direct read that is under way.
A loader that cannot look at all processes within `T/10`, or a second, goes by the kernel's counts, which miss a pin of the last second or two.
Before Linux 6.5, such buffers can also belong to a file on a disk.

**What was tried.**
- *Hashing every master copy in tmpfs at each open* was built, and broke promise 10b in every run of the promise check. Comparing a mapping with the node's copy is as much a read, and a sample proves nothing.
- *The counts in `/proc/vmstat` alone* cover all containers. But they showed a pin only after a second, and any direct read on the machine would have every master copy hashed.
- *A look at all processes at each open* took a script 11 s on a machine with 1.3 million descriptors.
- *A test of the page itself*, by reading only: `F_SEAL_WRITE` fails on pinned pages, but a file in tmpfs takes no seals. `/proc/kpagecount` is root's, and counts mappings. `MADV_COLLAPSE` and `MADV_PAGEOUT` would move the user's file, and need huge pages or swap.

**Test.** `test_a_page_that_is_pinned_in_another_container_is_seen`, expected to fail. For what is closed: `test_a_write_through_a_page_that_outlasts_its_mapping_is_seen`,
`test_a_write_through_a_page_that_is_no_longer_pinned_is_seen`, `test_a_page_that_another_process_has_pinned_is_seen`.

**Cost.** Each load from tmpfs looks through `/proc`. While any process in sight has registered buffers, as an MPI job has, [master copies in tmpfs are hashed](datasets-tmpfs-master-with-a-writer-is-hashed.md), and may be loaded once more.

**Review.** `test_a_master_copy_in_memory_is_read_only_once` had been made to skip if it saw a second read while the machine counted pins, which could hide a real one. An independent review took that out.
The test now has its own PID namespace and `/dev/shm`, and passed beside a process that kept a page pinned. Tests that pin pages take turns with those that need the watch (`turn_at_pins`), and other tests keep their master copies on a disk.
A second review, by reading, found that three tests could each keep the turn for 120 s beside a program with pinned pages, and so use up the time limit of those that waited. The wait now comes before that limit starts.
