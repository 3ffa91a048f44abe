"""Calls that fit get their room, whatever else goes on in the store."""

import contextlib
import resource
import threading
import time

import pytest

import plasmid
from support import KIB, MIB, PATIENCE_SECONDS, in_parallel, switch_to_hang_disk


def test_brief_local_reads_do_not_starve_a_large_put(start_cluster):
    cluster = start_cluster(1, store="16MiB", full_timeout=10)
    store, done = cluster.connect(), threading.Event()
    refs = store.put_many([bytes(64 * KIB)] * 256)
    kept = refs[::8]
    store.free([ref for ref in refs if ref not in kept])
    all_read = threading.Barrier(5)

    def read(mine):
        reader = cluster.connect()
        views = reader.get_many(mine)
        all_read.wait()
        while not done.is_set():
            time.sleep(0.01)
            views.clear()
            views = reader.get_many(mine)

    def put():
        try:
            all_read.wait()
            store.put(bytes(8 * MIB))
        finally:
            done.set()

    in_parallel(put, *(lambda first=first: read(kept[first::4]) for first in range(4)))


def test_overlapping_readers_of_one_object_do_not_starve_a_large_put(start_cluster):
    cluster = start_cluster(1, store="16MiB", full_timeout=1)
    store, done, all_read = cluster.connect(), threading.Event(), threading.Barrier(7)
    first, hot = store.put(bytes(8 * MIB)), store.put(b"x")
    store.free(first)

    def read(hold: float):
        reader = cluster.connect()
        with reader.get(hot):
            all_read.wait()
            time.sleep(hold)
        while not done.is_set():
            with reader.get(hot):
                time.sleep(hold)

    def put():
        try:
            all_read.wait()
            store.put(bytes(12 * MIB))
        finally:
            done.set()

    in_parallel(put, *(lambda n=n: read(0.1 * (1 + n / 7)) for n in range(6)))


def test_a_stream_makes_room_for_small_objects_after_one_that_found_none(start_cluster, scratch):
    cluster = start_cluster(2, store="16MiB", full_timeout=2, spill_dir=scratch)
    store, other = cluster.connect(0), cluster.connect(1)
    with store.get(store.put(bytes(7 * MIB))):
        store.put_many([bytes(256 * KIB)] * 35)
        large, small = other.put(bytes(10 * MIB)), other.put(bytes(MIB))
        stream = store.stream([large, small])
        with pytest.raises(plasmid.StoreFull):
            next(stream)
        assert next(stream)[0] == small


@pytest.mark.parametrize("call", ["adopt", "scatter"])
def test_at_the_spill_limit_no_call_takes_the_room_to_read_back(start_cluster, scratch, call):
    cluster = start_cluster(2, store="2MiB", full_timeout=1, spill_dir=scratch, spill_limit="1MiB")
    store, other, data, refs = cluster.connect(0), cluster.connect(1), bytes(100_000), []
    with contextlib.suppress(plasmid.StoreFull):
        while True:
            refs.append(store.put(data))
    with contextlib.suppress(plasmid.StoreFull):
        if call == "adopt":
            store.adopt(other.put(data))
        else:
            store.scatter([data, b"x"], [store.node, other.node])
    assert store.get(refs[0]) == data


def test_another_holder_serves_into_the_room_that_a_hung_read_had(start_cluster, scratch, tmp_path):
    cluster = start_cluster(2, store="16MiB", timeout=4, full_timeout=4, spill_dir=scratch)
    switch = switch_to_hang_disk(cluster.nodes[0], tmp_path)
    store = cluster.connect(0)
    ref = store.put(data := b"sound" * (2 * MIB), copies=2)
    store.create(15 * MIB).discard()
    switch.touch()
    try:
        assert store.get(ref, timeout=PATIENCE_SECONDS) == data
    finally:
        switch.unlink()


def test_another_holder_serves_into_the_room_that_a_hung_write_had(
    start_cluster, scratch, tmp_path
):
    cluster = start_cluster(2, store="16MiB", timeout=4, full_timeout=4, spill_dir=scratch)
    switch = switch_to_hang_disk(cluster.nodes[0], tmp_path)
    store = cluster.connect(0)
    ref = store.put(data := b"sound" * (2 * MIB), copies=2)
    draft = store.create(15 * MIB)
    switch.touch()
    try:
        large = draft.seal()  # It is in the way of reading `ref` back, so it is spilled at once.
        with pytest.raises(plasmid.StoreFull, match="hangs"):
            store.put(data)
        store.free(large)
        assert store.get(ref, timeout=PATIENCE_SECONDS) == data
    finally:
        switch.unlink()
    assert store.get(ref) == data


