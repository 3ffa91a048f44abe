# A forked child that held a view and had outlived its parent kept a killed node's whole store

Status: fixed.

**How it showed.** A worker with a view forks and ends. Its node is then killed with SIGKILL while no other worker is connected. All the store's pages stayed in `/dev/shm` until the child dropped its views or ended, so a restarted node might not fit. No bytes were wrong or lost.

**Cause.** The child's mapping keeps the file alive. Its unread pages are freed by the node when it stops in order, or by any worker's thread. Here neither is left, and a forked child has no thread of the library's.

**Fix.** While a connection that ended over 0.1 s ago still has views, the node keeps a `StoreSweeper`: a process in a session of its own, which waits for the node's end, frees the pages that nobody has locked, and exits. It also runs [while a worker that has forked is connected](client-worker-and-node-killed-together.md).

**Test.** `test_an_orphan_keeps_only_its_views_of_a_killed_node`, `test_a_sweeper_is_replaced_if_killed_and_ends_with_the_last_orphan`.

**Cost.** One idle process and one descriptor, only while there are such views. The loop waits while that process starts, at most ten times a second.

**Wrong guesses.** A thread in every child that inherits a view would break `unshare` and `setns` in programs that know nothing of Plasmid. Copying the views at the fork would multiply a large index by the number of children. The next node could look for the file in `/proc`, but a mistake about whose file it is would destroy another program's data.
