"""One node and a few peers: does it fill fast links, and long ones, as bare TCP does?"""

import contextlib
import json
import shutil
import socket
import statistics
import subprocess
import time
from argparse import Namespace
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from plasmid_bench import machine
from plasmid_bench import options as parse
from plasmid_bench.cluster import Cluster, build_network, store_for
from plasmid_bench.delay import Delay
from plasmid_bench.holder import Item, start_holders
from plasmid_bench.network import Loopback, Network
from plasmid_bench.report import BenchError, describe_rate, describe_size, print_table, progress
from plasmid_bench.workers import Worker, ask_each

_HUB = 0
_IPERF_PORT = 5201
_IPERF_SECONDS = 1


class _Case(NamedTuple):
    inward: bool  # The hub reads from its peers, or they from it.
    several: bool = False
    uneven: bool = False  # Objects of 1 KB to 100 MB, and peer i has 1 / i as much as the first.
    far: bool = False  # All peers are behind a relay, but for one that the hub has read from.
    shared: bool = False  # All peers read the same object.
    small: bool = False  # Objects of 1 to 200 KB, as the main job's arguments are.
    call: str = "fetch"  # Or the hub sends them, by "push" or "scatter".


_CASES = {
    "pair": _Case(inward=True),
    "fan-in": _Case(inward=True, several=True),
    "fan-out": _Case(inward=False, several=True),
    "uneven-in": _Case(inward=True, several=True, uneven=True),
    "uneven-out": _Case(inward=False, several=True, uneven=True),
    "far": _Case(inward=True, far=True),
    "broadcast": _Case(inward=False, several=True, shared=True),
    "push": _Case(inward=False, call="push"),
    "gather": _Case(inward=True, small=True),
    "scatter": _Case(inward=False, small=True, call="scatter"),
}


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--cases", choices=_CASES, nargs="+", default=list(_CASES), help="default: all")
    add("--peers", type=parse.at_least(2), default=4, help="where there are several; default: 4")
    add("--size", type=parse.size, default=3 * 10**9, help="for each peer; default: 3GB")
    add("--rate", type=parse.rate, default=0, help="of every link; default: none")
    add("--connection-rate", type=parse.rate, default=0, help="under --rate; default: none")
    add("--delay", type=parse.seconds, default=0.002, help="each way, for `far`; default: 2ms")
    add("--runs", type=parse.at_least(1), default=3, help="default: 3")
    add("--no-iperf", action="store_true", help="leave out the comparison with iperf3")


def run(options: Namespace) -> dict[str, object]:
    """Runs every case, prints the table and returns the figures."""
    if not options.no_iperf and not shutil.which("iperf3"):
        raise BenchError("`iperf3` is missing: install it, or say --no-iperf")
    if options.connection_rate and not options.rate:
        raise BenchError("--connection-rate needs a --rate")
    rates = [options.rate] * (options.peers + 1)
    with build_network(rates, connection_rate=options.connection_rate) as network:
        results = {
            name: [_run_case(network, name, options) for _ in range(options.runs)]
            for name in options.cases
        }
    title = (
        f"links: {describe_size(options.size)} for each of one peer or {options.peers},"
        f" {describe_rate(options.rate)}; rates in Gbit/s, medians of {options.runs} runs"
    )
    print_table(title, [_row(name, runs) for name, runs in results.items()])
    print("\nEvery byte was checked.")
    return {"cases": results}


def _row(name: str, runs: list[dict]) -> dict[str, object]:
    def median(key: str) -> float | None:
        return runs[0][key] and statistics.median(run[key] for run in runs)

    return {
        "": name,
        "rate": median("gbit_s"),
        "worst": min(run["gbit_s"] for run in runs),
        "over limit": median("over_wire_limit"),
        "iperf3": median("iperf_gbit_s"),
        "share": median("iperf_gbit_s") and median("gbit_s") / median("iperf_gbit_s"),
        "hub's cores": median("hub_cores"),
        "nodes' CPU s/GB": median("cpu_seconds_per_gb"),
    }


