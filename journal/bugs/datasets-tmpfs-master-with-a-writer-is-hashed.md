# A master copy in tmpfs is read at each open while it may have a writer

Status: fixed.

**Fix.** A master copy in tmpfs is [handed over as it is](../master-copies.md), and never read. `test_a_master_copy_in_memory_is_handed_over_unread` shows that. The rest of this entry describes version 1.1, whose mechanism and tests have gone.

**How it showed.** Promise 10b says that a master copy is read only if no node has it. A file in tmpfs is hashed at each open while somebody has it
open for writing, if the caller does not own it, while [any page of the machine is pinned](datasets-write-through-a-pinned-page.md), or if it is [below an overlay](datasets-overlay-hid-a-tmpfs.md). The answer is right, and nothing more is loaded or sent.

**Cause.** A store through a live mapping of such a file leaves no trace but the bytes, so 10a and 10b cannot both hold. The read lease that shows
that there is no writer is granted only to the file's owner, and to root.

**Fix.** None: the right answer comes first. [A watch](datasets-tmpfs-master-is-read-again.md) covers the other cases. Looking for writers in `/proc`
was considered, and cannot see the processes of other users or containers.

**Test.** `test_a_master_copy_in_memory_that_has_a_writer_is_read_only_once`, which is expected to fail.

**Cost.** A pass over local memory at each such open.
