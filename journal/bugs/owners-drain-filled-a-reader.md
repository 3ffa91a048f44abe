# A drain turned a reader's whole cache into primaries

Status: fixed.
Reproducer: `owner_drain_fills_a_readers_store`

**How it showed.** After two drains, every get on a node that had read the objects raised `StoreFull`, while three nodes stayed empty.

**Cause.** Only new copies had to leave readers a quarter of the store. Promotions came first, and were never declined.

**Fix.** While a primary lives, a promotion is offered on the same terms as a new copy. If only cached copies are left it cannot be declined, since
they could be evicted.

**Test.** `test_a_drain_leaves_a_reader_room_to_read` and `Repair.ACachedCopyComesFirstButMayDeclineWhileAPrimaryLives`.

**Cost.** A transfer where a promotion used to do.

**Review.** By reading, a declined promotion leaves the copy cached and the repair goes on to the next node. Nothing was found.
