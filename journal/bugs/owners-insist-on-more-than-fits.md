# A drain can give up behind a nearly full node that has room for each object, but not for all

Status: open.

**How it showed.** An independent tester of [an earlier fix](owners-insisted-on-a-full-node-first.md) found it, and it is older than that fix. A node with six objects of 1 MiB was drained. The next in line had 2 MiB free, and the only other 14 MiB, which was under a quarter of its store. The drain stalled for `--full-timeout`, which by default is also its patience. Nothing is lost.

**Cause.** Both nodes decline, and both say that each object would fit. So the owner insists on the first in line with all six, and those that find no room wait there.

**Fix.** None yet. To remember which sizes do not fit cured the case of large objects, but not this one. A refusal would have to say how much room the node has, and the owner to count what it has sent there. Or the first offer that insists would have to wait only briefly. Both change the protocol, and neither was tried. A drain with a `patience` longer than `--full-timeout` goes on to the next node.

**Test.** `test_a_drain_does_not_wait_at_a_node_that_has_room_for_only_some` is expected to fail.

**Cost.** None.
