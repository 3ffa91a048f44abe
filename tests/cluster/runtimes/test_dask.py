"""What Dask's workers keep in the store, and what becomes of it when things fail."""

import contextlib
import functools
import threading
import time
from pathlib import Path

import dask
import dask.array as da
import dask.dataframe as dd
import distributed
import numpy as np
import pandas as pd
import pytest

import plasmid
import plasmid.dask
from dask_testbed import LOOPBACK, DaskTestbed
from support import MIB, PATIENCE_SECONDS, frozen, wait_until, wait_until_empty

SIZE = 8 * MIB


@pytest.fixture
def start_dask(start_cluster, tmp_path):
    with contextlib.ExitStack() as cleanup:

        def start(*homes: int | None, **options) -> DaskTestbed:
            nodes = 1 + max(home or 0 for home in homes)
            cluster = start_cluster(nodes, **{"store": "256MiB", "timeout": 20} | options)
            return DaskTestbed(cluster, homes, cleanup, tmp_path)

        yield start


def block(seed: int, size: int = SIZE) -> np.ndarray:
    return np.random.default_rng(seed).integers(256, size=size, dtype=np.uint8)


def total(*arrays: np.ndarray) -> int:
    return sum(int(array.sum()) for array in arrays)


def place_in_store(array: np.ndarray) -> tuple[int, int] | None:
    """The file under /dev/shm that the array lies in, and where."""
    with open("/proc/self/maps") as maps:
        for span, _, offset, _, inode, *name in map(str.split, maps):
            start, end = (int(edge, 16) for edge in span.split("-"))
            if start <= array.ctypes.data < end and name and name[0].startswith("/dev/shm/"):
                return int(inode), int(offset, 16) + array.ctypes.data - start
    return None


def bytes_in_use(store: plasmid.Store) -> int:
    stats = store.stats()
    return stats["store_used_bytes"] - stats["store_evictable_bytes"] + stats["inflight_bytes"]


def spill_everything(dask_worker) -> None:
    while dask_worker.data.fast:
        assert dask_worker.data.evict() > 0


def bytes_on_disk(dask_worker) -> int:
    files = Path(dask_worker.local_directory, "storage").iterdir()
    return sum(file.stat().st_size for file in files)


def array_program() -> da.Array:
    x = da.random.default_rng(1).integers(100, size=(2000, 2000), chunks=500)
    return ((x + x.T).rechunk((250, 2000), method="tasks").cumsum(axis=0) - x[::-1]).sum(axis=1)


def reads(part: int) -> pd.DataFrame:
    numbers = np.random.default_rng(part).integers(1000, size=(3, 50_000))
    gene, depth, when = numbers[0].astype(str), numbers[1], numbers[2].astype("datetime64[s]")
    return pd.DataFrame({"gene": gene, "depth": depth, "when": when})


def frame_program(shuffle: str = "tasks") -> dd.DataFrame:
    frame = dd.from_map(reads, range(8), meta=reads(0).head(0)).repartition(npartitions=5)
    shuffled = frame.shuffle("gene", shuffle_method=shuffle)
    return shuffled.groupby("gene").agg({"depth": "sum", "when": "max"})


def start_programs(client: distributed.Client) -> list[distributed.Future]:
    blocks = client.map(block, range(12), size=2 * MIB)
    mixed = client.map(np.bitwise_xor, blocks, blocks[5:] + blocks[:5])
    return [*map(client.compute, [array_program(), frame_program()]), client.submit(total, *mixed)]


def check_programs(futures: list[distributed.Future]) -> None:
    array, frame, number = (future.result() for future in futures)
    assert np.array_equal(array, array_program().compute(scheduler="sync"))
    assert frame.sort_index().equals(frame_program().compute(scheduler="sync").sort_index())
    assert number == total(*(block(n, 2 * MIB) ^ block((n + 5) % 12, 2 * MIB) for n in range(12)))


def test_programs_give_plain_answers_and_leave_the_stores_empty(start_dask):
    bed = start_dask(0, 0, 1, 2)
    check_programs(start_programs(bed.client))
    shuffled = bed.client.compute(frame_program("p2p")).result()
    assert shuffled.sort_index().equals(frame_program().compute(scheduler="sync").sort_index())
    assert sum(store.stats()["received_bytes"] for store in bed.stores) > SIZE
    wait_until_empty(*bed.stores)


