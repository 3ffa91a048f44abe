# A repair can evict the last copy of a dataset

Status: open.

**How it showed.** It was found while [the same loss of objects](owners-repair-outran-other-owners.md) was being fixed. A killed node had the only primary of a 20 MiB dataset, which another node had cached, and one of the two copies of a 36 MiB object. The object was repaired onto that other node, and the dataset gave `ObjectLost`, though nobody had read or written.

**Cause.** A cached dataset is retained only once its keeper knows of no primary, which can take over a timeout. A repair that needs its room comes sooner. `PromotionGate` asks the owners of objects, and not the keepers of datasets.

**What is left to try.** No fix has been built. A round of the gate could also ask the keeper of each cached dataset for a count of primaries that have answered a new poll. A fixed wait of `1.5 T` would be simpler, but would slow every drain onto a node that has datasets cached. More `--copies` avoid the loss.

**Test.** `test_a_repair_does_not_evict_the_last_copy_of_a_dataset`, which is expected to fail.
