"""The catalog: what do many nodes and a stream of short jobs cost it, and does its state grow?"""

import os
import random
import statistics
import time
from argparse import Namespace
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

import plasmid
from plasmid_bench import machine
from plasmid_bench import options as parse
from plasmid_bench.cluster import Cluster
from plasmid_bench.network import Loopback
from plasmid_bench.report import BenchError, print_table, progress

_STORE = 2 << 20
_MOST_AT_ONCE = 64
# The nodes' heartbeats to each other would take one machine's cores. Their pings of the catalog
# and its notices follow the catalog's timeout, which is the default.
_FOR_NODES, _FOR_CATALOG = "--timeout=10m", "--timeout=10s"


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--nodes", type=parse.at_least(2), default=1000, help="default: 1000")
    add("--rate", type=parse.at_least(1), default=80, help="jobs a second; default: 80")
    add("--width", type=parse.at_least(1), default=10, help="nodes of each job; default: 10")
    add("--objects", type=parse.at_least(1), default=1, help="on each of those; default: 1")
    add("--duration", type=parse.seconds, default=30, help="default: 30s")


def run(options: Namespace) -> dict[str, object]:
    """Each job is made, written by each of its nodes, listed, read in part, and ended."""
    count = max(1, int(options.rate * options.duration))
    with (
        Loopback() as network,
        Cluster(
            network,
            [_STORE] * options.nodes,
            [_FOR_NODES, *options.node_options],
            catalog_options=[_FOR_CATALOG],
        ) as cluster,
        ThreadPoolExecutor(_MOST_AT_ONCE) as pool,
    ):
        stores = [plasmid.Store(node.socket) for node in cluster.nodes]
        before, began = cluster.catalog_metrics(), time.monotonic()
        cpu_before = machine.cpu_seconds([cluster.catalog.pid])
        progress(f"running {count:,} jobs")
        jobs = []
        for number in range(count):
            time.sleep(max(0, began + number / options.rate - time.monotonic()))
            first = random.randrange(len(stores))
            team = [stores[(first + i) % len(stores)] for i in range(options.width)]
            jobs.append(pool.submit(_run_job, team, options.objects))
        times = [job.result() for job in jobs]
        cpu = machine.cpu_seconds([cluster.catalog.pid]) - cpu_before
        after, took = cluster.catalog_metrics(), time.monotonic() - began
    added = {name: value - before.get(name, 0) for name, value in after.items()}
    figures: dict[str, object] = {
        "jobs_a_second": count / took,
        "median_seconds_of_a_job": statistics.median(times),
        "percent_of_a_core": 100 * cpu / took,
        "requests_for_a_job": added["requests_total"] / count,
        "commits_a_second": added["commits_total"] / took,
        "seconds_of_a_commit": added["commit_seconds_total"] / added["commits_total"],
        "rows_before": before["rows"],
        "rows_after": after["rows"],
    }
    print_table(
        f"The catalog of {options.nodes:,} nodes",
        [{"": name.replace("_", " "), "value": value} for name, value in figures.items()],
    )
    return figures


def _run_job(team: Sequence[plasmid.Store], objects: int) -> float:
    began = time.monotonic()
    saved: dict[plasmid.Ref, bytes] = {}
    with team[0].job("brief") as job:
        for store in team:
            buffers = [os.urandom(64) for _ in range(objects)]
            saved |= dict(zip(store.put_many(buffers, job=job), buffers, strict=True))
        listed = team[0].refs(job)
        if set(listed) != set(saved) or team[0].get(listed[-1]) != saved[listed[-1]]:
            raise BenchError(f"job {job} does not have what was put")
    return time.monotonic() - began