@pytest.mark.parametrize("fault", ["worker", "node", "every node", "machine", "retirement"])
def test_programs_give_plain_answers_after_a_loss_midway(start_dask, fault):
    bed = start_dask(0, 1, 1, 2, timeout=5)
    kept = [bed.on("w1", block, seed) for seed in range(3)]
    bed.ask_for("w1", *kept)
    futures = start_programs(bed.client)
    wait_until(lambda: bed.used_bytes("primary")[1] > 4 * SIZE, "the programs are under way")
    if fault in ("worker", "machine"):
        bed.workers[1].kill()
    if fault == "machine":
        bed.workers[2].kill()
    for node in {"node": [1], "machine": [1], "every node": [0, 1, 2]}.get(fault, []):
        bed.nodes[node].kill()
    if fault == "retirement":
        bed.client.retire_workers([bed.addresses[name] for name in ("w1", "w2")])
    assert bed.client.submit(total, *kept).result() == total(*map(block, range(3)))
    check_programs(futures)
    del futures, kept
    survivors = [store for store, node in zip(bed.stores, bed.nodes, strict=True) if node.running]
    wait_until(lambda: not any(map(bytes_in_use, survivors)), "only cache is left")
    for node in bed.nodes:
        if not node.running:
            node.restart()  # Until then, nothing proves that its workers' objects have ended (2c).
    wait_until_empty(*survivors)


def test_a_result_enters_the_store_when_another_worker_first_asks_for_it(start_dask):
    bed = start_dask(0, 1, 2)
    made, scattered = bed.on("w0", block, 1), bed.client.scatter(block(2), workers="w0")
    assert bed.on("w0", total, made, scattered).result() == total(block(1), block(2))
    assert np.array_equal(made.result(), block(1)) and bed.used_bytes() == [0, 0, 0]
    bed.client.gather([bed.client.submit(total, made, workers=w, pure=False) for w in ("w1", "w2")])
    assert all(SIZE < used < 1.1 * SIZE for used in bed.used_bytes())


def test_a_key_that_is_used_again_is_not_served_from_its_old_snapshot(start_dask):
    bed = start_dask(0, 1)
    for seed in range(3):
        data = bed.client.submit(block, seed, key="same", workers="w0")
        assert bed.on("w1", total, data).result() == total(block(seed))
        del data
        wait_until(lambda: not bed.count("memory"), "Dask has dropped it")
    assert bed.bytes_moved_by_dask() == 0


def test_workers_on_a_node_share_one_copy_and_dask_moves_none_of_it(start_dask):
    bed = start_dask(0, 0, 0, 1, 1, 2)
    index = bed.on("w0", block, 1)
    bed.on("w5", total, index)  # A second holder, with a ref of its own.
    tasks = [
        bed.client.submit(place_in_store, index, workers=f"w{n}", pure=False) for n in range(5)
    ]
    original, first, second, third, fourth = bed.client.gather(tasks)
    assert original is None and first == second is not None and third == fourth is not None
    assert all(SIZE < used < 1.1 * SIZE for used in bed.used_bytes())
    assert bed.bytes_moved_by_dask() == 0


def test_an_array_that_dask_splits_into_frames_is_still_read_in_place(start_dask):
    bed = start_dask(0, 1)
    assert bed.on("w1", place_in_store, bed.on("w0", np.ones, 70 * MIB, np.uint8)).result()


def test_scattered_data_is_replicated_through_the_store(start_dask):
    bed = start_dask(0, 1, 2)
    index = bed.client.scatter(block(1), broadcast=True)
    assert bed.holders(index) == {"w0", "w1", "w2"} and bed.bytes_moved_by_dask() == 0
    assert all(SIZE < used < 1.1 * SIZE for used in bed.used_bytes())
    del index
    wait_until_empty(*bed.stores)


