"""What can one node do for many workers, where its cores are the limit and not its link?"""

import statistics
import time
from argparse import Namespace
from collections.abc import Callable, Sequence

import numpy as np

import plasmid
from plasmid_bench import machine
from plasmid_bench import options as parse
from plasmid_bench.cluster import Cluster, store_for
from plasmid_bench.network import Loopback
from plasmid_bench.noise import Noise
from plasmid_bench.report import BenchError, print_table, progress
from plasmid_bench.workers import Worker, answers, ask_all, ask_each, sleep_until, start_together

_BATCH = 4000
_PEERS = 3
_LARGEST = 200_000
_BYTES_A_WORKER = 400_000_000  # Room for its mix, staged and saved.
_KINDS = ("1KB", "mix")
_CALLS = ("put_many", "scatter", "local_get_many", "remote_get_many", "local_get", "remote_get")

_Figures = dict[str, float]
_Lists = list[list[plasmid.Ref]]


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    count = parse.at_least(1)
    cases = ["resident", "seal", *_CALLS]
    add("--cases", choices=cases, nargs="+", default=cases, help="default: all")
    add("--kinds", choices=_KINDS, nargs="+", default=_KINDS, help="a mix is 1 to 200 KB")
    add("--size", type=parse.size, default=3_000_000_000, help="of the large object; default: 3GB")
    add("--readers", type=count, default=32, help="of the large object; default: 32")
    add("--workers", type=count, default=8, help="that move small objects; default: 8")
    add("--runs", type=count, default=5, help="default: 5")


def run(options: Namespace) -> dict[str, object]:
    """Measures the cases, prints the table and returns the figures of every run."""
    figures: dict[str, list[float]] = {}
    for case in options.cases:
        progress(case)
        measure = {"resident": _resident, "seal": _seal}.get(case, _small_objects)
        for one_run in measure(case, options):
            for name, value in one_run.items():
                figures.setdefault(name, []).append(value)
    rows = [
        {"": name, "median": statistics.median(values), "least": min(values), "most": max(values)}
        for name, values in figures.items()
    ]
    print_table(f"one node, with {options.workers} workers for small objects", rows)
    return {"runs": figures}


class _Worker:
    def __init__(self, store: plasmid.Store) -> None:
        self._store = store
        self._batches: list[list[memoryview]] = []
        self._lists: _Lists = []

    def draw(self, how: tuple[str | int, int]) -> None:
        """Makes the objects that this key stands for: a kind of small ones, or one of a size."""
        kind, key = how
        if kind == "mix":
            sizes = 1000 * (_LARGEST / 1000) ** np.random.default_rng(key).random((1, _BATCH))
        else:
            sizes = np.full((10, _BATCH), 1000) if kind == "1KB" else np.array([[kind]])
        ends = sizes.astype(np.int64).cumsum().tolist()
        data = Noise(np.random.SeedSequence(key)).read(0, ends[-1])
        objects = [data[begin:end] for begin, end in zip([0, *ends], ends, strict=False)]
        self._batches = [objects[at : at + _BATCH] for at in range(0, len(objects), _BATCH)]

    def save(self, homes: Sequence[str]) -> _Lists:
        places = [homes[index % len(homes)] for index in range(len(self._batches[0]))]
        self._lists = [self._store.scatter(batch, places) for batch in self._batches]
        return self._lists

    def learn(self, lists: _Lists) -> None:
        self._lists = lists

    def timed(self, start: float, call: str, homes: Sequence[str]) -> tuple[int, float]:
        """Returns the count of objects, and the seconds. Letting go of views is on the clock."""
        sleep_until(start)
        if call.endswith("get"):
            for ref in self._lists[0]:
                self._store.get(ref)
            return len(self._lists[0]), time.monotonic() - start
        if call.endswith("get_many"):
            for refs in self._lists:
                self._store.get_many(refs)
        else:
            self.save(homes)
        return sum(map(len, self._lists)), time.monotonic() - start

    def put_and_seal(self) -> _Figures:
        data = self._batches[0][0]
        start = time.monotonic()
        ref = self._store.put(data)
        put = time.monotonic() - start
        self._store.free(ref)
        with self._store.create(len(data)) as draft:
            draft.buffer[:] = data
            start = time.monotonic()
        seal = time.monotonic() - start
        self._lists = [[draft.ref]]
        return {"put, ms": 1e3 * put, "seal, ms": 1e3 * seal, "seal over put": seal / put}

    def check(self) -> None:
        for refs, batch in zip(self._lists, self._batches, strict=True):
            for view, data in zip(self._store.get_many(refs), batch, strict=True):
                if not np.array_equal(view, data):
                    raise BenchError("an object is not what was put")

    def free(self) -> None:
        for refs in self._lists:
            self._store.free(refs)

    def wait_until_empty(self) -> None:
        while self._store.stats()["store_used_bytes"]:
            time.sleep(0.01)


