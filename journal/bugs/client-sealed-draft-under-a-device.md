# A device that still writes to a draft can change the object after its seal

Status: open.

**How it showed.** A program sealed a draft while a direct read into it was under way, or while io_uring had its buffer registered. The object then failed its checksum, or a view of it changed. After a free, the same writes could reach the next object in that room. An ordinary `read` on another thread does no harm, since it goes by addresses.

**Cause.** The kernel holds the pages of such a transfer. The seal maps other memory at the draft's addresses, but the object keeps the pages.

**Fix.** In part. Linux does not tell which pages are pinned, so the seal goes by what the process does (`DirectIoWatch`): it has pinned memory or an io_uring with buffers, or it has read from a disk since `create` and has a file open with `O_DIRECT`. The seal then copies the object to other room, and the node [replaces the draft's pages](client-direct-read-into-a-dropped-draft.md).

If the store has no room at once for both, and an io_uring lists a buffer at the draft's addresses, which `create` [chose to be unlisted](client-stale-ring-buffer-failed-a-seal.md), the seal copies the bytes to the process's own memory, drops the draft, and waits for room as a put does. It gives a sound object or `StoreFull`.

What is left: any other draft that the store has no room at once to hold twice is sealed in place, since a seal must not lose a draft, or double a process's memory, on a suspicion. A `get` that verifies then raises `ObjectCorrupt` if the device did write, but a view that is already held changes. A draft is also sealed in place if its pages are held in a way that leaves none of those signs, as by a GPU's driver or FUSE.

**Test.** `test_a_device_that_writes_to_a_sealed_draft_changes_nothing`, `test_a_seal_that_has_no_room_to_leave_a_device_is_sound_or_fails` and `test_a_draft_that_is_sealed_during_a_direct_read_is_sound`. `test_a_device_that_does_not_list_its_pages_changes_no_sealed_draft` is expected to fail.

**Cost.** Speed: each seal looks at the process's descriptors, which took a small draft's `create`, seal and free from about 0.1 ms to 0.2 ms, and one in a process with those signs copies the object, even if the transfer has ended. Availability: in a full store, the seal of a draft that is still registered with io_uring takes as much private memory as the draft. Unless the draft is made of whole huge pages, its own room does not come back while it is registered, so without other room the seal fails after `--full-timeout` and the draft is lost, even if no transfer would have come. The error says to unregister it first.

**Wrong guesses.** `VmPin` does not count the buffers that root registers with io_uring. Replacing the pages in place needs no room, but a huge page that the draft shares cannot be split while it is held, and pages that a worker commits are charged to its own cgroup.

**Review.** An independent review added the way through the process's own memory: a registered draft had been sealed in place in a full store. It also sealed copied drafts under a quota, on a draining and on a frozen node, detached and with two copies, and each ended as it does without the copy. A second review sealed drafts in a full store, with and without a waiting put, after `readinto`, a direct read that had ended and a fork, and with buffers registered elsewhere. None failed or waited, but one at the addresses of an unmapped buffer did.
