# A killed worker's forked child kept the views that the worker took after the fork

Status: fixed.

**How it showed.** An independent tester of the clients had a worker with one small view fork a helper, get 40 MiB, and be killed. For as long as the helper lived, another worker's put raised `StoreFull` in a store of 64 MiB, though nobody had a view of the 40 MiB (4c, 9c). Nothing was lost.

**Cause.** Only the parent knew [which views it had lent](client-forked-childs-views.md). Once it was dead, the node kept all of them while any process mapped the store through its descriptor.

**Fix.** Before a fork the worker already locked the huge pages of its views. It now locks them again in a range of its own, far past the end of the store's file, where the node can tell whose they are. The locks last as long as a child maps the store. Another lock is kept by the worker itself, by [a child that runs no fork handlers](client-bare-clones-views.md), and by one whose pages could not be locked. Once that has gone, the node releases each view that is not wholly in the locked pages.

An orphan still keeps what its parent had pinned at its last fork, and later views that lie wholly in the same huge pages. One that ran no fork handlers keeps everything.

**Test.** `test_an_orphan_keeps_no_view_that_its_parent_took_after_the_fork`. `test_orphans_of_two_forks_keep_their_views_bytes` guards against releasing too much.

**Cost.** A fork with views sets twice as many locks. No message has changed.

**Review.** A tester ran a worker of an earlier build on a node with the fix. The node took its lack of locks for an empty loan, and its orphan read other objects' bytes. A loan now counts only if its worker has locked a mark that says so: `KnowsALoanOnlyIfItsWorkerHasLockedOne`.

**Wrong guesses.** The worker could tell the node of each fork. But a fork must not wait for the node, so that message can die with the worker. And the locks had seemed useless to the node, since the kernel does not say whose lock covers a range.
