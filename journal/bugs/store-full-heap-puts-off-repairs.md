# A node whose heap was full made no new copies of the detached objects that it holds
Status: fixed.
Reproducer: none; an independent review of [an earlier fix](store-repairs-of-detached-objects-take-heap-unasked.md) found it.

**How it showed.** A node was filled with small detached objects with `copies=2`, until its cgroup had room for no more. The drain of their second holder then gave up.
After that holder's death, half of 80,000 stayed with one copy, against 6b. That copy is on the owner's node, with which these objects end anyway, but damage to it would have lost one.
Before records were made smaller, the same node took only 55,000, and repaired them all.

**Cause.** A third location takes 64 bytes, and the node had given that room to more objects. The repair waited until something was freed.

**Fix.** Every detached object with several copies takes the 64 bytes with its put, as [scattered ones did](store-repair-steps-got-their-node-killed.md). So a put is refused, which loses nothing, instead of a repair.

**Test.** `test_a_node_that_holds_all_it_can_record_lets_their_other_holder_drain`.

**Cost.** Such an object [takes more than the promised size](store-third-locations-exceed-the-promised-size.md) again.

**Wrong guesses.** To reuse the dead holder's place is not safe: it may only be silent, and no free would reach its copy.
