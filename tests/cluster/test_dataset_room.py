"""A dataset's primary is never evicted or spilled, so it leaves room for readers."""

import contextlib

import pytest

import plasmid
from plasmid import datasets
from support import MIB, PATIENCE_SECONDS, read_dataset, wait_until, write_tree


@pytest.fixture
def cluster(start_cluster, scratch):
    options = {"spill_dir": scratch, "spill_limit": "128MiB"}
    return start_cluster(2, store="32MiB", timeout=20, full_timeout=2, **options)


def put_output(store, scratch, size: int) -> str:
    return datasets.put(store, write_tree(scratch / "output", {"calls": bytes(size)}))


def assert_readable(store, refs) -> None:
    for ref in refs:
        store.get(ref).release()


@pytest.mark.parametrize("size", [4 * MIB, 20 * MIB])
def test_puts_of_datasets_leave_room_to_read_back(here, scratch, size):
    saved = [here.put(bytes(size)) for _ in range(2)]
    output = write_tree(scratch / "output", {"calls": bytes(3 * MIB)})
    count = 0
    with contextlib.suppress(plasmid.StoreFull):
        while datasets.put(here, output):
            count += 1
    assert count == (29 * MIB - size) // (3 * MIB)
    assert_readable(here, saved)


@pytest.mark.parametrize("is_cached", [False, True])
def test_a_drain_of_datasets_leaves_room_to_read_back(here, there, scratch, is_cached):
    saved = [here.put(bytes(20 * MIB)) for _ in range(2)]
    name = put_output(there, scratch, 14 * MIB)
    if is_cached:
        read_dataset(here, name)
    with pytest.raises(plasmid.Timeout):
        there.drain(patience=2)
    assert_readable(here, saved)


def test_a_put_of_a_cached_dataset_leaves_room_to_read_back(here, there, scratch):
    saved = [here.put(bytes(20 * MIB)) for _ in range(2)]
    read_dataset(here, put_output(there, scratch, 14 * MIB))
    with pytest.raises(plasmid.StoreFull):
        put_output(here, scratch, 14 * MIB)
    assert_readable(here, saved)


def test_a_last_copy_is_promoted_whatever_room_it_takes(start_cluster, scratch):
    cluster = start_cluster(2, store="32MiB", timeout=4, spill_dir=scratch, spill_limit="128MiB")
    here = cluster.connect(0)
    for _ in range(2):
        here.put(bytes(20 * MIB))
    read_dataset(here, put_output(cluster.connect(1), scratch, 14 * MIB))
    cluster.nodes[1].kill()
    wait_until(lambda: here.stats()["dataset_primaries"] == 1, "the copy is a primary")


@pytest.mark.parametrize("is_cached", [False, True])
def test_a_node_whose_disk_is_full_declines_a_primary_at_once(start_cluster, scratch, is_cached):
    options = {"spill_dir": scratch, "spill_limit": "64MiB"}
    cluster = start_cluster(2, store="64MiB", timeout=20, full_timeout=600, **options)
    here, there = cluster.connect(0), cluster.connect(1)
    name = put_output(there, scratch, 6 * MIB)
    # Five fit in the file, and four in memory beside the room to read one back.
    saved = [here.put(bytes(12 * MIB)) for _ in range(9)]
    if is_cached:
        read_dataset(here, name)
    with pytest.raises(plasmid.Timeout):
        there.drain(patience=2)
    datasets.open(here, name, timeout=PATIENCE_SECONDS).close()
    assert_readable(here, saved)
