"""Requests that overlap, overtake or undo each other."""

import contextlib
import os
import random
import time

import pytest

import plasmid
from faults import LONG_TRANSFER, TIMEOUT
from support import (
    KIB,
    MIB,
    PATIENCE_SECONDS,
    build_preload,
    cache_on,
    descriptors,
    frozen,
    random_buffers,
    random_bytes,
    wait_for_view_links,
    wait_until,
    wait_until_empty,
    wait_until_midway,
    wait_until_one_link_a_pair,
    wait_until_queued,
)


def received(store: plasmid.Store) -> int:
    return store.stats()["received_bytes"]


@pytest.fixture
def slow(start_testbed):
    """Three nodes that take nobody for dead. What node 0 sends is slow."""
    testbed = start_testbed(3, timeout="10m")
    testbed.slow_down(0)
    return testbed


@pytest.mark.parametrize("size", [KIB, MIB])
def test_a_free_that_races_fetches_gives_the_bytes_or_says_freed(cluster, background, size):
    stores = [cluster.connect(index) for index in range(3)]
    delays = random.Random(size)
    for turn in range(300):
        [ref] = stores[0].scatter([data := random_bytes(size)], [stores[turn % 2].node])
        gets = [background(store.get, ref) for store in stores]
        push = stores[0].push(ref, stores[2].node)
        time.sleep(delays.random() ** 3 / 1000)
        stores[turn % 3].free(ref)
        stores[1].free(stores[1].put(bytes(size)))  # Into the same place, if it were free.
        for get in gets:
            with contextlib.suppress(plasmid.ObjectFreed):
                assert get.result(PATIENCE_SECONDS) == data
        with contextlib.suppress(plasmid.ObjectFreed):
            push.wait()
    del gets, get
    wait_until_empty(*stores)


@pytest.mark.parametrize("freer", range(3), ids=["holder", "reader", "third node"])
def test_a_free_in_mid_transfer_leaves_no_copy_and_no_wrong_bytes(slow, background, freer):
    holder, reader, _ = stores = list(map(slow.connect, range(3)))
    ref = holder.put(random_bytes(LONG_TRANSFER))
    reading = background(reader.get, ref)
    wait_until_midway(reader)
    stores[freer].free(ref)
    successors = [store.put(data := bytes(LONG_TRANSFER)) for store in (holder, reader)]
    assert type(reading.exception(PATIENCE_SECONDS)) is plasmid.ObjectFreed
    wait_until(lambda: reader.stats()["inflight_bytes"] == 0, "the late blocks have come")
    assert reader.get(successors[1]) == data
    holder.free(successors)
    wait_until_empty(*stores)


def test_a_get_that_a_push_has_joined_hears_of_a_free_at_once(start_testbed, background):
    testbed = start_testbed(3, timeout="1h")
    owner, reader = testbed.connect(0), testbed.connect(2)
    [ref] = owner.scatter([bytes(MIB)], [testbed.nodes[1].name])
    testbed.wires[2][1].open.clear()
    reading = background(reader.get, ref)
    wait_until(lambda: reader.stats()["fetches"] == 1, "the home has been asked")
    owner.push(ref, reader.node)
    for _ in range(2):  # These follow the offer, and whatever the reader's node says to it.
        reader.locations(ref)
    owner.free(ref)
    testbed.wires[2][1].open.set()
    assert type(reading.exception(PATIENCE_SECONDS)) is plasmid.ObjectFreed


def test_blocks_that_come_after_a_cancel_land_in_no_other_object(slow):
    holder, reader = slow.connect(0), slow.connect(1)
    ref = holder.put(data := random_bytes(LONG_TRANSFER))
    for _ in range(3):
        with pytest.raises(plasmid.Timeout):
            reader.get(ref, timeout=0.3)
        slow.wires[0][1].open.clear()
        successor = reader.put(zeros := bytes(LONG_TRANSFER))
        slow.wires[0][1].open.set()
        wait_until(lambda: reader.stats()["inflight_bytes"] == 0, "the late blocks have come")
        assert reader.get(successor) == zeros
        reader.free(successor)
        wait_until_empty(reader)
    slow.speed_up(0)
    assert reader.get(ref) == data


def test_asking_again_at_once_after_a_cancel_gives_the_whole_object(slow):
    holder, reader = slow.connect(0), slow.connect(1)
    refs = holder.put_many(buffers := [random_bytes(LONG_TRANSFER), *random_buffers(100)])
    for _ in range(10):
        with pytest.raises(plasmid.Timeout):
            reader.get_many(refs, timeout=0.1)
    slow.speed_up(0)
    assert reader.get_many(refs) == buffers


