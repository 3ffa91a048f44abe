"""Dask gives the same answers on Plasmid's workers as on its own."""

import contextlib
import os
import time

import dask
import dask.array as da
import distributed
import numpy as np
import pytest

import plasmid.dask
from dask_programs import FAILING, PROGRAMS, VALUES, Index, N, describe, on, ramp
from dask_testbed import LOOPBACK, DaskTestbed
from support import MIB, wait_until


def outcome(program, client: distributed.Client) -> object:
    try:
        return describe(program(client))
    except Exception as error:
        return type(error)


def test_programs_give_the_same_answers_as_on_plain_workers(start_cluster, tmp_path, monkeypatch):
    def run_all(*homes: int | None) -> dict[str, object]:
        with contextlib.ExitStack() as cleanup:
            bed = DaskTestbed(start_cluster(2, store="256MiB"), homes, cleanup, tmp_path)
            outcomes = {name: outcome(program, bed.client) for name, program in PROGRAMS.items()}
            assert (bed.stores[1].stats()["received_bytes"] > 10 * MIB) == (None not in homes)
            return outcomes

    plain = run_all(None, None, None)
    assert {name: got for name, got in plain.items() if isinstance(got, type)} == FAILING
    assert run_all(0, 1, 0) == plain
    monkeypatch.setenv("DASK_PLASMID__THRESHOLD", "1")
    assert run_all(0, 1, 0) == plain


@pytest.fixture(params=[distributed.Worker, plasmid.dask.Worker], ids=["plain", "plasmid"])
def start_workers(request, cluster, tmp_path, monkeypatch):
    """Two workers in this process, named 0 and 1. Each test shows that plain Dask passes too."""
    monkeypatch.setenv("PLASMID_SOCKET", str(cluster.nodes[0].socket))
    with contextlib.ExitStack() as cleanup:

        def start(**options) -> distributed.Client:
            options = LOOPBACK | {"memory_limit": 0, "local_directory": tmp_path} | options
            workers = distributed.LocalCluster(
                n_workers=2,
                worker_class=request.param,
                scheduler_kwargs={"dashboard": False},
                **options,
            )
            client = cleanup.enter_context(distributed.Client(cleanup.enter_context(workers)))
            client.amm.stop()
            return client

        yield start


@pytest.mark.parametrize("holder", ["maker", "replica"])
def test_each_reader_gets_a_result_as_it_then_is(start_workers, holder):
    def add_lane(dask_worker):
        dask_worker.data[key][-1] += 1

    def drop_from(number):
        scheduler, worker = client.cluster.scheduler, client.cluster.workers[number]
        wait_until(lambda: len(scheduler.tasks[key].who_has) == 2, "both have it")
        remove = scheduler.request_remove_replicas
        scheduler.loop.add_callback(remove, worker.address, [key], stimulus_id="drop")
        wait_until(lambda: key not in worker.data, "one has dropped it")

    client = start_workers()
    key = (depths := on(client, [0 if holder == "maker" else 1], np.zeros, N)).key
    if holder == "replica":
        on(client, [0], len, depths)
        drop_from(1)
    for lanes in 1, 2, 3:
        client.run(add_lane, workers=[client.cluster.workers[0].address])
        assert on(client, [1], np.max, depths).result() == lanes
        drop_from(1)


def test_an_unchanged_result_keeps_one_snapshot_on_all_its_holders(start_cluster, tmp_path):
    async def origins(dask_worker):
        offers = await dask_worker.handlers["plasmid_offer"](keys=[key])
        return [origin for origin, _ in offers[key]]

    with contextlib.ExitStack() as cleanup:
        bed = DaskTestbed(start_cluster(2), [0, 1], cleanup, tmp_path)
        key = (array := bed.on("w0", ramp)).key
        [first] = bed.client.run(origins, workers=[bed.addresses["w0"]]).values()
        bed.on("w0", len, array), bed.on("w1", len, array)
        assert list(bed.client.run(origins).values()) == [first, first]


def test_changes_in_place_last_and_reach_a_memory_mapped_file(start_workers, tmp_path):
    def write(mapped: np.memmap) -> None:
        mapped[0] = 7
        mapped.flush()

    client, path = start_workers(), tmp_path / "mapped"
    array, mapped = on(client, [0], ramp), on(client, [0], np.memmap, path, float, "w+", 0, N)
    for worker, filler in enumerate([7, 8]):
        on(client, [worker], np.ndarray.fill, array, filler)
    time.sleep(2)  # A worker that let go of idle results would have done so by now.
    assert [on(client, [worker], np.max, array).result() for worker in (0, 1)] == [7, 8]
    on(client, [0], write, mapped).result()
    assert np.fromfile(path)[0] == 7


