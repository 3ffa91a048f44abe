"""One run of the main job: fresh nodes and workers, the clock, the check, and the figures."""

import contextlib
import time
from argparse import Namespace
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import numpy as np

from plasmid_bench import harm, machine, wire
from plasmid_bench.cluster import Cluster, store_for
from plasmid_bench.job.as_shuffle import start_workers
from plasmid_bench.job.on_ray import RayCluster
from plasmid_bench.job.roles import Driver, Producer, Task
from plasmid_bench.job.workload import DRIVER, Job, Workload
from plasmid_bench.mailbox import Mailbox
from plasmid_bench.network import Loopback, Network
from plasmid_bench.report import BenchError, describe_size, progress
from plasmid_bench.timeline import Timeline
from plasmid_bench.workers import Worker, answers, ask_all, sleep_until, start_together

PHASES = ("index_held", "scatters_done", "refs_received", "gathers_done")

_IDLE_BYTES, _IDLE_SECONDS = 100_000, 0.25  # A link that carries less has only heartbeats.

_STAGED_BY_A_CALL = 32 << 20  # More than a scatter to several nodes stages ahead.
_BUSIEST_OVER_MEAN = 1.25  # Of the further copies on a node.

Figures = dict[str, float | None]


@dataclass
class Crew:
    """The workers of one job."""

    driver: Worker
    producers: list[Worker]
    tasks: list[Worker]
    victims: list[Worker]  # Tasks that nobody waits for.


def store_sizes(workload: Workload, batch: int) -> list[int]:
    """Stores that just fit the job, since many nodes of the real size would fit no machine.

    All are alike, and keep a quarter free. A smaller or fuller one would decline further copies,
    which would then collect on the producers, instead of spreading as the wire limit assumes.
    """
    profile, sizes = workload.profile, workload.jobs[0].size
    call = min(batch * sizes.sum() / max(len(sizes), 1), _STAGED_BY_A_CALL)
    staged = min(workload.produced_bytes().max(), call * profile.jobs * profile.workers)
    kept = workload.stored_bytes().max()
    if further := (profile.job_copies or 1) - 1:
        share = further * sizes.sum() * profile.jobs / profile.nodes
        kept = (kept + _BUSIEST_OVER_MEAN * share) * 4 / 3
    # A scatter stages through a quarter of the store at most.
    return [store_for(int(max(kept, 4 * staged)))] * profile.nodes


def measure(
    network: Network | Loopback, workload: Workload, options: Namespace, variant: str
) -> Figures:
    """Runs the workload once: on "plasmid", as a "shuffle", on "ray", or with its fault."""
    profile, memory_before = workload.profile, machine.available_memory()
    with _start_cluster(network, workload, options, variant) as cluster:
        if variant == "shuffle":
            crews = [Crew(*start_workers(cluster, workload, job), []) for job in workload.jobs]
        else:
            crews = [start_crew(cluster, workload, job, options) for job in workload.jobs]
        cluster.wait_for_workers()
        if workload.warm:
            progress("  fetching the index before the clock")
        for crew in crews:
            index = crew.driver.ask("index")
            learners = crew.producers + (crew.tasks if variant == "shuffle" else [])
            ask_all(learners, "learn_job", crew.driver.ask("job"))
            ask_all(crew.tasks + crew.victims, "learn_index", index, workload.warm)
        if options.against:
            _wait_for_idle_links(network, profile.nodes)

        def strike(start: float) -> None:
            if variant == profile.fault:
                sleep_until(start + workload.fault_seconds())
                harm.inflict(variant, profile.victims, network, cluster)

        tasks = [task for crew in crews for task in crew.tasks]
        producers = [producer for crew in crews for producer in crew.producers]
        victims = [victim for crew in crews for victim in crew.victims]
        progress("  the clock runs")
        meter = wire.Meter(network, workload.demands(), profile.nodes)
        with (
            machine.Sampler(machine.available_memory, 0.1) as memory,
            Timeline(network, cluster.pids, options.timeline) as timeline,
        ):
            phases, cpu = _run_clock(cluster, tasks + producers, victims, strike, timeline)
        nodes = [pid for node, pid in enumerate(cluster.pids) if node not in profile.victims]
        figures = figures_of(workload, phases, cpu) | meter.figures()
        figures |= {
            "peak_memory_gb": (memory_before - min(memory.samples)) / 1e9,
            "largest_node_private_bytes": max(map(machine.private_memory, nodes)),
        }
        has_further_copies = (profile.job_copies or 1) > 1
        if variant == "plasmid" and has_further_copies and profile.jobs == 1 and not victims:
            figures |= _further_copies(workload, crews[0], cluster.names)
        timeline.print()
        progress(f"  {headline(figures)}; checking")
        figures["checked_bytes"] = require_all_bytes(workload, sum(ask_all(tasks, "check")))
        progress(f"  all {describe_size(figures['checked_bytes'])} are right")
    if variant == profile.fault:
        network.heal_all()
    return figures