def test_overlapping_requests_share_a_transfer_and_are_cancelled_apart(slow, background):
    holder, reader = slow.connect(0), slow.connect(1)
    ref = holder.put(data := random_bytes(LONG_TRANSFER))
    gathers = [background(slow.connect(1).get_many, [ref, ref]) for _ in range(5)]
    wait_until_midway(reader)
    push = holder.push(ref, reader.node)
    with pytest.raises(plasmid.Timeout):
        reader.get(ref, timeout=0.1)
    push.cancel()
    reader.close()
    slow.speed_up(0)
    for gather in gathers:
        assert gather.result(PATIENCE_SECONDS) == [data, data]
    assert received(slow.connect(1)) < 1.01 * len(data)


def test_a_ref_named_many_times_needs_room_once(here, there):
    ref = here.put(data := random_bytes(40 * MIB))
    assert all(view == data for view in there.get_many([ref] * 3))


def test_an_object_crosses_to_each_node_once_however_many_read_it(start_cluster, background):
    cluster = start_cluster(6)
    ref = cluster.connect(0).put(data := random_bytes(16 * MIB))
    readers = [cluster.connect(1 + index % 5) for index in range(30)]
    for reading in [background(reader.get, ref) for reader in readers]:
        assert reading.result(PATIENCE_SECONDS) == data
    assert max(map(received, readers)) < 1.01 * len(data)


def test_all_to_all_rounds_take_one_connection_a_pair(start_cluster, background):
    cluster = start_cluster(5)
    wait_for_view_links(cluster)
    stores = [cluster.connect(index) for index in range(5)]
    open_files = [len(descriptors(node.pid)) for node in cluster.nodes]
    for _ in range(4):
        buffers = random_buffers(1000, KIB)
        refs = [ref for store in stores for ref in store.put_many(buffers)]
        for gather in [background(store.get_many, refs) for store in stores]:
            assert gather.result(PATIENCE_SECONDS) == buffers * 5
    wait_until_one_link_a_pair(cluster, open_files)


def test_inputs_that_came_early_stay_until_the_last_has_come(cluster, here, there, background):
    late_holder = cluster.connect(2)
    local, early = here.put_many(buffers := [random_bytes(8 * MIB) for _ in range(2)])
    late = late_holder.put(b"late")
    there.get(local)
    with frozen(cluster.nodes[2]):
        gather = background(there.get_many, [local, early, late])
        wait_until(lambda: there.contains(early), "the early one has come")
        for _ in range(4):
            there.get(ref := here.put(bytes(40 * MIB)))
            here.free(ref)
        before = received(there)
    assert gather.result(PATIENCE_SECONDS) == [*buffers, b"late"]
    assert received(there) - before == len(b"late")


def test_gathers_that_would_each_get_half_take_turns(start_cluster, background):
    cluster = start_cluster(3)
    holders = [cluster.connect(0), cluster.connect(1)]
    data = random_bytes(4 * MIB)
    refs = [ref for _ in range(15) for holder in holders for ref in [holder.put(data)]]

    def gather(start: int) -> bool:
        return cluster.connect(2).get_many((refs * 2)[start : start + 10]) == [data] * 10

    for gathered in [background(gather, start) for start in range(0, 30, 3)]:
        assert gathered.result(PATIENCE_SECONDS)


def test_a_get_into_a_full_store_completes_once_a_view_is_released(cluster, there, background):
    view = there.get(cluster.connect(2).put(bytes(40 * MIB)))
    ref = cluster.connect(0).put(data := random_bytes(40 * MIB))
    with pytest.raises(plasmid.Timeout):
        there.get(ref, timeout=0.2)
    wait_until(lambda: there.stats()["waiting_for_room"] == 0, "its claim has gone")
    reading = background(there.get, ref)
    wait_until_queued(there)
    view.release()
    assert reading.result(PATIENCE_SECONDS) == data


def test_a_get_overtakes_a_backlog_of_pushes(slow):
    sender, reader = slow.connect(0), slow.connect(1)
    *backlog, wanted = sender.put_many([bytes(100 * KIB)] * 500)
    sender.push(backlog, reader.node)
    wait_until_midway(reader)
    reader.get(wanted)
    assert not reader.contains(backlog[-1])


