"""One node's link passes few packets, behind a long queue. Its crowd must not fill it for good."""

import os
import time
from argparse import Namespace
from collections.abc import Callable

import plasmid
from plasmid_bench import options as parse
from plasmid_bench.cluster import Cluster, store_for
from plasmid_bench.network import Network
from plasmid_bench.report import BenchError, print_table
from plasmid_bench.workers import answers, ask_all, sleep_until, start_together

_ROUNDS = 10
_ROUND_SECONDS = 4
_QUEUE_SECONDS = 6
_CUT_AT_SECONDS = 7.9

_Object = tuple[plasmid.Ref, bytes]


class _Peer:
    def __init__(self, store: plasmid.Store) -> None:
        self._store = store

    def put(self, count: int) -> list[_Object]:
        contents = [os.urandom(300) for _ in range(count)]
        return list(zip(self._store.put_many(contents), contents, strict=True))

    def learn(self, rounds: list[list[_Object]]) -> None:
        self._rounds = rounds

    def read(self, start: float) -> list[tuple[bool, float]]:
        """For each call that there was time for: whether it succeeded, and when it ended."""
        calls = []
        for number, objects in enumerate(self._rounds):
            sleep_until(start + _ROUND_SECONDS * number)
            if time.monotonic() > start + _ROUND_SECONDS * _ROUNDS:
                break
            try:
                views = self._store.get_many([ref for ref, _ in objects])
            except plasmid.Error:
                views = []
            if views and list(map(bytes, views)) != [content for _, content in objects]:
                raise BenchError("an object is not what was put")
            calls.append((bool(views), time.monotonic() - start))
        return calls


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--nodes", type=parse.at_least(2), default=100, help="default: 100")
    add("--packets", type=parse.at_least(50), default=500, help="a second, each way; default: 500")
    add("--cut", type=parse.seconds, help="also cut the slow node off for so long")


def run(options: Namespace) -> dict[str, object]:
    """Every few seconds, all nodes read from the slow one, and it reads from all of them."""
    count = options.nodes
    with (
        Network([None] * count) as network,
        Cluster(network, [store_for(0)] * count, options.node_options) as cluster,
    ):
        slow, *others = workers = [cluster.start_worker(node, _Peer) for node in range(count)]
        cluster.wait_for_workers()
        slow.ask("learn", list(zip(*ask_all(others, "put", _ROUNDS), strict=True)))
        for other in others:
            other.ask("learn", [[one] for one in slow.ask("put", _ROUNDS)])
        network.cap_packets(0, options.packets, _QUEUE_SECONDS)
        start = start_together(workers, "read")
        if options.cut:
            sleep_until(start + _CUT_AT_SECONDS)
            network.cut(0)
            time.sleep(options.cut)
            network.heal(0)
        calls = [call for of_worker in answers(workers) for call in of_worker]
    errors = [ended for succeeded, ended in calls if not succeeded]
    figures: dict[str, object] = {
        "planned": count * _ROUNDS,
        "succeeded": len(calls) - len(errors),
        "errors": len(errors),
        "last_error_seconds": max(errors, default=None),
    }
    print_table(f"calls among {count} nodes, one at {options.packets} packets a second", [figures])
    return figures
