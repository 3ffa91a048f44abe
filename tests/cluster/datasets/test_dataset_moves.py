"""Datasets that were put do not cut a store into pieces that nothing large fits."""

import contextlib
import os

import pytest

from plasmid import StoreFull, datasets
from support import KIB, MIB, random_bytes, read_dataset, write_tree


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(2, store="32MiB", timeout="10m", full_timeout=20)


def open_an_input(store, path, size: int) -> None:
    path.touch()
    os.truncate(path, size)
    datasets.open(store, path).close()


@pytest.mark.parametrize("large", ["input", "object"])
def test_the_small_outputs_of_many_jobs_leave_room_for_a_large_one(here, there, scratch, large):
    outputs = {}
    for job in range(12):
        open_an_input(here, scratch / f"sample{job}", 2 * MIB)
        tree = {"log": b"%d" % job, "more": None, "more/calls": random_bytes(70 * KIB + job)}
        outputs[datasets.put(here, write_tree(scratch / f"out{job}", tree), copies=1)] = tree
    if large == "input":
        open_an_input(here, scratch / "index", 28 * MIB)
    else:
        here.put(bytes(28 * MIB))
    assert here.stats()["dataset_primaries"] == len(outputs)
    for name, tree in outputs.items():
        assert read_dataset(here, name) == read_dataset(there, name) == tree


def test_a_primary_that_is_larger_than_every_hole_makes_way(start_cluster, scratch):
    store = start_cluster(1, store="32MiB", timeout="10m", full_timeout=0.5).connect(0)
    open_an_input(store, scratch / "sample", 9 * MIB)
    datasets.put(store, write_tree(scratch, {"out": bytes(14 * MIB)}) / "out", copies=1)
    store.put(bytes(16 * MIB))


def test_a_spilled_object_is_read_back_beside_a_primary_at_the_spill_limit(start_cluster, scratch):
    options = {"spill_dir": scratch, "spill_limit": "32MiB", "full_timeout": 1}
    store = start_cluster(1, store="32MiB", **options).connect(0)
    first = store.put(bytes(8 * MIB))
    for _ in range(7):
        store.put(bytes(MIB))
    datasets.put(store, write_tree(scratch, {"out": bytes(5 * MIB)}) / "out", copies=1)
    with contextlib.suppress(StoreFull):
        while True:
            store.put(bytes(MIB))
    assert store.get(first) == bytes(8 * MIB)
