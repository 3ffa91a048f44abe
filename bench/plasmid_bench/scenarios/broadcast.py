"""Many nodes want one object: what does its source send, and what if relays or the source fail?"""

import math
import multiprocessing.connection
import random
import statistics
import time
from argparse import Namespace
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from plasmid_bench import harm, machine
from plasmid_bench import options as parse
from plasmid_bench.cluster import Cluster, build_network, store_for
from plasmid_bench.holder import Item, describe_outcomes, finish_fetches, start_holders
from plasmid_bench.network import Network
from plasmid_bench.report import BenchError, describe_rate, describe_size, print_table, progress
from plasmid_bench.workers import Worker, answers, ask_each, sleep_until

# The owner lives apart from the source, so that losing the source does not lose the owner.
_OWNER, _SOURCE = 0, 1
_FAULTS = harm.faults("relays", "source")
_POLL_SECONDS = 0.01
_SAMPLE_SECONDS = 0.1


class _Shape(NamedTuple):
    """Who wants what, and when. Whatever the shape, a receiver fetches --size bytes in all."""

    objects: int = 1  # Each on a source of its own.
    wanted: int = 1  # By each receiver, drawn by Zipf's law.
    slow: float = 0  # The share of receivers at a quarter of the rate. Their waits do not count.
    late: float = 0  # Starts are spread over this many wire limits.


_SHAPES = {
    "slow": _Shape(slow=0.01),
    "late": _Shape(late=2),
    "several": _Shape(objects=8, wanted=8),
    "uneven": _Shape(objects=24, wanted=4),
}


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--receivers", type=parse.at_least(2), default=500, help="nodes; default: 500")
    add("--workers", type=parse.at_least(1), default=3, help="on each receiver; default: 3")
    add("--size", type=parse.size, default=48_000_000, help="default: 48MB")
    add("--rate", type=parse.rate, default=100e6, help="of every link; default: 100Mbit")
    add("--faults", choices=_FAULTS, nargs="+", default=[], help="run these after a clean run")
    add("--shapes", choices=_SHAPES, nargs="+", default=[], help="and these, which have no fault")
    add("--fraction", type=parse.fraction, default=0.05, help="of relays hit; default: 0.05")
    add(
        "--at",
        type=lambda text: text if text == "whole" else parse.factor(text),
        default=0.5,
        help="strike when the source has sent this many times the size (default: 0.5), or, with"
        " `whole`, when the first receiver has all of it",
    )
    add("--seed", type=parse.at_least(0), default=0, help="picks who is hit, late, or wants what")


def run(options: Namespace) -> dict[str, object]:
    """Runs a clean broadcast and each other case, prints the table and returns the figures."""
    if not options.rate:
        raise BenchError("this scenario reads the counters of capped links: give --rate a value")
    results = [_run_case(case, options) for case in ["clean", *options.faults, *options.shapes]]
    title = (
        f"broadcast: {describe_size(options.size)} to {options.receivers} nodes with"
        f" {options.workers} asking on each, {describe_rate(options.rate)};"
        " traffic in multiples of the size"
    )
    rows = [
        {
            "": result["case"],
            "struck at": result["fault_seconds"],
            "seconds": result["seconds"],
            "over limit": result["over_wire_limit"],
            "source sent": result["source_sent_bytes"] / options.size,
            "most received": result["most_received_bytes"] / options.size,
            "reads": describe_outcomes(result["outcomes"]),
        }
        for result in results
    ]
    print_table(title, rows)
    print("\nEvery byte that a worker was given was checked.")
    return {"cases": results}


def _run_case(case: str, options: Namespace) -> dict:
    progress(f"{case} run")
    shape, fault = _SHAPES.get(case, _Shape()), case if case in _FAULTS else None
    sources = range(_SOURCE, _SOURCE + shape.objects)
    receivers = range(sources.stop, sources.stop + options.receivers)
    draw = np.random.default_rng(options.seed)
    slow = set(draw.choice(receivers, math.ceil(shape.slow * len(receivers)), replace=False))
    rates = [options.rate / (4 if node in slow else 1) for node in range(receivers.stop)]
    stores = [store_for(options.size)] * receivers.stop
    limit = options.size * 8 / options.rate
    with build_network(rates) as network, Cluster(network, stores, options.node_options) as cluster:
        homes = [node for node in receivers for _ in range(options.workers)]
        owner, *readers = start_holders(cluster, [_OWNER, *homes])
        sizes = [options.size // shape.wanted] * shape.objects
        items = owner.ask("spread", sizes, [cluster.names[node] for node in sources])
        wishes = {node: _draw_wishes(items, shape.wanted, draw) for node in receivers}
        delays = {node: draw.uniform(0, shape.late * limit) for node in receivers}
        nodes = dict(zip(readers, homes, strict=True))
        ask_each({reader: wishes[node] for reader, node in nodes.items()}, "learn")
        victims = _choose_victims(fault, receivers, options)
        survivors = [reader for reader, node in nodes.items() if node not in victims | slow]

        progress("  the clock runs")
        before = network.traffic()
        start = time.monotonic() + 0.1 + 0.0003 * len(readers)
        for reader, node in nodes.items():
            reader.tell("timed_fetch", start + delays[node])
        sleep_until(start)
        struck = None
        read = partial(_read_switch, network, receivers, np.array(before), start)
        with machine.Sampler(read, _SAMPLE_SECONDS) as timeline:
            if fault:
                _wait_to_strike(network, before[_SOURCE].sent, survivors, options)
                struck = time.monotonic() - start
                harm.inflict(fault, victims, network, cluster)
            fetches = answers(survivors)
        outcomes = finish_fetches(survivors, fetches, may_fail=bool(fault))
    waits = [fetch.seconds for fetch in fetches]
    return {
        "case": case,
        "fault_seconds": struck,
        "outcomes": outcomes,
        "seconds": max(waits),
        "wait_p50_seconds": statistics.median(waits),
        "over_wire_limit": max(waits) / limit,
        "source_sent_bytes": timeline.samples[-1]["source_sent_bytes"],
        "most_received_bytes": timeline.samples[-1]["most_received_bytes"],
        "timeline": timeline.samples,
    }


def _read_switch(network: Network, receivers: range, before: np.ndarray, start: float) -> dict:
    sent, received = (np.array(network.traffic()) - before).T
    least, median, most = np.percentile(received[receivers], [0, 50, 100])
    return {
        "seconds": time.monotonic() - start,
        "source_sent_bytes": int(sent[_SOURCE]),
        "least_received_bytes": int(least),
        "median_received_bytes": int(median),
        "most_received_bytes": int(most),
    }


def _draw_wishes(items: list[Item], count: int, draw: np.random.Generator) -> list[Item]:
    weights = 1 / np.arange(1, len(items) + 1)
    chosen = draw.choice(len(items), count, replace=False, p=weights / weights.sum())
    return [items[index] for index in chosen]


def _choose_victims(fault: str | None, receivers: range, options: Namespace) -> set[int]:
    if fault is None:
        return set()
    if fault.endswith("-source"):
        return {_SOURCE}
    count = max(1, int(options.fraction * len(receivers)))
    return set(random.Random(options.seed).sample(receivers, count))


def _wait_to_strike(network: Network, sent: int, readers: list[Worker], options: Namespace) -> None:
    if options.at == "whole":
        multiprocessing.connection.wait([reader.connection for reader in readers])
        return
    while network.traffic()[_SOURCE].sent - sent < options.at * options.size:
        if all(reader.connection.poll() for reader in readers):
            raise BenchError("the broadcast ended before the source had sent that much: lower --at")
        time.sleep(_POLL_SECONDS)
