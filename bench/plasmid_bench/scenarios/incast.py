"""Many nodes send to one, and one to many: does the one stay within its in-flight budget?"""

import contextlib
import time
from argparse import Namespace
from collections.abc import Callable

from plasmid_bench import machine
from plasmid_bench import options as parse
from plasmid_bench.cluster import Cluster, build_network, store_for
from plasmid_bench.holder import Item, start_holders
from plasmid_bench.network import Loopback, Network
from plasmid_bench.report import describe_rate, describe_size, print_table, progress
from plasmid_bench.workers import Worker, ask_all, ask_each

_HUB = 0  # The node that is measured.
_CASES = ("push-in", "pull-in", "push-out", "pull-out")
_BUDGETS = (64 << 20, 16 << 20)
_SAMPLE_SECONDS = 0.005
_MIB = 1 << 20

# A sender, the objects, and their receiver's node number.
_Transfer = tuple[int, list[Item], int]


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--others", type=parse.at_least(1), default=300, help="the many nodes; default: 300")
    add("--objects", type=parse.at_least(1), default=4, help="for each of them; default: 4")
    add("--size", type=parse.size, default=5_000_000, help="of an object; default: 5MB")
    add("--rate", type=parse.rate, default=0, help="of every link; default: none")
    add("--inflight", type=parse.size, nargs="+", default=_BUDGETS, help="default: 64MiB 16MiB")
    add("--cases", choices=_CASES, nargs="+", default=_CASES, help="default: all")


def run(options: Namespace) -> dict[str, object]:
    """Runs every case under every budget, prints the table and returns the figures."""
    with build_network([options.rate] * (options.others + 1)) as network:
        results = [
            _run_case(network, case, budget, options)
            for budget in options.inflight
            for case in options.cases
        ]
    title = (
        f"incast: one node and {options.others} others, {options.objects} objects of"
        f" {describe_size(options.size)} each, {describe_rate(options.rate)}; memory in MiB"
    )
    rows = [
        {
            "": result["case"],
            "budget": result["budget_bytes"] / _MIB,
            "seconds": result["seconds"],
            "private growth": result["peak_private_growth_bytes"] / _MIB,
            "socket queues": result["peak_socket_bytes"] / _MIB,
            "both at once": result["peak_bytes"] / _MIB,
            "under budget": result["peak_bytes"] < result["budget_bytes"],
        }
        for result in results
    ]
    print_table(title, rows)
    print("\nEvery object arrived, and every byte was checked.")
    return {"cases": results}


def _run_case(network: Network | Loopback, case: str, budget: int, options: Namespace) -> dict:
    progress(f"{case} with a budget of {budget / _MIB:g} MiB")
    share = options.objects * options.size
    stores = [store_for(share * options.others)] + [store_for(share)] * options.others
    with Cluster(network, stores, ["--inflight", str(budget), *options.node_options]) as cluster:
        workers = start_holders(cluster)
        transfers = _make_objects(workers, options, inward=case.endswith("-in"))
        hub = cluster.pids[_HUB]
        with network.inside(_HUB):
            queues = machine.SocketQueues(hub)
        idle = machine.private_memory(hub)

        def read() -> tuple[int, int]:
            return machine.private_memory(hub) - idle, queues.read()

        with contextlib.closing(queues), machine.Sampler(read, _SAMPLE_SECONDS) as memory:
            start = time.monotonic()
            if case.startswith("push"):
                _push(workers, transfers, cluster.names)
            else:
                _ask_receivers(workers, transfers, "fetch")
            seconds = time.monotonic() - start
        _ask_receivers(workers, transfers, "check")
    return {
        "case": case,
        "budget_bytes": budget,
        "seconds": seconds,
        "samples": len(memory.samples),
        "peak_private_growth_bytes": max(private for private, _ in memory.samples),
        "peak_socket_bytes": max(queued for _, queued in memory.samples),
        "peak_bytes": max(map(sum, memory.samples)),
    }


def _make_objects(workers: list[Worker], options: Namespace, *, inward: bool) -> list[_Transfer]:
    """No two receivers get the same object, so that none can relay for the sender."""
    sizes = [options.size] * options.objects
    if inward:
        made = ask_all(workers[1:], "put", sizes)
        return [(peer, items, _HUB) for peer, items in enumerate(made, start=1)]
    return [(_HUB, workers[_HUB].ask("put", sizes), peer) for peer in range(1, len(workers))]


def _push(workers: list[Worker], transfers: list[_Transfer], names: list[str]) -> None:
    pushes: dict[Worker, list] = {}
    for sender, items, receiver in transfers:
        pushes.setdefault(workers[sender], []).append((items, names[receiver]))
    ask_each(pushes, "start_pushes")
    ask_all(list(pushes), "finish_pushes")


def _ask_receivers(workers: list[Worker], transfers: list[_Transfer], method: str) -> None:
    wanted: dict[Worker, list] = {}
    for _, items, receiver in transfers:
        wanted.setdefault(workers[receiver], []).extend(items)
    ask_each(wanted, method)
