"""Millions of small objects: what do they cost to make, to keep and to free?"""

import time
from argparse import Namespace
from collections.abc import Callable, Sequence
from functools import partial

import numpy as np

import plasmid
from plasmid_bench import machine, prober
from plasmid_bench import options as parse
from plasmid_bench.cluster import Cluster, store_for
from plasmid_bench.holder import start_holders
from plasmid_bench.network import Loopback
from plasmid_bench.noise import Noise
from plasmid_bench.report import BenchError, print_figures, progress
from plasmid_bench.workers import ask_all, ask_each

_CALL = 4000
_SIZES = (1000, 4000)
_TINY = 64
_POOL_BYTES = 256 << 20  # More than the caches hold.
_DRIVER_BYTES = 128 << 20
_PROBED_BYTES = 2 * prober.OBJECTS * prober.SIZE


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--cases", choices=_CASES, nargs="+", default=list(_CASES), help="default: all")
    add("--scale", type=parse.factor, default=1.0, help="multiplies the objects and the idle time")
    add("--nodes", type=parse.at_least(2), help="default: scatter 100, tables 3, idle 600")


def run(options: Namespace) -> dict[str, object]:
    """Runs the cases, prints their figures and returns them."""
    results = {}
    for case in options.cases:
        progress(case)
        with Loopback() as network:
            results[case] = _CASES[case](network, options)
        print_figures(case, results[case])
    return results