@pytest.mark.parametrize("end", ["dropped", "retired", "killed", "machine killed"])
def test_a_replica_serves_after_the_first_copy_has_gone(start_dask, end):
    bed = start_dask(0, 1, 2, timeout=5)
    data = bed.client.scatter(block(1), workers="w0")  # It cannot be computed again.
    bed.on("w1", total, data)
    first = bed.addresses["w0"]
    if end == "dropped":
        bed.client.run_on_scheduler(
            lambda dask_scheduler: dask_scheduler.request_remove_replicas(
                first, [data.key], stimulus_id="test"
            )
        )
        wait_until_empty(bed.stores[0])
    elif end == "retired":
        bed.client.retire_workers([first])
    else:
        bed.workers[0].kill()
    if end == "machine killed":
        bed.nodes[0].kill()
    wait_until(lambda: bed.holders(data) == {"w1"}, "Dask knows")
    assert bed.client.submit(total, data, workers="w2").result() == total(block(1))
    assert bed.bytes_moved_by_dask() == 0


def test_a_retiring_worker_hands_over_the_only_copy(start_dask):
    bed = start_dask(0, 1)
    data = bed.client.scatter(block(1), workers="w0")
    bed.client.retire_workers([bed.addresses["w0"]])
    wait_until_empty(bed.stores[0])
    assert bed.used_bytes()[1] > SIZE and np.array_equal(data.result(), block(1))


def test_a_result_is_served_after_the_node_of_its_first_copy_has_died(start_dask):
    bed = start_dask(0, 1, 2, timeout=5)
    data = bed.client.scatter(block(1), workers="w0")  # It cannot be computed again.
    bed.on("w1", total, data)
    bed.nodes[0].kill()
    assert bed.client.submit(total, data, workers="w2").result() == total(block(1))
    assert bed.holders(data) >= {"w0", "w1"}


def test_the_memory_manager_drops_replicas_from_the_stores(start_dask):
    bed = start_dask(0, 1, 2)
    data = bed.client.scatter(block(1), broadcast=True)
    bed.client.amm.run_once()
    wait_until(lambda: sum(bed.used_bytes("primary")) < 2 * SIZE, "one replica is left")
    assert np.array_equal(data.result(), block(1))


def test_a_silent_node_costs_time_but_no_data(start_dask):
    bed = start_dask(0, 1, timeout=2)
    blocks = [block(1), block(2), block(3)]  # They cannot be computed again.
    spilled, kept, dropped = bed.client.scatter(blocks, workers="w0")
    bed.client.run(spill_everything)
    bed.ask_for("w0", kept, dropped)
    with frozen(bed.nodes[0]):
        del dropped
        waiting = bed.client.submit(total, spilled, kept, workers="w1")
        assert np.array_equal(bed.on("w0", block, 3).result(), block(3))
        bed.client.run(spill_everything)
        for _ in range(2):  # Each outlasts the node's --timeout.
            with pytest.raises(plasmid.NodeUnreachable):
                bed.stores[0].stats()
        assert waiting.result() == total(block(1), block(2))
    del spilled, kept, waiting
    wait_until_empty(*bed.stores)


def test_a_dead_node_costs_no_data(start_dask):
    bed = start_dask(0, 1, 2, timeout=5)
    spilled = bed.client.scatter(block(1), workers="w1")  # Neither can be computed again.
    bed.client.run(spill_everything)
    mapped = bed.client.scatter(block(2), workers="w0")
    assert bed.on("w1", place_in_store, mapped).result() and bed.used_bytes()[1] > 2 * SIZE
    bed.workers[0].kill()
    bed.nodes[1].kill()
    bed.nodes[1].restart()
    wait_until(lambda: bed.holders(mapped) == {"w1"}, "Dask knows")
    for name in ("w1", "w2"):
        assert bed.on(name, total, spilled, mapped).result() == total(block(1), block(2))


def test_a_worker_goes_on_without_its_node_and_comes_back_to_it(start_dask):
    bed = start_dask(0, 1, timeout=2)
    data = bed.on("w0", block, 1)
    bed.ask_for("w0", data)
    with frozen(bed.nodes[0]):
        assert bed.on("w0", total, data).result() == total(block(1))
        assert bed.on("w0", total, bed.on("w1", block, 2)).result() == total(block(2))
    bed.nodes[0].kill()
    bed.nodes[0].restart()
    wait_until(lambda: bed.on("w0", place_in_store, bed.on("w1", block, 3)).result(), "it is back")
    assert bed.on("w1", place_in_store, data).result()


