# A drain succeeded on the node that had a dataset's last copy, if that copy was cache

Status: fixed.
Reproducer: `datasets_drain_overlooks_the_last_cached_copy`

**How it showed.** The only primary's node had just died, and the node with a cached copy was drained and stopped. The dataset was lost.

**Cause.** A drain waited only for the count of primaries to reach zero. For the same reason it did not notice when a node that had taken an early dataset died while later ones were moving.

**Fix.** Every copy of a put on a draining node needs a handover. `Drains` goes over them in passes, and lets the drain succeed only after a short pass in which nothing moved.

**Test.** `test_a_drain_saves_a_cached_copy_that_is_the_last`, `DatasetHandovers.ADrainHandsACopyOverAgainIfItsDestinationDiesBeforeTheEnd` and `DatasetHandovers.ADrainWhoseCallerWasPausedAsksAgain`.

**Cost.** A drain has the primaries of its cached datasets hashed too, and takes at least two passes: 8 s in all for 27,000 tiny datasets. It now fails if a dataset that it only caches cannot have all its copies elsewhere. `DrainDatasets` is new.

**Review.** An independent review lost no dataset in `DatasetTurmoil` or on real processes. It found that this fix [kept a drain from ending on a node that goes on reading](datasets-drain-chased-new-copies.md), which is fixed.
