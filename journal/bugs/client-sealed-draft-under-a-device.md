# A device that still wrote to a draft could change the object after its seal

Status: fixed.

**How it showed.** A program sealed a draft while a direct read into it was under way, or while io_uring had its buffer registered. The object then failed its checksum, or a view of it changed. After a free, the same writes could reach the next object in that room. An ordinary `read` on another thread does no harm, since it goes by addresses.

**Cause.** The kernel holds the pages of such a transfer. The seal mapped other memory at the draft's addresses, but the object kept the pages.

**Fix.** No page that the program has had stays in the object. Linux does not tell which pages are held, so every seal does this.
- A draft is mapped from the store only for the huge pages that lie wholly within it. Its two ends, or all of a small draft, are scratch memory, which the seal copies in. So a device never holds a page that another object shares.
- The seal takes the rest 8 MiB at a time: it copies the slice out, has the node replace its pages (`Renew`), and writes it back. It needs no other room. The node does the replacing, so that the new pages are charged to its cgroup.

**Test.** `test_a_device_that_does_not_list_its_pages_changes_no_sealed_draft`, which used to be expected to fail, `test_a_draft_between_objects_in_a_full_store_leaves_its_device`, `test_a_device_that_writes_to_a_sealed_draft_changes_nothing`, `test_a_draft_that_is_sealed_during_a_direct_read_is_sound` and `Breaches.AWorkerMayRenewOnlyWholeHugePagesOfItsOpenDraft`.

**Cost.** Speed: a draft is no longer free of copies, and a large one is slower than a `put`. These are medians on a machine with more running threads than cores:

| Draft | Seal before | Seal now |
|---|---|---|
| 100 bytes | 0.054 ms | 0.024 ms |
| 1 MiB | 0.3 ms | 0.5 ms |
| 16 MiB | 2.7 ms | 30 to 50 ms |
| 1 GiB | 0.18 s | 1.7 to 2.4 s |

About half of that is the node's, in rounds of 8 MiB that [others wait for](client-seals-slowed-other-workers.md). Reads are as fast as before, since the new pages are huge ones too.
Memory: an open draft takes under 4 MiB of its worker's memory, and a seal 8 MiB. Pages that a device goes on holding stay charged to the node's cgroup beside the new ones, as those of a dropped draft do, and [the seal fails if that has no room for both](client-held-pages-killed-the-node.md).
Availability: if another program fills `/dev/shm` between the old pages and the new, and keeps it full for `--timeout`, the seal fails. Linux 6.3 and 6.4, and kernels with their change to io_uring, refuse to register a buffer that spans two kinds of memory, so a draft of over 2 MiB must be registered there in parts. That is from their source, and was not run.
Protocol: one more request of a worker.

**Wrong guesses.** The first fix copied a draft to other room if the process showed signs of holding pages: pinned memory, an io_uring with buffers, or a file open with `O_DIRECT`. A GPU's driver or FUSE leaves none of those, and a full store has no other room. It also [lost drafts](store-registered-draft-waited-for-itself.md), and read all of the process's descriptors at each `create` and seal.
A huge page that can be split is not held, which would spare the copy. But that test leaves the object in small pages for all its readers, and tells nothing of pages that were small already.
