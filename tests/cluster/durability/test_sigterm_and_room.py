"""A node that has had SIGTERM finds whatever room there is for its last copies."""

import os

import pytest

import plasmid
from load import primary_bytes
from support import (
    IS_SANITIZED,
    MIB,
    PATIENCE_SECONDS,
    random_bytes,
    read_dataset,
    spill_file,
    switch_to_hang_disk,
    wait_until,
    wait_until_queued,
    write_tree,
)


def save(cluster, index, count, **options):
    buffers = [os.urandom(MIB) for _ in range(count)]
    with cluster.connect(index) as store:
        return dict(zip(store.put_many(buffers, **options), buffers, strict=True))


def assert_kept(cluster, saved):
    """Reads through node 0, which has left and so has room."""
    cluster.nodes[0].restart()
    reader = cluster.connect(0)
    assert all(reader.get(ref) == data for ref, data in saved.items())


def test_last_copies_do_not_wait_at_a_full_node_once_another_has_room(start_cluster):
    cluster = start_cluster(3, store="16MiB", full_timeout="1h", drain_time="1h")
    saved = save(cluster, 0, 6, detached=True)
    full, busy = cluster.connect(1), cluster.connect(2)
    view = busy.get(full.put(bytes(31 * MIB // 2)))
    cluster.nodes[0].process.terminate()
    wait_until_queued(full)
    view.release()
    assert cluster.nodes[0].process.wait(PATIENCE_SECONDS) == 0
    assert_kept(cluster, saved)


def test_last_copies_pass_their_jobs_quota(start_cluster):
    cluster = start_cluster(2)
    with cluster.connect(1) as store:
        job = store.job("results", copies=1, quota=4 * MIB, detached=True)
    saved = save(cluster, 0, 3, job=job) | save(cluster, 1, 3, job=job)
    cluster.nodes[0].process.terminate()
    assert cluster.nodes[0].process.wait(PATIENCE_SECONDS) == 0
    assert_kept(cluster, saved)
    with pytest.raises(plasmid.StoreFull):
        save(cluster, 1, 1, job=job)


def test_a_workers_second_copies_leave_the_room_to_last_copies(start_cluster):
    cluster = start_cluster(3, store="32MiB")
    owner = cluster.connect(1)
    saved = save(cluster, 0, 12, detached=True)
    fillers = [cluster.connect(index) for index in (1, 2)]
    owner.scatter([bytes(MIB)] * 16, [cluster.names[0]] * 16, copies=2)
    for store in fillers:
        store.put(bytes(25 * MIB - primary_bytes(store)))
    cluster.nodes[0].process.terminate()
    wait_until(
        lambda: all(any(store.contains(ref) for store in fillers) for ref in saved),
        "the last copies have moved",
    )


def test_a_datasets_last_copy_takes_the_room_to_read_back_and_moves_on(start_cluster, scratch):
    cluster = start_cluster(2, store="32MiB", timeout=3, spill_dir=scratch, spill_limit="128MiB")
    other = cluster.connect(1)
    spilled = [other.put(bytes(20 * MIB)) for _ in range(2)]
    path = write_tree(scratch / "tree", tree := {"calls": random_bytes(14 * MIB)})
    with cluster.connect(0) as store:
        name = plasmid.datasets.put(store, path, copies=1)
    cluster.nodes[0].process.terminate()
    assert cluster.nodes[0].process.wait(PATIENCE_SECONDS) == 0
    assert read_dataset(other, name) == tree
    cluster.nodes[0].restart()
    back = cluster.connect(0)
    wait_until(lambda: back.stats()["dataset_primaries"] == 1, "the dataset has moved on")
    for ref in spilled:
        other.get(ref).release()


def test_a_drain_of_unreadable_copies_leaves_the_node_answering(start_cluster, scratch):
    cluster = start_cluster(3, store="16MiB", spill_dir=scratch, spill_limit="128MiB")
    here, there = cluster.connect(0), cluster.connect(2)
    here.put_many([os.urandom(500) for _ in range(16_000)], job=here.job("inputs", detached=True))
    here.free([here.put(bytes(MIB)) for _ in range(20)])
    in_memory = here.put(b"never on disk")
    os.truncate(spill_file(cluster.nodes[0]), 0)
    try:
        here.drain(PATIENCE_SECONDS, force=True)
        assert there.get(in_memory) == b"never on disk"
    finally:
        cluster.nodes[0].kill()


def test_copies_in_memory_do_not_wait_behind_those_on_a_hung_disk(start_cluster, scratch, tmp_path):
    options = {"spill_dir": scratch, "spill_limit": "64MiB", "full_timeout": "1h"}
    cluster = start_cluster(2, store="16MiB", **options)
    switch = switch_to_hang_disk(cluster.nodes[0], tmp_path)
    with cluster.connect(0) as store:
        *_, newest = [store.put(bytes(MIB), detached=True) for _ in range(20)]
    switch.touch()
    cluster.nodes[0].process.terminate()
    other = cluster.connect(1)
    wait_until(lambda: other.contains(newest), "the copy in memory has moved")


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer has a heap of its own")
def test_a_steward_that_is_short_of_heap_blocks_no_drain(start_cluster):
    cluster = start_cluster(9, store="16MiB", heap="16MiB", timeout=4)
    driver, *readers = map(cluster.connect, range(8))
    job = driver.job("cohort", copies=1)
    for _ in range(35):
        driver.put_many([b"argument"] * 2000)
    shared = driver.put_many([b"shared"] * 200, job=job)
    inputs = driver.scatter([bytes(MIB)] * 21, cluster.names[1:8] * 3, job=job)
    for order, refs in ((readers, shared[:100]), (readers[::-1], shared[100:])):
        for store in order:
            store.get_many(refs)  # The steward records only the first few holders.
            if store in order[:3]:
                wait_until(lambda s=store, r=refs[0]: s.node in s.locations(r), "it is recorded")
    for store in readers:
        for ref in inputs:
            store.get(ref).release()
    driver.put(bytes(8 * MIB))
    saved = save(cluster, 8, 12, job=job)
    cluster.nodes[8].process.terminate()
    assert cluster.nodes[8].process.wait(PATIENCE_SECONDS) == 0
    assert all(readers[0].get(ref) == data for ref, data in saved.items())