def _further_copies(workload: Workload, crew: Crew, names: list[str]) -> Figures:
    """Where the store has put them. The wire limit assumes that the arguments' are spread."""
    profile = workload.profile
    one_each = [crew.driver, *(crew.tasks + crew.producers)[:: profile.workers]]
    further = np.array(ask_all(one_each, "primary_bytes")) - workload.scattered_bytes()
    holders = [names.index(name) for name in crew.driver.ask("first_holders")]
    further[holders] -= profile.index_bytes
    return {
        "producers_copies_over_even": further[profile.producers].mean() / max(further.mean(), 1),
        "index_copies_on_tasks": len({*holders} & {*profile.tasks}),
    }


def _start_cluster(
    network: Network | Loopback, workload: Workload, options: Namespace, variant: str
) -> Cluster | RayCluster:
    if variant == "ray":
        return RayCluster(network, (workload.produced_bytes() + workload.needed_bytes()).tolist())
    return Cluster(network, store_sizes(workload, options.batch), options.node_options)


def _wait_for_idle_links(network: Network, nodes: int) -> None:
    """Ray goes on sending copies of the index that it no longer needs. That is not on the clock."""
    sent = np.zeros(nodes)
    while True:
        before, sent = sent, np.array(network.traffic())[:nodes, 0]
        if (sent - before).max() < _IDLE_BYTES:
            return
        time.sleep(_IDLE_SECONDS)


