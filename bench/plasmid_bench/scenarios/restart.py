"""A rolling restart with plain SIGTERM: how long does a drain take, and how often do bytes move?"""

import hashlib
import os
import random
import signal
import statistics
import threading
import time
from argparse import Namespace
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import plasmid
from plasmid.processes import Process
from plasmid_bench import options as parse
from plasmid_bench.cluster import Cluster, build_network, store_for
from plasmid_bench.report import BenchError, print_table

_OBJECTS_IN_CALL = 1000

Digests = dict[plasmid.Ref, bytes]


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--nodes", type=parse.at_least(3), default=16, help="default: 16")
    add("--rate", type=parse.rate, default="1gbit", help="of each link; default: 1gbit")
    add("--objects", type=parse.at_least(1), default=500, help="put on each node; default: 500")
    add("--size", type=parse.size, default="40KB", help="of an object, on average; default: 40KB")
    add("--copies", type=parse.at_least(1), default=2, help="default: 2")
    add("--load", action="store_true", help="put and read on another node during each drain")


def run(options: Namespace) -> dict[str, object]:
    """Every node puts objects into one detached job. Each is then stopped and started in turn."""
    each = options.objects * options.size * options.copies
    with (
        build_network([options.rate] * options.nodes) as network,
        Cluster(network, [store_for(4 * each)] * options.nodes, options.node_options) as cluster,
        ThreadPoolExecutor(1) as pool,
    ):

        def stat(name: str) -> list[int]:
            return [_stat(node.socket, name) for node in cluster.nodes]

        saved: Digests = {}
        with plasmid.Store(cluster.nodes[0].socket) as store:
            job = store.job("restart", copies=options.copies, detached=True)
        for node in cluster.nodes:
            with plasmid.Store(node.socket) as store:
                for left in range(options.objects, 0, -_OBJECTS_IN_CALL):
                    saved |= _save(store, job, min(left, _OBJECTS_IN_CALL), options.size)
        moves, seconds, rates = 0.0, [], []
        for index, node in enumerate(cluster.nodes):
            primaries, over = stat("store_primary_bytes"), threading.Event()
            if not options.load:
                over.set()
            load = pool.submit(_load, cluster.nodes[index - 2].socket, job, saved, over)
            began = time.monotonic()
            process = Process.of(node.pid)
            process.send(signal.SIGTERM)
            process.has_ended(within=None)
            seconds.append(time.monotonic() - began)
            rates.append(8e-6 * primaries[index] / seconds[-1])
            moves += primaries[index] / sum(primaries)
            over.set()
            with network.inside(index):
                node.restart()
            saved |= load.result()
        primaries, refs = stat("store_primary_bytes"), list(saved)
        with plasmid.Store(cluster.nodes[0].socket) as store:
            _check(store, refs, saved)
    figures: dict[str, object] = {
        "objects_checked": len(saved),
        "moves_of_a_byte": moves,
        "median_drain_seconds": statistics.median(seconds),
        "longest_drain_seconds": max(seconds),
        "median_mbit_per_second": statistics.median(rates),
        "fullest_node_over_mean": max(primaries) / statistics.mean(primaries),
    }
    print_table(
        f"{options.nodes} nodes are restarted in turn",
        [{"": name.replace("_", " "), "value": value} for name, value in figures.items()],
    )
    return figures


def _stat(socket: str, name: str) -> int:
    with plasmid.Store(socket) as store:
        return store.stats()[name]


def _save(store: plasmid.Store, job: "plasmid.Job", count: int, mean_size: int) -> Digests:
    data = [os.urandom(random.randint(1, 2 * mean_size)) for _ in range(count)]
    refs = store.put_many(data, job=job)
    return {ref: hashlib.sha1(each).digest() for ref, each in zip(refs, data, strict=True)}


def _check(store: plasmid.Store, refs: list[plasmid.Ref], saved: Digests) -> None:
    for ref, view in store.stream(refs):
        if hashlib.sha1(view).digest() != saved[ref]:
            raise BenchError(f"{ref} has wrong bytes")


def _load(socket: str, job: "plasmid.Job", saved: Digests, over: threading.Event) -> Digests:
    made: Digests = {}
    refs = list(saved)
    with plasmid.Store(socket) as store:
        while not over.is_set():
            _check(store, random.choices(refs, k=16), saved)
            made |= _save(store, job, 4, 1000)
    return made
