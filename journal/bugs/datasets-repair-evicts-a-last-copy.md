# A repair can evict the last copy of a dataset

Status: open.

**How it showed.** It was found while [the same loss of objects](owners-repair-outran-other-owners.md) was being fixed. A killed node had the only primary of a 20 MiB dataset, which another node had cached, and one of the two copies of a 36 MiB object. The object was repaired onto that other node, and the dataset gave `ObjectLost`, though nobody had read or written.

**Cause.** A cached dataset is retained only once its keeper knows of no primary, which can take over a timeout. A repair that needs its room comes sooner. `PromotionGate` asks the owners of objects, and not the keepers of datasets.

**What has helped.** Since [the gate takes pinned memory for cache](datasets-repair-passed-the-gate-beside-views.md), a repair on a node with datasets waits for a round, and so for at least a tick or half a second. With `--timeout 4`, losses after a kill fell from 4 of 6 runs to 0 of 6. After a freeze there were none in 6 runs, before or since. But nothing makes the round wait for a keeper, so one that is slower than the round can still lose the race.

**Failed attempt.** A prototype made every round last `1.5 T` on a node with evictable datasets. It lost nothing in the same 12 runs. But a node cannot tell a drain's order from a repair's, so a healthy drain waited too: with `--timeout 4 --patience 4` it failed with `Timeout`, where it otherwise takes 0.3 s. A put's further copy could also wait for longer than the one timeout that promise 6a allows it. It was not kept.

**What is left to try.** A round could ask the keeper of each cached dataset for a count of primaries that have answered a new poll. More `--copies` avoid the loss.

**Test.** `test_a_repair_does_not_evict_the_last_copy_of_a_dataset`. It now usually passes, and stays marked as expected to fail because it depends on that race.
