"""What do a producer's scatters and single puts cost, by who makes the second copy?"""

import functools
import os
import random
import statistics
import time
from argparse import Namespace
from collections.abc import Callable, Sequence

import plasmid
from plasmid_bench import machine
from plasmid_bench import options as parse
from plasmid_bench.cluster import Cluster, store_for
from plasmid_bench.network import Loopback
from plasmid_bench.report import BenchError, print_table, progress
from plasmid_bench.workers import ask_all

_WORKERS = 4
_OBJECTS_FOR_PEER = 4  # In one call, as among 1,000 nodes.
_SMALLEST = 1000
_CHECKED_AT_ONCE = 500
# A job's homes forward its copies. The steward sends and commits those of detached objects.
_KINDS = ("plain", "job of one copy", "job of two", "detached, two")


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--nodes", type=parse.at_least(2), default=96, help="default: 96")
    add("--largest", type=parse.size, default=200_000, help="of the objects; default: 200KB")
    add("--calls", type=parse.at_least(1), default=10, help="of each worker; default: 10")
    add("--singles", type=parse.at_least(1), default=2000, help="puts of 1 KB; default: 2000")
    add("--runs", type=parse.at_least(1), default=5, help="after a first, cold one; default: 5")


class _Producer:
    def __init__(self, store: plasmid.Store, names: Sequence[str], options: Namespace) -> None:
        self._store, self._names, self._options = store, names, options
        self._random = random.Random()
        self._job: plasmid.Job | None = None
        self._how: dict = {}
        self._calls: list[tuple[list[memoryview], list[str]]] = []
        self._made: list[tuple[plasmid.Ref, memoryview]] = []

    def prepare(self, kind: str) -> None:
        copies = {"job of one copy": 1, "job of two": 2}.get(kind)
        self._job = self._store.job("producer", copies=copies) if copies else None
        self._how = {"detached": True, "copies": 2} if kind == _KINDS[-1] else {"job": self._job}
        self._store.free(self._store.put(b"", **self._how))
        largest = max(self._options.largest, _SMALLEST)
        noise = memoryview(self._random.randbytes(largest + (1 << 20)))

        def piece() -> memoryview:
            size = int(_SMALLEST * (largest / _SMALLEST) ** self._random.random())
            return noise[self._random.randrange(1 << 20) :][:size]

        count = _OBJECTS_FOR_PEER * len(self._names)
        self._calls = [
            ([piece() for _ in range(count)], self._random.choices(self._names, k=count))
            for _ in range(self._options.calls)
        ]

    def scatter(self) -> None:
        for buffers, homes in self._calls:
            self._made += zip(
                self._store.scatter(buffers, homes, **self._how), buffers, strict=True
            )

    def busy_seconds(self) -> float:
        return self._store.stats()["busy_microseconds"] / 1e6

    def put_singly(self) -> float:
        seconds = []
        for _ in range(self._options.singles):
            buffer = memoryview(self._random.randbytes(_SMALLEST))
            start = time.perf_counter()
            ref = self._store.put(buffer, **self._how)
            seconds.append(time.perf_counter() - start)
            self._made.append((ref, buffer))
        return statistics.median(seconds)

    def check_and_free(self) -> bool:
        made, self._made = self._made, []
        is_right = True
        for at in range(0, len(made), _CHECKED_AT_ONCE):
            refs, buffers = zip(*made[at : at + _CHECKED_AT_ONCE], strict=True)
            is_right &= list(map(bytes, self._store.get_many(refs))) == list(map(bytes, buffers))
        self._store.end_job(self._job) if self._job else self._store.free([r for r, _ in made])
        return is_right


def run(options: Namespace) -> dict[str, object]:
    """Measures each kind in turn, prints the medians and returns them."""
    count = _WORKERS * options.calls * _OBJECTS_FOR_PEER * options.nodes
    room = (32 << 20) + 2 * count * options.largest // options.nodes
    stores = [store_for(1 << 30 if options.nodes > 8 else room)] + [store_for(room)] * (
        options.nodes - 1
    )
    runs: dict[str, list[dict[str, float]]] = {kind: [] for kind in _KINDS}
    with Cluster(Loopback(), stores, ["--threads=1", *options.node_options]) as cluster:
        role = functools.partial(_Producer, names=cluster.names, options=options)
        workers = [cluster.start_worker(0, role) for _ in range(_WORKERS)]
        cluster.wait_for_workers()
        _give_a_core_to(cluster.pids[0], [*cluster.pids[1:], *(worker.pid for worker in workers)])
        for number in range(options.runs + 1):
            progress(f"run {number} of {options.runs}")
            for kind in random.sample(_KINDS, len(_KINDS)):
                ask_all(workers, "prepare", kind)
                own, of_all = (
                    machine.cpu_seconds(cluster.pids[:1]),
                    machine.cpu_seconds(cluster.pids),
                )
                busy = workers[0].ask("busy_seconds")
                ask_all(workers, "scatter")
                figures = {
                    "producer's CPU": (machine.cpu_seconds(cluster.pids[:1]) - own) / count,
                    "under its lock": (workers[0].ask("busy_seconds") - busy) / count,
                    "all nodes' CPU": (machine.cpu_seconds(cluster.pids) - of_all) / count,
                    "single put": workers[0].ask("put_singly"),
                }
                if not all(ask_all(workers, "check_and_free")):
                    raise BenchError("an object has wrong bytes")
                runs[kind] += [figures] if number > 0 else []
    rows = {
        kind: {name: 1e6 * statistics.median(one[name] for one in of_kind) for name in of_kind[0]}
        for kind, of_kind in runs.items()
    }
    print_table("Microseconds for an object", [{"": kind, **row} for kind, row in rows.items()])
    return {"median": rows, "runs": runs}


def _give_a_core_to(producer: int, others: Sequence[int]) -> None:
    *rest, own = sorted(os.sched_getaffinity(0))
    for pid in [producer, *others] if rest else []:
        for thread in os.listdir(f"/proc/{pid}/task"):
            os.sched_setaffinity(int(thread), [own] if pid == producer else rest)