def test_a_draft_fits_where_a_put_of_its_size_does(start_cluster):
    store = start_cluster(1, store="64KiB", full_timeout=0.2).connect()
    neighbour = store.put(bytes(63 * KIB))
    store.create(100).discard()
    with store.create(100) as draft:
        kept = draft.buffer
        kept[:] = b"a" * 100
    kept[:] = b"b" * 100
    assert store.get_many([draft.ref, neighbour]) == [b"a" * 100, bytes(63 * KIB)]
    with pytest.raises(plasmid.StoreFull):
        store.create(KIB)


def test_a_large_draft_fits_where_a_put_of_its_size_does(start_cluster):
    store = start_cluster(1, store="8MiB", full_timeout=0.2).connect()
    neighbour = store.put(b"n" * 1000)
    data = b"GATTACA\n" * (MIB - 525)  # With its checksums, it leaves less than a page.
    with store.create(len(data)) as draft:
        draft.buffer[:] = data
    assert store.get_many([draft.ref, neighbour]) == [data, b"n" * 1000]


def test_a_draft_fits_in_the_last_page_of_room_that_is_in_two_pieces(start_cluster):
    store = start_cluster(1, store="8MiB", full_timeout=0.2).connect()
    hole = store.put(bytes(50_000))
    store.put(bytes(1000))
    store.free(hole)
    store.create(8 * MIB - 4 * KIB).seal()


@pytest.mark.soak
def test_a_gather_of_millions_never_stops_its_node_for_long(start_cluster):
    cluster = start_cluster(2, store="256MiB", timeout=0.5)
    maker = cluster.connect(0)
    refs = [ref for _ in range(40) for ref in maker.put_many([b"x"] * 50_000)]
    cluster.connect(1).get_many(refs)


@pytest.mark.soak
def test_a_push_of_millions_never_stops_its_node_for_long(start_cluster):
    cluster = start_cluster(2, store="512MiB", timeout=0.5)
    maker = cluster.connect(0)
    refs = [ref for _ in range(80) for ref in maker.put_many([b"x"] * 50_000)]
    maker.push(refs, cluster.names[1]).wait()


@pytest.mark.soak
def test_cancelling_a_drain_of_millions_never_stops_its_node_for_long(start_cluster):
    store = start_cluster(1, store="512MiB", timeout=0.25).connect()
    for _ in range(160):
        store.put_many([b"x"] * 50_000)
    store.drain(force=True)
    store.resume()


def test_no_room_is_kept_for_a_spilled_object_that_has_been_freed(start_cluster, scratch):
    cluster = start_cluster(1, store="8MiB", full_timeout=1, spill_dir=scratch, spill_limit="2MiB")
    store = cluster.connect(0)
    small, large = store.put(b"x" * 100_000), store.put(bytes(7 * MIB // 4))
    store.create(6 * MIB + MIB // 5).discard()
    store.free(large)
    store.put(bytes(4 * MIB))
    store.put(bytes(3 * MIB))
    assert store.get(small) == b"x" * 100_000


def test_a_large_put_succeeds_once_a_failed_disk_has_recovered(start_cluster, scratch):
    cluster = start_cluster(1, store="8MiB", full_timeout=4, spill_dir=scratch)
    store, pid = cluster.connect(0), cluster.nodes[0].pid
    limits = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (4 * MIB, limits[1]))  # Only `first` can spill.
    first = store.put(bytes(3 * MIB))
    last = store.put(bytes(6 * MIB))
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    with pytest.raises(plasmid.StoreFull):
        store.put(bytes(6 * MIB))
    store.free(last)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (4 * MIB, limits[1]))
    with pytest.raises(plasmid.StoreFull):  # The disk could not take it to make room for a read.
        store.put(bytes(6 * MIB))
    resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)
    store.put(bytes(6 * MIB))
    assert store.get(first) == bytes(3 * MIB)
