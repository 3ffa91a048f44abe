"""A client outlasts its node's process."""

import asyncio
import collections
import contextlib
import gc
import itertools
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import plasmid
from load import load
from plasmid.aio import AsyncStore
from support import (
    MIB,
    PATIENCE_SECONDS,
    PROGRAM,
    ROOT,
    descriptors,
    frozen,
    random_bytes,
    run,
    store_mappings,
    wait_until,
    wait_until_empty,
)


def restart(node, how="crash"):
    if how == "SIGTERM":
        node.process.terminate()
        node.process.wait(PATIENCE_SECONDS)
    node.restart()


@pytest.mark.parametrize("how", ["crash", "SIGTERM"])
def test_calls_work_again_and_only_the_connections_own_objects_have_ended(start_cluster, how):
    cluster = start_cluster(3, drain_time="3s")
    store, data = cluster.connect(0), random_bytes(MIB)
    job = store.job("results")
    own, saved = store.put(data), store.put(data, job=job, key="saved")
    view = store.get(own)
    restart(cluster.nodes[0], how)

    assert store.get(store.lookup(job, "saved")) == store.get(saved) == data
    assert cluster.connect(1).get(store.put(b"new")) == b"new"
    with pytest.raises(plasmid.OwnerDied, match="its node was restarted"):
        store.get(own)
    store.free(own)
    store.put_many([random_bytes(MIB)] * 40)
    assert view == data


def test_calls_fail_while_the_node_is_away_and_say_why(cluster, here):
    cluster.nodes[0].kill()
    with pytest.raises(plasmid.NodeUnreachable, match="has gone"):
        here.stats()
    time.sleep(0.01)  # It looks for the node at most every 2 ms.
    with pytest.raises(plasmid.NodeUnreachable, match=r"has gone.*none is running"):
        here.put(b"x")
    cluster.nodes[0].restart()
    assert here.get(here.put(b"x")) == b"x"


def test_what_was_under_way_fails_and_is_not_done_again(cluster, here, there, background):
    job = there.job("results")
    with pytest.raises(plasmid.NodeUnreachable), here.create(MIB, job=job):
        with frozen(cluster.nodes[0]):
            put = background(here.put, b"x", job=job)
            wait_until(put.running, "the put has begun")
            assert not here._has_ended()
            cluster.nodes[0].kill()
            assert isinstance(put.exception(), plasmid.NodeUnreachable)
        cluster.nodes[0].restart()
        later = here.put(b"y", job=job)
    assert there.refs(job) == [later]


def test_no_put_is_saved_twice_however_restarts_fall_among_threads(start_cluster):
    cluster = start_cluster(3)
    store, other = cluster.connect(0), cluster.connect(1)
    job, numbers, confirmed = other.job("results"), itertools.count(), {}
    allowance = threading.Semaphore(0)

    def put():
        allowance.acquire(timeout=0.01)
        data = str(next(numbers)).encode()
        with contextlib.suppress(plasmid.NodeUnreachable):
            confirmed[store.put(data, job=job)] = data

    with load(*[put] * 4):
        for _ in range(4):
            allowance.release(400)
            enough = len(confirmed) + 50
            wait_until(lambda enough=enough: len(confirmed) > enough, "puts succeed")
            cluster.nodes[0].restart()
    refs = other.refs(job)
    saved = dict(zip(refs, map(bytes, other.get_many(refs)), strict=True))
    assert confirmed.items() <= saved.items()
    assert set(collections.Counter(saved.values()).values()) == {1}


def test_threads_that_connect_at_once_end_up_with_one_owner(cluster, here):
    cluster.nodes[0].restart()
    with ThreadPoolExecutor(16) as pool:
        refs = list(pool.map(here.put, [b"x"] * 16))
    assert here.get_many(refs) == [b"x"] * 16
    assert [owner["objects"] for owner in here.owned_here()] == [16]


def test_restarts_leave_no_descriptor_thread_or_mapping(start_cluster):
    cluster = start_cluster(1)
    store = cluster.connect()

    def used():
        store.get(store.put(b"x"))
        return (
            len(descriptors(os.getpid())),
            len(os.listdir("/proc/self/task")),
            len(store_mappings()),
        )

    gc.collect()
    before = used()
    for _ in range(5):
        cluster.nodes[0].restart()
        store.stats()
    wait_until(lambda: all(map(int.__le__, used(), before)), "all is as before")


