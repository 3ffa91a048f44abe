# A node whose heap is full makes no new copies of the detached objects that it holds
Status: open.
Reproducer: none; an independent review of [an earlier fix](store-repairs-of-detached-objects-take-heap-unasked.md) found it.

**How it showed.** A node was filled with small detached objects with `copies=2`, until its cgroup had room for no more. The drain of their second holder then gave up. After that holder's death most would stay with one copy, against 6b.

**Cause.** A third location takes 64 bytes, which the 170 for an object do not include. The repair waits until something is freed.
The copy that is left is on the owner's node, with which these objects end anyway. So only damage to it can lose one.
Scattered objects with one copy meet the same limit at their second drain, which fails and loses nothing.

**Fix.** None yet. To take the 64 bytes at the put, as [scattered objects do](store-repair-steps-got-their-node-killed.md), would break the promised size instead.
To reuse the dead holder's place is not safe: it may only be silent, and no free would reach its copy. Neither was built.

**Test.** `test_a_node_that_holds_all_it_can_record_lets_their_other_holder_drain` is expected to fail.

**Cost.** None.