def test_a_gather_of_a_lost_object_does_not_hold_up_its_rebuilding(start_testbed, background):
    testbed = start_testbed(3)
    owner, reader = testbed.connect(0), testbed.connect(1)
    [lost] = owner.scatter([bytes(40 * MIB)], [testbed.nodes[2].name])
    ingredient = owner.put(data := random_bytes(40 * MIB))
    testbed.strike(2, "frozen")
    doomed = background(reader.get, lost)
    wait_until(lambda: reader.stats()["store_used_bytes"] > 0, "it has taken the room")
    assert reader.get(ingredient) == data
    assert type(doomed.exception(PATIENCE_SECONDS)) is plasmid.ObjectLost


def test_a_holder_that_no_longer_has_the_object_costs_no_timeout(start_cluster):
    cluster = start_cluster(4, timeout="1h")
    owner, spare, reader = cluster.connect(0), cluster.connect(2), cluster.connect(3)
    buffers = [random_bytes(KIB), random_bytes(MIB)]
    refs = owner.scatter(buffers, [cluster.names[1]] * 2)
    cache_on(spare, *refs)
    cluster.nodes[1].restart()
    assert reader.get_many(refs, timeout=PATIENCE_SECONDS) == buffers
    assert cluster.connect(1).get_many(refs, timeout=PATIENCE_SECONDS) == buffers


def test_a_reader_that_the_owner_takes_for_the_last_holder_is_told_lost(start_testbed):
    testbed = start_testbed(2)
    refs = testbed.connect(0).scatter([b"small", bytes(MIB)], [testbed.nodes[1].name] * 2)
    testbed.nodes[1].restart()
    with pytest.raises(plasmid.ObjectLost) as raised:
        testbed.connect(1).get_many(refs, timeout=PATIENCE_SECONDS)
    assert set(map(type, raised.value.results)) == {plasmid.ObjectLost}


def test_locations_settle_on_the_truth_after_copies_come_and_go(start_cluster):
    cluster = start_cluster(2, timeout=TIMEOUT * 5)
    owner, reader = cluster.connect(0), cluster.connect(1)
    refs = owner.put_many([bytes(200 * KIB)] * 100)
    reader.put(bytes(60 * MIB))  # Leaves room for a fifth of them.
    for ref in random.Random(1).choices(refs, k=3000):
        reader.get(ref)

    def is_true(ref: plasmid.Ref) -> bool:
        return (reader.node in owner.locations(ref)) == reader.contains(ref)

    wait_until(lambda: all(map(is_true, refs)), "the owner knows where the copies are")


@pytest.mark.parametrize("fault", ["killed", "frozen"])
def test_a_failed_receiver_gives_back_the_senders_budget(start_testbed, background, fault):
    testbed = start_testbed(4, inflight="2MiB")
    sender, victim, *others = map(testbed.connect, range(4))
    refs = sender.put_many(buffers := [random_bytes(200 * KIB) for _ in range(100)])
    testbed.slow_down(0)
    background(victim.get_many, refs)
    wait_until_midway(victim)
    testbed.strike(1, fault)
    testbed.speed_up(0)
    for other in others:
        assert other.get_many(refs) == buffers
    sender.free(refs)
    wait_until_empty(sender, *others)


def test_reused_descriptors_and_places_never_show_an_earlier_object(cluster):
    for size in random.Random(1).choices(range(20 * MIB), k=20):
        with plasmid.connect(cluster.nodes[0].socket) as writer:
            ref = writer.put(data := random_bytes(size))
            for node in cluster.nodes[:2]:
                with plasmid.connect(node.socket) as reader:
                    assert reader.get(ref) == data


def test_a_get_sent_during_its_nodes_freeze_is_not_judged_by_the_time_before(
    start_cluster, background, scratch, monkeypatch
):
    cluster = start_cluster(2, timeout=TIMEOUT)
    monkeypatch.setenv("LD_PRELOAD", str(build_preload("freeze_before_read.cc", scratch)))
    monkeypatch.setenv("FREEZE_WHEN_EXISTS", str(trigger := scratch / "freeze"))
    cluster.nodes[0].restart()  # Only it may take the trigger.
    reader, node = cluster.connect(0), cluster.nodes[0]
    ref = cluster.connect(1).put(b"cached under a fresh lease")
    held = reader.get(ref)
    trigger.touch()
    background(reader.stats)
    os.waitid(os.P_PID, node.pid, os.WSTOPPED | os.WNOWAIT)
    with frozen(cluster.nodes[1]):
        time.sleep(TIMEOUT)
        late = background(reader.get, ref)
        time.sleep(TIMEOUT / 8)  # Only the frozen node could say that the request has come.
        node.thaw()
        with pytest.raises(plasmid.OwnerDied):
            late.result(PATIENCE_SECONDS)
    held.release()