@pytest.mark.parametrize(
    ("make", "is_intact"),
    [
        (VALUES["frame"], lambda frame: frame.tag == "f.csv"),
        (VALUES["subclass"], lambda array: array.tag == "f.csv"),
        (VALUES["hard mask"], lambda array: array.hardmask),
        (lambda: (array := ramp(), array[:10]), lambda pair: np.shares_memory(*pair)),
    ],
    ids=["a frame's attribute", "a subclass's attribute", "a hard mask", "shared memory"],
)
def test_a_result_loses_nothing_on_its_own_worker(start_workers, make, is_intact):
    client = start_workers()
    value = on(client, [0], make)
    assert on(client, [0], is_intact, value).result()
    on(client, [1], len, value)
    assert on(client, [0], is_intact, value).result()


def test_a_broadcast_array_is_never_expanded(start_workers, here):
    client = start_workers()
    array = da.broadcast_to(da.arange(N, chunks=N, dtype=float), (30, N)).persist()
    [chunk] = distributed.futures_of(array)
    for worker in (0, 1):
        assert on(client, [worker], lambda array: array.strides, chunk).result() == (0, 8)
    assert here.stats()["store_used_bytes"] < MIB


class Counted(Index):
    pickled = 0

    def __reduce__(self):
        Counted.pickled += 1
        return Counted, (self.name, self.table)


@pytest.mark.parametrize(("protocol", "times"), [("tcp", 1), ("inproc", 0)])
def test_a_result_is_serialized_only_for_another_process(start_workers, protocol, times):
    client = start_workers(protocol=protocol, host="127.0.0.1" if protocol == "tcp" else None)
    Counted.pickled = 0
    value = on(client, [0], lambda: Counted("hg38", ramp()))
    on(client, [0], id, value)
    assert Counted.pickled == 0
    on(client, [1], id, value)
    assert Counted.pickled == times


class Lazy:
    """Like a proxy, which fetches its target when it is asked for its attributes."""

    is_resolved = False

    @property
    def __dict__(self):
        Lazy.is_resolved = True
        return {}


def test_a_result_is_measured_without_running_its_code(start_workers):
    assert on(start_workers(), [0], Lazy).type is Lazy and not Lazy.is_resolved


def test_a_client_may_choose_its_serializers(start_workers):
    only = {"serializers": ["dask", "msgpack"], "deserializers": ["dask", "msgpack"]}
    with distributed.Client(start_workers().scheduler.address, **only) as client:
        assert client.submit(abs, -1).result() == 1
        with pytest.raises(TypeError, match="serialized with error"):
            client.submit(VALUES["instance"]).result()


def test_the_state_of_a_closed_worker_is_valid(start_workers):
    client = start_workers()
    on(client, [1], len, _kept := on(client, [0], ramp))
    for worker in list(client.cluster.workers.values()):
        client.sync(worker.close)
        assert worker.data
        worker.validate_state()


def test_more_data_than_the_memory_limit_kills_no_worker(start_cluster, tmp_path):
    """Under Dask's own nanny, which kills by resident size, shared pages included."""
    [node] = start_cluster(1, store="512MiB").nodes
    options = {"nthreads": 2, "memory_limit": "768MiB", "local_directory": tmp_path}
    options |= {"worker_class": plasmid.dask.Worker, "plasmid_socket": str(node.socket)}
    workers = {n: {"cls": distributed.Nanny, "options": options | LOOPBACK} for n in range(2)}
    scheduler = {"cls": distributed.Scheduler, "options": LOOPBACK | {"dashboard": False}}
    with (
        dask.config.set({"distributed.scheduler.allowed-failures": 0}),
        distributed.SpecCluster(workers, scheduler) as cluster,
        distributed.Client(cluster) as client,
    ):
        processes = client.run(os.getpid)
        x = da.random.default_rng(0).integers(100, size=(12288, 12288), chunks=2048).persist()
        distributed.wait(x)
        assert (x + x.T).sum().compute() == 2 * x.sum().compute()
        assert client.run(os.getpid) == processes
