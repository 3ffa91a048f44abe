"""Who gets memory when there is too little of it."""

import functools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import plasmid
from support import (
    KIB,
    MIB,
    PATIENCE_SECONDS,
    frozen,
    in_parallel,
    pattern,
    wait_until,
    wait_until_empty,
    wait_until_queued,
)


@pytest.fixture
def patient(start_cluster):
    """A cluster in which only a deadlock that is resolved lets a test end."""
    return start_cluster(4, timeout="10m", full_timeout="1h")


def test_gathers_and_pushes_of_many_times_the_store_all_finish(start_cluster):
    cluster = start_cluster(9, timeout="10m", full_timeout="1h")
    size, count = 100 * KIB, 400
    sources = [cluster.connect(index) for index in range(1, 9)]
    refs = [s.put_many(pattern(i, size) for i in range(count + 200)) for s in sources]
    crowded = cluster.connect(0)

    def gather(mine):
        store = cluster.connect(0)
        for start in (0, 200):
            views = store.get_many(mine[start : start + 200], timeout=PATIENCE_SECONDS)
            assert all(view == pattern(start + i, size) for i, view in enumerate(views))
            del views

    pushes = [s.push(mine[count:], crowded.node) for s, mine in zip(sources, refs, strict=True)]
    in_parallel(*(functools.partial(gather, mine) for mine in refs))
    for push in pushes:
        push.wait(PATIENCE_SECONDS)
    wanted = sum(ref.size for mine in refs for ref in mine)
    assert wanted > 7 * crowded.stats()["store_capacity_bytes"]
    assert wanted <= crowded.stats()["received_bytes"] < 1.15 * wanted


def test_a_worker_is_not_stuck_behind_a_claim_that_waits_for_it(patient, background):
    held, large = (patient.connect(i).put(bytes(40 * MIB)) for i in (1, 2))
    small = patient.connect(3).put(bytes(MIB))
    store = patient.connect(0)
    view = store.get(held)
    blocked = background(patient.connect(0).get, large)
    wait_until_queued(store)
    assert len(store.get(small, timeout=PATIENCE_SECONDS)) == MIB
    store.free(store.put(bytes(MIB), timeout=PATIENCE_SECONDS))
    view.release()
    assert len(blocked.result(PATIENCE_SECONDS)) == 40 * MIB


@pytest.mark.parametrize("way", ["put", "push", "scatter"])
def test_a_large_claim_is_not_starved_by_small_ones(patient, way):
    done = threading.Event()

    def hog(seconds):
        store = patient.connect(0)
        while not done.is_set():
            draft = store.create(6 * MIB)
            time.sleep(seconds)
            draft.discard()

    def claim():
        store, other, large = patient.connect(0), patient.connect(1), bytes(60 * MIB)
        ways = {
            "put": lambda: store.put(large, timeout=PATIENCE_SECONDS),
            "push": lambda: other.push(other.put(large), store.node).wait(PATIENCE_SECONDS),
            "scatter": lambda: store.scatter([large], [other.node], timeout=PATIENCE_SECONDS),
        }
        try:
            wait_until(lambda: store.stats()["store_used_bytes"] > 30 * MIB, "the hogs have begun")
            ways[way]()
        finally:
            done.set()
            store.close()

    in_parallel(claim, *(functools.partial(hog, 0.1 + 0.017 * i) for i in range(6)))


def test_a_large_put_is_not_starved_by_objects_that_are_put_read_and_freed(start_cluster):
    cluster, done = start_cluster(1, store="64MiB", full_timeout=2), threading.Event()

    def hog(seconds):
        store = cluster.connect()
        while not done.is_set():
            ref = store.put(bytes(8 * MIB))
            time.sleep(seconds)
            store.get(ref)
            time.sleep(seconds)
            store.free(ref)

    def claim():
        store = cluster.connect()
        try:
            for _ in range(5):
                time.sleep(0.3)
                store.free(store.put(bytes(56 * MIB)))
        finally:
            done.set()

    in_parallel(claim, *(functools.partial(hog, 0.04 + 0.011 * i) for i in range(4)))


def test_a_hopeless_claim_fails_although_other_memory_comes_and_goes(start_cluster, background):
    store = start_cluster(1, timeout=2, full_timeout=0.5).connect()
    store.put(bytes(40 * MIB))
    hopeless = background(store.put, bytes(30 * MIB))

    def churn():
        store.free(store.put(bytes(MIB)))
        return hopeless.done()

    wait_until(churn, "it has failed")
    assert isinstance(hopeless.exception(), plasmid.StoreFull)


