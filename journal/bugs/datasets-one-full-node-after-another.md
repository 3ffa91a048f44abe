# A put or a drain waited a whole --full-timeout on each node that turned out to have no room

Status: fixed.
Reproducer: `datasets_put_waits_on_one_full_node_after_another`

**How it showed.** With twenty nodes whose free bytes were not in one range, a put raised `StoreFull` after twenty times `--full-timeout`. A drain timed out when its target filled, though another node had room.

**Cause.** A node answered a poll from its free bytes, without counting the primaries that it had just been told to make. The keeper then waited for that one node to give up.

**Fix.** A node counts the room that it has promised, looks again when the order comes, and declines if it has none. A node that declines, or waits for `--full-timeout / 8`, is passed over, and the keeper tries as many more as it has passed over.
No node is left untried, so a put fails only if none has room.

**Test.** `DatasetPuts.ManyNodesWithoutARangeCostLittleMoreThanOneFullTimeout`, `DatasetPuts.TheOneNodeWithARangeIsFound`, `DatasetDrains.PassOverATargetThatFillsAfterItHasAnswered` and `DatasetDrains.OrderNoMoreOfANodeThanItHasRoomFor`.

**Cost.** Nodes that are slow to make room may evict or spill for a copy that is then not needed. `DeclineDataset` is new.

**Review.** An independent review found nothing, by reading and by running the reproducer again.
