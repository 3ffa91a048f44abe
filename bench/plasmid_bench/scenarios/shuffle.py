"""One uneven table, shuffled by a column on Plasmid, on Ray Data and on Dask."""

import collections
import contextlib
import itertools
import time
from argparse import Namespace
from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

import numpy as np

import plasmid
from plasmid_bench import options as parse
from plasmid_bench.cluster import Cluster, build_network, store_for
from plasmid_bench.job.on_ray import RayCluster
from plasmid_bench.network import Network
from plasmid_bench.report import BenchError, describe_rate, print_table, progress, summarize
from plasmid_bench.workers import Worker, ask_all, ask_each

_SYSTEMS = ("plasmid", "plasmid-killed", "ray-default", "ray-hash", "dask", "dask-plasmid")
_VALUES, _KEYS = 12, 1_000_000
_ROW_BYTES = 8 * (2 + _VALUES)

Figures = dict[str, float]
Summary = tuple[np.ndarray, int, int]  # A partition's keys, its rows, and a sum of all its values.


@dataclass(frozen=True)
class Table:
    """Rows of random numbers, in blocks. The commonest key has 5% of them."""

    blocks: int
    rows: int  # In a block.
    seed: int

    def block(self, number: int) -> Any:
        """As an Arrow table."""
        import pyarrow as pa

        random = np.random.default_rng([self.seed, number])
        keys = (_KEYS ** random.random(self.rows)).astype(np.int64)
        values = {f"v{i}": random.integers(2**63, size=self.rows) for i in range(_VALUES)}
        return pa.table({"key": keys, "id": np.arange(self.rows) + number * self.rows, **values})

    def check(self, parts: Iterable[Summary]) -> None:
        """Each row has arrived once and whole, and no key is in two partitions."""
        keys, rows, sums = zip(*parts, strict=True)
        right = sum(summary_of(self.block(number))[2] for number in range(self.blocks))
        if sum(rows) != self.blocks * self.rows or (sum(sums) - right) % 2**64:
            raise BenchError("the rows are not those that were shuffled")
        if len(every := np.concatenate(keys)) != len(np.unique(every)):
            raise BenchError("a key is in two partitions")


def summary_of(part: Any) -> Summary:
    """Of an Arrow table or a pandas frame."""
    if not len(part):
        return np.empty(0, np.int64), 0, 0
    column = {
        name: np.asarray(part[name]) for name in ("key", "id", *map("v{}".format, range(_VALUES)))
    }
    total = sum(int((values * (2 * column["id"] + 1)).sum()) for values in column.values())
    return np.unique(column["key"]), len(part), total


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--systems", choices=_SYSTEMS, nargs="+", default=_SYSTEMS)
    add("--nodes", type=parse.at_least(3), default=10, help="default: 10")
    add("--workers", type=parse.at_least(1), default=2, help="on each node; default: 2")
    add("--size", type=parse.size, default=4_000_000_000, help="of the table; default: 4GB")
    add("--blocks", type=parse.at_least(1), default=80, help="and partitions; default: 80")
    add("--rate", type=parse.rate, default=10e9, help="of every link; default: 10Gbit")
    add("--runs", type=parse.at_least(1), default=3, help="default: 3")


