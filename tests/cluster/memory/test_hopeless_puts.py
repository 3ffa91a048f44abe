"""Puts that cannot have their room must not stall the workers of their node."""

import contextlib
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import wait

import pytest

import plasmid
from support import MIB, PATIENCE_SECONDS, frozen, wait_until

FULL_TIMEOUT = 20


def longest_step(cluster, background, make_step: Callable, meanwhile=lambda: None) -> float:
    """Of four workers, while a put of 30 MiB waits. A gate stays closed for up to half its time."""
    is_done, putter = threading.Event(), cluster.connect(0)

    def work() -> float:
        step, longest = make_step(cluster.connect(0)), 0.0
        while not is_done.is_set():
            began = time.monotonic()
            step()
            longest = max(longest, time.monotonic() - began)
        return longest

    def put() -> None:
        with contextlib.suppress(plasmid.StoreFull, plasmid.Timeout):
            putter.put(bytes(30 * MIB), timeout=FULL_TIMEOUT)

    workers = [background(work) for _ in range(4)]
    try:
        hopeless = background(put)
        wait_until(lambda: putter.stats()["waiting_for_room"], "the put waits")
        meanwhile()
        hopeless.result()
    finally:
        is_done.set()
    return max(worker.result() for worker in workers)


def test_a_hopeless_put_holds_up_no_workers_that_share_a_view(start_cluster, background):
    cluster = start_cluster(2, timeout="10m", full_timeout=FULL_TIMEOUT)
    cluster.connect(0).put(bytes(40 * MIB))
    shared = cluster.connect(1).put(bytes(1000))

    def make_step(store: plasmid.Store) -> Callable:
        def step() -> None:
            with store.get(shared):
                time.sleep(0.01)
                store.free(store.put(bytes(MIB)))

        return step

    assert longest_step(cluster, background, make_step) < FULL_TIMEOUT / 5


def test_a_hopeless_put_holds_up_no_workers_that_replace_their_objects(start_cluster, background):
    cluster = start_cluster(1, timeout="10m", full_timeout=FULL_TIMEOUT)
    here = cluster.connect(0)
    lasting = here.put(bytes(40 * MIB))

    def make_step(store: plasmid.Store) -> Callable:
        refs = [store.put(bytes(MIB))]

        def step() -> None:
            time.sleep(0.01)
            refs.append(store.put(bytes(MIB)))
            store.free(refs.pop(0))

        return step

    def read() -> None:
        here.get(lasting).release()

    assert longest_step(cluster, background, make_step, read) < FULL_TIMEOUT / 5


def test_puts_of_many_objects_all_finish_beside_a_view_in_the_middle(start_cluster, background):
    cluster = start_cluster(1, timeout="10m", full_timeout=3)
    here = cluster.connect(0)
    filler, small = here.put(bytes(31 * MIB)), here.put(bytes(MIB))

    def work(seed: int) -> None:
        store, dice = cluster.connect(0), random.Random(seed)
        for _ in range(10):
            size = dice.choice([1, 12])
            with store.scope():
                store.put_many([bytes(size * MIB)] * (dice.randint(20, 40) // size))

    with here.get(small):
        here.free(filler)
        workers = [background(work, seed) for seed in range(4)]
        wait(workers)
    for worker in workers:
        worker.result()


def test_a_put_that_could_not_make_its_copies_leaves_its_quota_to_the_next(start_cluster):
    cluster = start_cluster(2, timeout="10m", quota="8MiB")
    store = cluster.connect(0)
    store.scatter([bytes(7 * MIB)], [cluster.names[1]])
    for _ in range(100):
        with pytest.raises(plasmid.StoreFull, match="quota"):
            store.put(bytes(5 * MIB), copies=2)
        store.free(store.put(bytes(5 * MIB)))
        wait_until(lambda: store.stats()["store_used_bytes"] == 0, "it is freed")


def test_a_long_scatter_to_a_full_node_waits_once_and_saves_what_fits(start_cluster):
    cluster = start_cluster(2, timeout=20, full_timeout=2)
    cluster.connect(1).put(bytes(63 * MIB))
    store, zeros = cluster.connect(0), memoryview(bytes(8 * MIB))
    buffers = [zeros[: 8 * MIB - 100_000 * i] for i in range(60)] + [b"x"]
    began = time.monotonic()
    with pytest.raises(plasmid.StoreFull) as raised:
        store.scatter(buffers, [cluster.names[1]] * len(buffers))
    assert time.monotonic() - began < 30  # A wait for each window would take 46 s or more.
    assert store.get(raised.value.results[-1]) == b"x"


def test_a_put_succeeds_in_the_loop_of_a_stream_of_cached_objects(start_cluster):
    cluster = start_cluster(2, timeout=20, full_timeout=1)
    samples = cluster.connect(1).put_many([bytes(16_000)] * 3900)
    store = cluster.connect(0)
    for _, view in store.stream(samples):
        view.release()
    random.Random(1).shuffle(samples)
    epoch = store.stream(samples)
    next(epoch)[1].release()
    store.put(bytes(8 * MIB))


def test_scatters_to_a_frozen_node_hold_up_none_to_another(start_cluster, background):
    cluster = start_cluster(3, timeout="10m", full_timeout="10m")
    store = cluster.connect(0)
    with frozen(cluster.nodes[1]):
        stalled = [
            background(cluster.connect(0).scatter, [bytes(MIB)] * 15, [cluster.names[1]] * 15)
            for _ in range(3)
        ]
        try:
            wait_until(lambda: store.stats()["waiting_for_room"], "they have staged all they may")
            store.scatter([bytes(MIB)], [cluster.names[2]], timeout=2)
            store.scatter([bytes(MIB)] * 40, [cluster.names[2]] * 40, timeout=PATIENCE_SECONDS)
        finally:
            cluster.nodes[1].thaw()
            wait(stalled)
