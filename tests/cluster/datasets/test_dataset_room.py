"""A dataset's only primary is never evicted or spilled, so it leaves room for readers."""

import contextlib
import resource

import pytest

import plasmid
from plasmid import datasets
from support import MIB, PATIENCE_SECONDS, frozen, read_dataset, wait_until, write_tree


@pytest.fixture
def cluster(start_cluster, scratch):
    options = {"spill_dir": scratch, "spill_limit": "128MiB"}
    return start_cluster(2, store="32MiB", timeout=20, full_timeout=2, **options)


def put_output(store, scratch, size: int) -> str:
    return datasets.put(store, write_tree(scratch / "output", {"calls": bytes(size)}), copies=1)


def assert_readable(store, refs) -> None:
    for ref in refs:
        store.get(ref).release()


@pytest.mark.parametrize("size", [4 * MIB, 20 * MIB])
def test_puts_of_datasets_leave_room_to_read_back(here, scratch, size):
    saved = [here.put(bytes(size)) for _ in range(2)]
    output = write_tree(scratch / "output", {"calls": bytes(3 * MIB)})
    count = 0
    with contextlib.suppress(plasmid.StoreFull):
        while datasets.put(here, output, copies=1):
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


def test_a_last_copy_stays_whatever_room_it_takes_until_it_can_move(start_cluster, scratch):
    options = {"spill_dir": scratch, "spill_limit": "128MiB", "full_timeout": 1}
    cluster = start_cluster(2, store="32MiB", timeout=4, **options)
    here = cluster.connect(0)
    saved = [here.put(bytes(20 * MIB)) for _ in range(2)]
    name = put_output(cluster.connect(1), scratch, 14 * MIB)
    read_dataset(here, name)
    cluster.nodes[1].kill()
    wait_until(lambda: here.stats()["store_evictable_bytes"] == 0, "the copy cannot be evicted")
    with pytest.raises(plasmid.StoreFull):
        here.get(saved[0])
    cluster.nodes[1].restart()
    wait_until(lambda: here.stats()["store_evictable_bytes"] > 0, "the copy is cache again")
    assert cluster.connect(1).stats()["dataset_primaries"] == 1
    assert_readable(here, saved)
    assert read_dataset(here, name) == {"calls": bytes(14 * MIB)}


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


def test_a_view_does_not_hide_that_the_disk_is_full(start_cluster, scratch):
    cluster = start_cluster(2, store="64MiB", timeout=20, spill_dir=scratch, spill_limit="64MiB")
    here, there = cluster.connect(0), cluster.connect(1)
    name = put_output(there, scratch, 6 * MIB)
    saved = [here.put(bytes(12 * MIB)) for _ in range(9)]
    read_dataset(here, name)
    with here.get(saved[-1]), pytest.raises(plasmid.Timeout):
        there.drain(patience=2)
    assert_readable(here, saved)


def test_a_node_takes_a_primary_once_its_disk_works_again(start_cluster, scratch):
    options = {"spill_dir": scratch, "spill_limit": "512MiB", "full_timeout": 3}
    cluster = start_cluster(2, store="64MiB", timeout=20, **options)
    here, there, pid = cluster.connect(0), cluster.connect(1), cluster.nodes[0].pid
    saved = [here.put(bytes(12 * MIB)) for _ in range(7)]
    limits = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    with contextlib.suppress(plasmid.StoreFull):
        while True:
            saved.append(here.put(bytes(12 * MIB)))
    resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)
    output = write_tree(scratch / "output", {"calls": bytes(6 * MIB)})

    def put() -> str | None:
        with contextlib.suppress(plasmid.StoreFull):  # A busy disk may need over --full-timeout.
            return datasets.put(there, output, copies=2)

    wait_until(put, "the node takes a primary")
    assert_readable(here, saved)


def test_an_open_does_not_wait_with_a_primary_that_cannot_fit(start_cluster, scratch):
    """Only the spilling that the order causes shows that the node may not keep the dataset."""
    options = {"spill_dir": scratch, "spill_limit": "128MiB"}
    cluster = start_cluster(2, store="64MiB", timeout=20, full_timeout=600, **options)
    here, there = cluster.connect(0), cluster.connect(1)
    name = put_output(there, scratch, 30 * MIB)
    saved = here.put(bytes(36 * MIB))
    with pytest.raises(plasmid.Timeout):
        there.drain(patience=2)
    datasets.open(here, name, timeout=PATIENCE_SECONDS).close()
    assert_readable(here, [saved])


def test_a_put_that_cannot_be_kept_evicts_no_dataset(here, scratch):
    for _ in range(2):
        here.put(bytes(20 * MIB))
    read_dataset(here, write_tree(scratch / "reference", {"genome": bytes(4 * MIB)}))
    with pytest.raises(plasmid.StoreFull):
        put_output(here, scratch, 14 * MIB)
    assert here.stats()["datasets"] == 1


def test_a_drain_of_datasets_does_not_wait_for_an_unrelated_silent_owner(start_cluster, scratch):
    cluster = start_cluster(3, store="64MiB", timeout=20, spill_dir=scratch, spill_limit="512MiB")
    leaving, target, owner = (cluster.connect(index) for index in range(3))
    with target.get(owner.put(bytes(MIB))):
        target.put_many([bytes(MIB // 16)] * 1100)
        for more in range(4):
            put_output(leaving, scratch, 6 * MIB + more)
        with frozen(cluster.nodes[2]):
            leaving.drain(patience=16)


def test_a_repair_evicts_no_last_copy_to_leave_room_to_read_back(start_cluster, scratch):
    cluster = start_cluster(4, store="64MiB", timeout=4, spill_dir=scratch, spill_limit="128MiB")
    owner, dying, reader, silent = map(cluster.connect, range(4))
    ref = owner.put(bytes(6 * MIB), copies=2)
    assert dying.node in owner.locations(ref)
    reader.free([reader.put(bytes(12 * MIB)) for _ in range(6)][1:])  # The first is spilled.
    name = put_output(silent, scratch, 20 * MIB)
    datasets.open(reader, name).close()
    reader.put(bytes(30 * MIB))  # The repair fits, but leaves less than 12 MiB.
    cluster.nodes[3].freeze()
    cluster.nodes[1].kill()
    wait_until(lambda: reader.node in owner.locations(ref), "the repair is made")
    datasets.open(reader, name).close()


def test_a_drain_evicts_no_last_copy_of_an_owner_that_is_only_paused(start_cluster, scratch):
    cluster = start_cluster(4, store="64MiB", timeout=40)
    leaving, target, owner, holder = map(cluster.connect, range(4))
    refs = owner.scatter([bytes(2 * MIB)] * 20, [holder.node] * 20)
    target.get_many(refs)
    put_output(leaving, scratch, 30 * MIB)
    owner.put(bytes(50 * MIB))  # So only the target could take the dataset.
    cluster.nodes[3].kill()
    with frozen(cluster.nodes[2]), contextlib.suppress(plasmid.Timeout):
        leaving.drain(patience=12)
    assert all(map(target.contains, refs))
