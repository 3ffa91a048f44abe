# A direct read into a dropped draft landed in another worker's objects

Status: fixed.
Reproducer: `client_direct_read_into_a_discarded_draft_hits_others`

**How it showed.** A task that read a file into a draft with `O_DIRECT` was cancelled. Objects that another worker put next held the file's bytes.

**Cause.** The kernel holds the pages of a transfer, not its addresses. The client mapped other memory at the addresses, and the node gave the same pages to the next put.

**Fix.** The node's `DraftRecycler` keeps the room of every draft that was not sealed until it has punched those pages out of the store and committed new ones, 8 MiB in a round. A huge page cannot be split while a device holds it, so a draft has only whole ones from the store. The node does this rather than the worker, so that it covers `close()` and a worker's death, and the new pages are charged to the node's cgroup.

**Test.** `test_a_device_that_writes_to_a_dropped_draft_hits_no_other_object`, which holds the pages with io_uring and so needs no race. It is skipped where io_uring is not allowed.

**Cost.** A dropped draft's room comes back later: as long as it takes to commit that much memory.

**Limits.** [A draft that is sealed](client-sealed-draft-under-a-device.md) is another case.

**Review.** An independent review only ran the reproducer again, and read the client's side.
