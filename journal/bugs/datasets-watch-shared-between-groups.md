# A member of one node's `--group` could hide changes from the users of another node

Status: fixed.

**How it showed.** By an independent review. All of a user's nodes on a machine shared [one inotify instance](datasets-tmpfs-master-is-read-again.md), and each passed it to its workers. Whoever has it can change the watch of
any file that he can read, so that a write through a mapping goes unseen. A node that does not admit him then gives old bytes.

**Cause.** Nodes shared the instance by user, but trust goes by group.

**Fix.** Only nodes that admit the same users share one. Within its group, a member is [trusted with the data and with the node](../../SECURITY.md#threat-model) anyway.

**Test.** `test_nodes_of_different_groups_share_no_watch`.

**Cost.** Nodes of one machine with different groups each read a master copy in tmpfs.

**Not a bug.** A member can also truncate a part of a dataset while it is loaded, and so end the node. Every worker must write the store, whose file in tmpfs cannot be sealed, so it can do the same there.
Neither is a message or a death, which are what a node is promised to survive. Bytes that it changes later fail the check at the next open, and on every other node.

**Review.** By reading, an independent review agrees with the fix, and that truncating a part gives a member no power that he lacks over the store.
