# A write through a page that had outlasted its mapping went unseen

Status: fixed.

**How it showed.** By an independent review. A process mapped a master copy in tmpfs, registered the mapping with io_uring, and then unmapped and closed the file. A later read into that buffer changed the file,
and opens went on giving the old bytes. Memory that is registered for RDMA is pinned in the same way. A program that keeps its mapping while it uses the buffer is not affected.

**Cause.** The kernel no longer counts that process as a writer, and such a write changes no time and makes no event. [The watch](datasets-tmpfs-master-is-read-again.md) has nothing to see.

**Fix.** Only a writer can pin a page for writing, and a writer ends the watch's epoch. So if no page is pinned at one moment of an epoch, none can change the file for the rest of it.
A loader establishes that before it copies files that are known by their epochs, and otherwise the open hashes the files. An open that finds a copy relies on that copy's loader.

The loader goes by the counts of pins acquired and released in `/proc/vmstat`, which cover all users and containers. Each core reports its share late, so the loader compares the releases at the start with the acquisitions once all cores have reported.
Root has them report at once, and any other user waits 2.5 s. For drivers that the counts leave out, the loader also looks for `VmPin`, and for an io_uring with buffers, in the processes that it can see.
While the counts differ the node withholds the watch, so that opens do not have room made for a load that would be given up.

**Test.** `test_a_page_that_is_pinned_in_another_container_is_seen`, `test_a_write_through_a_page_that_outlasts_its_mapping_is_seen`,
`test_a_write_through_a_page_that_is_no_longer_pinned_is_seen`, `test_a_page_that_another_process_has_pinned_is_seen`.

**Cost.** A load from tmpfs takes 2.5 s more unless the loader is root. An open that finds a copy does not. While any page of the machine is pinned, as by an MPI job or a direct read,
[master copies in tmpfs are hashed](datasets-tmpfs-master-with-a-writer-is-hashed.md), and may be loaded once more. That breaks promise 10b, and no fix keeps both: a pin that the loader cannot see may be of any file.
So the promise check's rule `path_read_once` holds only on a machine where nothing else pins pages.

The fix is as good as the kernel's counts. By reading, a core that is isolated with `nohz_full` may report a few pins only when root asks, and before Linux 6.5 a direct read is not counted, and such buffers can also belong to a file on a disk.

**Wrong guesses.**
- *Looking only at the processes in `/proc`* was the first fix. It missed other PID namespaces, and root's io_uring if the loader was not root. The counts had been passed over because they lag.
- *Hashing every master copy in tmpfs at each open* was built, and broke promise 10b in every run of the promise check.
- *A look at all processes at each open* took a script 11 s on a machine with 1.3 million descriptors.
- *A test of the page itself*, by reading only: `F_SEAL_WRITE` fails on pinned pages, but a file in tmpfs takes no seals. `/proc/kpagecount` is root's, and counts mappings. `MADV_COLLAPSE` and `MADV_PAGEOUT` would move the user's file, and need huge pages or swap.

**Review.** `test_a_master_copy_in_memory_is_read_only_once` had been made to skip if it saw a second read while the machine counted pins, which could hide a real one. An independent review took that out.
The test now has its own PID namespace and `/dev/shm`, hides the machine's counts, and passed beside a process that kept a page pinned. Tests that pin pages take turns with those that need the watch (`turn_at_pins`), and other tests keep their master copies on a disk.
A second review, by reading, found that three tests could each keep the turn for 120 s beside a program with pinned pages, and so use up the time limit of those that waited. The wait now comes before that limit starts.

An independent tester then hid pins from the loader in ten rounds, and got no old bytes. Another showed the cost: beside an unrelated `O_DIRECT` reader, 20 of 20 opens read their master copy again. The fix stays, since old bytes are worse.
