# Two forged refs aborted a node

Status: fixed.
Reproducer: `security_two_forged_refs_abort_a_node`

**How it showed.** A get or a push of two refs that were made to collide in XXH3 ended the node with "an object is in one swarm at a time".

**Cause.** A swarm's key is an unkeyed digest of its objects, and `Swarms::start` took a second live swarm with the same key for a broken invariant.

**Fix.** A new swarm whose key is taken draws a random one. It still reads from its holder, and only misses other readers of the same objects. A stronger hash would not have done, since any 64 bits can be made to collide.

**Test.** `test_refs_that_are_forged_to_share_a_swarm_fail_only_their_own_calls`.

**Cost.** None.

**Review.** An independent review reran the reproducer, and tried nothing else.
