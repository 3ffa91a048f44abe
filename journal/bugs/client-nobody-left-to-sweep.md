# A forked child keeps a killed node's whole store if no process is left to free it

Status: open.

**How it showed.** A worker with a view forked while its node was frozen. Both were then killed. The store's pages stayed in `/dev/shm` until the child dropped its views or ended, so a restarted node might not fit. No bytes are wrong or lost. It is the same if the sweeper is killed with them, or if the child ran no fork handlers.

**Cause.** The node starts its sweeper only when it has read of [the first fork](client-worker-and-node-killed-together.md), and the child has no thread of ours.

**Fix.** None. A fork must not wait for a frozen node. A sweeper that starts with a node's first worker and stays was built and taken out again. It passed the test below, for one more process and 0.9 MiB on every node, but failed the two tests that a sweeper ends when it is not needed, and does nothing if it is killed too. The next node could open the old store through `/proc/PID/map_files`, but only as root, and it would be punching holes in a file that it cannot be sure of. A thread in each child would make it unsafe for the child to fork or to enter a namespace.

**Test.** `test_an_orphan_keeps_only_its_views_if_its_node_never_heard_of_the_fork`, which is expected to fail.

**Cost.** None.
