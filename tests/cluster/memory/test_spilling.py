"""Primaries on disk, and disks that fill up, fail or lie."""

import os
import random
import resource
from pathlib import Path

import pytest

import plasmid
from load import primary_bytes
from support import (
    IS_SANITIZED,
    KIB,
    MIB,
    PATIENCE_SECONDS,
    build_preload,
    cache_on,
    in_parallel,
    pattern,
    restart_under,
    spill_file,
    switch_to_hang_disk,
    wait_until,
    wait_until_empty,
    wait_until_queued,
)

STORE = 16 * MIB


@pytest.fixture
def start_spilling(start_cluster, scratch):
    def start(nodes: int = 2, **options) -> plasmid.LocalCluster:
        return start_cluster(nodes, store=STORE, spill_dir=scratch, **options)

    return start


def fill(store, total: int, sizes=(0, 700, 9 * KIB, 200 * KIB, 300 * KIB, 3 * MIB)) -> dict:
    choices, buffers = random.Random(total), []
    while sum(map(len, buffers)) < total:
        buffers.append(pattern(len(buffers), choices.choice(sizes)))
    return dict(zip(store.put_many(buffers), buffers, strict=True))


def put_until_full(store) -> tuple[dict, plasmid.StoreFull]:
    saved = {}
    with pytest.raises(plasmid.StoreFull) as caught:
        for seed in range(1000):
            saved[store.put(pattern(seed, MIB))] = pattern(seed, MIB)
    return saved, caught.value


def assert_readable(store, objects: dict, refs=None) -> None:
    for ref in objects if refs is None else refs:
        assert bytes(store.get(ref, timeout=PATIENCE_SECONDS)) == objects[ref]


def test_random_reads_over_five_times_the_store_are_right(start_spilling):
    cluster = start_spilling()
    objects = fill(cluster.connect(0), 5 * STORE)

    def read(index, seed):
        refs = random.Random(seed).choices(list(objects), k=200)
        return lambda: assert_readable(cluster.connect(index), objects, refs)

    in_parallel(*(read(seed % 2, seed) for seed in range(6)))
    assert {ref: bytes(view) for ref, view in cluster.connect(0).stream(objects)} == objects


