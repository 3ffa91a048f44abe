"""Pushes, scatters, and the eviction of cached copies."""

import contextlib
import itertools

import pytest

import plasmid
from support import (
    KIB,
    MIB,
    frozen,
    random_buffers,
    random_bytes,
    wait_until,
    wait_until_empty,
    wait_until_queued,
)


def test_pushed_objects_become_visible_in_order(here, there):
    sizes = itertools.islice(itertools.cycle([2 * MIB, 1, 300 * KIB, 0, 10 * KIB]), 100)
    refs = here.put_many(map(random_bytes, sizes))
    pushes = [here.push(refs[start : start + 7], there.node) for start in range(0, len(refs), 7)]

    def all_arrived() -> bool:
        # Asking from last to first: once one is here, all that were pushed before it must be.
        arrived = [there.contains(ref) for ref in reversed(refs)]
        assert arrived == sorted(arrived)
        return all(arrived)

    wait_until(all_arrived, "all have arrived")
    for push in pushes:
        push.wait()


def test_a_push_goes_on_when_its_handle_is_dropped(here, there):
    ref = here.put(random_bytes(4 * MIB))
    here.push([ref], there.node)
    wait_until(lambda: there.contains(ref), "it has arrived")


def test_a_long_push_goes_on_when_its_connection_is_closed_at_once(cluster, here, there):
    refs = here.put_many([b"more refs than a socket holds"] * 20_000)
    with cluster.connect(0) as brief:
        brief.push(refs, there.node)
    wait_until(lambda: there.contains(refs[-1]), "the last has arrived")


def test_a_worker_may_push_what_its_node_does_not_hold(cluster, here, there):
    ref = here.put(random_bytes(MIB))
    cluster.connect(2).push(ref, there.node).wait()
    assert there.contains(ref)


def test_pushing_to_a_node_that_has_the_object_succeeds(here, there):
    ref = here.put(random_bytes(MIB))
    for node in (here.node, there.node, there.node):
        here.push([ref, ref], node).wait()
    assert there.stats()["received_bytes"] < 2 * MIB


def test_a_push_can_be_waited_for_again_after_a_timeout(cluster, here, there):
    ref = here.put(b"patience")
    with frozen(cluster.nodes[1]):
        push = here.push(ref, there.node)
        with pytest.raises(plasmid.Timeout):
            push.wait(timeout=0.05)
    push.wait()
    push.cancel()
    push.wait()
    assert there.contains(ref)


def test_a_cancelled_push_stops_and_holds_up_no_later_one(cluster, here, there):
    *cancelled, later = here.put_many([bytes(MIB)] * 41)
    with frozen(cluster.nodes[1]):
        push = here.push(cancelled, there.node)
        push.cancel()
        with pytest.raises(plasmid.Cancelled):
            push.wait()
    here.push(later, there.node).wait()
    assert there.contains(later) and not there.contains(cancelled[-1])


def test_pushing_a_freed_object_fails_and_the_rest_arrive(here, there):
    first, freed, last = here.put_many([b"first", b"freed", b"last"])
    here.free(freed)
    with pytest.raises(plasmid.ObjectFreed):
        here.push([first, freed, last], there.node).wait()
    wait_until(lambda: there.contains(first) and there.contains(last), "the rest have arrived")


def test_scatter_places_each_buffer_on_its_node(cluster, here):
    stores = [cluster.connect(index) for index in range(3)]
    buffers = [*random_buffers(298), b"", random_bytes(3 * MIB)]
    places = stores * 100
    refs = here.scatter(buffers, (store.node for store in places))
    for ref, store in zip(refs, places, strict=True):
        assert store.contains(ref)
        assert store.node in here.locations(ref)
    assert stores[2].get_many(refs) == buffers
    here.free(refs)
    wait_until_empty(*stores)


def test_a_scatter_may_be_larger_than_the_local_store(start_cluster):
    cluster = start_cluster(5, store="16MiB")
    buffers = [random_bytes(100 * KIB) for _ in range(400)]
    refs = cluster.connect(0).scatter(buffers, cluster.names[1:] * 100)
    for index in range(4):
        assert cluster.connect(index + 1).get_many(refs[index::4]) == buffers[index::4]


def test_cached_copies_make_room_but_primaries_and_pinned_copies_stay(cluster, here, there):
    buffers = [random_bytes(4 * MIB) for _ in range(24)]
    refs = here.put_many(buffers[:12]) + cluster.connect(2).put_many(buffers[12:])
    primary = there.put(buffers[0])
    pinned = there.get(refs[0])
    for _ in range(2):
        for ref, data in zip(refs, buffers, strict=True):
            assert there.get(ref) == data
    assert not all(map(there.contains, refs))
    assert there.contains(refs[0]) and there.contains(primary)
    assert pinned == there.get(primary) == buffers[0]


def test_a_store_full_of_primaries_says_so_and_recovers(start_cluster):
    store = start_cluster(1, full_timeout=0.2).connect()
    refs = []
    with contextlib.suppress(plasmid.StoreFull):
        while len(refs) <= 64:
            refs.append(store.put(bytes(MIB)))
    assert 60 <= len(refs) <= 64
    store.free(refs)
    wait_until_empty(store)
    assert store.put(bytes(60 * MIB)).size == 60 * MIB


def test_a_push_waits_for_room(here, there):
    ballast = there.put(bytes(50 * MIB))
    ref = here.put(bytes(30 * MIB))
    push = here.push(ref, there.node)
    wait_until_queued(there)
    with pytest.raises(plasmid.Timeout):
        push.wait(timeout=0.2)
    there.free(ballast)
    push.wait()
    assert there.contains(ref)
