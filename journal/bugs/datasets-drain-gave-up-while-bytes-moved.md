# A drain gave up while a large dataset was moving

Status: fixed.

**How it showed.** Found by going through every wait. A dataset that took longer than `--patience` to cross the link made the drain raise `Timeout`.

**Cause.** Only a fall in the number of primaries counted as progress.

**Fix.** A node that is fetching a primary says how many bytes it has. More than ever before is progress for the drain of a node that is waiting to hand that dataset over.

**Test.** `test_a_drain_outlasts_its_patience_while_a_dataset_moves`.

**Cost.** `DatasetStatus` is 8 bytes longer, and such a node reports in every beat instead of every other.

**Review.** An independent review found that this fix [let a failing target renew the patience for ever](datasets-drain-gained-from-failing-fetches.md), which is fixed.
