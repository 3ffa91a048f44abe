# A forked child kept the whole store if its parent and their node were killed together

Status: fixed.

**How it showed.** A worker with a view had forked. It and its node were killed with SIGKILL within about 0.2 s, and the child lived on. The store's pages stayed in `/dev/shm` until the child dropped its views or ended, so a restarted node might not fit. No bytes were wrong or lost.

**Cause.** A worker locks the whole store, and the child's mapping kept that lock. Only the worker or its node narrowed it, and the node started [its sweeper](client-orphan-keeps-a-killed-nodes-store.md) only after the worker's end. Here neither had the time.

**Fix.** All is now arranged before the fork. A worker has two descriptors of the store. One has the lock on all pages, and the child lets go of it. The other is the one that is mapped, and at each fork the worker locks its views through it. At its first fork with views, the worker also tells its node (`Forking`), which keeps a sweeper from then on. The sweeper goes on until no worker's lock covers the whole store, since a worker may die a moment after the node.

**Test.** `test_an_orphan_keeps_only_its_views_if_its_parent_died_with_the_node`, `test_a_sweeper_ends_with_the_worker_that_forked`.

**Cost.** One more descriptor in each worker. One idle process beside a node for as long as a worker that has forked with views is connected. A fork takes time for each view. Protocol: the second descriptor, and `Forking`.

**Limits.** Something must be left to free the pages. So the store is [still kept](client-nobody-left-to-sweep.md) if the sweeper is killed too, or if the node is killed before it has read of the first fork. A child that ran no fork handlers keeps the lock on all pages until the node has seen its parent end.

**Wrong guesses.** A sweeper that ran all the time would not have been enough: it would have found the whole store locked, and to free pages regardless would change the child's views.

**Review.** An independent review forked from many threads with the node frozen, killed and stopped, and no fork waited. After 500 short workers that each forked with a view, no sweeper was left, and a killed node restarted beside its sweeper. The limits above now have an entry and a test.
