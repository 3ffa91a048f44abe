"""The loss of a node: how fast are its copies made again, and what does that cost a reader?"""

import hashlib
import math
import os
import random
import statistics
import time
from argparse import Namespace
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

import plasmid
from plasmid_bench import options as parse
from plasmid_bench.cluster import Cluster, build_network, store_for
from plasmid_bench.report import BenchError, print_table

_SIZES = (10_000, 2_000_000)  # Log-uniform.
_READ_BYTES = 8_000_000
_SMALL_READS = 10
_SECONDS_TO_SETTLE = 3  # An owner probes a holder at most once in 2 s.
_LONGEST_SECONDS = 120

Digests = dict[plasmid.Ref, bytes]


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--nodes", type=parse.at_least(4), default=16, help="default: 16")
    add("--rate", type=parse.rate, default="200mbit", help="of each link; default: 200mbit")
    add("--size", type=parse.size, default="100MB", help="put on each node; default: 100MB")
    add("--reader", action="store_true", help="read from the busiest node during the repair")


def run(options: Namespace) -> dict[str, object]:
    """Every node is the home of objects with two copies. The last node is then killed."""
    stores = [store_for(4 * options.size + 4 * _READ_BYTES)] * options.nodes
    with (
        build_network([options.rate] * options.nodes) as network,
        Cluster(network, stores, options.node_options) as cluster,
    ):
        owners = [plasmid.Store(node.socket) for node in cluster.nodes[:-1]]
        saved: Digests = {}
        with ThreadPoolExecutor(options.nodes) as pool:
            sizes = [options.size] * options.nodes
            for digests in pool.map(_save, [*owners, owners[0]], cluster.names, sizes):
                saved |= digests
        reads = [[_Reads(owner) for owner in owners] for _ in range(2 if options.reader else 0)]
        pairs = {frozenset(owners[0].locations(ref)) for ref in saved}
        time.sleep(_SECONDS_TO_SETTLE)

        primaries, sent = _each(owners, "store_primary_bytes"), _each(owners, "sent_bytes")
        with plasmid.Store(cluster.nodes[-1].socket) as victim:
            lost = victim.stats()["store_primary_bytes"]
        began = time.monotonic()
        cluster.nodes[-1].kill()

        def sent_since() -> list[int]:
            return [now - was for now, was in zip(_each(owners, "sent_bytes"), sent, strict=True)]

        figures: dict[str, object] = {
            "percent_of_pairs_that_share_an_object": 100 * len(pairs) / math.comb(options.nodes, 2),
            "lost_bytes": lost,
        }
        if reads:
            _wait_until(lambda: sum(sent_since()) > lost / 10)
            by_load = sorted(range(len(owners)), key=sent_since().__getitem__)
            figures |= reads[0][by_load[-1]].time_on(owners[by_load[0]], "during")
        _wait_until(lambda: sum(_each(owners, "store_primary_bytes")) >= sum(primaries) + lost)
        seconds = time.monotonic() - began
        figures |= {"seconds": seconds, "senders": sum(map(bool, sent_since()))}
        if options.rate:
            figures["links_rate"] = 8 * lost / seconds / options.rate
        if reads:
            figures |= reads[1][by_load[-1]].time_on(owners[by_load[0]], "after")
        _check_two_copies(owners, saved)
    print_table(
        f"One node of {options.nodes} is killed",
        [{"": name.replace("_", " "), "value": value} for name, value in figures.items()],
    )
    return figures


class _Reads:
    """Objects that only one node has."""

    def __init__(self, holder: plasmid.Store) -> None:
        self._data = [os.urandom(size) for size in [*[1000] * _SMALL_READS, _READ_BYTES]]
        self._refs = holder.put_many(self._data)

    def time_on(self, reader: plasmid.Store, when: str) -> dict[str, float]:
        """Reads them one after another."""
        times = []
        for ref, data in zip(self._refs, self._data, strict=True):
            began = time.monotonic()
            view = reader.get(ref)
            times.append(1000 * (time.monotonic() - began))
            if bytes(view) != data:
                raise BenchError("a read gave wrong bytes")
        return {
            f"small_read_ms_{when}": statistics.median(times[:-1]),
            f"large_read_ms_{when}": times[-1],
        }


def _save(owner: plasmid.Store, home: str, total: int) -> Digests:
    data = []
    while total > 0:
        data.append(os.urandom(int(_SIZES[0] * (_SIZES[1] / _SIZES[0]) ** random.random())))
        total -= len(data[-1])
    refs = owner.scatter(data, [home] * len(data), copies=2)
    return {ref: hashlib.sha1(each).digest() for ref, each in zip(refs, data, strict=True)}


def _each(stores: Sequence[plasmid.Store], stat: str) -> list[int]:
    return [store.stats()[stat] for store in stores]


def _wait_until(condition: Callable[[], bool]) -> None:
    give_up = time.monotonic() + _LONGEST_SECONDS
    while not condition():
        if time.monotonic() > give_up:
            raise BenchError("the repair did not finish")
        time.sleep(0.01)


def _check_two_copies(stores: Sequence[plasmid.Store], saved: Digests) -> None:
    for ref, digest in saved.items():
        copies = [hashlib.sha1(store.get(ref)).digest() for store in stores if store.contains(ref)]
        if len(copies) < 2 or set(copies) != {digest}:
            raise BenchError(f"{ref} does not have two sound copies after the repair")