class _Driver:
    """Makes objects of the given sizes, a call at a time, on random nodes."""

    def __init__(self, store: plasmid.Store, *, names: Sequence[str], sizes: range) -> None:
        self._store = store
        self._pool = Noise().read(0, _POOL_BYTES)
        self._names = np.array(names, dtype=object)
        self._sizes = sizes
        self._random = np.random.default_rng(0)
        self._refs: list[plasmid.Ref] = []
        self._samples: list[tuple[plasmid.Ref, memoryview]] = []

    def scatter(self, count: int, keep_refs: bool) -> tuple[list[float], float]:
        """Returns the seconds of each call, and the CPU seconds spent on making up the input."""
        calls, overhead = [], 0.0
        for _ in range(count // _CALL):
            before = time.thread_time()
            sizes = self._random.integers(self._sizes.start, self._sizes.stop, _CALL)
            ends = np.cumsum(sizes) + self._random.integers(_POOL_BYTES - sizes.sum())
            slices = map(slice, (ends - sizes).tolist(), ends.tolist())
            buffers = [self._pool[part] for part in slices]
            nodes = self._random.choice(self._names, _CALL).tolist()
            overhead += time.thread_time() - before
            start = time.monotonic()
            refs = self._store.scatter(buffers, nodes)
            calls.append(time.monotonic() - start)
            self._refs += refs if keep_refs else []
            self._samples.append((refs[-1], buffers[-1]))
        return calls, overhead

    def check(self) -> None:
        """Reads one object of each call back."""
        while self._samples:
            ref, expected = self._samples.pop()
            if bytes(self._store.get(ref)) != bytes(expected):
                raise BenchError(f"{ref} is not what was put")

    def free(self) -> float:
        """Frees all in one call, and returns its seconds."""
        refs, self._refs = self._refs, []
        start = time.monotonic()
        self._store.free(refs)
        return time.monotonic() - start

    def close(self) -> None:
        """Ends the owner."""
        self._store.close()


def _whole_calls(count: float) -> int:
    return max(1, round(count / _CALL)) * _CALL


def _scatter(network: Loopback, options: Namespace) -> dict[str, float]:
    nodes, count = options.nodes or 100, _whole_calls(2e6 * options.scale)
    few = _whole_calls(count / 10)
    share = store_for(int(1.1 * count / nodes * (sum(_SIZES) / 2 + _TINY)) + _PROBED_BYTES // nodes)
    with Cluster(network, [_DRIVER_BYTES] + [share] * nodes, options.node_options) as cluster:
        role = partial(_Driver, names=cluster.names[1:], sizes=range(*_SIZES))
        driver = cluster.start_worker(0, role)
        bystander = prober.Probers(cluster, [0], range(1, nodes + 1))

        def cpu_of(*call: object) -> tuple[object, float]:
            before = machine.cpu_seconds([*cluster.pids, driver.pid])
            answer = driver.ask(*call)
            return answer, machine.cpu_seconds([*cluster.pids, driver.pid]) - before

        (_, few_overhead), few_cpu = cpu_of("scatter", few, True)
        driver.ask("check")
        driver.ask("free")
        (calls, overhead), cpu = cpu_of("scatter", count, True)
        driver.ask("check")
        with bystander:
            freeing, free_cpu = cpu_of("free")
    return {
        "objects": count,
        "scattered_a_second": round(count / sum(calls)),
        "freed_a_second": round(count / freeing),
        "cpu_us_to_scatter_one": (cpu - overhead) / count * 1e6,
        "cpu_us_to_scatter_one_of_a_tenth_as_many": (few_cpu - few_overhead) / few * 1e6,
        "cpu_us_to_free_one": free_cpu / count * 1e6,
        "bystander_longest_ms_during_free": max(bystander.waits) * 1e3,
    }


def _tables(network: Loopback, options: Namespace) -> dict[str, float]:
    nodes, count = options.nodes or 3, _whole_calls(16e6 * options.scale)
    share = store_for(int(1.1 * count / nodes * _TINY) + _PROBED_BYTES)
    with Cluster(network, [share + _DRIVER_BYTES] * nodes, options.node_options) as cluster:
        role = partial(_Driver, names=cluster.names, sizes=range(_TINY, _TINY + 1))
        driver = cluster.start_worker(0, role)
        observers = start_holders(cluster)
        bystanders = prober.Probers(cluster, range(nodes), range(nodes))

        def resident() -> np.ndarray:
            in_nodes = sum(map(machine.private_memory, cluster.pids))
            return np.array([in_nodes, machine.private_memory(driver.pid)])

        before = resident()
        with bystanders:
            calls, _ = driver.ask("scatter", count, False)
        growing = max(bystanders.waits)
        in_nodes, in_owner = (resident() - before) / count
        driver.ask("check")
        others = 2 * nodes * prober.OBJECTS
        with bystanders:
            driver.ask("close")
            while sum(observer.ask("stats")["objects"] for observer in observers) > others:
                time.sleep(0.05)
    return {
        "objects": count,
        "bytes_an_object": in_nodes + in_owner,
        "of_them_in_nodes": in_nodes,
        "median_call_ms": float(np.median(calls)) * 1e3,
        "longest_call_ms": max(calls) * 1e3,
        "bystander_longest_ms_while_growing": growing * 1e3,
        "bystander_longest_ms_at_the_owners_end": max(bystanders.waits) * 1e3,
    }


def _idle(network: Loopback, options: Namespace) -> dict[str, float]:
    nodes, seconds = options.nodes or 600, 60 * options.scale
    with Cluster(network, [store_for(0)] * nodes, options.node_options) as cluster:
        workers = start_holders(cluster)
        items = ask_all(workers, "spread", [_SIZES[0]] * nodes, cluster.names)
        ask_each(dict(zip(workers, items[1:] + items[:1], strict=True)), "fetch")
        time.sleep(min(seconds, 5))  # For the reports of those copies.
        pids = [*cluster.pids, *(worker.pid for worker in workers)]
        before = machine.busy_seconds(), machine.cpu_seconds(pids)
        time.sleep(seconds)
        return {
            "nodes": nodes,
            "cores_busy": (machine.busy_seconds() - before[0]) / seconds,
            "of_them_in_nodes_and_workers": (machine.cpu_seconds(pids) - before[1]) / seconds,
        }


_CASES = {"scatter": _scatter, "tables": _tables, "idle": _idle}
