"""The main job while a tenth of the machines vanish, with and without notice."""

import contextlib
import dataclasses
import itertools
import json
from argparse import Namespace
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from plasmid_bench import etcd, meeting
from plasmid_bench import options as parse
from plasmid_bench.hosts import Hosts, add_host_options, read_hosts
from plasmid_bench.job import wave_across_hosts, write_wave, write_wave_across_hosts
from plasmid_bench.job.wave import Wave, WaveProfile, measure
from plasmid_bench.job.workload import FEWEST_NODES
from plasmid_bench.network import Network
from plasmid_bench.racks import Racks
from plasmid_bench.report import (
    BenchError,
    describe_rate,
    describe_size,
    print_table,
    progress,
    summarize,
)

_RATE = 1e9
_WAVES = {
    "silent": Wave(copies=2, notice_seconds=0, late_seconds=14),
    "notice": Wave(copies=1, notice_seconds=30, late_seconds=45),
}
_WAVES_IN_WRITES = {
    "silent": _WAVES["silent"],
    "notice": dataclasses.replace(_WAVES["notice"], copies=2),
    "slow": Wave(copies=2, notice_seconds=0, late_seconds=0, is_slow=True),
}
_COLUMNS_IN_WRITES = {
    "failed calls": "failed_calls",
    "objects unread": "unread_objects",
    "passed over": "passed_over_objects",
    "misplaced": "misplaced_objects",
    "wait s": "wait_seconds",
    "calm s": "calm_wait_seconds",
    "added s": "wait_added_seconds",
    "scatter s": "slowest_scatter_seconds",
    "calm scatter s": "calm_slowest_scatter_seconds",
    "later reads over calm": "late_over_calm",
    "later puts over calm": "late_put_over_calm",
}
_TCP_COLUMN = {"bare TCP s": "tcp_seconds"}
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
        choices=[*_WAVES_IN_WRITES, "both"],
        default="both",
        help="a rack falls silent, or random nodes get SIGTERM 30 s ahead; default: both."
        " With --writes, `slow` cuts one link to a hundredth instead",
    )
    add("--writes", action="store_true", help="strike during the scatters, and add new nodes")
    add("--leader", action="store_true", help="with --writes: the leading catalog, on etcd, goes")
    add("--rate", type=parse.rate, help="of each link; default: 1Gbit, with --writes times --scale")
    add("--runs", type=parse.at_least(1), default=3, help="each follows a calm one; default: 3")
    add("--seed", type=parse.at_least(0), default=0, help="fixes sizes, places and victims")
    add("--nodes", type=parse.at_least(FEWEST_NODES), help="default: 40")
    add("--workers", type=parse.at_least(1), help="on each node; default: 4")
    add("--scale", type=parse.factor, default=1.0, help="multiplies index and arguments a task")
    add("--pace", type=parse.factor, default=1.0, help="multiplies the notice and the later time")
    add("--arguments", type=parse.at_least(1), help="a task; default: 400 times --scale")
    add("--each-run", type=Path, metavar="FILE", help="append each run's figures and errors to it")
    add_host_options(add)
    add("--against", choices=["tcp"], help="with --hosts --writes: follow each wave with bare TCP")
    add("--no-cuts", action="store_true", help="with --hosts: only freeze victims; needs no root")


def run(options: Namespace) -> dict[str, object]:
    """Runs each wave in turn with a calm run, prints the table and returns the figures."""
    hosts = read_hosts(options, FEWEST_NODES)
    profile = _choose_profile(options, hosts)
    if not options.writes and (options.leader or options.variant == "slow"):
        raise BenchError("--leader and --variant slow need --writes")
    if hosts and (options.rate or options.variant == "slow"):
        raise BenchError("--rate and --variant slow are for one machine, not for --hosts")
    if (options.etcd or options.against) and not (hosts and options.writes):
        raise BenchError("--etcd and --against need --hosts and --writes")
    if hosts and options.leader and not options.etcd:
        raise BenchError("with --hosts, --leader needs --etcd")
    waves = _WAVES_IN_WRITES if options.writes else _WAVES
    names = list(_WAVES) if options.variant == "both" else [options.variant]
    runs: dict[str, list] = {name: [] for name in names}
    with _place(profile, options, hosts) as run_once:
        for number, name in itertools.product(range(options.runs), runs):
            progress(f"{name}, run {number + 1} of {options.runs}")
            runs[name].append(_run_pair(run_once, waves[name], number, options))
    results: dict[str, dict] = {name: summarize(figures) for name, figures in runs.items()}
    if not options.rank:
        where = f"at {describe_rate(profile.rate)}"
        where = f"on {max(hosts.machines) + 1} machines" if hosts else where
        columns = _COLUMNS_IN_WRITES if options.writes else _COLUMNS
        _print(profile, where, results, columns | (_TCP_COLUMN if options.against else {}))
    return {"profile": dataclasses.asdict(profile), **results}


