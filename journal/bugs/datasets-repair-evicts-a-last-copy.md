# A repair could evict the last copy of a dataset

Status: fixed.

**How it showed.** It was found while [the same loss of objects](owners-repair-outran-other-owners.md) was being fixed. A killed node had the only primary of a 20 MiB dataset, which another node had cached, and one of the two copies of a 36 MiB object. The object was repaired onto that other node, and the dataset gave `ObjectLost`, though nobody had read or written.

**Cause.** A cached dataset is retained only once its keeper knows of no primary, which can take over a timeout. A repair that needs its room comes sooner. `PromotionGate` asked the owners of objects, and not the keepers of datasets.
[Holding a round on every node with datasets](datasets-repair-passed-the-gate-beside-views.md) made the loss rare, since the keeper usually won that race.
A second way had no round at all: a repair that fitted in a hole still evicted datasets, to leave room for reading spilled objects back.

**Fix.** The beginning of a round puts every cached copy of a put *in doubt*, and such a copy is not evicted. Its keeper polls the primaries, and clears the doubt when one answers a poll that was sent after the doubt came.
A copy whose primaries do not answer stays in doubt until it is retained. So a slow keeper delays an eviction, and cannot cause a loss. The round itself waits for no keeper.
A repair now also needs a round if only its headroom would evict, on a node with cached puts.

**Test.** `test_a_repair_evicts_no_last_copy_to_leave_room_to_read_back`, `LastCachedCopies.AreNotEvictedOnALateWordFromTheLostPrimary` and `test_a_repair_does_not_evict_the_last_copy_of_a_dataset`.
The `CachedCopies` tests guard the other side. In 30 random cases on real processes, datasets were lost in 2 before the fix, and in none since.

**Cost.** `DatasetStatus`, `DatasetPoll` and `DatasetAdvice` have new fields. Each round costs four messages for each cached put on that node, and two for each of its primaries. A drain onto a node with 4,000 cached puts took 1.13 s instead of 1.05 s.
A doubt keeps the copy from readers' evictions too: for two round trips, four beats more if the keeper is silent, or as long as all its primaries are paused. A call with a shorter `--full-timeout` than that can raise `StoreFull`.

**What it does not cover.** A last copy is still cache to a reader [until the keeper knows of the loss](datasets-last-cached-copy-was-promoted-late.md). A node without heap for a keeper needed [another fix](datasets-no-heap-left-a-last-copy-evictable.md).

**Failed attempt.** A prototype made every round last `1.5 T` on a node with evictable datasets. It lost nothing in 12 runs. But a healthy drain waited too: with `--timeout 4 --patience 4` it failed with `Timeout`, where it otherwise takes 0.3 s. A put's further copy could also wait for longer than the one timeout that promise 6a allows it.

**Not chosen.** Making the round wait for the keepers' answers. Every round must end, so a keeper that was slower still would lose the copy, and one silent primary would hold up a repair that could have evicted something else.
