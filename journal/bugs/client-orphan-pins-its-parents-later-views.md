# A killed worker's forked child keeps the views that the worker took after the fork

Status: open.

**How it showed.** An independent tester of the clients had a worker with one small view fork a helper, get 40 MiB, and be killed. For as long as the helper lived, another worker's put raised `StoreFull` in a store of 64 MiB, though nobody had a view of the 40 MiB (4c, 9c). Nothing is lost.

**Cause.** Only the parent knows [which views it has lent](client-forked-childs-views.md). Once it is dead, the node keeps all of them while any process maps the store through its descriptor.

**What was tried.** Two designs were worked through, and neither was built, since each could give a child other objects' bytes.
- The worker could tell the node of each fork. A fork must not wait for the node, so that message can die with the worker, and [a child that runs no fork handlers](client-bare-clones-views.md) is noticed only later.
- The node could read the locks that a worker puts on its children's views. But every live worker locks the whole store, the kernel does not say whose lock covers a range, and a child that runs no handlers has none.

**Test.** `test_an_orphan_keeps_no_view_that_its_parent_took_after_the_fork`, which is expected to fail.

**Cost.** None.