def start_crew(
    cluster: Cluster | RayCluster, workload: Workload, job: Job, options: Namespace
) -> Crew:
    """Forks one job's workers."""
    profile = workload.profile
    driver = cluster.start_worker(DRIVER, partial(Driver, job=job, copies=profile.job_copies))
    readers = profile.workers_on(profile.tasks)
    expected = np.bincount(job.reader, minlength=readers.stop).tolist()
    with contextlib.ExitStack() as stack:
        mailboxes = {
            w: stack.enter_context(contextlib.closing(Mailbox(expected[w], cluster.envelope)))
            for w in readers
        }
        producer = partial(
            Producer, job=job, names=cluster.names, mailboxes=mailboxes, batch=options.batch
        )
        producers = [
            cluster.start_worker(w // profile.workers, partial(producer, worker=w))
            for w in profile.workers_on(profile.producers)
            if w // profile.workers not in profile.victims
        ]
        task = partial(Task, job=job, eager=options.gather == "eager")
        delays = workload.start_delays.tolist()
        crew = Crew(driver, producers, [], [])
        for w in readers:
            node = w // profile.workers
            role = partial(task, worker=w, mailbox=mailboxes[w], delay=delays[node])
            group = crew.victims if node in profile.victims else crew.tasks
            group.append(cluster.start_worker(node, role))
    return crew


def _run_clock(
    cluster: Cluster | RayCluster,
    workers: list[Worker],
    victims: list[Worker],
    strike: Callable[[float], None],
    timeline: Timeline,
) -> tuple[list[dict], Figures]:
    groups = {"node_cpu_seconds": cluster.pids, "worker_cpu_seconds": [w.pid for w in workers]}
    before = {name: machine.cpu_seconds(pids) for name, pids in groups.items()}
    start = start_together(workers + victims, "run")
    timeline.start = start
    busy = machine.busy_seconds()
    strike(start)
    phases = answers(workers)
    cpu: Figures = {"cpu_seconds": machine.busy_seconds() - busy}
    return phases, cpu | {name: machine.cpu_seconds(groups[name]) - before[name] for name in groups}


def figures_of(workload: Workload, phases: list[dict], usage: Figures) -> Figures:
    """A run's figures, from the phases of its tasks and then its producers, and what it used.

    Victims have no phases.
    """
    tasks = len(_awaited_tasks(workload)) * workload.profile.jobs
    delivered = int(workload.task_bytes().sum())
    cost = {
        "delivered_bytes": delivered,
        "cpu_seconds_per_gb": usage["cpu_seconds"] / (delivered / 1e9),
    }
    return _waits(workload, phases[:tasks], phases[tasks:]) | usage | cost


def _awaited_tasks(workload: Workload) -> list[int]:
    """The node of each task of one job, but for the victims."""
    profile = workload.profile
    return sorted([*({*profile.tasks} - {*profile.victims})] * profile.workers)


def wait_figures(workload: Workload, waits: np.ndarray) -> Figures:
    """The figures that follow from the waits of each job's healthy tasks."""
    profile = workload.profile
    nodes = np.tile(np.repeat(profile.healthy_tasks, profile.workers), profile.jobs)
    seconds = float((workload.start_delays[nodes] + waits).max())
    limit = workload.wire_limit() if profile.rate else None
    ratio = seconds / limit if limit else None
    if profile.stagger:
        own_limits = workload.task_bytes()[nodes] * 8 / profile.rate
        ratio = float(np.percentile(waits[own_limits > 0] / own_limits[own_limits > 0], 99))
    return {
        "seconds": seconds,
        "wire_limit_seconds": limit,
        "over_wire_limit": ratio,
        "wait_p50_seconds": float(np.percentile(waits, 50)),
        "wait_p99_seconds": float(np.percentile(waits, 99)),
    }


def _waits(workload: Workload, tasks: list[dict], producers: list[dict]) -> Figures:
    profile = workload.profile
    healthy = np.isin(_awaited_tasks(workload) * profile.jobs, profile.healthy_tasks)
    tasks = [phases for phases, counts in zip(tasks, healthy, strict=True) if counts]
    figures = wait_figures(workload, np.array([max(phases.values()) for phases in tasks]))
    for phase in PHASES:
        ends = [phases[phase] for phases in tasks + producers if phase in phases]
        figures[f"{phase}_median_seconds"] = float(np.median(ends)) if ends else None
        figures[f"{phase}_last_seconds"] = max(ends, default=None)
    return figures


def headline(figures: Figures) -> str:
    """A run in one line."""
    parts = [f"{figures['seconds']:.2f} s"]
    if ratio := figures["over_wire_limit"]:
        parts.append(f"{ratio:.2f} times the wire limit")
    if "cpu_seconds" in figures:
        nodes, workers = figures["node_cpu_seconds"], figures["worker_cpu_seconds"]
        parts.append(
            f"{figures['cpu_seconds']:.1f} CPU s (nodes {nodes:.1f}, workers {workers:.1f})"
        )
    return ", ".join(parts)


def require_all_bytes(workload: Workload, checked: int) -> int:
    """Returns the count of bytes that the tasks have checked, if none is missing."""
    tasks = len(_awaited_tasks(workload))
    expected = sum(job.index_bytes * tasks + int(job.size.sum()) for job in workload.jobs)
    if checked != expected:
        raise BenchError(f"the tasks hold {checked} bytes, not {expected}")
    return checked