@pytest.mark.parametrize("has_replica", [False, True])
def test_tasks_that_queue_for_an_input_in_a_dead_store_still_run(start_dask, has_replica):
    bed = start_dask(0, 1)
    data, gate = bed.on("w1" if has_replica else "w0", block, 1), distributed.Event()
    bed.client.run(spill_everything)
    assert bed.on("w0", place_in_store, data).result()
    on_w0 = functools.partial(bed.client.submit, workers="w0", pure=False)
    busy = [on_w0(lambda _: gate.wait(), data) for _ in range(2)]
    wait_until(lambda: bed.count("executing") == 2, "both threads are taken")
    queued = [on_w0(total, data) for _ in range(3)]
    wait_until(lambda: bed.count("ready") == 3, "the others queue")
    bed.nodes[0].kill()
    bed.stores[0].close()
    gate.set()
    assert bed.client.gather(queued) == [total(block(1))] * 3 and all(bed.client.gather(busy))


def test_the_result_of_a_cancelled_task_is_freed(start_dask):
    bed = start_dask(0, 1)
    data, gate = bed.on("w1", block, 1), distributed.Event()
    # The result is a view of its input, and so pins that in the store for as long as it lives.
    future = bed.client.submit(lambda array: gate.wait() and array[1:], data, workers="w0")
    wait_until(lambda: bed.count("executing"), "it runs")
    del future, data
    wait_until(lambda: bed.count("cancelled"), "it is cancelled")
    assert bed.used_bytes("pinned")[0] >= SIZE
    gate.set()
    wait_until(lambda: not bed.count("cancelled"), "it has ended")
    wait_until_empty(*bed.stores)


def keep_to_the_store(dask_worker) -> None:
    """After a few seconds without a word from its node, a worker leaves transfers to Dask."""
    plasmid.dask.connection._PATIENCE_SECONDS = PATIENCE_SECONDS
    dask_worker._connection.is_usable = lambda: True


def test_the_result_of_a_cancelled_transfer_is_freed(start_dask):
    bed = start_dask(0, 1, timeout="10m")
    bed.client.run(keep_to_the_store)
    data = bed.on("w0", block, 1)
    bed.ask_for("w0", data)
    with frozen(bed.nodes[0]):
        future = bed.client.submit(total, data, workers="w1")
        wait_until(lambda: bed.stores[1].stats()["fetches"], "it is being fetched")
        del future
        wait_until(lambda: bed.count("cancelled"), "it is cancelled")
    wait_until(lambda: not bed.count("cancelled"), "it has arrived")
    wait_until(lambda: not bytes_in_use(bed.stores[1]), "only cache is left")
    del data
    wait_until_empty(*bed.stores)


class Index:
    table = None

    def __init__(self) -> None:
        self.table = block(1)


def test_results_behave_as_on_plain_dask(start_dask):
    bed = start_dask(0, 1)
    data = bed.on("w0", block, 1)
    assert data.type is np.ndarray and data.result().flags.writeable
    in_place = bed.on("w1", lambda array: np.add(array, 1, out=array), data)
    assert np.array_equal(in_place.result(), block(1) + 1)
    assert np.array_equal(bed.on("w0", np.copy, data).result(), block(1))

    for make in (Index, lambda: bytes(SIZE), lambda: list(map(str, range(100_000)))):
        assert type(bed.on("w1", lambda value: value, bed.on("w0", make)).result()) is type(make())
    assert bed.bytes_moved_by_dask() == 0

    unpicklable = bed.on("w0", lambda: (threading.Lock(), block(1)))
    assert bed.on("w0", lambda pair: total(pair[1]), unpicklable).result() == total(block(1))
    actor = bed.client.submit(Index, actor=True).result()
    assert np.array_equal(actor.table, block(1))


def test_small_results_are_left_to_dask(start_dask):
    bed = start_dask(0, 1)
    small = bed.on("w0", block, 1, 1000)
    assert bed.on("w1", total, small).result() == total(block(1, 1000))
    assert bed.used_bytes() == [0, 0]


def test_plain_workers_and_ours_exchange_results(start_dask):
    bed = start_dask(0, None)
    for maker, reader in [("w0", "w1"), ("w1", "w0")]:
        assert bed.on(reader, total, bed.on(maker, block, 1)).result() == total(block(1))