def test_small_objects_are_written_many_at_a_time(start_spilling):
    cluster = start_spilling(1)
    store = cluster.connect()
    refs = store.put_many([bytes(KIB)] * (3 * STORE // KIB))
    writes = Path(f"/proc/{cluster.nodes[0].pid}/io").read_text().partition("syscw:")[2].split()[0]
    assert store.stats()["spilled_bytes"] >= 2 * STORE
    assert int(writes) < len(refs) / 100


def test_cache_is_evicted_before_anything_spills(start_spilling):
    cluster = start_spilling(3)
    store = cluster.connect(0)
    fill(store, STORE // 2, sizes=[MIB])
    for index in (1, 2):
        assert_readable(store, fill(cluster.connect(index), STORE - 2 * MIB, sizes=[MIB]))
    assert store.stats()["spilled_bytes"] == 0


def test_peers_are_served_from_the_file_while_views_fill_the_store(start_spilling):
    cluster = start_spilling()
    store = cluster.connect(0)
    objects = fill(store, 2 * STORE)
    view = store.get(store.put(bytes(STORE - 8 * KIB)))
    assert_readable(cluster.connect(1), objects)
    view.release()


def test_two_full_nodes_scatter_to_each_other_and_read_what_the_other_spilled(start_spilling):
    cluster = start_spilling(full_timeout="1h")
    stores = [cluster.connect(index) for index in (0, 1)]
    kept = [fill(store, 2 * STORE) for store in stores]

    def exchange(mine, other):
        buffers = [pattern(seed, 500 * KIB) for seed in range(60)]
        homes = [stores[other].node] * len(buffers)
        refs = stores[mine].scatter(buffers, homes, timeout=PATIENCE_SECONDS)
        assert_readable(stores[mine], kept[other] | dict(zip(refs, buffers, strict=True)))

    in_parallel(lambda: exchange(0, 1), lambda: exchange(1, 0))


def test_adopted_pages_are_spilled_once_and_outlive_their_first_id(start_spilling):
    cluster = start_spilling()
    store = cluster.connect(0)
    ref = store.put(pattern(1, 10 * MIB))
    adopted = {store.adopt(ref): pattern(1, 10 * MIB) for _ in range(2)}
    store.free(ref)
    store.create(STORE - MIB).discard()
    assert 10 * MIB <= store.stats()["spilled_bytes"] < 11 * MIB
    assert_readable(cluster.connect(1), adopted)
    assert_readable(store, adopted)


def test_the_disk_is_given_back_when_objects_end(start_spilling, scratch):
    cluster = start_spilling(1)
    store, file = cluster.connect(), spill_file(cluster.nodes[0])
    refs = list(fill(store, 4 * STORE))
    assert file.stat().st_blocks * 512 >= 3 * STORE
    store.free(refs[::2])
    store.close()
    wait_until_empty(cluster.connect())
    wait_until(lambda: file.stat().st_blocks * 512 <= 64 * KIB, "the file has no blocks")

    fill(cluster.connect(), 2 * STORE)
    cluster.nodes[0].kill()
    assert list(scratch.iterdir()) == []


def test_at_the_spill_limit_puts_fail_and_all_that_was_saved_can_be_read(start_spilling):
    cluster = start_spilling(spill_limit=STORE, timeout=4, full_timeout=1)
    store = cluster.connect(0)
    saved, error = put_until_full(store)
    assert "--spill-limit" in str(error) and 28 <= len(saved) <= 32
    assert_readable(store, saved)
    assert_readable(cluster.connect(1), saved)


def test_a_failing_disk_loses_nothing_and_is_used_again_once_it_works(start_spilling):
    cluster = start_spilling(timeout=4, full_timeout=2)
    store, pid = cluster.connect(0), cluster.nodes[0].pid
    before = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (10 * MIB, before[1]))
    saved, error = put_until_full(store)
    assert "--spill-dir fails" in str(error) and "too large" in cluster.nodes[0].log.read_text()
    assert_readable(store, saved)
    assert_readable(cluster.connect(1), saved)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, before)
    assert_readable(store, saved | fill(store, 2 * STORE))


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer must be the first library")
def test_a_write_that_the_disk_does_not_confirm_spills_nothing(start_spilling, tmp_path):
    """In an overlay, such as a container's own files, no other call reports the failure."""
    cluster = start_spilling(1, full_timeout=0.5)
    preload = build_preload("refuse_calls.cc", tmp_path)
    restart_under(cluster.nodes[0], "env", f"LD_PRELOAD={preload}", f"REFUSE_IN={tmp_path}")
    (tmp_path / "fdatasync").touch()
    saved, _ = put_until_full(store := cluster.connect())
    os.truncate(spill_file(cluster.nodes[0]), 0)
    assert_readable(store, saved)


def spill_first(store, size: int) -> tuple[plasmid.Ref, dict]:
    """An object at the start of the spill file, and others after it."""
    first = store.put(pattern(7, size))
    others = fill(store, 2 * STORE)
    store.create(STORE - MIB).discard()
    return first, others


@pytest.mark.parametrize("size", [5 * KIB, 2 * MIB])
@pytest.mark.parametrize("reader", [0, 1], ids=["here", "elsewhere"])
def test_a_damaged_file_costs_only_the_object_that_was_hit(start_spilling, size, reader):
    cluster = start_spilling(timeout=4)
    damaged, others = spill_first(cluster.connect(0), size)
    with spill_file(cluster.nodes[0]).open("r+b") as file:
        file.seek(size - 10)
        file.write(b"rot")
    with pytest.raises(plasmid.ObjectCorrupt):
        cluster.connect(reader).get(damaged)
    assert_readable(cluster.connect(reader), others)


def test_another_copy_stands_in_for_a_damaged_one(start_spilling):
    cluster = start_spilling()
    store = cluster.connect(0)
    damaged, _ = spill_first(store, 2 * MIB)
    cluster.connect(1).get(damaged).release()
    with spill_file(cluster.nodes[0]).open("r+b") as file:
        file.write(b"rot")
    assert store.get(damaged) == pattern(7, 2 * MIB)


@pytest.mark.parametrize("reader", [0, 1], ids=["here", "elsewhere"])
def test_a_file_that_cannot_be_read_gives_an_error_and_destroys_nothing(start_spilling, reader):
    cluster = start_spilling(timeout=4)
    ref, _ = spill_first(cluster.connect(0), 2 * MIB)
    file = spill_file(cluster.nodes[0])
    contents = file.read_bytes()
    os.truncate(file, 0)
    with pytest.raises(plasmid.ObjectLost):
        cluster.connect(reader).get(ref)
    file.write_bytes(contents)
    assert cluster.connect(reader).get(ref) == pattern(7, 2 * MIB)


def spill_all(store) -> None:
    store.create(STORE - 8 * KIB).discard()


def test_a_range_of_a_spilled_object_that_waits_for_room_hears_of_its_free(start_spilling):
    store = start_spilling(1, timeout=2, full_timeout="1h").connect()
    ref = store.put(pattern(7, 2 * MIB))
    spill_all(store)

    def free() -> None:
        wait_until_queued(store)
        store.free(ref)

    def read() -> None:
        store.get(ref, PATIENCE_SECONDS, offset=0, length=MIB)

    with store.create(STORE - 8 * KIB), pytest.raises(plasmid.ObjectFreed):
        in_parallel(free, read)


def test_a_copy_that_cannot_be_read_is_replaced(start_spilling):
    cluster = start_spilling(4, timeout=4)
    owner, home, *_ = stores = [cluster.connect(index) for index in range(4)]
    [ref] = owner.scatter([data := pattern(7, 200 * KIB)], [home.node], copies=2)
    spill_all(home)
    os.truncate(spill_file(cluster.nodes[1]), 0)
    assert owner.get(ref) == data
    wait_until(lambda: primary_bytes(home) == 0, "the unreadable copy is let go")
    assert sum(primary_bytes(store) > 0 for store in stores) == 2
    assert home.get(ref) == data


@pytest.mark.parametrize("size", [200 * KIB, 2 * MIB])
@pytest.mark.parametrize("copies", [1, 2])
def test_a_reader_whose_own_disk_fails_is_served_by_another_holder(start_spilling, copies, size):
    cluster = start_spilling(2, timeout=4)
    owner, home = cluster.connect(0), cluster.connect(1)
    [ref] = owner.scatter([data := pattern(7, size)], [home.node], copies=copies)
    cache_on(owner, ref)
    spill_all(home)
    os.truncate(spill_file(cluster.nodes[1]), 0)
    assert home.get(ref) == data
    wait_until(
        lambda: sum(primary_bytes(store) > 0 for store in (owner, home)) == copies,
        "it has as many primaries as it should",
    )
    owner.free(ref)
    wait_until_empty(owner, home)


def test_a_copy_counts_again_when_its_disk_recovers(start_spilling):
    cluster = start_spilling(2, timeout=2)
    owner, holder = cluster.connect(0), cluster.connect(1)
    [ref] = owner.scatter([data := pattern(7, 2 * MIB)], [holder.node])
    spill_all(holder)
    file = spill_file(cluster.nodes[1])
    contents = file.read_bytes()
    os.truncate(file, 0)
    with pytest.raises(plasmid.ObjectLost, match="--spill-dir"):
        holder.get(ref)
    wait_until(lambda: holder.stats()["spill_failures"] > 1, "the owner has it tried again")
    file.write_bytes(contents)
    wait_until(lambda: holder.stats()["store_evictable_bytes"] > 0, "it is read back unasked")
    assert primary_bytes(holder) > 0 and holder.get(ref) == data


def test_an_heir_hears_of_an_unreadable_copy_that_is_being_fetched_anew(start_spilling):
    cluster = start_spilling(2, timeout=6)
    founder, holder = cluster.connect(0), cluster.connect(1)
    ref = founder.put(data := pattern(7, 2 * MIB), job=founder.job("results", detached=True))
    spill_all(holder)
    file = spill_file(cluster.nodes[1])
    contents = file.read_bytes()
    os.truncate(file, 0)
    cluster.nodes[0].freeze()

    def restart() -> None:
        wait_until(lambda: holder.stats()["spill_failures"] > 0, "the disk has failed")
        cluster.nodes[0].kill()
        cluster.nodes[0].restart()

    with pytest.raises(plasmid.ObjectLost):
        in_parallel(restart, lambda: holder.get(ref))
    file.write_bytes(contents)
    back = cluster.connect(0)
    wait_until(lambda: primary_bytes(back) > 0, "its second copy is made")
    assert back.get(ref) == data


@pytest.fixture
def hanging(start_spilling, tmp_path):
    """Three nodes, and a file. The first node's disk hangs while that exists."""
    cluster = start_spilling(3, timeout=2, full_timeout=1)
    return cluster, switch_to_hang_disk(cluster.nodes[0], tmp_path)


def test_a_disk_that_hangs_gives_errors_and_loses_nothing(hanging):
    cluster, switch = hanging
    store, peer = cluster.connect(0), cluster.connect(1)
    spilled, twice = store.put(pattern(1, MIB)), store.put(pattern(2, MIB), copies=2)
    spill_all(store)
    switch.touch()
    saved, error = put_until_full(store)
    assert "--spill-dir hangs" in str(error)
    assert_readable(peer, saved)
    for reader in (store, peer):
        with pytest.raises(plasmid.ObjectLost):
            reader.get(spilled, timeout=PATIENCE_SECONDS)
    assert cluster.connect(2).get(twice) == pattern(2, MIB)
    switch.unlink()
    wait_until(lambda: store.stats()["store_evictable_bytes"] > 0, "the write has ended")
    assert_readable(store, saved | {spilled: pattern(1, MIB)} | fill(store, 2 * STORE))


def test_a_node_whose_disk_hangs_can_be_stopped(hanging):
    cluster, switch = hanging
    switch.touch()
    put_until_full(cluster.connect(0))
    cluster.nodes[0].process.terminate()
    assert cluster.nodes[0].process.wait(PATIENCE_SECONDS) == 3  # Its worker's objects end too.
    switch.unlink()
    cluster.nodes[0].restart()


def test_a_spill_dir_that_cannot_be_used_is_refused(start_cluster):
    with pytest.raises(plasmid.ClusterError, match="--spill-dir /dev/null/below"):
        start_cluster(1, spill_dir="/dev/null/below")
