# Repairs of very many detached objects take their node's heap, whatever is left
Status: open.
Reproducer: none; a search for what grows without asking the heap's budget found it.

**How it showed.** A node owned 300,000 detached objects with `copies=2`, and had 19 MiB left in its cgroup. Their second holder was killed, and the third node was full. The kernel then killed the owner.

**Cause.** By reading: a repair records its destination before it asks, and the dead holder stays listed. A third location takes 64 bytes, and `Repairs::place` does not ask the `HeapBudget`.

**Fix.** Only in part: [the tasks and the stuck objects are now small](store-stuck-repairs-got-their-node-killed.md), and this node is still killed. What is left to try is for `place` to ask `Directory::MayGrow`, and give up for now if it is refused.

**Test.** `test_repairs_of_detached_objects_take_little_heap`, which is expected to fail.

**Cost.** None.
