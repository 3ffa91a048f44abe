"""Dask's workers with keys that are used again, and with results that are awkward to handle."""

import contextlib
import gc
import operator
import os
import pickle
import threading
import types

import distributed
import numpy as np
import pandas as pd
import pytest
import wrapt
from distributed.spill import SpillBuffer

import plasmid.dask
from dask_programs import on
from dask_testbed import LOOPBACK
from plasmid.dask.connection import Connection, Offer
from plasmid.dask.spilling import spill_to_store
from support import KIB, MIB, PATIENCE_SECONDS, frozen, process_status, wait_until


@pytest.fixture
def client(start_cluster, tmp_path, monkeypatch):
    """Of four workers in this process, named 0 to 3."""
    monkeypatch.setenv("PLASMID_SOCKET", str(start_cluster(1, timeout="10m").nodes[0].socket))
    with (
        distributed.LocalCluster(
            n_workers=4,
            threads_per_worker=1,
            worker_class=plasmid.dask.Worker,
            scheduler_kwargs={"dashboard": False},
            memory_limit=0,
            local_directory=tmp_path,
            **LOOPBACK,
        ) as workers,
        distributed.Client(workers) as client,
    ):
        client.amm.stop()
        yield client


@contextlib.contextmanager
def held_up(connection, call: str):
    """The call's first use does its work, and then waits for the block to end."""
    reached, released = threading.Event(), threading.Event()
    real = getattr(connection, call)

    def slow(*arguments):
        result = real(*arguments)
        if not reached.is_set():
            reached.set()
            released.wait(PATIENCE_SECONDS)
        return result

    setattr(connection, call, slow)
    try:
        yield reached
    finally:
        released.set()


def model(client: distributed.Client, version: int, worker: int) -> distributed.Future:
    """Each version has another shape."""
    return client.scatter({"model": np.ones(version * MIB, np.uint8)}, workers=[worker])["model"]


