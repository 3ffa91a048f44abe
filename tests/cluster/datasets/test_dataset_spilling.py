"""A primary of a dataset with several copies goes to the disk when nothing else makes room."""

import contextlib
import os
import re
import resource

import pytest

import plasmid
from plasmid import datasets
from support import (
    KIB,
    MIB,
    PATIENCE_SECONDS,
    frozen,
    in_parallel,
    pattern,
    read_dataset,
    spill_file,
    switch_to_hang_disk,
    wait_until,
    wait_until_empty,
    write_tree,
)


@pytest.fixture
def start_spilling(start_cluster, scratch):
    def start(nodes: int, **options):
        options = {"spill_dir": scratch, "spill_limit": "256MiB", "timeout": 20, **options}
        return start_cluster(nodes, store="32MiB", **options)

    return start


@pytest.fixture
def save(scratch):
    def save(store, size: int, seed: int = 0, small_files: int = 3) -> tuple[str, dict]:
        tree = {f"log{n}": pattern(seed + n, KIB) for n in range(small_files)}
        tree["calls"] = pattern(seed, size)
        path = write_tree(scratch / f"output{seed}", tree)
        return datasets.put(store, path, label=f"output{seed}"), tree

    return save


def spill_all(store) -> None:
    store.create(25 * MIB).discard()
    assert store.stats()["dataset_bytes"] == 0


@pytest.mark.parametrize("how", ["put", "put into a job", "scatter", "get"])
def test_a_default_second_copy_makes_room(start_spilling, save, how):
    maker, other = map(start_spilling(2).connect, range(2))
    name, tree = save(maker, 18 * MIB)
    data = pattern(1, 15 * MIB)
    if how == "scatter":
        [ref] = maker.scatter([data], [other.node])
    elif how == "get":
        ref = maker.put(data)
    else:
        ref = other.put(data, job=other.job("puts") if how == "put into a job" else None)
    assert other.get(ref) == data
    [listed] = datasets.ls(other)
    assert (listed["label"], len(listed["primaries"])) == ("output0", 2)
    assert read_dataset(other, name) == tree
    assert other.get(ref) == data
    other.free(ref)
    datasets.free(other, name)
    wait_until_empty(maker, other)


def test_datasets_make_room_for_each_other_and_are_written_once(start_spilling, save):
    cluster = start_spilling(2)
    stores = list(map(cluster.connect, range(2)))
    saved = dict(save(stores[seed % 2], 18 * MIB, seed) for seed in range(4))
    for store in stores * 2:
        assert {name: read_dataset(store, name) for name in saved} == saved
        assert store.stats()["spilled_bytes"] < 4 * 19 * MIB
    for name in saved:
        datasets.free(stores[0], name)
    wait_until_empty(*stores)


def test_a_default_second_copy_is_taken_beside_large_spilled_objects(start_spilling, save):
    maker, other = map(start_spilling(2).connect, range(2))
    refs = [other.put(pattern(seed, 20 * MIB)) for seed in range(2)]
    name, tree = save(maker, 14 * MIB)
    assert all(other.get(ref) == pattern(seed, 20 * MIB) for seed, ref in enumerate(refs))
    assert read_dataset(other, name) == tree


def test_an_open_dataset_keeps_its_room(start_spilling, save):
    store = start_spilling(1, full_timeout=1).connect(0)
    name, tree = save(store, 18 * MIB)
    with datasets.open(store, name), pytest.raises(plasmid.StoreFull):
        store.put(bytes(15 * MIB))
    assert read_dataset(store, name) == tree


@pytest.mark.parametrize("how", ["crash", "sigterm"])
def test_a_spilled_dataset_is_repaired_and_drained(start_spilling, save, how):
    cluster = start_spilling(3, timeout=4)
    stores = list(map(cluster.connect, range(3)))
    name, tree = save(stores[0], 18 * MIB)
    second, third = sorted([1, 2], key=lambda at: -stores[at].stats()["dataset_primaries"])
    spill_all(stores[0])
    spill_all(stores[second])
    if how == "crash":
        cluster.nodes[0].kill()
    else:
        stores[0].close()
        cluster.nodes[0].process.terminate()
        assert cluster.nodes[0].process.wait(PATIENCE_SECONDS) == 0
    wait_until(lambda: stores[third].stats()["store_primary_bytes"] > 0, "it is copied")
    cluster.nodes[second].kill()
    assert read_dataset(stores[third], name) == tree


