# A put raised StoreFull among empty nodes

Status: fixed.
Reproducer: `history_dataset_put_says_empty_nodes_are_full`

**How it showed.** One of three nodes restarted just as it was told to become a primary, and a put of three copies failed.

**Cause.** The keeper took every node that had been ordered, and was no primary, for one that had tried and was full.

**Fix.** A node that fails says so with `DeclineDataset`, and says whether it was full. One that has merely not obeyed is told again, up to eight times, after the nodes that have not been tried.

**Test.** `UnfinishedPuts.RepeatAnOrderThatWasMissed`.

**Cost.** None.

**Review.** An independent review delayed, repeated and lost orders, in `DatasetTurmoil`. No put hung.
