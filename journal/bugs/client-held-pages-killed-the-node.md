# Sealing or dropping a draft that a device still held got the node killed for lack of memory

Status: fixed.

**How it showed.** An independent tester of the fixes ran a node with a store of 512 MiB in a cgroup with 100 MiB to spare, and sealed a draft of 300 MiB that was registered with io_uring. The kernel killed the node, with everybody's objects (B0a, M1, S6). [Replacing the pages at every seal](client-sealed-draft-under-a-device.md) had brought that to seals. [Dropped drafts](client-direct-read-into-a-dropped-draft.md) had had it before.

**Cause.** Pages that are held stay charged to the node's cgroup after they have left the store, and the node committed new ones without looking.

**Fix.** The node reads what its cgroup and its machine have free, and commits a slice only if that leaves 16 MiB. A node that had less before may still take back what the old pages have freed, so a tight cgroup fails no seal by itself. The room of a dropped draft waits until the device lets go.
Memory that a dataset's making or removal has given up for a moment [does not count as free](client-held-seal-takes-a-datasets-memory.md).

**Test.** `test_pages_that_a_device_holds_do_not_overfill_the_nodes_cgroup`, `test_a_draft_that_waits_for_memory_takes_none_of_a_datasets`, `test_a_cgroup_with_nothing_to_spare_fails_no_seal` and `test_a_neighbour_that_allocates_fails_no_seal`.

**Cost.** Availability: in such a cgroup, a seal whose pages are held for another `--timeout` raises `SystemFailure`, and the draft is lost. The error says to unregister the buffer first. Held pages can take the room of the node's socket buffers, as any other process of its cgroup can. A neighbour that grows while under 16 MiB are free can be taken for a device. In a tight cgroup, the room of a dropped draft can wait until a dataset's file has its pages. Speed: one or two readings of the cgroup for each 8 MiB.

**Wrong guesses.** The worker could write into the hole itself, and pay for the new pages. But it may share the node's cgroup, and the kernel would then still pick the node.
The first fix kept all that the node needs beside its store free. A node of the documented size is always below that, and the tester's job in its cgroup then failed 5 to 9 of 60 seals merely by allocating.
It also missed the memory that datasets give up for a moment. The tester opened a file of 200 MiB while a dropped draft waited, and the node was killed.
