# Repairs of very many detached objects took their node's heap, whatever was left
Status: fixed.
Reproducer: none; a search for what grows without asking the heap's budget found it.

**How it showed.** A node owned 300,000 detached objects with `copies=2`, and had 19 MiB left in its cgroup. Their second holder was killed, and the third node was full. The kernel then killed the owner.

**Cause.** A repair records its destination before it asks, and the dead holder stays listed. A third location takes 64 bytes, and `Repairs::place` did not ask the `HeapBudget`.

**Fix.** It asks. An object whose record cannot grow is stuck with `StoreFull`, and is tried again once in a timeout. The same node now keeps at least 6 MiB.

**Test.** `OwnerShortOfHeap.PutsOffARepairThatWouldMakeARecordGrow`.

**Cost.** While their owner has no heap, the objects that it holds itself stay short of a copy. A repaired object keeps its 64 bytes for as long as the dead holder is listed.

**Wrong guesses.** That [small tasks](store-stuck-repairs-got-their-node-killed.md) would be enough.

**Review.** An independent review filled a node until it refused more, and then killed a holder. [The node was still killed](store-repair-steps-got-their-node-killed.md), which is fixed. That [repairs waited](store-full-heap-puts-off-repairs.md) was a bug of its own.