def version_on(client: distributed.Client, worker: int, future) -> distributed.Future:
    return client.submit(lambda got: len(got) // MIB, future, workers=[worker], pure=False)


def state_on(worker: distributed.Worker) -> str | None:
    return getattr(worker.state.tasks.get("model"), "state", None)


def test_a_key_that_is_used_again_is_not_served_from_its_former_snapshot(client):
    workers = client.cluster.workers
    with held_up(workers[0]._connection, "put") as reached:
        futures = [old := model(client, 1, 0), version_on(client, 1, old)]
        assert reached.wait(PATIENCE_SECONDS)
        del futures, old
        wait_until(lambda: "model" not in workers[0].data, "the old value is dropped")
        wait_until(lambda: "model" not in client.cluster.scheduler.tasks, "it is forgotten")
        new = model(client, 2, 2)
        assert version_on(client, 0, new).result() == 2
    wait_until(lambda: not workers[0]._serializing.locked(), "the old snapshot is made")
    client.retire_workers([workers[1].address, workers[2].address], close_workers=False)
    assert version_on(client, 3, new).result() == 2


def test_a_fetch_that_outlasts_its_key_does_not_give_the_former_value(client):
    workers = client.cluster.workers
    with held_up(workers[1]._connection, "fetch") as reached:
        futures = [old := model(client, 1, 0), version_on(client, 1, old)]
        assert reached.wait(PATIENCE_SECONDS)
        del futures, old
        wait_until(lambda: "model" not in workers[0].data, "the old value is dropped")
        wait_until(lambda: state_on(workers[1]) == "cancelled", "the fetch is not wanted")
        seen = version_on(client, 1, model(client, 2, 0))
        wait_until(lambda: state_on(workers[1]) == "flight", "it is wanted again")
    assert seen.result() == 2


def test_a_task_may_return_a_proxy_that_is_written_in_c(client):
    proxy = client.submit(lambda: wrapt.ObjectProxy(np.ones(3)))
    distributed.wait(proxy, PATIENCE_SECONDS)
    assert proxy.status == "finished"


class Counted:
    measured = 0

    def __sizeof__(self) -> int:
        Counted.measured += 1
        return 1


class Graph:
    """With 2**16 paths to its one leaf."""

    def __init__(self) -> None:
        self.start = Counted()
        for _ in range(16):
            self.start = {"A": self.start, "G": self.start}
        self.table = pd.DataFrame({"graph": [self.start]})


def test_measuring_a_result_does_not_follow_every_path_in_it(client):
    distributed.wait(on(client, [0], Graph))
    assert Counted.measured <= 1


def test_a_replicate_of_many_keys_stays_within_the_limit_of_mappings(client, monkeypatch):
    monkeypatch.setattr("plasmid.dask.connection._MOST_MAPPINGS", 5)
    arrays = [np.full(MIB, number, np.uint8) for number in range(12)]
    futures = client.scatter(arrays, workers=[0])
    client.replicate(futures)
    for worker in client.cluster.workers.values():
        assert [worker.data[future.key][0] for future in futures] == list(range(12))
        assert len(worker._connection._mappings) <= 5


def test_a_large_put_adds_little_to_the_resident_memory(start_cluster, start_worker):
    """Dask's nanny would kill the worker for it."""
    script = """
        def peak():
            return int(open("/proc/self/status").read().split("VmHWM:")[1].split()[0]) << 10

        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
        store, result = plasmid.connect(sys.argv[1]), b"x" * (128 << 20)
        before = peak()
        store.put_joined([result])
        print(peak() - before)
    """
    worker = start_worker(script, start_cluster(1, store="160MiB").nodes[0].socket)
    assert int(worker.stdout.readline()) < 48 * MIB


def test_a_silent_node_costs_one_timeout_for_all_its_replicas(start_cluster, monkeypatch):
    cluster = start_cluster(2, timeout=4)
    replicas = cluster.connect(0).put_many([b"replica"] * 12)
    maker = cluster.connect(1)
    origins = maker.put_many([b"replica"] * 12)
    maker.free(origins)
    gets, start_get = [], plasmid.Store._start_get
    monkeypatch.setattr(
        plasmid.Store, "_start_get", lambda store, refs: gets.append(refs) or start_get(store, refs)
    )
    monkeypatch.setattr(plasmid.dask.connection, "_BACKOFF_SECONDS", 600)
    offers = dict(enumerate(map(Offer, origins, replicas)))
    with contextlib.closing(Connection(cluster.nodes[1].socket)) as reader:
        with frozen(cluster.nodes[0]):
            assert reader.fetch(offers) == {}
        assert len(gets) <= 2 and not reader.is_usable()


def test_a_result_that_is_partly_copied_counts_once(client):
    before = process_status(os.getpid(), "RssShmem")
    made = client.submit(
        lambda: {"text": os.urandom(40 * MIB), "stats": np.arange(1000)}, workers=[0]
    )
    assert client.submit(len, made, workers=[1]).result() == 2
    assert client.cluster.workers[1]._snapshots.by_key, "it has come through the store"
    assert (process_status(os.getpid(), "RssShmem") - before) * KIB < 20 * MIB


def test_a_silent_origin_is_waited_for_once(start_cluster, monkeypatch):
    cluster = start_cluster(2, timeout=4)
    origins, replicas = (cluster.connect(n).put_many([b"a", b"b"]) for n in range(2))
    gets, start_get = [], plasmid.Store._start_get
    monkeypatch.setattr(
        plasmid.Store, "_start_get", lambda store, refs: gets.extend(refs) or start_get(store, refs)
    )
    monkeypatch.setattr(Connection, "_first_here", lambda *_: None)
    monkeypatch.setattr(Connection, "has_room", lambda *_: True)
    monkeypatch.setattr(plasmid.dask.connection, "_PATIENCE_SECONDS", PATIENCE_SECONDS)
    with (
        contextlib.closing(Connection(cluster.nodes[1].socket)) as reader,
        frozen(cluster.nodes[0]),
    ):
        assert all(reader.fetch({0: offer}) for offer in map(Offer, origins, replicas))
    assert gets == [origins[0], *replicas]


class Bases(bytearray):
    """Rebuilds itself from its buffer's exporter."""

    def __reduce_ex__(self, protocol):
        return Bases.from_exporter, (pickle.PickleBuffer(self),)

    @staticmethod
    def from_exporter(buffer):
        return Bases(memoryview(buffer).obj)


@pytest.mark.parametrize("size", [7, MIB])
def test_a_class_in_a_result_may_rebuild_itself_from_its_buffers_exporter(client, size):
    def make():
        return types.SimpleNamespace(depth=np.arange(MIB), bases=Bases(b"A" * size))

    sample = on(client, [0], make)
    assert on(client, [1], lambda got: got.bases == b"A" * size, sample).result()
    assert client.cluster.workers[1]._snapshots.by_key, "it has come through the store"


@pytest.mark.parametrize("size", [KIB, MIB])
def test_a_part_that_is_kept_of_a_result_keeps_no_other_in_the_store(client, size):
    whole = on(client, [0], lambda: {"reads": np.ones(16 * MIB, "u1"), "kept": np.ones(size, "u1")})
    kept = on(client, [1], operator.getitem, whole, "kept")
    distributed.wait(kept)
    assert client.cluster.workers[1]._snapshots.by_key, "it has come through the store"
    del whole
    with plasmid.connect() as store:

        def is_released() -> bool:
            gc.collect()
            return store.stats()["store_used_bytes"] < 2 * size

        wait_until(is_released, "the rest has left the store")
    assert kept.result().sum() == size


def test_a_spill_that_another_has_overtaken_goes_to_disk(start_cluster, tmp_path):
    cluster = start_cluster(1, store="32MiB")
    other, buffer = cluster.connect(0), SpillBuffer(str(tmp_path), target=16 * MIB)
    with contextlib.closing(Connection(cluster.nodes[0].socket)) as connection:
        spill_to_store(buffer, connection, MIB)
        put = connection.put
        connection.put = lambda parts: other.put(bytes(10 * MIB)) and put(parts)
        buffer["reads"] = np.ones(10 * MIB, "u1")
        buffer.evict()
        assert len(list(tmp_path.iterdir())) == 1
        wait_until(lambda: other.stats()["store_used_bytes"] < 16 * MIB, "its copy has gone")
        assert buffer["reads"].all()
