"""Keys: what does one cost a put, and does a job with a million hold up other calls?"""

import os
import statistics
import threading
import time
from argparse import Namespace
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import count

import plasmid
from plasmid_bench import machine
from plasmid_bench import options as parse
from plasmid_bench.cluster import Cluster
from plasmid_bench.network import Loopback
from plasmid_bench.report import BenchError, print_table, progress

_CALLS = 300


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--keys", type=parse.at_least(1), default=1_000_000, help="default: 1000000")


def run(options: Namespace) -> dict[str, object]:
    """Two nodes keep two copies, and the catalog syncs its commits."""
    stores = [(64 << 20) + 1024 * options.keys] * 2
    with Loopback() as network, Cluster(network, stores, options.node_options) as cluster:
        writer, reader = (plasmid.Store(node.socket) for node in cluster.nodes)
        figures = _time_single_calls(writer, reader) | _time_many(cluster, writer, options.keys)
    rows = [{"": name.replace("_", " "), "value": value} for name, value in figures.items()]
    print_table(f"A job with {options.keys:,} keys", rows)
    return figures


def _time_single_calls(writer: plasmid.Store, reader: plasmid.Store) -> dict[str, object]:
    with writer.job("few") as job:
        data, names = os.urandom(1000), map(str, count())
        calls = {
            "put": lambda: writer.put(data, job=job),
            "put_with_a_key": lambda: writer.put(data, job=job, key=next(names)),
            "repeated_put": lambda: writer.put(data, job=job, key="0"),
            "lookup": lambda: reader.lookup(job, "0"),
        }
        times = [[_seconds(call) for call in calls.values()] for _ in range(_CALLS)]
    medians = map(statistics.median, zip(*times, strict=True))
    return {f"ms_of_a_{name}": 1e3 * each for name, each in zip(calls, medians, strict=True)}


def _time_many(cluster: Cluster, store: plasmid.Store, total: int) -> dict[str, object]:
    keys = [f"sample-{index % 1000}/region-{index}" for index in range(total)]
    job, rows = store.job("many"), cluster.catalog_metrics()["rows"]
    made, listed = [], {}
    figures: dict[str, object] = {}

    def end() -> None:
        store.end_job(job)
        while cluster.catalog_metrics()["rows"] > rows + 8:
            time.sleep(0.05)

    steps = {
        "put": lambda: made.extend(store.put_many([b"GATTACA"] * total, job=job, keys=keys)),
        "list": lambda: listed.update(store.keys(job)),
        "end_and_sweep": end,
    }
    for name, step in steps.items():
        progress(f"timing the {name.replace('_', ' ')}")
        took, longest = _beside_questions(cluster, step)
        figures |= {f"seconds_to_{name}": took, f"longest_answer_during_{name}": longest}
        if name == "list":
            figures["catalogs_bytes_for_a_key"] = (
                machine.private_memory(cluster.catalog.pid) / total
            )
    if list(listed.items()) != sorted(zip(keys, made, strict=True)):
        raise BenchError("the list is not what was put")
    return figures


def _beside_questions(cluster: Cluster, step: Callable[[], object]) -> tuple[float, float]:
    """Gives its time, and the longest that the catalog kept a worker on the other node waiting."""
    asker, is_over = plasmid.Store(cluster.nodes[1].socket), threading.Event()

    def ask() -> float:
        times = [_seconds(asker.jobs)]
        while not is_over.wait(0.01):
            times.append(_seconds(asker.jobs))
        return max(times)

    with ThreadPoolExecutor(1) as pool:
        longest = pool.submit(ask)
        try:
            took = _seconds(step)
        finally:
            is_over.set()
        return took, longest.result()


def _seconds(call: Callable[[], object]) -> float:
    began = time.monotonic()
    call()
    return time.monotonic() - began
