# A write to the node's copy that is undone fails no command

Status: ended with covers, which [snapshots](../snapshots.md) replaced. A snapshot holds a read lease on each file, which any open for writing breaks first. `test_a_write_to_the_nodes_copy_that_is_undone_is_noticed` now passes. The rest of this entry describes version 2.

**Who found it.** It is what remains of [unseen writes through a mapping](covers-mapped-write-to-a-copy-goes-unseen.md), which an independent tester (a model) found.

**How it shows.** Root or the node's user goes into `/dev/shm`, maps a covered file, changes a byte, and later changes it back. A command that read the byte meanwhile exits with 0. For a path's copy, a plain write whose bytes and time are both put back does the same.

**Cause.** tmpfs changes no time for a write through a mapping, so the check at the end has only the bytes to go by. A new ctime alone proves nothing, since the node's mending and a cleaner's unlink give one too.

**What was tried.** Each check hashes the copy, which finds every write that is still there. Only a hash at each read could find the rest, and that takes [FUSE](../covers.md#how-a-tool-reaches-the-nodes-copy), which shares no memory without root. `--immutable-datasets` prevents the write.

**Test.** `test_a_write_to_the_nodes_copy_that_is_undone_is_noticed`, expected to fail.
