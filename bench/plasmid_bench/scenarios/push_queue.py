"""The push queue: is its work constant, its order kept, its link shared, a stall contained?"""

import itertools
import random
import time
from argparse import Namespace
from collections.abc import Callable

from plasmid import launch
from plasmid_bench import options as parse
from plasmid_bench.callgrind import Callgrind
from plasmid_bench.cluster import Cluster, build_network, store_for
from plasmid_bench.holder import Item, start_holders
from plasmid_bench.network import Network
from plasmid_bench.report import BenchError, describe_size, print_table, progress
from plasmid_bench.workers import Worker, answers, ask_each

_SENDER = 0
_DESTINATIONS = range(1, 5)
_NODES = _DESTINATIONS.stop
_SMALL = 1000  # Bytes: an object that is one chunk.
_FAIR_SIZES = (4_000, 64_000, 1_000_000, 32_000_000)
_PAGE = 4096
_PATIENCE_SECONDS = 60


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--cases", choices=_CASES, nargs="+", default=list(_CASES), help="default: all")
    add("--short", type=parse.at_least(4), default=1000, help="pushes queued; default: 1000")
    add("--long", type=parse.at_least(4), default=100_000, help="pushes queued; default: 100000")
    add("--rate", type=parse.rate, default=1e9, help="of the links, but for work; default: 1Gbit")
    add("--seconds", type=parse.seconds, default=4.0, help="of backlog on the link; default: 4")


def run(options: Namespace) -> dict[str, object]:
    """Runs the cases, prints a table for each and returns the figures."""
    if not options.rate and {"fair", "frozen"} & set(options.cases):
        raise BenchError("the cases fair and frozen need capped links: give --rate a value")
    results = {}
    for case in options.cases:
        progress(f"case {case}")
        results[case] = _CASES[case](options)
    return results


def _backlog_bytes(options: Namespace) -> int:
    """For each destination."""
    return int((options.rate or 1e9) / 8 * options.seconds / len(_DESTINATIONS))


def _stores(share: int) -> list[int]:
    return [store_for(share * len(_DESTINATIONS))] + [store_for(share)] * len(_DESTINATIONS)


def _work(options: Namespace) -> dict[str, float]:
    depths = (options.short, options.long)
    per_chunk = {depth: _instructions_per_chunk(depth, options) for depth in depths}
    short, long = per_chunk[options.short], per_chunk[options.long]
    rows = [
        {"pushes queued": depth, "instructions a chunk": round(count), "ratio": count / short}
        for depth, count in per_chunk.items()
    ]
    print_table("work: the sending node while its queue drains, counted by callgrind", rows)
    return {"short_instructions": short, "long_instructions": long, "ratio": long / short}


