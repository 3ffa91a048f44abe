# A forked child's views turned into other objects' bytes

Status: fixed.
Reproducer: `known_forked_childs_view_changes`, `dask_proxy_resolves_to_wrong_data_in_a_pool`, `dask_input_changes_under_a_forked_child`

**How it showed.** A `multiprocessing.Pool` computed on the wrong array, with no error, after its parent had let go of a view that the pool had inherited. Also, a child that was forked before `close()` kept the whole store of a node that had stopped.

**Cause.** The child inherited the store's mapping and descriptors, but only the parent's connection pinned the bytes.

**Fix.** Each fork is a loan of the views that exist at that moment (`ViewTable`). The parent keeps their pins until the child and its descendants have dropped all those views, run another program or ended. It learns of that from a token, which is a mapping of an empty memory file: the kernel refuses to seal the file while anyone maps it. If the parent ends first, the node keeps its views for as long as any process maps the store through the parent's descriptor, which a lock on the store's file shows. A child closes the connection's descriptors at once, and unmaps the store unless it has views. It reserves the addresses of its parent's open drafts, which it does not inherit, so that a kept buffer cannot reach the child's own data. [A child that runs no fork handlers](client-bare-clones-views.md) gets a loan too.

**Test.** `tests/cluster/python/test_forks.py`, in which the parent releases, closes, is killed or runs another program, and the reader is a child or a grandchild.

**Cost.** Availability: a child that keeps one inherited view keeps all of them pinned, and after its parent's death also [a few of the parent's later ones](client-orphan-pins-its-parents-later-views.md). Their room comes back up to 250 ms after the child's end. The parent has one descriptor for each such child. No change of protocol.

**Wrong guesses.** A pipe as the token: a daemon closes descriptors that it does not know, and goes on reading.

**Review.** An independent review forked 445 times from two threads, with double forks, `subprocess` and children that connect, while other threads sealed, read, freed and connected. Every child's views and writable values were right, none hung, and the store was empty afterwards.