@pytest.mark.parametrize("spills", [False, True])
def test_more_results_than_the_stores_hold(start_dask, tmp_path, spills):
    options = {"spill_dir": tmp_path, "spill_limit": "1GiB"} if spills else {}
    bed = start_dask(0, 1, store="32MiB", full_timeout="10m", **options)
    blocks = [bed.on("w0", block, seed, 4 * MIB) for seed in range(12)]
    blocks.append(bed.on("w0", block, 12, 40 * MIB))
    expected = total(*(block(seed, 4 * MIB) for seed in range(12)), block(12, 40 * MIB))
    assert [bed.on(name, total, *blocks).result() for name in ("w0", "w1")] == [expected] * 2
    assert all(used > 24 * MIB for used in bed.used_bytes())
    del blocks
    wait_until_empty(*bed.stores)


def test_spilled_results_fill_half_the_store_and_then_go_to_disk(start_dask):
    bed = start_dask(0, store="32MiB", full_timeout="10m")
    blocks = [bed.on("w0", block, seed, 3 * MIB) for seed in range(14)]
    bed.client.run(spill_everything)
    assert bed.used_bytes()[0] // MIB == 15
    assert sum(bed.client.run(bytes_on_disk).values()) // MIB == 27
    # The second task needs more than the store holds, while the first's inputs are still loaded.
    first = bed.client.submit(total, *blocks[:5])
    second = bed.client.submit(lambda _, *inputs: total(*inputs), first, *blocks)
    assert second.result() == total(*(block(seed, 3 * MIB) for seed in range(14)))
    del blocks, first, second
    wait_until_empty(*bed.stores)


@pytest.mark.parametrize("node", [0, 1], ids=["the holder's", "the reader's"])
def test_a_store_whose_room_is_in_pieces_is_not_waited_for(start_dask, node):
    bed = start_dask(0, 1, store="32MiB", full_timeout="10m")
    store = bed.stores[node]
    refs = store.put_many([bytes(1024)] * (28 * 1024))
    views = store.get_many(refs[::4])  # No hole between them holds a page.
    store.free(refs)
    assert bed.on("w1", total, bed.on("w0", block, 1)).result(PATIENCE_SECONDS) == total(block(1))
    assert bed.bytes_moved_by_dask() == SIZE and views


@pytest.mark.parametrize("kind", [plasmid.dask.Worker, plasmid.dask.Nanny])
def test_a_local_cluster_takes_the_class(cluster, here, kind):
    options = {"plasmid_socket": cluster.nodes[0].socket, "scheduler_kwargs": {"dashboard": False}}
    with (
        distributed.LocalCluster(n_workers=2, worker_class=kind, **options, **LOOPBACK) as workers,
        distributed.Client(workers) as client,
    ):
        ones = client.submit(np.ones, SIZE, np.uint8)
        sums = [client.submit(np.sum, ones, workers=[name], pure=False) for name in workers.workers]
        assert client.gather(sums) == [SIZE, SIZE]
        assert SIZE < here.stats()["store_used_bytes"] < 2 * SIZE
    wait_until_empty(here)


def test_our_nanny_kills_for_private_memory_but_not_for_the_stores(start_cluster):
    def hold(array: np.ndarray, seconds: float) -> int:
        largest = array.max()
        time.sleep(seconds)  # The nanny looks ten times a second.
        return largest

    cluster = start_cluster(1, store="512MiB")
    socket, ref = cluster.nodes[0].socket, cluster.connect().put_value(np.ones(400 * MIB, np.uint8))
    options = {"plasmid_socket": socket, "scheduler_kwargs": {"dashboard": False}} | LOOPBACK
    with (
        dask.config.set({"distributed.scheduler.allowed-failures": 0}),
        dask.config.set({"distributed.worker.memory.pause": False}),  # The pages stay resident.
        distributed.LocalCluster(
            n_workers=1, worker_class=plasmid.dask.Nanny, memory_limit="400MiB", **options
        ) as workers,
        distributed.Client(workers) as client,
    ):
        assert client.submit(lambda: hold(plasmid.connect(socket).get_value(ref), 1)).result() == 1
        with pytest.raises(distributed.KilledWorker):
            client.submit(lambda: hold(np.ones(400 * MIB, np.uint8), PATIENCE_SECONDS)).result()


def test_a_worker_with_no_node_says_so(scratch):
    with pytest.raises(plasmid.NodeUnreachable, match=r"none\.sock"):
        plasmid.dask.Worker("tcp://127.0.0.1:1", plasmid_socket=scratch / "none.sock")