def _choose_profile(options: Namespace, hosts: Hosts | None) -> WaveProfile:
    nodes, workers = options.nodes or 40, options.workers or 4
    machines = nodes
    if hosts:
        if options.nodes or options.workers:
            raise BenchError("--nodes and --workers are for one machine, not for --hosts")
        nodes, workers, machines = len(hosts.names), 1, max(hosts.machines) + 1
        if options.writes:  # One in eleven is a newcomer.
            nodes -= etcd.SITES * options.etcd
            machines = nodes = nodes - max(1, nodes // 11)
        if machines < FEWEST_NODES:
            raise BenchError(f"a wave needs {FEWEST_NODES} machines or more, not {machines}")
    racks = min(10, machines // 2)
    rate = 0 if hosts else options.rate or _RATE * (options.scale if options.writes else 1)
    return (wave_across_hosts.HostsProfile if hosts else WaveProfile)(
        nodes,
        rate,
        round(300_000_000 * options.scale),
        options.arguments or 400 * options.scale,
        workers=workers,
        racks=Racks(racks, rate * nodes / racks, labelled=True),
    )


@contextlib.contextmanager
def _place(profile: WaveProfile, options: Namespace, hosts: Hosts | None) -> Iterator[_Measure]:
    if hosts:
        with contextlib.closing(meeting.join(hosts, options.patience)) as joined:
            kind = write_wave_across_hosts if options.writes else wave_across_hosts
            yield partial(kind.measure, joined, profile, options)
    elif options.writes:
        with Network([profile.rate] * write_wave.hosts_for(profile), profile.racks) as network:
            yield partial(write_wave.measure, network, profile, options.node_options)
    else:
        with Network(profile.link_rates, profile.racks) as network:
            yield partial(measure, network, profile, options.node_options)


def _print(profile: WaveProfile, where: str, results: dict[str, dict], columns: dict) -> None:
    print_table(
        f"wave: {profile.nodes} nodes of {profile.workers} workers"
        f" in {profile.rack_count} racks {where},"
        f" {describe_size(profile.index_bytes)} index,"
        f" {profile.arguments_per_task:,.0f} arguments a task",
        [
            {"": f"{name} {kind}"} | {title: result[kind][key] for title, key in columns.items()}
            for name, result in results.items()
            for kind in ("median", "worst")
        ],
    )
    print("\nEvery byte that a surviving task was given was checked.")


def _run_pair(run_once: _Measure, wave: Wave, number: int, options: Namespace) -> dict[str, float]:
    wave = dataclasses.replace(
        wave,
        notice_seconds=wave.notice_seconds * options.pace,
        late_seconds=wave.late_seconds * options.pace,
        takes_catalog=options.leader,
    )
    failed = "calls" if options.writes else "tasks"

    def once(*, calm: bool) -> dict[str, float]:
        figures = run_once(wave, [options.seed, number], calm=calm)
        progress(
            f"  {'calm' if calm else 'wave'}: {figures['wait_seconds']:.2f} s, later reads"
            f" {figures['late_seconds']:.2f} s, {figures[f'failed_{failed}']} {failed} failed"
        )
        return figures

    calm, struck = once(calm=True), once(calm=False)
    ratios = {
        f"{part}_over_calm": struck[f"{part}_seconds"] / calm[f"{part}_seconds"]
        for part in ("wait", "late", "late_put")
        if f"{part}_seconds" in calm
    }
    ratios["wait_added_seconds"] = struck["wait_seconds"] - calm["wait_seconds"]
    figures = struck | ratios | {f"calm_{key}": value for key, value in calm.items()}
    if options.each_run and not options.rank:
        with options.each_run.open("a") as file:
            print(json.dumps(dataclasses.asdict(wave) | figures), file=file)
    return figures
