"""The view of the cluster: how fast do joins and deaths spread, and what does idling cost?"""

import os
import random
import statistics
import time
from argparse import Namespace
from collections.abc import Callable, Sequence
from pathlib import Path

import plasmid
from plasmid_bench import options as parse
from plasmid_bench.cluster import Cluster
from plasmid_bench.network import Loopback
from plasmid_bench.report import BenchError, print_table, progress

_STORE = 4 << 20
_TIMEOUTS_TO_GIVE_UP = 12


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--nodes", type=parse.at_least(3), default=200, help="default: 200")
    add("--owners", type=parse.at_least(0), default=0, help="idle owners of copies, on one node")
    add("--duration", type=parse.seconds, default=10, help="of the idle time; default: 10s")
    add("--timeout", type=parse.seconds, default=10, help="of the nodes; default: 10s")


def run(options: Namespace) -> dict[str, object]:
    """Starts the nodes, lets them idle, and freezes first one and then a tenth of them."""
    node_options = [f"--timeout={options.timeout * 1000:.0f}ms", *options.node_options]
    stores = [_STORE] * options.nodes
    began = time.monotonic()
    with (
        Loopback() as network,
        Cluster(network, stores, node_options) as cluster,
    ):
        figures: dict[str, object] = {"seconds_to_complete_views": time.monotonic() - began}
        views = {node: plasmid.Store(node.socket) for node in cluster.nodes}
        figures |= _idle(cluster, options)
        tenth = max(1, options.nodes // 10)
        for name, count in (("one", 1), ("a_tenth", tenth)):
            progress(f"freezing {count}")
            frozen = random.sample(list(views)[1:], count)
            began = time.monotonic()
            for node in frozen:
                views.pop(node).close()
                node.freeze()
            known = _wait_for(list(views.values()), len(views), options)
            figures[f"seconds_to_know_of_{name}"] = known - began
    print_table(
        f"{options.nodes:,} nodes",
        [{"": name.replace("_", " "), "value": value} for name, value in figures.items()],
    )
    return figures


def _wait_for(views: Sequence[plasmid.Store], up: int, options: Namespace) -> float:
    """Gives the time by which each of these nodes had that many members up."""
    give_up = time.monotonic() + _TIMEOUTS_TO_GIVE_UP * options.timeout
    for view in views:
        while (seen := view.stats()["members_up"]) != up:
            if time.monotonic() > give_up:
                raise BenchError(f"{view.node} has {seen} members up, and should have {up}")
            time.sleep(0.02)
    return time.monotonic()


def _idle(cluster: Cluster, options: Namespace) -> dict[str, float]:
    owners = [plasmid.Store(cluster.nodes[0].socket) for _ in range(options.owners)]
    for owner in owners:
        owner.scatter([os.urandom(8) for _ in cluster.names], cluster.names, copies=2)
    progress("idling")
    time.sleep(options.timeout)  # The links that only the start needed are closed by then.
    before, began = [_cpu_seconds(pid) for pid in cluster.pids], time.monotonic()
    time.sleep(options.duration)
    used = [_cpu_seconds(pid) - start for pid, start in zip(cluster.pids, before, strict=True)]
    percents = [100 * seconds / (time.monotonic() - began) for seconds in used]
    sockets = [_sockets(pid) for pid in cluster.pids]
    for owner in owners:
        owner.close()
    return {
        "idle_percent_of_a_core": statistics.median(percents),
        "idle_percent_on_the_first_node": percents[0],
        "idle_percent_at_most": max(percents),
        "sockets": statistics.median(sockets),
        "sockets_at_most": max(sockets),
    }


def _cpu_seconds(pid: int) -> float:
    tasks = Path(f"/proc/{pid}/task").iterdir()
    return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e9


def _sockets(pid: int) -> int:
    return sum(os.readlink(fd).startswith("socket:") for fd in Path(f"/proc/{pid}/fd").iterdir())
