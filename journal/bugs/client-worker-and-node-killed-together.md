# A forked child keeps the whole store if its parent and their node are killed together

Status: open.

**How it showed.** A worker with a view has forked. It and its node are killed with SIGKILL within about 0.2 s, and the child lives on. The store's pages stay in `/dev/shm` until the child drops its views or ends, so a restarted node may not fit. No bytes are wrong or lost.

**Cause.** A worker locks the whole store. Only the worker or its node knows which views it has, and narrows that lock. Here neither has the time, or the node has none to start its sweeper.

**What was tried.** [The sweeper](client-orphan-keeps-a-killed-nodes-store.md) covers a node that outlives the worker. One that ran all the time would not help: it would find the whole store locked, and to free pages regardless would change the child's views.

**Test.** `test_an_orphan_keeps_only_its_views_if_its_parent_died_with_the_node`, expected to fail.

**Cost.** None.
