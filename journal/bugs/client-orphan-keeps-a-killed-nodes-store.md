# A forked child that holds a view and has outlived its parent keeps a killed node's whole store

Status: open.

**How it showed.** A worker with a view forks and ends. Its node is then killed with SIGKILL while no other worker is connected. All the store's pages stay in `/dev/shm` until the child drops its views or ends, so a restarted node may not fit. No bytes are wrong or lost.

**Cause.** The child's mapping keeps the file alive. Its unread pages are freed by the node when it stops in order, or by any worker's thread. Here neither is left, and a forked child has no thread of the library's.

**Fix.** None yet. Starting a thread in every child that inherits a view would make the child multi-threaded from its first instruction, which breaks `unshare` and `setns` in programs that know nothing of Plasmid. Copying the views at the fork would multiply a large index by the number of children.

**Test.** `test_an_orphan_keeps_only_its_views_of_a_killed_node`, which is expected to fail.

**Cost.** None.

**Review.** An independent review weighed two more ways, by reading, and built neither. The next node could look for the file in `/proc`, but a mistake about whose file it is would destroy another program's data. The node could start a process that outlives it and frees the pages, which fails if that is killed too, or if worker and node die together.