def test_a_program_may_still_close_its_store_and_go_on_with_its_job_in_another(cluster, here):
    job = here.job("results")
    ref = here.put(b"x", job=job)
    cluster.nodes[0].restart()
    here.jobs()
    here.close()
    with cluster.connect(0) as store:
        wait_until(lambda: store.stats()["workers"] == 1, "the node has seen it close")
        store.end_job(store.job("later"))  # The catalog records ends in order.
        assert store.jobs() == [job]
        assert store.get(ref) == b"x"


def test_a_frozen_successor_costs_a_call_its_timeout_and_close_ends_the_wait(
    cluster, here, background
):
    ref, node = here.put(b"x"), cluster.nodes[0]
    node.restart()
    with frozen(node):  # Any call that waited for its silence would take ten minutes.
        for call in (
            lambda: here.free(ref, timeout=0.1),
            lambda: here.put_many([b"x"], timeout=0.1),
            lambda: here.stream([ref], timeout=0.1),
            lambda: here.scatter([b"x"] * 3, cluster.names, timeout=0.1),
        ):
            with pytest.raises(plasmid.NodeUnreachable, match="the timeout passed"):
                call()
        assert here.nodes(timeout=0.1) == cluster.names  # As it last heard.
        waiting = background(here.stats)
        wait_until(waiting.running, "the call has begun")
        here.close()
        with pytest.raises(plasmid.NodeUnreachable, match="is closed"):
            waiting.result(PATIENCE_SECONDS)


def test_a_store_that_is_closed_or_told_not_to_stays_unconnected(cluster, here):
    with plasmid.connect(cluster.nodes[0].socket, reconnect=False) as fixed:
        cluster.nodes[0].kill()
        here.close()
        cluster.nodes[0].restart()
        for store in (here, fixed):
            with pytest.raises(plasmid.NodeUnreachable):
                store.stats()


def test_a_relative_path_outlasts_a_change_of_directory(cluster, monkeypatch):
    directory, name = os.path.split(cluster.nodes[0].socket)
    monkeypatch.chdir(directory)
    with plasmid.connect(name) as store:
        monkeypatch.chdir("/")
        cluster.nodes[0].restart()
        assert store.nodes()
        assert store.get(store.put(b"x")) == b"x"


def test_asyncio_connects_again_without_holding_up_the_loop(cluster, here, there):
    async def main():
        store, ref, node = AsyncStore(here), there.put(b"x"), cluster.nodes[0]
        shuffle = there.shuffle(there.job("pieces"), "pieces", producers=1, partitions=1)

        async def take_first(begin, *arguments):
            assert store.nodes()
            assert (await anext(begin(*arguments)))[1] == b"x"

        for call in (
            store.put(b"y"),
            store.get(ref),
            take_first(store.stream, [ref]),
            store.free(ref),
            store.write_shuffle(shuffle, 0, [(0, b"x")]),
            take_first(store.read_shuffle, shuffle, 0),
        ):
            node.restart()
            with frozen(node):
                task = asyncio.ensure_future(call)
                assert not (await asyncio.wait([task], timeout=0.2))[0]
            await task

    asyncio.run(main())


def test_a_driver_goes_on_and_frees_what_it_dropped_meanwhile(cluster, here, there):
    with here.job("pipeline") as job:
        driver = plasmid.Driver(here, job)
        dropped, kept = driver.put("dropped"), driver.put("kept")
        cluster.nodes[0].kill()
        del dropped
        wait_until(lambda: driver._claims._unfreed, "the free has failed")
        cluster.nodes[0].restart()
        wait_until(lambda: len(there.refs(job)) == 1, "the dropped result is freed")
        assert driver.get([kept, driver.put("new")]) == ["kept", "new"]
    wait_until_empty(there)


def test_a_worker_that_only_watches_does_not_keep_a_stopping_node(start_cluster):
    cluster = start_cluster(2, drain_time="1h")
    watcher = cluster.connect(0)

    def look():
        try:
            watcher.stats()
        except plasmid.NodeUnreachable:
            time.sleep(0.01)

    with load(look):
        assert run(PROGRAM, "stop", "--socket", cluster.nodes[0].socket).returncode == 0
    assert cluster.nodes[0].process.wait(PATIENCE_SECONDS) == 0


def test_a_cpp_client_connects_again(cluster):
    command = [ROOT / "build/release/tests/client_restart", cluster.nodes[0].socket]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as client:
        client.stdout.readline()
        cluster.nodes[0].restart()
        client.stdin.close()
        assert client.wait() == 0
