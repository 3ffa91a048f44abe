"""Loads that pile work up on one node: does it give false errors, grow, or stall others?"""

import os
import signal
import time
from argparse import Namespace
from collections.abc import Callable
from functools import partial

import plasmid
from plasmid_bench import machine
from plasmid_bench import options as parse
from plasmid_bench.cluster import Cluster, build_network, store_for
from plasmid_bench.holder import Item, describe_outcomes, finish_fetches, start_holders
from plasmid_bench.network import Loopback
from plasmid_bench.report import BenchError, print_table, progress
from plasmid_bench.workers import Worker, answers, ask_all, start_together

_OWNER, _HOLDER = 0, 1
_SMALL = 1000  # Bytes.
_SMALL_STORE = 64 << 20


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--cases", choices=_CASES, nargs="+", default=list(_CASES), help="default: all")
    add("--scale", type=parse.factor, default=1.0, help="multiplies the number of objects")
    add("--readers", type=parse.at_least(1), help="default: crowd 40, outbox 10, lost-holder 60")
    add("--duration", type=parse.seconds, default=6, help="of outbox's retries; default: 6s")
    add("--timeout", type=parse.seconds, default=2, help="of the nodes; default: 2s")


def run(options: Namespace) -> dict[str, object]:
    """Runs each case without its hazard and with it, prints the tables and returns the figures."""
    options.node_options = [f"--timeout={options.timeout * 1000:.0f}ms", *options.node_options]
    results = {}
    for name in options.cases:
        results[name], rows = {}, []
        for run, hazard in (("control", False), ("hazard", True)):
            progress(f"{name}, {run}")
            results[name][run] = figures = _CASES[name](options, hazard=hazard)
            rows.append({"": run} | {key.replace("_", " "): figures[key] for key in figures})
            if "reads" in figures:
                rows[-1]["reads"] = describe_outcomes(figures["reads"])
        print_table(f"{name}: {_CASES[name].__doc__}", rows)
    return results


def _count(full: int, options: Namespace) -> int:
    return max(1, round(full * options.scale))


def _read_together(readers: list[Worker]) -> dict[str, object]:
    start_together(readers, "timed_fetch")
    fetches = answers(readers)
    return {
        "seconds": max(fetch.seconds for fetch in fetches),
        "reads": finish_fetches(readers, fetches, may_fail=True),
    }


def _crowd(options: Namespace, *, hazard: bool) -> dict[str, object]:
    """All read the same objects from their owner. The hazard is a size of 265 KB, not 260."""
    sizes = [265_000 if hazard else 260_000] * _count(3600, options)  # Either side of 256 KiB.
    stores = [store_for(sum(sizes))] * (1 + (options.readers or 40))
    with Loopback() as network, Cluster(network, stores, options.node_options) as cluster:
        owner, *readers = start_holders(cluster)
        ask_all(readers, "learn", owner.ask("put", sizes))
        return _read_together(readers)


def _outbox(options: Namespace, *, hazard: bool) -> dict[str, object]:
    """Readers retry objects whose holder is dead. The hazard is that their owner is stopped."""
    stores = [_SMALL_STORE] * (2 + (options.readers or 10))
    with Loopback() as network, Cluster(network, stores, options.node_options) as cluster:
        owner, _, *readers = start_holders(cluster)
        sizes = [_SMALL] * _count(20_000, options)
        ask_all(readers, "learn", owner.ask("put", sizes, cluster.names[_HOLDER]))
        read_memory = partial(machine.private_memory, cluster.pids[_OWNER])
        before = read_memory()
        if hazard:
            os.kill(owner.pid, signal.SIGSTOP)
        cluster.nodes[_HOLDER].kill()
        with machine.Sampler(read_memory, 0.1) as memory:
            fetches = ask_all(readers, "retry_until", time.monotonic() + options.duration)
        return {
            "owner_node_growth_mb": (max(memory.samples) - before) / 1e6,
            "reads": finish_fetches(readers, fetches, may_fail=True),
        }


def _lost_holder(options: Namespace, *, hazard: bool) -> dict[str, object]:
    """All read objects whose owner's link has 100 Mbit/s. The hazard is that the holder died."""
    count, nodes = _count(4000, options), 2 + (options.readers or 60)
    with (
        build_network([100e6] + [0] * (nodes - 1)) as network,
        Cluster(network, [_SMALL_STORE] * nodes, options.node_options) as cluster,
    ):
        owner, _, *readers = start_holders(cluster)
        ask_all(readers, "learn", owner.ask("put", [_SMALL] * count, cluster.names[_HOLDER]))
        if hazard:
            cluster.nodes[_HOLDER].kill()
        return _read_together(readers)


class _OneByOne:
    def __init__(self, store: plasmid.Store) -> None:
        self._store = store

    def reads_a_second(self, items: list[Item], seconds: float) -> float:
        """Gets the objects in turn until they or the seconds are used up."""
        start, done = time.monotonic(), 0
        while done < len(items) and time.monotonic() < start + seconds:
            self._store.get(items[done].ref)
            done += 1
        return done / (time.monotonic() - start)


def _waiting(options: Namespace, *, hazard: bool) -> dict[str, object]:
    """A full node serves a peer. The hazard is a long gather that waits there for room."""
    count, settle_seconds, timed_seconds = _count(200_000, options), 2, 2
    stores = [store_for(2 * _SMALL * count)] * 3
    with Loopback() as network, Cluster(network, stores, options.node_options) as cluster:
        reader = cluster.start_worker(1, _OneByOne)
        full, far = start_holders(cluster, [0, 2])
        served, stats = full.ask("put", [_SMALL] * count), full.ask("stats")
        room = stats["store_capacity_bytes"] - stats["store_used_bytes"]
        full.ask("put", [room - count * _SMALL // 10])  # A fifth of what the gather needs is left.
        if hazard:
            full.ask("learn", far.ask("put", [_SMALL // 2] * count))
            full.tell("timed_fetch", time.monotonic())
        time.sleep(settle_seconds)
        rate = reader.ask("reads_a_second", served, timed_seconds)
        if hazard and full.connection.poll():
            raise BenchError(f"the gather did not wait for room: {full.answer()}")
        return {"reads_a_second": round(rate)}


_CASES = {"crowd": _crowd, "outbox": _outbox, "lost-holder": _lost_holder, "waiting": _waiting}
