# A write through a page that has outlasted its mapping goes unseen

Status: open.

**How it showed.** By an independent review. A process mapped a master copy in tmpfs, registered the mapping with io_uring, and then unmapped and closed the file. A later read into that buffer changed the file,
and opens went on giving the old bytes. Memory that is registered for RDMA is pinned in the same way. A program that keeps its mapping while it uses the buffer is not affected.

**Cause.** The kernel no longer counts that process as a writer, and such a write changes no time and makes no event. [The watch](datasets-tmpfs-master-is-read-again.md) has nothing to see.

**What was tried.** Hashing every master copy in tmpfs at each open gives the right answer. It was built, and broke promise 10b in every run of the promise check. Linux does not tell a user whether a given page is pinned.
It has only counts for a process (`VmPin`) and for the machine (`/proc/vmstat`). The first cannot be seen across containers, and neither names the file, so any MPI job or direct read would have every master copy hashed.
`O_DIRECT` pins a page only while its read is under way, and `vmsplice` never writes to a pinned page.

**Test.** `test_a_write_through_a_page_that_outlasts_its_mapping_is_seen`, expected to fail.

**Cost.** None. `touch` the file after such a write.
