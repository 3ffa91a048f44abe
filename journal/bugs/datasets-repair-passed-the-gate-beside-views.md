# A dataset's repair evicted last copies that were in use when it was ordered

Status: fixed.

**How it showed.** An independent tester attacked [the round of checks before a repair](owners-repair-outran-other-owners.md). The home of 2,000 objects fell silent while a reader had views of them. A dataset's repair waited for room on the reader's node, and evicted all 2,000 when the views ended.

**Cause.** `PromotionGate` was open on a node without evictable cache, and a pinned copy is not evictable. No round was held, so the owner never probed the home. A dataset passes the gate only once, before it waits for room.

**Fix.** The gate takes pinned memory for possible cache. Repairs of objects follow the same rule.

**Wrong guess.** That repairs of objects lost copies in the same way. They do not, since an offer passes the gate again whenever it tries to take its room.

**Test.** `test_a_repair_of_a_dataset_spares_last_copies_that_were_in_use_at_the_loss` and `Gated.TheOwnersAreAskedThoughAllCacheIsPinned`.

**Cost.** A node with pinned memory or datasets now holds a round too, before a repair or a drain's dataset that does not fit in its free memory. That takes a tick, or half a second at most, and about `0.9 T` if an owner or one of its holders is silent. One such drain took 0.3 s instead of 0.1 s, with `--timeout 4`.

**Review.** Another tester found no loss, but [a drain that this wait makes fail](datasets-drain-waits-for-a-silent-owner.md).
