# A dataset's last copy was evicted from a node that was drained, or at its quota

Status: fixed.

**How it showed.** An independent tester of the commands found both cases. The only primary's node was killed, and the node with the cached copy could not make that a primary. No other node could take one for the moment.
Ordinary jobs then evicted the copy, and the name gave `ObjectLost`.

**Cause.** Only a promotion protected a copy. Objects also have [retained copies](owners-last-copy-beyond-the-quota-stayed-evictable.md), and datasets had none.

**Fix.** A keeper tells each holder whether it knows of any whole primary. While it knows of none, a cached copy is retained: it may be moved, but not evicted. The keeper goes on seeking a place for a primary.

**Test.** `LastCachedCopies.AreNotEvictedBeyondTheQuota`, `LastCachedCopies.AreNotEvictedFromADrainedNode`.

**Cost.** Retained copies take room beyond the quota, at first [on every node that had the dataset cached](datasets-every-reader-retained-a-last-copy.md). A copy is retained for a moment if its keeper is new. `DatasetAdvice` has a new field.
A last copy is still cache [until the keeper knows of the loss](datasets-last-cached-copy-was-promoted-late.md).

**Wrong guesses.** None.
