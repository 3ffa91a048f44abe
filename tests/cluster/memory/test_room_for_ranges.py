"""A call for ranges of several objects gets all its room at once, or holds none."""

import functools
import threading

import pytest

import plasmid
from faults import TIMEOUT
from support import (
    KIB,
    MIB,
    PATIENCE_SECONDS,
    in_parallel,
    pattern,
    switch_to_hang_disk,
    wait_until_queued,
)

STORE = 16 * MIB


def ranges_of(objects: dict, length: int) -> tuple[list, list]:
    """From the second byte of each, and what they must give."""
    wanted = [data[1 : 1 + length] for data in objects.values()]
    return [(ref, 1, length) for ref in objects], wanted


def put_spread(cluster, count: int, size: int, first: int = 0) -> dict:
    """On all nodes but the first."""
    datas = [pattern(first + number, size) for number in range(count)]
    homes = [cluster.names[1 + number % (len(cluster.names) - 1)] for number in range(count)]
    return dict(zip(cluster.connect(1).scatter(datas, homes), datas, strict=True))


@pytest.mark.parametrize("some_whole", [False, True])
def test_calls_for_ranges_that_each_fit_all_finish(start_cluster, some_whole):
    cluster = start_cluster(3, store=STORE, full_timeout=20)
    objects = put_spread(cluster, 3000, 4 * KIB)
    ranges, wanted = ranges_of(objects, 3500)
    if some_whole:
        ranges[::2] = [(ref, 0, None) for ref in objects][::2]
        wanted[::2] = list(objects.values())[::2]

    def read(store: plasmid.Store) -> None:
        for _ in range(5):
            assert store.get_ranges(ranges) == wanted

    in_parallel(*(functools.partial(read, cluster.connect(0)) for _ in range(6)))


def test_cached_objects_leave_room_for_the_other_ranges_of_their_call(start_cluster):
    cluster = start_cluster(4, store=STORE, full_timeout=20)
    objects, store = put_spread(cluster, 30, MIB), cluster.connect(0)
    store.get_many(list(objects)[:15])
    ranges, wanted = ranges_of(objects, 200 * KIB)
    assert store.get_ranges(ranges) == wanted


def test_ranges_are_views_of_objects_that_leave_no_room_for_copies(start_cluster):
    store = start_cluster(1, store=STORE, full_timeout=20).connect()
    datas = [pattern(number, MIB) for number in range(15)]
    objects = dict(zip(store.put_many(datas), datas, strict=True))
    ranges, wanted = ranges_of(objects, 400 * KIB)
    assert store.get_ranges(ranges) == wanted


def test_ranges_that_can_never_fit_are_refused_at_once(start_cluster):
    cluster = start_cluster(4, store=STORE, full_timeout=10 * PATIENCE_SECONDS)
    ranges, wanted = ranges_of(put_spread(cluster, 12, 2 * MIB), 2 * MIB - 1)
    store = cluster.connect(0)
    with pytest.raises(plasmid.StoreFull, match="can never fit"):
        store.get_ranges(ranges, PATIENCE_SECONDS / 4)
    assert store.get_ranges(ranges[:7]) == wanted[:7]


def test_ranges_that_wait_for_room_hold_none(start_cluster, background):
    cluster = start_cluster(3, store=STORE, full_timeout=PATIENCE_SECONDS)
    ranges, wanted = ranges_of(put_spread(cluster, 10, MIB), MIB - 1)
    store = cluster.connect(0)
    blocker = store.put(bytes(8 * MIB))
    used = store.stats()["store_used_bytes"]
    call = background(store.get_ranges, ranges)
    wait_until_queued(store)
    assert store.stats()["store_used_bytes"] == used
    store.free(blocker)
    assert call.result() == wanted


def test_lost_objects_fail_though_their_ranges_have_no_room(start_cluster):
    cluster = start_cluster(3, store=STORE, timeout=TIMEOUT, full_timeout=10 * PATIENCE_SECONDS)
    store, datas = cluster.connect(0), [bytes(2 * MIB)] * 4
    lost = cluster.connect(1).scatter(datas, [cluster.names[2]] * 4)
    kept = cluster.connect(1).put(b"kept")
    store.put(bytes(15 * MIB))
    cluster.nodes[2].kill()
    with pytest.raises(plasmid.ObjectLost) as caught:
        store.get_ranges([(kept, 1, 2), *((ref, 1, None) for ref in lost)], PATIENCE_SECONDS / 4)
    assert caught.value.results[0] == b"ep"


@pytest.mark.parametrize("keeps_views", [False, True])
def test_readers_of_a_shuffle_that_has_partly_spilled_all_finish(
    start_cluster, scratch, keeps_views
):
    cluster = start_cluster(1, store=STORE, spill_dir=scratch, full_timeout=20)
    writer, producers, partitions = cluster.connect(), 500, 50
    shuffle = writer.shuffle(writer.job("j", copies=1), "s", producers, partitions)
    for producer in range(producers):
        piece = pattern(producer, KIB + partitions)
        writer.write_shuffle(shuffle, producer, [(n, piece[n:][:KIB]) for n in range(partitions)])
    pieces = [pattern(producer, KIB + partitions) for producer in range(producers)]

    def read(store: plasmid.Store, number: int) -> None:
        keep = (lambda view: view) if keeps_views else bytes
        got = [keep(view) for _, view in store.read_shuffle(shuffle, number)]
        assert got == [piece[number:][:KIB] for piece in pieces]

    in_parallel(*(functools.partial(read, cluster.connect(), number) for number in range(8)))


def test_a_put_is_not_starved_by_ranges_whose_views_overlap(start_cluster, background):
    cluster = start_cluster(2, store="128MiB", full_timeout=30)
    objects = put_spread(cluster, 1, 50 * MIB) | put_spread(cluster, 1, 100 * KIB)
    ranges, wanted = ranges_of(objects, 100)
    store, is_over = cluster.connect(0), threading.Event()
    store.get_many(list(objects))

    def read(reader: plasmid.Store, has_begun: threading.Event) -> None:
        while not is_over.is_set():
            views = reader.get_ranges(ranges)
            assert views == wanted
            is_over.wait(0.05)
            has_begun.set()
            is_over.wait(0.15)
            del views

    readers = []
    try:
        for _ in range(4):
            has_begun = threading.Event()
            readers.append(background(read, cluster.connect(0), has_begun))
            assert has_begun.wait(PATIENCE_SECONDS)
        store.free(store.put(bytes(90 * MIB)))
    finally:
        is_over.set()
    assert [reader.result() for reader in readers] == [None] * 4


def test_ranges_of_objects_in_memory_do_not_wait_for_a_hung_disk(start_cluster, scratch, tmp_path):
    cluster = start_cluster(1, store=STORE, spill_dir=scratch, full_timeout=10 * PATIENCE_SECONDS)
    switch = switch_to_hang_disk(cluster.nodes[0], tmp_path)
    store, datas = cluster.connect(), [pattern(number, MIB) for number in range(15)]
    objects = dict(zip(store.put_many(datas), datas, strict=True))
    ranges, wanted = ranges_of(objects, 400 * KIB)
    switch.touch()
    assert store.get_ranges(ranges, PATIENCE_SECONDS) == wanted
    switch.unlink()
