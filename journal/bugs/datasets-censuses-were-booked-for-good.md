# A long drain held up repairs, and even after it was cancelled it held up the next drain

Status: fixed.

**How it showed.** Found by an independent review. Among 600 nodes, a drain of 28,000 datasets booked its node's censuses for 17 minutes ahead. Repairs for which that node was the keeper waited as long.
After `--cancel`, a new drain made no progress until the old bookings had passed.

**Cause.** [The limit on censuses](datasets-thousands-stalled-every-node.md) gave each a beat in advance, in one sequence, and never took one back.

**Fix.** `CensusTurns` has a queue for repairs and one for drains, and serves them alternately. A keeper leaves its queue as soon as it needs no census.

**Test.** `LongDatasetDrains.HoldUpNoRepair` and `LongDatasetDrains.ThatWereCancelledHoldUpNoLaterOne`.

**Cost.** None.
