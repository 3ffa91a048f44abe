"""A stalled connection or node holds up only the calls that need it."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import plasmid
from faults import TIMEOUT, raises_in_time
from support import KIB, cache_on, frozen, wait_until


def test_a_connection_that_stalls_in_a_proxy_is_replaced(start_testbed):
    testbed = start_testbed(2, timeout=3)
    holder, reader = map(testbed.connect, range(2))
    data = os.urandom(2 * KIB)
    ref = holder.put(data)
    stalled, over = threading.Event(), threading.Event()

    def stall_once(chunk: bytes, _offset: int) -> bytes:
        if len(chunk) > KIB and not stalled.is_set():
            stalled.set()
            over.wait()
        return chunk

    testbed.wires[0][1].tamper = stall_once
    try:
        assert reader.get(ref, timeout=30) == data
    finally:
        over.set()
    assert stalled.is_set()


def test_a_scatter_serves_its_other_nodes_while_one_is_frozen(cluster, here):
    piece, (_, stalled, healthy) = bytes(100_000), cluster.names
    watcher = cluster.connect(2)
    with ThreadPoolExecutor(1) as pool, frozen(cluster.nodes[1]):
        # The frozen node's share alone is more than the sender may stage.
        scatter = pool.submit(here.scatter, [piece] * 500, [stalled] * 250 + [healthy] * 250)
        wait_until(lambda: watcher.stats()["objects"] == 250, "the healthy node has its share")
        assert not scatter.done()
    assert len(scatter.result()) == 500


@pytest.mark.xfail(reason="journal/bugs/transfer-holder-named-late.md", strict=False)
def test_an_error_is_in_time_though_the_owner_was_away_when_holders_had_to_be_named(start_testbed):
    testbed = start_testbed(5)
    owner, reader = testbed.connect(0), testbed.connect(3)
    [ref] = owner.scatter([b"ACGT"], [testbed.nodes[1].name])
    cache_on(testbed.connect(2), ref)
    testbed.separate(3, [1, 2])  # The view would tell of holders that were frozen.
    testbed.nodes[0].freeze()
    thaw = threading.Timer(0.45 * TIMEOUT, testbed.nodes[0].thaw)
    thaw.start()
    with raises_in_time(plasmid.ObjectLost, testbed):
        reader.get(ref)


@pytest.mark.xfail(reason="journal/bugs/transfer-huge-gather-fails-late.md", strict=False)
def test_a_gather_of_very_many_lost_objects_fails_in_time(start_testbed):
    testbed = start_testbed(3)
    owner, reader = testbed.connect(0), testbed.connect(1)
    refs = owner.scatter([b"ACGT"] * 200_000, [testbed.nodes[2].name] * 200_000)
    testbed.nodes[2].freeze()
    with raises_in_time(plasmid.ObjectLost, testbed):
        reader.get_many(refs, timeout=10 * TIMEOUT)


def test_a_long_stream_hears_in_time_that_a_home_which_answers_has_lost_an_object(start_testbed):
    testbed = start_testbed(3)
    owner = testbed.connect(0)
    homes = [testbed.nodes[1].name] * 60_000 + [testbed.nodes[2].name]
    refs = owner.scatter([b"ACGT"] * len(homes), homes)
    testbed.nodes[2].restart()
    with raises_in_time(plasmid.ObjectLost, testbed):
        for _ in owner.stream(refs, timeout=10 * TIMEOUT):
            time.sleep(0.0002)


def test_a_long_stream_hears_in_time_of_a_loss_behind_many_objects_that_have_a_second_holder(
    start_testbed,
):
    testbed = start_testbed(3)
    owner, home = testbed.connect(0), testbed.nodes[2]
    refs = owner.scatter([b"ACGT"] * 80_000, [home.name] * 80_000)
    testbed.connect(1).get_many(refs[:-1])
    home.restart()
    with raises_in_time(plasmid.ObjectLost, testbed):
        for _ in owner.stream(refs, timeout=10 * TIMEOUT):
            time.sleep(0.0002)


def test_a_slowly_read_stream_raises_in_time_though_it_has_views_at_hand(start_testbed):
    testbed = start_testbed(2)
    reader = testbed.connect(0)
    refs = [*reader.put_many([b"ACGT"] * 100), testbed.connect(1).put(b"ACGT")]
    testbed.nodes[1].kill()
    with raises_in_time(plasmid.OwnerDied, testbed):
        for _ in reader.stream(refs, timeout=10 * TIMEOUT):
            time.sleep(TIMEOUT / 50)
