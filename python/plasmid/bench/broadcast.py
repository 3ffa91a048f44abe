"""Many nodes want one object: what does its source send, and what if relays or the source fail?"""

import multiprocessing.connection
import random
import signal
import statistics
import time
from argparse import Namespace
from collections import Counter
from collections.abc import Callable

from plasmid.bench import options as parse
from plasmid.bench.cluster import Cluster, build_network, store_for
from plasmid.bench.holder import start_holders
from plasmid.bench.network import Network
from plasmid.bench.report import BenchError, describe_rate, describe_size, print_table, progress
from plasmid.bench.workers import Worker, answers, ask_all, start_together

# The owner lives apart from the source, so that losing the source does not lose the owner.
_OWNER, _SOURCE, _FIRST_RECEIVER = 0, 1, 2
_FAULTS = ("kill-relays", "freeze-relays", "kill-source", "freeze-source")
_SIGNALS = {"kill": signal.SIGKILL, "freeze": signal.SIGSTOP}
_POLL_SECONDS = 0.01


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--receivers", type=parse.at_least(2), default=500, help="nodes; default: 500")
    add("--workers", type=parse.at_least(1), default=3, help="on each receiver; default: 3")
    add("--size", type=parse.size, default=48_000_000, help="default: 48MB")
    add("--rate", type=parse.rate, default=100e6, help="of every link; default: 100Mbit")
    add("--file", action="store_true", help="an object that is a file; its owner is on the source")
    add("--faults", choices=_FAULTS, nargs="+", default=[], help="run these after a clean run")
    add("--fraction", type=parse.fraction, default=0.05, help="of relays hit; default: 0.05")
    add(
        "--at",
        type=lambda text: text if text == "whole" else parse.factor(text),
        default=0.5,
        help="strike when the source has sent this many times the size (default: 0.5), or, with"
        " `whole`, when the first receiver has all of it",
    )
    add("--seed", type=parse.at_least(0), default=0, help="picks the relays that are hit")


def run(options: Namespace) -> dict[str, object]:
    """Runs a clean broadcast and one for each fault, prints the table and returns the figures."""
    if not options.rate:
        raise BenchError("this scenario reads the counters of capped links: give --rate a value")
    with build_network([options.rate] * (_FIRST_RECEIVER + options.receivers)) as network:
        results = [_run_case(network, fault, options) for fault in [None, *options.faults]]
    title = (
        f"broadcast: {describe_size(options.size)} to {options.receivers} nodes with"
        f" {options.workers} asking on each, {describe_rate(options.rate)};"
        " traffic in multiples of the size"
    )
    rows = [
        {
            "": result["fault"] or "clean",
            "struck at": result["fault_seconds"],
            "seconds": result["seconds"],
            "over limit": result["over_wire_limit"],
            "source sent": result["source_sent_bytes"] / options.size,
            "most received": result["most_received_bytes"] / options.size,
            "workers": ", ".join(f"{n} {outcome}" for outcome, n in result["outcomes"].items()),
        }
        for result in results
    ]
    print_table(title, rows)
    print("\nEvery byte that a worker was given was checked.")
    return {"cases": results}


def _run_case(network: Network, fault: str | None, options: Namespace) -> dict:
    progress(f"{fault or 'clean'} run")
    receivers = range(_FIRST_RECEIVER, _FIRST_RECEIVER + options.receivers)
    stores = [store_for(options.size)] * receivers.stop
    with Cluster(network, stores, options.node_options) as cluster:
        homes = [node for node in receivers for _ in range(options.workers)]
        owner, *readers = start_holders(cluster, [_SOURCE if options.file else _OWNER, *homes])
        if options.file:
            item = owner.ask("put_file", options.size)
        else:
            (item,) = owner.ask("put", [options.size], cluster.names[_SOURCE])
        victims = _choose_victims(fault, receivers, options)
        survivors = [r for r, node in zip(readers, homes, strict=True) if node not in victims]

        progress("  the clock runs")
        before = network.traffic()
        start = start_together(readers, "timed_fetch", item)
        struck = None
        if fault:
            _wait_to_strike(network, before[_SOURCE].sent, survivors, options)
            struck = time.monotonic() - start
            for node in victims:
                cluster.nodes[node].process.send_signal(_SIGNALS[fault.partition("-")[0]])
        outcomes, waits = zip(*answers(survivors), strict=True)
        after = network.traffic()

        served = [r for r, outcome in zip(survivors, outcomes, strict=True) if outcome == "ok"]
        ask_all(served, "check", [item])
    if not fault and len(served) < len(survivors):
        raise BenchError(f"fetches failed without a fault: {dict(Counter(outcomes))}")
    return {
        "fault": fault,
        "fault_seconds": struck,
        "outcomes": Counter(outcomes),
        "seconds": max(waits),
        "wait_p50_seconds": statistics.median(waits),
        "over_wire_limit": max(waits) / (options.size * 8 / options.rate),
        "source_sent_bytes": after[_SOURCE].sent - before[_SOURCE].sent,
        "owner_sent_bytes": after[_OWNER].sent - before[_OWNER].sent,
        "most_received_bytes": max(after[n].received - before[n].received for n in receivers),
    }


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
