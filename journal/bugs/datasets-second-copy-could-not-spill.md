# A dataset's default second copy caused `StoreFull` beside an empty disk

Status: fixed.

**Who found it.** An independent tester (a model): the set-up of a reproducer that had worked with version 2.0 no longer did.

**How it showed.** Three nodes had stores of 64 MiB and a `--spill-dir`. After a put of a dataset of 36 MiB on one, a put of 30 MiB on another raised `StoreFull`.

**Cause.** The libraries' datasets [now have two copies by default](datasets-default-was-one-copy.md), and no dataset could be spilled.

**Fix.** [A dataset with several copies is spilled](../spilled-datasets.md) when nothing else makes room.

**Test.** `tests/cluster/datasets/test_dataset_spilling.py`, and the simulator's kind `dataset-spills`.

**Cost.** An open can wait for room and for the disk. Without a `--spill-dir`, the second copy still takes its room.
