"""Many nodes gather at once: does the size of the objects matter, or the loss of a node?"""

import itertools
import multiprocessing.connection
import time
from argparse import Namespace
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from plasmid_bench import harm, machine, racks, wire
from plasmid_bench import options as parse
from plasmid_bench.cluster import Cluster, build_network, store_for
from plasmid_bench.holder import Item, describe_outcomes, finish_fetches, start_holders
from plasmid_bench.job.workload import DRIVER, FEWEST_NODES, PROFILES, Workload
from plasmid_bench.network import Loopback, Network
from plasmid_bench.report import (
    BenchError,
    describe_rate,
    describe_size,
    print_table,
    progress,
    summarize,
)
from plasmid_bench.workers import Worker, answers, ask_each, start_together

_POLL_SECONDS = 0.002
_OVERHEAD_BYTES = 128  # What a store may add to an object for its alignment.


@dataclass(frozen=True)
class _Traffic:
    """Node maker[i] puts object i, and so owns it, on the node that the demand gives as source."""

    maker: np.ndarray
    demand: wire.Demand

    def wanted_by(self, node: int) -> np.ndarray:
        """The numbers of the objects that the node gathers."""
        return np.flatnonzero(
            np.broadcast_to((self.demand.readers == node).any(axis=1), self.maker.shape)
        )


