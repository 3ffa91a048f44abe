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
from plasmid_bench.holder import start_holders
from plasmid_bench.network import Loopback, Network
from plasmid_bench.report import BenchError, describe_rate, describe_size, print_table, progress
from plasmid_bench.workers import ask_each

_HUB = 0
_IPERF_PORT = 5201
_IPERF_SECONDS = 1


class _Case(NamedTuple):
    inward: bool  # The hub reads from its peers, or they from it.
    several: bool = False
    uneven: bool = False  # Objects of 1 KB to 100 MB, and peer i has 1 / i as much as the first.
    far: bool = False  # All peers are behind a relay, but for one that the hub has read from.


_CASES = {
    "pair": _Case(inward=True),
    "fan-in": _Case(inward=True, several=True),
    "fan-out": _Case(inward=False, several=True),
    "uneven-in": _Case(inward=True, several=True, uneven=True),
    "uneven-out": _Case(inward=False, several=True, uneven=True),
    "far": _Case(inward=True, far=True),
}


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--cases", choices=_CASES, nargs="+", default=list(_CASES), help="default: all")
    add("--peers", type=parse.at_least(2), default=4, help="where there are several; default: 4")
    add("--size", type=parse.size, default=3 * 10**9, help="for each peer; default: 3GB")
    add("--rate", type=parse.rate, default=0, help="of every link; default: none")
    add("--delay", type=parse.seconds, default=0.002, help="each way, for `far`; default: 2ms")
    add("--runs", type=parse.at_least(1), default=3, help="default: 3")
    add("--no-iperf", action="store_true", help="leave out the comparison with iperf3")


def run(options: Namespace) -> dict[str, object]:
    """Runs every case, prints the table and returns the figures."""
    if not options.no_iperf and not shutil.which("iperf3"):
        raise BenchError("`iperf3` is missing: install it, or say --no-iperf")
    with build_network([options.rate] * (options.peers + 1)) as network:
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
        "iperf3": median("iperf_gbit_s"),
        "share": median("iperf_gbit_s") and median("gbit_s") / median("iperf_gbit_s"),
        "hub's cores": median("hub_cores"),
        "nodes' CPU s/GB": median("cpu_seconds_per_gb"),
    }


def _sizes(case: _Case, peer: int, size: int) -> list[int]:
    if not case.uneven:
        return [size]
    largest = min(10**8, size // 30)
    drawn = np.exp(np.random.default_rng(peer).uniform(np.log(1e3), np.log(largest), 10**5))
    return drawn[drawn.cumsum() < size / peer].astype(int).tolist()


def _run_case(network: Network | Loopback, name: str, options: Namespace) -> dict:
    progress(name)
    case = _CASES[name]
    peers = range(1, options.peers + 1 if case.several else 2)
    sizes = {peer: _sizes(case, peer, options.size) for peer in peers}
    total = sum(map(sum, sizes.values()))
    stores = [store_for(size) for size in (total, *map(sum, sizes.values()), *[0] * case.far)]
    relayed = peers if case.far else ()
    with Cluster(network, stores, options.node_options, relayed=relayed) as cluster:
        for peer in relayed:
            _start_relay(network, cluster, peer, options.delay)
        workers = start_holders(cluster)
        if case.far:  # What the hub learns from a peer that is near must not starve the far one.
            workers[_HUB].ask("fetch", workers[-1].ask("put", [10**6]))
        if case.inward:
            made = ask_each({workers[peer]: sizes[peer] for peer in peers}, "put")
            wanted = {workers[_HUB]: [item for items in made for item in items]}
        else:
            wanted = {workers[peer]: workers[_HUB].ask("put", sizes[peer]) for peer in peers}

        def clocks() -> np.ndarray:
            cpu = map(machine.cpu_seconds, ([cluster.pids[_HUB]], cluster.pids))
            return np.array([time.monotonic(), *cpu])

        before = clocks()
        ask_each(wanted, "fetch")
        seconds, hub_cpu, all_cpu = clocks() - before
        ask_each(wanted, "check")
    compared = not (options.no_iperf or case.uneven or case.far)
    return {
        "gbit_s": total * 8e-9 / seconds,
        "hub_cores": hub_cpu / seconds,
        "cpu_seconds_per_gb": all_cpu / total * 1e9,
        "iperf_gbit_s": _iperf(network, peers, inward=case.inward) if compared else None,
    }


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