def run(options: Namespace) -> dict[str, object]:
    """The clock runs from blocks in the workers' memory until each partition is a table there."""
    if not options.rate:
        raise BenchError("this scenario needs capped links: give a --rate")
    runs: dict[str, list[Figures]] = {system: [] for system in options.systems}
    rows = max(1, options.size // _ROW_BYTES // options.blocks)
    with build_network([options.rate] * options.nodes + [0]) as network:  # The last is Ray's head.
        for seed, system in itertools.product(range(options.runs), options.systems):
            measure: Any = {"plasmid": _on_plasmid, "ray": _on_ray, "dask": _on_dask}[
                system.split("-")[0]
            ]
            table = Table(options.blocks, rows, seed)
            figures, parts = measure(network, options, table, system)
            table.check(parts)
            progress(f"{system}: {figures}")
            runs[system].append(figures)
    results: dict[str, dict] = {system: summarize(figures) for system, figures in runs.items()}
    names = ("seconds", "producers_moved", "producers_lost", "lost_of_survivors")
    print_table(
        f"{options.nodes} nodes at {describe_rate(options.rate)}; every row was checked",
        [
            {"": f"{system} {kind}"} | {name: result[kind].get(name) for name in names}
            for system, result in results.items()
            for kind in ("median", "worst")
        ],
    )
    return dict(results)


class _Both:
    """A worker that produces and then reads."""

    def __init__(self, store: plasmid.Store, *, table: Table, own: range) -> None:
        import pyarrow as pa

        pa.set_cpu_count(1)
        self._store, self._table = store, table
        self._blocks = {number: table.block(number) for number in own}
        self._parts: list[Any] = []
        plasmid.arrow.partition(replace(table, rows=9).block(0), "key", 2)  # It imports much.

    def learn(self, shuffle: plasmid.Shuffle) -> None:
        self._shuffle = shuffle

    def write(self, numbers: list[int]) -> None:
        for number in numbers:
            block = self._blocks.get(number) or self._table.block(number)
            pieces = plasmid.arrow.partition(block, "key", self._table.blocks)
            self._store.write_shuffle(self._shuffle, number, pieces)

    def read(self, numbers: list[int]) -> tuple[list[int], list[int]]:
        """Gives the partitions that are left, and the producers that they lack."""
        for done, number in enumerate(numbers):
            try:
                pieces = self._store.read_shuffle(self._shuffle, number)
                self._parts.append(plasmid.arrow.concat(pieces))
            except plasmid.ObjectLost as error:
                return numbers[done:], list(error.producers)
        return [], []

    def summaries(self) -> list[Summary]:
        return list(map(summary_of, self._parts))


def _deal(numbers: Iterable[int], workers: list[Worker]) -> dict[Worker, list[int]]:
    ordered = list(numbers)
    return {worker: ordered[place :: len(workers)] for place, worker in enumerate(workers)}


def _on_plasmid(
    network: Network, options: Namespace, table: Table, system: str
) -> tuple[Figures, list[Summary]]:
    nodes, count = options.nodes, options.nodes * options.workers
    stores = [store_for(5 * options.size // nodes)] * nodes
    with Cluster(network, stores, options.node_options) as cluster:
        roles = (
            partial(_Both, table=table, own=range(w, table.blocks, count)) for w in range(count)
        )
        workers = [cluster.start_worker(w % nodes, role) for w, role in enumerate(roles)]
        cluster.wait_for_workers()
        with plasmid.connect(cluster.nodes[0].socket) as store:
            job = store.job("table", detached=True)
            began = time.monotonic()
            shuffle = store.shuffle(job, "by-key", table.blocks, table.blocks, nodes=cluster.names)
        ask_all(workers, "learn", shuffle)
        writes, reads = (_deal(range(table.blocks), workers) for _ in range(2))
        figures = {"producers_moved": 0.0, "producers_lost": 0.0, "lost_of_survivors": 0.0}
        victims: Any = ()
        if system == "plasmid-killed":  # A random tenth go once half the producers have written.
            ask_each({w: own[: len(own) // 2] for w, own in writes.items()}, "write")
            writes = {w: own[len(own) // 2 :] for w, own in writes.items()}
            victims = np.random.default_rng().choice(nodes, -(-nodes // 10), replace=False)
            dead = [worker for w, worker in enumerate(workers) if w % nodes in victims]
            for worker in dead:
                worker.tell("write", writes[worker])
            time.sleep(0.05)
            for victim in victims:
                network.cut(victim)
            workers = [worker for worker in workers if worker not in dead]
            figures["producers_moved"] = sum(len(writes[worker]) for worker in dead)
            for tasks in (writes, reads):
                for worker, more in _deal([n for w in dead for n in tasks.pop(w)], workers).items():
                    tasks[worker] += more
        while any(reads.values()):
            ask_each(writes, "write")
            left, lost = zip(*ask_each(reads, "read"), strict=True)
            reads = dict(zip(reads, left, strict=True))
            writes = _deal({*itertools.chain(*lost)}, workers)
            for number in itertools.chain(*writes.values()):
                figures["producers_lost"] += 1
                figures["lost_of_survivors"] += number % count % nodes not in victims
        figures["seconds"] = time.monotonic() - began
        parts = list(itertools.chain(*ask_all(workers, "summaries")))
    network.heal_all()
    return figures, parts


class _RayDriver:
    def __init__(self, _store: object) -> None:
        pass

    def run(self, table: Table, system: str) -> tuple[Figures, list[Summary]]:
        import ray.data

        context = ray.data.DataContext.get_current()
        context.enable_progress_bars = False
        if system == "ray-hash":
            context.shuffle_strategy = ray.data.context.ShuffleStrategy.HASH_SHUFFLE
        make: Any = ray.remote(Table.block).options(scheduling_strategy="SPREAD").remote
        for each in (replace(table, rows=1000), table):  # The first warms it up.
            blocks = ray.data.from_arrow_refs([make(each, n) for n in range(each.blocks)])
            blocks = blocks.materialize()
            began = time.monotonic()
            parts = blocks.repartition(each.blocks, keys=["key"]).materialize()
            seconds = time.monotonic() - began
        # It may cut a large partition into several blocks, which follow one another.
        found = ray.get(list(map(ray.remote(summary_of).remote, parts.to_arrow_refs())))
        return {"seconds": seconds}, _join_neighbours(found)


def _join_neighbours(parts: list[Summary]) -> list[Summary]:
    joined = parts[:1]
    for keys, rows, total in parts[1:]:
        if np.isin(keys, (last := joined[-1])[0]).any():
            joined[-1] = np.union1d(keys, last[0]), rows + last[1], total + last[2]
        else:
            joined.append((keys, rows, total))
    return joined


def _on_ray(
    network: Network, options: Namespace, table: Table, system: str
) -> tuple[Figures, list[Summary]]:
    stores = [5 * options.size // options.nodes] * options.nodes
    with RayCluster(network, stores, options.workers) as cluster:
        driver = cluster.start_worker(0, _RayDriver)
        cluster.wait_for_workers()
        return driver.ask("run", table, system)


def _on_dask(
    network: Network, options: Namespace, table: Table, system: str
) -> tuple[Figures, list[Summary]]:
    """With dask-plasmid, the same scheduler and pandas frames use our shuffle in place of P2P."""
    import dask
    import dask.dataframe as dd
    import distributed

    from plasmid_bench.dask_cluster import start_dask

    with contextlib.ExitStack() as stack:
        store = store_for(5 * options.size // options.nodes) if system != "dask" else None
        layout = options.nodes, store, options.node_options, 0, options.workers
        client = stack.enter_context(start_dask(network, *layout, "distributed.Worker"))
        stack.enter_context(client.as_current())
        stack.enter_context(dask.config.set({"distributed.p2p.storage.disk": False}))
        for each in (replace(table, rows=1000), table):  # The first warms it up.
            meta = _frame_of(replace(each, rows=0), 0)
            blocks = client.persist(
                dd.from_map(partial(_frame_of, each), range(each.blocks), meta=meta)
            )
            distributed.wait(blocks)
            began = time.monotonic()
            if store:
                parts = _shuffle_by_tasks(client, client.futures_of(blocks))
            else:
                shuffled = blocks.shuffle("key", shuffle_method="p2p", ignore_index=True)
                parts = client.futures_of(client.persist(shuffled))
            distributed.wait(parts)
            seconds = time.monotonic() - began
        return {"seconds": seconds}, client.gather(client.map(summary_of, parts))


def _shuffle_by_tasks(client: Any, blocks: list[Any]) -> list[Any]:
    workers = collections.defaultdict(list)
    for worker, node in client.run(lambda: plasmid.tasks.connection().node).items():
        workers[node].append(worker)
    shuffle = client.submit(_make_shuffle, len(blocks), pure=False).result()
    written = client.map(partial(_write_frame, shuffle), range(len(blocks)), blocks)
    barrier = client.submit(len, written)
    return [
        client.submit(_read_frame, shuffle, number, barrier, workers=workers[node])
        for number, node in enumerate(shuffle.nodes)
    ]


def _make_shuffle(count: int) -> plasmid.Shuffle:
    store = plasmid.tasks.connection()
    return store.shuffle(store.job("table", detached=True), "by-key", count, count)


def _write_frame(shuffle: plasmid.Shuffle, number: int, frame: Any) -> bool:
    import pyarrow as pa

    table = pa.Table.from_pandas(frame, preserve_index=False, nthreads=1)
    pieces = plasmid.arrow.partition(table, "key", shuffle.partitions)
    return plasmid.tasks.connection().write_shuffle(shuffle, number, pieces)


def _read_frame(shuffle: plasmid.Shuffle, number: int, _barrier: int) -> Any:
    pieces = plasmid.tasks.connection().read_shuffle(shuffle, number)
    return plasmid.arrow.concat(pieces).to_pandas(use_threads=False)


def _frame_of(table: Table, number: int) -> Any:
    return table.block(number).to_pandas()