def _shared(options: Namespace, size: int) -> _Traffic:
    holder = np.zeros(max(1, options.bytes // size), int)
    readers = np.arange(1, options.nodes)[None]
    return _Traffic(holder, wire.Demand(np.full(len(holder), size), holder, readers))


def _all_to_all(options: Namespace, size: int) -> _Traffic:
    """Each reader's list takes the other nodes in turn, beginning with the one after its own."""
    count, nodes = max(1, options.bytes // size), options.nodes
    reader = np.repeat(np.arange(nodes), count)
    holder = (reader + 1 + np.tile(np.arange(count), nodes) % (nodes - 1)) % nodes
    return _Traffic(holder, wire.Demand(np.full(len(holder), size), holder, reader[:, None]))


def _arguments(options: Namespace, _size: None) -> _Traffic:
    if options.nodes < FEWEST_NODES:
        raise BenchError(f"the pattern `arguments` needs {FEWEST_NODES} nodes or more")
    profile = replace(PROFILES["rack"], nodes=options.nodes, arguments_per_task=options.arguments)
    (job,) = Workload(profile, options.seed, 0, warm=True).jobs
    return _Traffic(job.producer, wire.Demand(job.size, job.holder, job.task[:, None]))


class _Pattern(NamedTuple):
    traffic: Callable[..., _Traffic]
    nodes: int
    rate: float


_PATTERNS = {
    "shared": _Pattern(_shared, 24, 2e9),
    "all-to-all": _Pattern(_all_to_all, 24, 2e9),
    "arguments": _Pattern(_arguments, PROFILES["rack"].nodes, PROFILES["rack"].rate),
}


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add(
        "--pattern",
        choices=_PATTERNS,
        default="shared",
        help="all read the same list from node 0 (default), each reads its own from all the others,"
        " or the tasks of `rack` read arguments that were scattered before the clock",
    )
    add("--nodes", type=parse.at_least(3), help="default: 24, and 18 for arguments")
    add("--rate", type=parse.rate, help="of every link; default: 2Gbit, and 10Gbit for arguments")
    add("--bytes", type=parse.size, default=480_000_000, help="for each reader; default: 480MB")
    add(
        "--sizes",
        type=parse.size,
        nargs="+",
        default=[30_000, 300_000, 20_000_000],
        help="cut the bytes into objects of each of these in turn; default: 30KB 300KB 20MB",
    )
    add("--arguments", type=parse.at_least(1), default=4000, help="a task; default: 4000")
    add("--copies", type=parse.at_least(1), default=1, help="of each object; default: 1")
    # A harder workload, with no gain of its own: readers' lists differ in order. Off because the
    # plain case is readers that share one list. Turn it on after a change to how gathers share a
    # swarm, which journal/shared-swarms.md describes. No journal entry measures this switch.
    add("--shuffle", action="store_true", help="each reader names its objects in its own order")
    racks.add_options(add)
    add(
        "--faults",
        choices=[*harm.faults("holder", "relay"), "cut-rack"],
        nargs="+",
        default=[],
        help="run these after each clean run. The holder is node 0, and the relay is a reader",
    )
    add("--at", type=parse.fraction, default=1 / 3, help="share moved by then; default: a third")
    add("--runs", type=parse.at_least(1), default=1, help="default: 1")
    add("--seed", type=parse.at_least(0), default=0, help="fixes sizes, places and orders")


def run(options: Namespace) -> dict[str, object]:
    """Runs each size, clean and with each fault, prints the table and returns the figures."""
    pattern = _PATTERNS[options.pattern]
    options.nodes = options.nodes or pattern.nodes
    options.rate = pattern.rate if options.rate is None else options.rate
    layout = racks.from_options(options, options.nodes, options.rate)
    if options.faults and not options.rate:
        raise BenchError("--faults reads the counters of capped links: give --rate a value")
    if "cut-rack" in options.faults and not layout:
        raise BenchError("--faults cut-rack needs --racks")
    sizes = [None] if options.pattern == "arguments" else options.sizes
    runs = {(size, case): [] for size in sizes for case in ["clean", *options.faults]}
    with build_network([options.rate] * options.nodes, layout) as network:
        for _, (size, case) in itertools.product(range(options.runs), runs):
            progress(f"{case} run, objects of {_describe_objects(size)}")
            figures = _measure(network, pattern.traffic(options, size), case, options)
            if case != "clean":
                figures["later_seconds"] = figures["seconds"] - runs[size, "clean"][-1]["seconds"]
            runs[size, case].append(figures)
    cases = [{"size": size, "case": case} | summarize(runs[size, case]) for size, case in runs]
    title = [f"gather, {options.pattern}: {options.nodes} nodes", describe_rate(options.rate)]
    title += [f"{describe_size(options.bytes)} for each reader"] if sizes[0] else []
    title += [layout.describe()] if layout else []
    print_table(
        ", ".join([*title, f"medians of {options.runs}"]), [_row(c, options) for c in cases]
    )
    print("\nEvery byte that a reader was given was checked.")
    return {"cases": cases}


def _describe_objects(size: int | None) -> str:
    return describe_size(size) if size else "1 to 200 KB"


def _row(case: dict, options: Namespace) -> dict[str, object]:
    columns = {"seconds": "seconds", "over limit": "over_wire_limit", "moved %": "moved_percent"}
    if options.faults:
        columns |= {"later by": "later_seconds", "last error after": "last_error_seconds"}
    if options.racks:
        columns |= {"busiest uplink MB": "busiest_uplink_mb", "uplinks %": "uplinks_percent"}
    return (
        {"objects": _describe_objects(case["size"]), "run": case["case"]}
        | {name: case["median"].get(key) for name, key in columns.items()}
        | {"worst seconds": case["worst"]["seconds"]}
        | {"reads": describe_outcomes(sum((run["outcomes"] for run in case["runs"]), Counter()))}
    )


def _measure(network: Network | Loopback, traffic: _Traffic, case: str, options: Namespace) -> dict:
    demands, nodes = [traffic.demand], options.nodes
    wanted = {node: traffic.wanted_by(node) for node in range(nodes)}
    victims = _victims(case, network, nodes)
    with Cluster(network, _stores(traffic, wanted, options), options.node_options) as cluster:
        workers = start_holders(cluster)
        items = _put(cluster, workers, traffic, options.copies)
        draw = np.random.default_rng(options.seed)
        lists = {
            workers[node]: [items[i] for i in (draw.permutation(own) if options.shuffle else own)]
            for node, own in wanted.items()
            if len(own)
        }
        ask_each(lists, "learn")
        survivors = [reader for reader in lists if workers.index(reader) not in victims]

        progress("  the clock runs")
        meter, cpu = wire.Meter(network, demands, nodes), machine.cpu_seconds(cluster.pids)
        start = start_together(list(lists), "timed_fetch")
        if victims:
            _wait_until_moved(meter, options.at, survivors)
            struck = time.monotonic() - start
            harm.inflict(case, victims, network, cluster)
        fetches = answers(survivors)
        figures = meter.figures() | {"node_cpu_seconds": machine.cpu_seconds(cluster.pids) - cpu}
        figures["outcomes"] = finish_fetches(survivors, fetches, may_fail=bool(victims))
    figures["seconds"] = seconds = max(fetch.seconds for fetch in fetches)
    if options.rate:
        figures["wire_limit_seconds"] = wire.limit(demands, nodes, options.rate, network.racks)
        figures["over_wire_limit"] = seconds / figures["wire_limit_seconds"]
    if victims:
        network.heal_all()
        failed = [fetch.seconds for fetch in fetches if fetch.outcomes.keys() != {"ok"}]
        figures["fault_seconds"] = struck
        figures["last_error_seconds"] = max(failed) - struck if failed else None
    progress(f"  {seconds:.2f} s")
    return figures


def _victims(case: str, network: Network | Loopback, nodes: int) -> Sequence[int]:
    target = case.partition("-")[2]
    if target == "rack":
        return network.racks.victims(nodes)
    return {"": [], "holder": [DRIVER], "relay": [nodes // 2]}[target]


def _stores(traffic: _Traffic, wanted: dict[int, np.ndarray], options: Namespace) -> list[int]:
    size, holder = traffic.demand.size + _OVERHEAD_BYTES, traffic.demand.source
    held = np.bincount(holder, size, options.nodes)
    staged = np.bincount(traffic.maker, size * (traffic.maker != holder), options.nodes)
    # The store chooses where further copies go, and a repair makes more of them.
    copies = 2 * (options.copies - 1) * size.sum() / options.nodes
    return [store_for(held[n] + staged[n] + copies + size[own].sum()) for n, own in wanted.items()]


def _put(
    cluster: Cluster, workers: list[Worker], traffic: _Traffic, copies: int
) -> dict[int, Item]:
    size, holder = traffic.demand.size, traffic.demand.source
    shares = {workers[n]: np.flatnonzero(traffic.maker == n) for n in np.unique(traffic.maker)}
    for maker, own in shares.items():
        maker.tell("spread", size[own].tolist(), [cluster.names[n] for n in holder[own]], copies)
    numbers = np.concatenate(list(shares.values())).tolist()
    return dict(zip(numbers, itertools.chain(*answers(list(shares))), strict=True))


def _wait_until_moved(meter: wire.Meter, share: float, readers: list[Worker]) -> None:
    pending = {reader.connection for reader in readers}
    while meter.share_moved() < share:
        pending -= set(multiprocessing.connection.wait(pending, _POLL_SECONDS))
        if not pending:
            raise BenchError("the gathers ended before that much had moved: lower --at")