def _instructions_per_chunk(depth: int, options: Namespace) -> float:
    stores = _stores(_PAGE * (depth + options.short) // len(_DESTINATIONS))
    # The destinations stay frozen for as long as it takes a node under callgrind to queue it all.
    node_options = ["--timeout", "1h", *options.node_options]
    with launch.scratch_directory() as directory, build_network([0] * _NODES) as network:
        callgrind = Callgrind(directory)
        with Cluster(network, stores, node_options, {_SENDER: callgrind.prefix}) as cluster:
            workers = start_holders(cluster)
            _count_drain(cluster, workers, callgrind, options.short)  # Leave out first-time costs.
            return _count_drain(cluster, workers, callgrind, depth) / depth


def _count_drain(cluster: Cluster, workers: list[Worker], callgrind: Callgrind, depth: int) -> int:
    sender = workers[_SENDER]
    items = sender.ask("put", [_SMALL] * depth)
    destinations = itertools.cycle(cluster.names[node] for node in _DESTINATIONS)
    for node in _DESTINATIONS:
        cluster.nodes[node].freeze()
    sender.ask("start_pushes", [([item], next(destinations)) for item in items])
    callgrind.take_count(cluster.pids[_SENDER])
    for node in _DESTINATIONS:
        cluster.nodes[node].thaw()
    sender.ask("finish_pushes")
    count = callgrind.take_count(cluster.pids[_SENDER])
    step = len(_DESTINATIONS)
    ask_each({workers[node]: items[i::step] for i, node in enumerate(_DESTINATIONS)}, "check")
    return count


def _order(options: Namespace) -> dict[str, int]:
    share, draw, sizes = _backlog_bytes(options), random.Random(0), [2_000_000]
    while sum(sizes) < share:  # Small objects behind large ones are those that could overtake.
        sizes.append(int(_SMALL * 2000 ** draw.random()))
    with (
        build_network([options.rate] * _NODES) as network,
        Cluster(network, _stores(sum(sizes)), options.node_options) as cluster,
    ):
        sender, *receivers = start_holders(cluster)
        queues = {receiver: sender.ask("put", sizes) for receiver in receivers}
        for receiver, items in queues.items():
            receiver.tell("watch_order", items)
        pushes = zip(queues.values(), cluster.names[1:], strict=True)
        sender.ask("start_pushes", [([item], node) for items, node in pushes for item in items])
        sender.ask("finish_pushes")
        looks, overtakes = map(sum, zip(*answers(receivers), strict=True))
        ask_each(queues, "check")
    result = {"objects": len(sizes) * len(receivers), "looks": looks, "out_of_order": overtakes}
    row = {name.replace("_", " "): value for name, value in result.items()}
    print_table("order: objects of 1 KB to 2 MB, as their receivers see them appear", [row])
    return result


def _fair(options: Namespace) -> dict[str, object]:
    share = _backlog_bytes(options)
    with (
        build_network([options.rate] * _NODES) as network,
        Cluster(network, _stores(2 * share + max(_FAIR_SIZES)), options.node_options) as cluster,
    ):
        sender, *receivers = start_holders(cluster)
        queues = [sender.ask("put", [size] * -(-share // size)) for size in _FAIR_SIZES]
        sender.ask("start_pushes", list(zip(queues, cluster.names[1:], strict=True)))
        received = _watch_links(network, 0.75 * share, options)  # While all are still backlogged.
        sender.ask("finish_pushes")
        ask_each(dict(zip(receivers, queues, strict=True)), "check")
    mean = sum(received) / len(received)
    rows = [
        {
            "object size": describe_size(size),
            "MB received": got / 1e6,
            "% of mean": 100 * got / mean,
        }
        for size, got in zip(_FAIR_SIZES, received, strict=True)
    ]
    print_table("fair: four backlogged destinations, by the counters of their links", rows)
    spread = max(received) / min(received) - 1
    return {"object_sizes": _FAIR_SIZES, "received_bytes": received, "spread": spread}


def _watch_links(network: Network, enough: float, options: Namespace) -> list[int]:
    """What each destination receives from now until one of them has received enough."""
    before, deadline = network.traffic(), time.monotonic() + options.seconds + _PATIENCE_SECONDS
    while time.monotonic() < deadline:
        after = network.traffic()
        received = [after[node].received - before[node].received for node in _DESTINATIONS]
        if max(received) >= enough:
            return received
        time.sleep(0.005)
    raise BenchError("the pushes have stalled")


def _frozen(options: Namespace) -> dict[str, float]:
    alone, beside = (_time_healthy(options, with_frozen=frozen) for frozen in (False, True))
    rows = [
        {"": "alone", "seconds": alone, "ratio": 1.0},
        {"": "beside a frozen one", "seconds": beside, "ratio": beside / alone},
    ]
    print_table("frozen: pushes to three healthy destinations", rows)
    return {"alone_seconds": alone, "beside_frozen_seconds": beside, "ratio": beside / alone}


def _time_healthy(options: Namespace, *, with_frozen: bool) -> float:
    share = _backlog_bytes(options)
    sizes = [share // 100] * 100
    *healthy, victim = _DESTINATIONS
    with (
        build_network([options.rate] * _NODES) as network,
        Cluster(network, _stores(share), options.node_options) as cluster,
    ):
        workers = start_holders(cluster)
        sender = workers[_SENDER]
        queues: dict[int, list[Item]] = {node: sender.ask("put", sizes) for node in _DESTINATIONS}
        if with_frozen:
            # Frozen in mid-transfer, when it holds as much of the sender's credit as it can.
            sender.ask("start_pushes", [(queues[victim], cluster.names[victim])])
            _watch_links(network, share / 4, options)
            cluster.nodes[victim].freeze()
        start = time.monotonic()
        sender.ask("start_pushes", [(queues[node], cluster.names[node]) for node in healthy])
        sender.ask("finish_pushes")
        seconds = time.monotonic() - start
        ask_each({workers[node]: queues[node] for node in healthy}, "check")
    return seconds


_CASES = {"work": _work, "order": _order, "fair": _fair, "frozen": _frozen}