def _sizes(case: _Case, peer: int, size: int) -> list[int]:
    if not (case.uneven or case.small):
        return [size]
    largest = 200_000 if case.small else min(10**8, size // 30)
    drawn = np.exp(np.random.default_rng(peer).uniform(np.log(1e3), np.log(largest), 10**6))
    return drawn[drawn.cumsum() < size / peer].astype(int).tolist()


def _run_case(network: Network | Loopback, name: str, options: Namespace) -> dict:
    progress(name)
    case = _CASES[name]
    peers = range(1, options.peers + 1 if case.several else 2)
    sizes = {peer: _sizes(case, peer, options.size) for peer in peers}
    total = sum(map(sum, sizes.values()))
    at_hub = options.size if case.shared else total
    stores = [store_for(size) for size in (at_hub, *map(sum, sizes.values()), *[0] * case.far)]
    relayed = peers if case.far else ()
    with Cluster(network, stores, options.node_options, relayed=relayed) as cluster:
        for peer in relayed:
            _start_relay(network, cluster, peer, options.delay)
        workers = start_holders(cluster)
        if case.far:  # What the hub learns from a peer that is near must not starve the far one.
            workers[_HUB].ask("fetch", workers[-1].ask("put", [10**6]))
        wanted = _prepare(case, workers, sizes)

        def cpu_seconds() -> np.ndarray:
            return np.array([*map(machine.cpu_seconds, ([cluster.pids[_HUB]], cluster.pids))])

        before = cpu_seconds()
        seconds = _move(case, workers, wanted, sizes[1], cluster.names[1])
        hub_cpu, all_cpu = cpu_seconds() - before
        ask_each(wanted, "check")
    compared = not (options.no_iperf or case.uneven or case.far or case.shared)
    return {
        "gbit_s": total * 8e-9 / seconds,
        "over_wire_limit": seconds * options.rate / (8 * at_hub) or None,
        "hub_cores": hub_cpu / seconds,
        "cpu_seconds_per_gb": all_cpu / total * 1e9,
        "iperf_gbit_s": _iperf(network, peers, inward=case.inward) if compared else None,
    }


def _prepare(
    case: _Case, workers: list[Worker], sizes: dict[int, list[int]]
) -> dict[Worker, list[Item]]:
    """Puts the objects, and returns those that each reader's node is to have."""
    hub = workers[_HUB]
    if case.call == "scatter":
        return {}
    if case.inward:
        made = ask_each({workers[peer]: sizes[peer] for peer in sizes}, "put")
        return {hub: [item for items in made for item in items]}
    if case.shared:
        return dict.fromkeys((workers[peer] for peer in sizes), hub.ask("put", sizes[1]))
    return {workers[peer]: hub.ask("put", sizes[peer]) for peer in sizes}


def _move(
    case: _Case, workers: list[Worker], wanted: dict[Worker, list[Item]], sizes: list[int], to: str
) -> float:
    """Returns the seconds that it took. `sizes` and `to` are the first peer's."""
    hub, start = workers[_HUB], time.monotonic()
    if case.call == "scatter":
        wanted[workers[1]] = hub.ask("put", sizes, to)
        return hub.ask("seconds_saving")
    if case.call == "push":
        hub.ask("start_pushes", [(wanted[workers[1]], to)])
        hub.ask("finish_pushes")
        return time.monotonic() - start
    waits = ask_each(wanted, "fetch")
    # Handing a long list to a worker takes a while, and is not the store's work.
    return max(waits) if case.small else time.monotonic() - start


def _start_relay(network: Network | Loopback, cluster: Cluster, node: int, delay: float) -> None:
    host, _, port = cluster.names[node].partition(":")
    with network.inside(node), socket.create_server((host, int(port))) as listener:
        cluster.start_worker(node, partial(Delay, listener=listener, seconds=delay))


def _iperf(network: Network | Loopback, peers: range, *, inward: bool) -> float:
    """A stream for each peer, with two processes of its own and the nodes' congestion control."""
    with socket.socket() as probe, contextlib.ExitStack() as processes:

        def start(host: int, peer: int, *arguments: str) -> subprocess.Popen:
            command = ["setpriv", "--pdeathsig=KILL", "iperf3", f"--port={_IPERF_PORT + peer}"]
            with network.inside(host):
                process = subprocess.Popen([*command, *arguments], stdout=subprocess.PIPE)
            processes.enter_context(process)
            processes.callback(process.kill)
            return process

        address = network.address(_HUB)
        for peer in peers:  # Each says a line once it listens.
            start(_HUB, peer, "--server", f"--bind={address}", "--forceflush").stdout.readline()
        client = [f"--client={address}", f"--time={_IPERF_SECONDS}", "--json"]
        client += [] if inward else ["--reverse"]
        with contextlib.suppress(OSError):
            probe.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
            client.append("--congestion=cubic")
        reports = [json.load(each.stdout) for each in [start(p, p, *client) for p in peers]]
    if errors := [report["error"] for report in reports if "error" in report]:
        raise BenchError(f"iperf3 failed: {errors[0]}")
    return sum(report["end"]["sum_received"]["bits_per_second"] for report in reports) / 1e9
