"""The main job while a tenth of the machines vanish, with and without notice."""

import contextlib
import dataclasses
import itertools
from argparse import Namespace
from collections.abc import Callable, Iterator
from functools import partial

from plasmid_bench import meeting
from plasmid_bench import options as parse
from plasmid_bench.hosts import Hosts, add_host_options, read_hosts
from plasmid_bench.job import wave_across_hosts
from plasmid_bench.job.wave import Wave, WaveProfile, measure
from plasmid_bench.job.workload import FEWEST_NODES
from plasmid_bench.network import Network
from plasmid_bench.racks import Racks
from plasmid_bench.report import BenchError, describe_size, print_table, progress, summarize

_RATE = 1e9
_WAVES = {
    "silent": Wave(copies=2, notice_seconds=0, late_seconds=14),
    "notice": Wave(copies=1, notice_seconds=30, late_seconds=45),
}
_COLUMNS = {
    "tasks": "surviving_tasks",
    "failed": "failed_tasks",
    "objects unread": "unread_objects",
    "wait s": "wait_seconds",
    "calm s": "calm_wait_seconds",
    "over calm": "wait_over_calm",
    "later reads s": "late_seconds",
    "calm later s": "calm_late_seconds",
    "later over calm": "late_over_calm",
}

# Takes the wave, the seed, and whether the run is calm.
_Measure = Callable[..., dict[str, float]]


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add(
        "--variant",
        choices=[*_WAVES, "both"],
        default="both",
        help="a rack falls silent, or random nodes get SIGTERM 30 s ahead; default: both",
    )
    add("--runs", type=parse.at_least(1), default=3, help="each follows a calm one; default: 3")
    add("--seed", type=parse.at_least(0), default=0, help="fixes sizes, places and victims")
    add("--nodes", type=parse.at_least(FEWEST_NODES), help="default: 40")
    add("--workers", type=parse.at_least(1), help="on each node; default: 4")
    add("--scale", type=parse.factor, default=1.0, help="multiplies index and arguments a task")
    add("--pace", type=parse.factor, default=1.0, help="multiplies the notice and the later time")
    add("--arguments", type=parse.at_least(1), help="a task; default: 400 times --scale")
    add_host_options(add)
    add("--no-cuts", action="store_true", help="with --hosts: only freeze victims; needs no root")


def run(options: Namespace) -> dict[str, object]:
    """Runs each wave in turn with a calm run, prints the table and returns the figures."""
    hosts = read_hosts(options, FEWEST_NODES)
    profile = _choose_profile(options, hosts)
    runs: dict[str, list] = {name: [] for name in _WAVES if options.variant in (name, "both")}
    with _place(profile, options, hosts) as run_once:
        for number, name in itertools.product(range(options.runs), runs):
            progress(f"{name}, run {number + 1} of {options.runs}")
            runs[name].append(_run_pair(run_once, _WAVES[name], number, options))
    results: dict[str, dict] = {name: summarize(figures) for name, figures in runs.items()}
    if not options.rank:
        where = f"on {max(hosts.machines) + 1} machines" if hosts else "at 1 Gbit/s"
        _print(profile, where, results)
    return {"profile": dataclasses.asdict(profile), **results}


def _choose_profile(options: Namespace, hosts: Hosts | None) -> WaveProfile:
    nodes, workers = options.nodes or 40, options.workers or 4
    machines = nodes
    if hosts:
        if options.nodes or options.workers:
            raise BenchError("--nodes and --workers are for one machine, not for --hosts")
        nodes, workers, machines = len(hosts.names), 1, max(hosts.machines) + 1
        if machines < FEWEST_NODES:
            raise BenchError(f"a wave needs {FEWEST_NODES} machines or more, not {machines}")
    racks = min(10, machines // 2)
    return (wave_across_hosts.HostsProfile if hosts else WaveProfile)(
        nodes,
        0 if hosts else _RATE,
        round(300_000_000 * options.scale),
        options.arguments or 400 * options.scale,
        workers=workers,
        racks=Racks(racks, 0 if hosts else _RATE * nodes / racks, labelled=True),
    )


@contextlib.contextmanager
def _place(profile: WaveProfile, options: Namespace, hosts: Hosts | None) -> Iterator[_Measure]:
    if hosts:
        with contextlib.closing(meeting.join(hosts, options.patience)) as joined:
            yield partial(wave_across_hosts.measure, joined, profile, options)
    else:
        with Network(profile.link_rates, profile.racks) as network:
            yield partial(measure, network, profile, options.node_options)


def _print(profile: WaveProfile, where: str, results: dict[str, dict]) -> None:
    print_table(
        f"wave: {profile.nodes} nodes of {profile.workers} workers"
        f" in {profile.rack_count} racks {where},"
        f" {describe_size(profile.index_bytes)} index,"
        f" {profile.arguments_per_task:,.0f} arguments a task",
        [
            {"": f"{name} {kind}"} | {title: result[kind][key] for title, key in _COLUMNS.items()}
            for name, result in results.items()
            for kind in ("median", "worst")
        ],
    )
    print("\nEvery byte that a surviving task was given was checked.")


def _run_pair(run_once: _Measure, wave: Wave, number: int, options: Namespace) -> dict[str, float]:
    wave = Wave(wave.copies, wave.notice_seconds * options.pace, wave.late_seconds * options.pace)

    def once(*, calm: bool) -> dict[str, float]:
        figures = run_once(wave, [options.seed, number], calm=calm)
        progress(
            f"  {'calm' if calm else 'wave'}: {figures['wait_seconds']:.2f} s, later reads"
            f" {figures['late_seconds']:.2f} s, {figures['failed_tasks']} tasks failed"
        )
        return figures

    calm, struck = once(calm=True), once(calm=False)
    ratios = {
        f"{part}_over_calm": struck[f"{part}_seconds"] / calm[f"{part}_seconds"]
        for part in ("wait", "late")
    }
    return struck | ratios | {f"calm_{key}": value for key, value in calm.items()}