def test_a_push_gives_up_its_room_to_a_read(patient):
    pusher, store = patient.connect(1), patient.connect(0)
    pushed, read = pusher.put(pattern(1, 40 * MIB)), patient.connect(2).put(bytes(40 * MIB))
    with frozen(patient.nodes[1]):
        # Asked for from elsewhere, so that it is admitted while its only holder sends nothing.
        push = patient.connect(3).push(pushed, store.node)
        wait_until(lambda: store.stats()["store_used_bytes"] > 0, "the push has its room")
        store.get(read, timeout=PATIENCE_SECONDS).release()
    push.wait(PATIENCE_SECONDS)
    assert store.get(pushed) == pattern(1, 40 * MIB)


def test_many_workers_on_two_nodes_scatter_to_each_other(patient):
    def scatter(source, destination):
        store = patient.connect(source)
        for _ in range(10):
            homes = [patient.names[destination]] * 3
            store.free(store.scatter([bytes(MIB)] * 3, homes, timeout=PATIENCE_SECONDS))

    for index in (0, 1):
        patient.connect(index).put(bytes(4 * MIB))
    in_parallel(*(functools.partial(scatter, i % 2, 1 - i % 2) for i in range(24)))


def test_scatters_from_both_sides_leave_each_other_room(patient, background):
    """Together they would stage all of both stores, before anything could be sent."""

    def scatter(source):
        store = patient.connect(source)
        store.free(store.scatter([bytes(8 * MIB - 4 * KIB)], [patient.names[1 - source]]))

    with frozen(patient.nodes[0]), frozen(patient.nodes[1]):
        scatters = [background(scatter, i % 2) for i in range(16)]
    for each in scatters:
        each.result(PATIENCE_SECONDS)


def test_two_full_nodes_that_scatter_to_each_other_say_so(start_cluster):
    cluster = start_cluster(2, timeout=4, full_timeout=0.3)

    def scatter(source):
        store = cluster.connect(source)
        store.put(bytes(50 * MIB))
        with pytest.raises(plasmid.StoreFull):
            store.scatter([bytes(MIB)] * 500, [cluster.names[1 - source]] * 500)

    in_parallel(lambda: scatter(0), lambda: scatter(1))


def test_store_full_says_who_holds_the_memory(start_cluster):
    cluster = start_cluster(3, timeout=2, full_timeout=0.1)
    store = cluster.connect(0)
    cluster.connect(1).scatter([bytes(20 * MIB)], [store.node])
    view = store.get(cluster.connect(2).put(bytes(30 * MIB)))
    with pytest.raises(plasmid.StoreFull) as caught:
        store.put(bytes(20 * MIB))
    caught.match(rf"primary copies: 20\S* MiB of owners on {cluster.names[1]}")
    caught.match(rf"views: 30\S* MiB of process {os.getpid()}")
    view.release()


def test_a_quota_limits_each_owner_on_each_node(start_cluster):
    cluster = start_cluster(2, quota="10MiB", full_timeout="1h")
    greedy, other = cluster.connect(0), cluster.connect(0)
    first = greedy.put(bytes(6 * MIB))
    for attempt in (
        lambda: greedy.put(bytes(6 * MIB)),
        lambda: greedy.adopt(first),
        lambda: greedy.put_many([bytes(MIB)] * 5),
        lambda: greedy.scatter([bytes(6 * MIB)] * 2, [cluster.names[1]] * 2),
    ):
        with pytest.raises(plasmid.StoreFull, match="--quota"):
            attempt()
    other.put(bytes(9 * MIB))
    greedy.free(first)
    greedy.put(bytes(6 * MIB))
    greedy.close()
    other.close()
    wait_until_empty(cluster.connect(0), cluster.connect(1))


def test_a_workers_own_objects_do_not_count_toward_a_jobs_quota(start_cluster):
    store = start_cluster(1, quota="4MiB").connect()
    store.put(bytes(3 * MIB))
    store.put(bytes(3 * MIB), job=(job := store.job("empty")))
    with pytest.raises(plasmid.StoreFull, match="quota"):
        store.put(bytes(3 * MIB), job=job)


def test_detached_objects_from_all_nodes_share_one_quota(start_cluster):
    cluster = start_cluster(3, quota="10MiB")
    here, first, second = map(cluster.connect, range(3))
    [ref] = first.scatter([bytes(6 * MIB)], [here.node], detached=True)
    for store in (here, second):
        with pytest.raises(plasmid.StoreFull, match="--quota"):
            store.scatter([bytes(6 * MIB)], [here.node], detached=True)
    second.scatter([bytes(6 * MIB)], [here.node])
    first.free(ref)
    wait_until(lambda: not here.contains(ref), "the first is gone")
    here.put(bytes(6 * MIB), detached=True)
    with pytest.raises(plasmid.StoreFull, match="--quota"):
        first.scatter([bytes(6 * MIB)], [here.node], detached=True)