def _start(cluster: Cluster, node: int, count: int) -> list[Worker]:
    workers = [cluster.start_worker(node, _Worker) for _ in range(count)]
    cluster.wait_for_workers()
    return workers


def _finish(workers: list[Worker]) -> None:
    for step in ("check", "free", "wait_until_empty"):
        ask_all(workers, step)


def _resident(_case: str, options: Namespace) -> list[_Figures]:
    """Readers are new processes in each run, so their page faults count."""
    runs = []
    with Cluster(Loopback(), [store_for(options.size)], options.node_options) as cluster:
        (owner,) = _start(cluster, 0, 1)
        owner.ask("draw", (options.size, time.time_ns()))
        lists = owner.ask("save", cluster.names)
        for _ in range(options.runs):
            figures, spent = {}, []
            for count in (1, options.readers):
                readers = _start(cluster, 0, count)
                ask_all(readers, "learn", lists)
                pids = [*cluster.pids, *(reader.pid for reader in readers)]
                before = machine.cpu_seconds(pids)
                start_together(readers, "timed", "get", [])
                figures[f"get by {count}, ms"] = 1e3 * max(s for _, s in answers(readers))
                spent.append(machine.cpu_seconds(pids) - before)
                figures[f"get by {count}, CPU ms"] = 1e3 * spent[-1]
            runs.append(figures | {"CPU of all over that of one": spent[1] / spent[0]})
        _finish([owner])
    return runs


def _seal(_case: str, options: Namespace) -> list[_Figures]:
    runs = []
    for name, store in (("roomy store", 2 * options.size), ("tight store", options.size)):
        with Cluster(Loopback(), [store_for(store)], options.node_options) as cluster:
            (worker,) = _start(cluster, 0, 1)
            worker.ask("draw", (options.size, time.time_ns()))
            for _ in range(options.runs):
                runs.append({f"{name}: {k}": v for k, v in worker.ask("put_and_seal").items()})
                _finish([worker])
    return runs


def _small_objects(call: str, options: Namespace) -> list[_Figures]:
    room = _BYTES_A_WORKER * options.workers
    stores = [store_for(room)] + [store_for(room // _PEERS)] * _PEERS
    runs = []
    with Cluster(Loopback(), stores, options.node_options) as cluster:
        is_local = call.startswith(("put", "local"))
        homes = cluster.names[:1] if is_local else cluster.names[1:]
        workers = _start(cluster, 0, options.workers)
        (owner,) = _start(cluster, 0 if is_local else 1, 1)
        for kind in [*options.kinds] * (options.runs + 1):
            draws = {worker: (kind, time.time_ns() + n) for n, worker in enumerate(workers)}
            ask_each(draws, "draw")
            for worker in workers if "get" in call else []:
                owner.ask("draw", draws[worker])
                worker.ask("learn", owner.ask("save", homes))
            before = machine.cpu_seconds(cluster.pids[:1])
            start_together(workers, "timed", call, homes)
            counts, seconds = zip(*answers(workers), strict=True)
            node = machine.cpu_seconds(cluster.pids[:1]) - before
            runs.append(
                {
                    f"{call}, {kind}: thousands a second": sum(counts) / max(seconds) / 1e3,
                    f"{call}, {kind}: node's CPU, us each": 1e6 * node / sum(counts),
                }
            )
            _finish(workers)
    return runs[len(options.kinds) :]  # The first of each kind opened the connections.