@pytest.mark.parametrize("fault", ["damaged", "unreadable"])
def test_an_open_whose_own_disk_fails_is_served_by_the_other_holder(start_spilling, save, fault):
    cluster = start_spilling(2, timeout=4)
    maker, other = map(cluster.connect, range(2))
    name, tree = save(maker, 18 * MIB)
    spill_all(other)
    with spill_file(cluster.nodes[1]).open("r+b") as file:
        file.truncate(0) if fault == "unreadable" else os.pwrite(file.fileno(), b"rot", 9 * MIB)
    assert read_dataset(other, name) == tree
    wait_until(lambda: len(datasets.ls(maker)[0]["primaries"]) == 2, "it has its primaries")
    cluster.nodes[0].kill()
    spill_all(other)
    assert read_dataset(other, name) == tree


def test_a_last_copy_outlasts_a_brief_failure_of_its_disk(start_spilling, save):
    cluster = start_spilling(1, timeout=2)
    store = cluster.connect(0)
    name, tree = save(store, 18 * MIB)
    spill_all(store)
    on_disk = (path := spill_file(cluster.nodes[0])).read_bytes()
    os.truncate(path, 0)
    with pytest.raises(plasmid.ObjectLost):
        datasets.open(store, name)
    with path.open("r+b") as file:
        file.write(on_disk)
    assert read_dataset(store, name) == tree
    datasets.free(store, name)
    wait_until_empty(store)


def test_an_unreadable_copy_is_listed_while_an_open_seeks_another(start_spilling, save):
    cluster = start_spilling(2, timeout=4)
    maker, other = map(cluster.connect, range(2))
    name, _ = save(maker, 18 * MIB)
    spill_all(other)
    os.truncate(spill_file(cluster.nodes[1]), 0)

    def seek() -> None:
        with pytest.raises(plasmid.ObjectLost):
            datasets.open(other, name)

    def names() -> list[str]:
        wait_until(lambda: other.stats()["spill_failures"] > 0, "the disk has failed")
        try:
            return [each["name"] for each in datasets.ls(other)]
        except plasmid.NodeUnreachable as error:
            return [each["name"] for each in error.results]
        except plasmid.ObjectLost as error:  # The other holder has been found down.
            return re.findall(r"dataset-\w+", str(error))

    with frozen(cluster.nodes[0]):
        assert in_parallel(seek, names)[1] == [name]


def test_a_disk_that_takes_no_writes_costs_no_dataset(start_spilling, save):
    cluster = start_spilling(1, full_timeout=1)
    store, pid = cluster.connect(0), cluster.nodes[0].pid
    name, tree = save(store, 18 * MIB)
    limits = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    with pytest.raises(plasmid.StoreFull):
        store.put(bytes(15 * MIB))
    resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)

    def put() -> plasmid.Ref | None:
        with contextlib.suppress(plasmid.StoreFull):  # A busy disk may need over --full-timeout.
            return store.put(bytes(15 * MIB))

    wait_until(put, "the disk is used again")
    assert read_dataset(store, name) == tree


def test_a_hung_write_does_not_keep_a_freed_datasets_room(start_spilling, save, tmp_path):
    cluster = start_spilling(1, timeout=1, full_timeout=1)
    switch = switch_to_hang_disk(cluster.nodes[0], tmp_path)
    store = cluster.connect(0)
    name, _ = save(store, 18 * MIB)
    switch.touch()
    with pytest.raises(plasmid.StoreFull):
        store.put(bytes(15 * MIB))
    datasets.free(store, name)
    wait_until(lambda: store.stats()["store_used_bytes"] == 0, "its room is back")
    switch.unlink()


@pytest.mark.parametrize("small_files", [3, 1500])
def test_at_the_spill_limit_a_spilled_dataset_can_be_opened(start_spilling, save, small_files):
    store = start_spilling(1, spill_limit="48MiB", full_timeout=1).connect(0)
    name, tree = save(store, 8 * MIB, small_files=small_files)
    spill_all(store)
    saved = {name: tree}
    with contextlib.suppress(plasmid.StoreFull):
        while True:
            store.put(bytes(MIB))
    with contextlib.suppress(plasmid.StoreFull):
        while True:
            saved.update([save(store, MIB, seed=len(saved))])
    assert {name: read_dataset(store, name) for name in saved} == saved
