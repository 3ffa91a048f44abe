"""Short waits for small objects: a wide gather, popular objects, and reads beside the main job."""

import dataclasses
import statistics
import time
from argparse import Namespace
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from plasmid_bench import options as parse
from plasmid_bench import prober
from plasmid_bench.cluster import Cluster, build_network, store_for
from plasmid_bench.holder import start_holders
from plasmid_bench.job import one_run
from plasmid_bench.job.workload import PROFILES, Workload
from plasmid_bench.report import print_figures, progress
from plasmid_bench.workers import Worker, answers, ask_all, ask_each, start_together

_ROUNDS = 5
_POPULAR_SIZE = 10_000
_SMALL_JOB_ARGUMENTS = 100  # For each task.
_SMALL_JOB_DELAY = 0.1  # In wire limits of the large job.
_SPARE_BYTES = 256 << 20


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--cases", choices=_CASES, nargs="+", default=list(_CASES), help="default: all")
    add("--scale", type=parse.factor, default=1.0, help="multiplies the objects, and the index")
    add("--nodes", type=parse.at_least(2), help="default: gather 300, popular 500, busy 18")
    add("--rate", type=parse.rate, default=10e9, help="of every link; default: 10Gbit")


def run(options: Namespace) -> dict[str, object]:
    """Runs the cases, prints their figures and returns them."""
    results = {}
    for case in options.cases:
        progress(case)
        results[case] = _CASES[case](options)
        print_figures(case, results[case])
    return results


def _argument_sizes(random: np.random.Generator, count: int) -> list[int]:
    return (1000 * 200 ** random.random(count)).astype(int).tolist()


def _gather(options: Namespace) -> dict[str, float | None]:
    nodes, random = options.nodes or 300, np.random.default_rng(0)
    rounds = [_argument_sizes(random, round(4000 * options.scale)) for _ in range(_ROUNDS + 1)]
    total = sum(map(sum, rounds))
    stores = [store_for(total)] * 2 + [store_for(2 * total // nodes)] * nodes
    with (
        build_network([options.rate] * len(stores)) as network,
        Cluster(network, stores, options.node_options) as cluster,
    ):
        reader, producer = start_holders(cluster, [0, 1])
        seconds = []
        for sizes in rounds:  # The first opens the connections.
            items = producer.ask("spread", sizes, cluster.names[2:])
            seconds.append(reader.ask("fetch", items))
            reader.ask("check", items)
    limits = [sum(sizes) * 8 / options.rate if options.rate else np.nan for sizes in rounds]
    ratios = np.divide(seconds, limits)[1:]
    return {
        "median_ms": statistics.median(seconds[1:]) * 1e3,
        "median_over_wire_limit": float(np.median(ratios)) if options.rate else None,
        "worst_over_wire_limit": float(ratios.max()) if options.rate else None,
    }


def _popular(options: Namespace) -> dict[str, float]:
    nodes, count = options.nodes or 500, round(2000 * options.scale)
    weights = 1 / np.arange(1, count + 1)
    draws = np.random.default_rng(0).choice(count, (nodes, count // 2), p=weights / weights.sum())
    stores = [store_for(count * _POPULAR_SIZE)] * (nodes + 1)
    with (
        build_network([options.rate] * len(stores)) as network,
        Cluster(network, stores, options.node_options) as cluster,
    ):
        holder, *readers = start_holders(cluster)
        items = holder.ask("put", [_POPULAR_SIZE] * count)
        wanted = {r: [items[i] for i in row] for r, row in zip(readers, draws, strict=True)}
        ask_each(wanted, "learn")
        start = start_together(readers, "fetch_learned")
        answers(readers)
        seconds = time.monotonic() - start
        sent = [stats["sent_bytes"] for stats in ask_all([holder, *readers], "stats")]
        ask_each(wanted, "check")
    return {
        "seconds": seconds,
        "megabytes_sent": sum(sent) / 1e6,
        "holders_percent": 100 * sent[0] / sum(sent),
        "busiest_readers_percent": 100 * max(sent[1:]) / sum(sent),
    }


def _small_job(producer: Worker, tasks: Sequence[Worker], holders: Sequence[str]) -> float:
    sizes = _argument_sizes(np.random.default_rng(0), _SMALL_JOB_ARGUMENTS * len(tasks))
    start = time.monotonic()
    items = producer.ask("spread", sizes, holders)
    wanted = {task: items[i :: len(tasks)] for i, task in enumerate(tasks)}
    ask_each(wanted, "fetch")
    seconds = time.monotonic() - start - producer.ask("seconds_making_bytes")
    ask_each(wanted, "check")
    return seconds


def _busy(options: Namespace) -> dict[str, float]:
    """`rack`, with one more node to produce the small job."""
    rack = PROFILES["rack"]
    profile = dataclasses.replace(
        rack,
        nodes=options.nodes or rack.nodes,
        rate=options.rate,
        index_bytes=round(rack.index_bytes * options.scale),
        arguments_per_task=rack.arguments_per_task * options.scale,
    )
    workload = Workload(profile, 0, 0, warm=False)
    stores = [size + _SPARE_BYTES for size in [*one_run.store_sizes(workload, 4000), _SPARE_BYTES]]
    with (
        build_network([options.rate] * len(stores)) as network,
        Cluster(network, stores, options.node_options) as cluster,
        ThreadPoolExecutor(1) as background,
    ):
        crew = one_run.start_crew(
            cluster, workload, workload.jobs[0], Namespace(batch=4000, gather="eager")
        )
        *tasks, producer = start_holders(cluster, [*profile.tasks, profile.nodes])
        ask_all(crew.tasks, "learn_index", crew.driver.ask("index"), False)
        probers = prober.Probers(cluster, profile.tasks[:4], range(profile.nodes))
        small_job = (producer, tasks, cluster.names[:-1])
        alone = statistics.median(_small_job(*small_job) for _ in range(3))

        start_together(crew.tasks + crew.producers, "run")
        with probers:
            large = background.submit(answers, crew.tasks + crew.producers)
            time.sleep(_SMALL_JOB_DELAY * workload.wire_limit())
            behind = _small_job(*small_job)
            seconds = max(max(phases.values()) for phases in large.result())
        one_run.require_all_bytes(workload, sum(ask_all(crew.tasks, "check")))
    return {
        "get_p50_ms": float(np.percentile(probers.waits, 50)) * 1e3,
        "get_p99_ms": float(np.percentile(probers.waits, 99)) * 1e3,
        "small_job_alone_ms": alone * 1e3,
        "small_job_behind_over_alone": behind / alone,
        "large_job_over_wire_limit": seconds / workload.wire_limit(),
    }


_CASES = {"gather": _gather, "popular": _popular, "busy": _busy}
