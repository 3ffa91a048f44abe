# An object's last copy was not promoted, and stayed evictable

Status: fixed.

**How it showed.** By reading, and then in three scripted tests. In each, an object's only primary was lost, and the cached copy that was left could still be evicted, against promise 6c.

**Cause.** There were three.
- The owner did not promote a copy on a node that had refused anything in the last twelve timeouts. It copied from that node instead, which may take long or fail. Such a node is short of room, so it is the likeliest to evict.
- A draining node refused the promotion, and retained the copy only if a drain was still polling.
- An object was scattered to a node that its owner took for dead, and the node failed again before it had answered a probe. That was no news to the owner, which went on counting the primary.

**Fix.** When no primary lives, any node with a copy is asked to promote it. A draining node retains a copy that it refuses to promote. When a copy is reported, a primary on a node
that is taken for dead stops counting.

**Test.** `Standing.TheLastCopyIsPromotedThoughItsNodeHasLatelyDeclinedAnother`, `Handover.ADrainingNodeKeepsTheLastCopyThoughItRefusesToPromoteIt` and
`Standing.ACachedCopyStandsInForAHomeThatDiedBeforeItsReturnWasNoticed`.

**Cost.** A draining node keeps such a copy until its object is saved elsewhere and no drain is running.

**Review.** An independent review found that [a drained node kept such copies for good](owners-drained-node-kept-last-copies.md). Some thousands of random scatters, adoptions, frees, spills, drains and restarts
on six nodes in three racks lost nothing, and left nothing behind.
