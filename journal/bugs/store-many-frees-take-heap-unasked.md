# Frees for many owners at once take their node's heap, whatever is left
Status: open.
Reproducer: none; an independent review of the heap's budget found it.

**How it showed.** One free of 60,000 refs for each of 16 owners made the caller's node grow by 7 MiB. With millions, in a cgroup that has little to spare, the node could be killed.

**Cause.** A node never refuses a free, and the window of [a large free](store-large-free-gets-its-node-killed.md) is for one call and one owner.

**Fix.** None. One window for all owners would let a silent owner keep the others' objects from being freed, and would add up their timeouts. The node would have to refuse a batch, and the worker send it again. That was not built.

**Test.** `test_frees_for_many_owners_do_not_make_a_node_grow`, which is expected to fail.

**Cost.** None.
