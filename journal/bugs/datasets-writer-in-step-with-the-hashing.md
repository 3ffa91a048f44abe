# A writer that keeps step with the hashing gets files given as they never were together

Status: fixed.

**Fix.** A master copy in tmpfs is [handed over as it is](../master-copies.md), so an open hashes nothing and gives nothing but the master's own bytes. `test_a_master_copy_in_memory_is_handed_over_unread` shows that. A put [is no stronger than `cp`](../master-copies.md#which-filesystems-get-a-copy) against such a writer. The rest of this entry describes version 1.1, whose mechanism and tests have gone.

**How it showed.** By an independent review. A writer with mappings of two files in tmpfs set `b` to 1 only while `a` was 1. It cleared both before each read of `a`, and set both before each read of `b`. The open gave `a` as 0 and `b` as 1.

**Cause.** Such files are known by their bytes, which are read one after another. [Seventeen scans](datasets-hashed-files-of-several-moments.md) make a mixture unlikely for a writer that runs freely, but prove nothing.
[An open that finds a copy](datasets-one-scan-found-an-earlier-version.md) scans again too.

**Why it cannot be fixed.** Promises 10a and 10c contradict each other here. Take two writers with mappings of the files, which are another user's or in another container.
One has frozen, and its files are 0 and 1. Promise 10c says that no failure of another process keeps a path from being opened, so the open must give 0 and 1. The other writer keeps step, and 10a says that the open must not give 0 and 1.
An open gets the same result from every system call in both cases: the same bytes, times and events, and the same refusal of a lease. So it does the same in both, and breaks one of the two promises.

**What was tried.**
- *Refusing every file in tmpfs whose lease does not rule out a writer* was built. This entry's test then passed, and six others failed, among them `test_a_frozen_writer_keeps_no_path_from_being_opened`.
  So its price is promise 10c, and not only availability. It also refuses every file in tmpfs that the caller does not own, which on a diskless machine is all of root's.
  And it leaves the bug in place for a writer that opens and closes the files between two leases, or writes [through a pinned page](datasets-write-through-a-pinned-page.md). To stop the last, one pinned page anywhere would have to close all of tmpfs.
- *Asking whether another process maps the pages,* which `/proc/self/pagemap` tells any user. A frozen writer and a live one both do. And a writer that called `MADV_DONTNEED` after each store changed the byte while the page showed as the reader's alone, and the times stayed.
- *Holding the writer still.* A lease is refused while there is a writer. tmpfs has no snapshots, and no writeback that would protect the pages. A private mapping shares them until it writes.
- *Watching the writer,* by its soft-dirty bits or its time on a core, by reading only. That needs a process that the caller can see, and for the bits one of its own. Time on a core says nothing of a program that computes beside an idle mapping.
- *Reading in a random order, or more often,* by reading only. That changes the odds for a writer that runs freely, and nothing for one that follows the reads.

Such a writer gains nothing that it could not have by writing 0 and 1.

**Test.** `test_files_whose_writer_keeps_step_with_the_hashing_are_of_one_moment`, expected to fail. `test_a_frozen_writer_keeps_no_path_from_being_opened` is the other half of the argument.

**Cost.** None. It takes a writer that returns to the very same bytes again and again while the path is opened.

**Review.** A second reading found the argument sound for a writer that the caller cannot see. It does not rule out doing better against one that the caller can see, but that would leave the bug open.