def put_and_free_together(stores, put) -> None:
    together = threading.Barrier(len(stores))

    def work(store) -> None:
        together.wait()
        for _ in range(10):
            store.free(put(store))

    with ThreadPoolExecutor(len(stores)) as threads:
        list(threads.map(work, stores))


def test_puts_of_many_objects_that_each_fit_the_store_all_finish(start_cluster):
    cluster = start_cluster(1, store="64MiB", full_timeout="20s")
    stores = [cluster.connect(0) for _ in range(4)]
    put_and_free_together(stores, lambda store: store.put_many([bytes(MIB)] * 40))


@pytest.mark.parametrize("size", [4 * MIB, 8 * MIB])
def test_puts_of_many_objects_all_finish_beside_a_small_spill_file(start_cluster, scratch, size):
    spill = {"spill_dir": scratch, "spill_limit": "20MiB"}
    cluster = start_cluster(1, store="64MiB", full_timeout="20s", **spill)
    stores = [cluster.connect(0) for _ in range(4)]
    for _ in range(3):
        put_and_free_together(stores, lambda to: to.put_many([bytes(size)] * (48 * MIB // size)))


def test_puts_that_fit_the_store_only_without_headroom_all_finish(start_cluster, scratch):
    spill = {"spill_dir": scratch, "spill_limit": "32MiB"}
    cluster = start_cluster(1, store="64MiB", full_timeout="20s", **spill)
    stores = [cluster.connect(0) for _ in range(3)]
    put_and_free_together(stores, lambda store: store.put_many([bytes(12 * MIB)] * 5))


@pytest.mark.parametrize("place", [0, 40])
def test_scatters_that_keep_most_objects_on_their_own_node_all_finish(start_cluster, place):
    cluster = start_cluster(2, store="64MiB", full_timeout="20s")
    homes = [cluster.names[0]] * 40
    homes.insert(place, cluster.names[1])
    stores = [cluster.connect(0) for _ in range(3)]
    put_and_free_together(stores, lambda store: store.scatter([bytes(MIB)] * len(homes), homes))


def test_puts_of_two_copies_that_each_fit_the_stores_all_finish(start_cluster):
    cluster = start_cluster(2, store="64MiB", full_timeout="2s")
    stores = [cluster.connect(0), cluster.connect(1)]
    put_and_free_together(stores, lambda store: store.put(bytes(40 * MIB), copies=2))


def test_a_worker_with_too_many_pushes_queued_waits_and_loses_none(start_cluster):
    cluster = start_cluster(2, timeout="10m", full_timeout=0.2)
    store, pushes = cluster.connect(0), []
    refs = [store.put(b"x")] * 100_000
    with frozen(cluster.nodes[1]):
        with pytest.raises(plasmid.StoreFull, match="unfinished calls"):
            for _ in range(100):
                pushes.append(store.push(refs, cluster.names[1]))
        assert store.stats()["queued_pushes"] == len(pushes) * len(refs) < 1_000_000
        assert store.get(store.put(b"all else goes on")) == b"all else goes on"
    for push in pushes:
        push.wait(PATIENCE_SECONDS)
    store.push(refs[0], cluster.names[1]).wait(PATIENCE_SECONDS)


def test_workers_that_push_and_leave_fill_no_node_lose_no_push_and_delay_no_other(start_cluster):
    cluster = start_cluster(3, timeout="10m", full_timeout=0.2)
    owner, promised = cluster.connect(0), []
    filler = [owner.put(b"x")] * 100_000
    with frozen(cluster.nodes[1]):
        with pytest.raises(plasmid.StoreFull, match="connections that have ended"):
            for _ in range(20):
                with cluster.connect(0) as store:
                    store.push([*filler, last := owner.put(b"last")], cluster.names[1])
                    promised.append(last)
        assert owner.stats()["queued_pushes"] == len(promised) * (len(filler) + 1) < 1_000_000
        cluster.connect(0).push(filler[0], cluster.names[2]).wait(PATIENCE_SECONDS)
        final = owner.push(filler[0], cluster.names[1])
    final.wait(PATIENCE_SECONDS)
    assert all(map(cluster.connect(1).contains, promised))
    cluster.connect(0).push(filler[0], cluster.names[1]).wait(PATIENCE_SECONDS)
