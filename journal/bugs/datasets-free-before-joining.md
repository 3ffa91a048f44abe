# A free succeeded on a node that had yet to join, and the dataset stayed

Status: fixed.

**How it showed.** An independent review started a node whose only seed was down. A free of a dataset there succeeded at once. The node was then stopped, and both copies stayed for good.
An open there raised `ObjectLost` at once, even if the seed had only paused.

**Cause.** A seed is no member until it has answered, so the node had nobody to wait for. [The same fault](datasets-free-with-unknown-peers.md) had been fixed for hosts in `--peers` that are not found.

**Fix.** Until it has joined, a node counts as having unknown members. So a free raises `NodeUnreachable`, and an open waits as it does for a silent member.

**Test.** `test_a_free_does_not_succeed_on_a_node_that_has_yet_to_join`.

**Cost.** On such a node, `ObjectLost` takes `0.7 T`, and even the free of a dataset that only it has raises, though it drops its copy.
