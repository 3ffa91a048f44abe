"""The main job while a tenth of the machines vanish, with and without notice."""

import dataclasses
import itertools
from argparse import Namespace
from collections.abc import Callable

from plasmid_bench import options as parse
from plasmid_bench.job.wave import Wave, WaveProfile, measure
from plasmid_bench.job.workload import FEWEST_NODES
from plasmid_bench.network import Network
from plasmid_bench.racks import Racks
from plasmid_bench.report import describe_size, print_table, progress, summarize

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
    add("--nodes", type=parse.at_least(FEWEST_NODES), default=40, help="default: 40")
    add("--workers", type=parse.at_least(1), default=4, help="on each node; default: 4")
    add("--scale", type=parse.factor, default=1.0, help="multiplies index and arguments a task")
    add("--pace", type=parse.factor, default=1.0, help="multiplies the notice and the later time")


def run(options: Namespace) -> dict[str, object]:
    """Runs each wave in turn with a calm run, prints the table and returns the figures."""
    racks = min(10, options.nodes // 2)
    profile = WaveProfile(
        options.nodes,
        _RATE,
        round(300_000_000 * options.scale),
        400 * options.scale,
        workers=options.workers,
        racks=Racks(racks, _RATE * options.nodes / racks, labelled=True),
    )
    runs: dict[str, list] = {name: [] for name in _WAVES if options.variant in (name, "both")}
    with Network(profile.link_rates, profile.racks) as network:
        for number, name in itertools.product(range(options.runs), runs):
            progress(f"{name}, run {number + 1} of {options.runs}")
            runs[name].append(_run_pair(network, profile, _WAVES[name], number, options))
    results: dict[str, dict] = {name: summarize(figures) for name, figures in runs.items()}
    print_table(
        f"wave: {profile.nodes} nodes of {profile.workers} workers in {racks} racks at 1 Gbit/s,"
        f" {describe_size(profile.index_bytes)} index,"
        f" {profile.arguments_per_task:,.0f} arguments a task",
        [
            {"": f"{name} {kind}"} | {title: result[kind][key] for title, key in _COLUMNS.items()}
            for name, result in results.items()
            for kind in ("median", "worst")
        ],
    )
    print("\nEvery byte that a surviving task was given was checked.")
    return {"profile": dataclasses.asdict(profile), **results}


def _run_pair(
    network: Network, profile: WaveProfile, wave: Wave, number: int, options: Namespace
) -> dict[str, float]:
    wave = Wave(wave.copies, wave.notice_seconds * options.pace, wave.late_seconds * options.pace)

    def once(*, calm: bool) -> dict[str, float]:
        seed = [options.seed, number]
        figures = measure(network, profile, wave, seed, options.node_options, calm=calm)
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
