"""Measures what docs/performance.md shows, or one series of it, and records it in bench/results.

It needs root, and an idle machine with 32 cores and 128 GB. `make measure` runs it.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, NamedTuple

from plasmid_bench.network import Loopback

ROOT = Path(__file__).resolve().parent.parent
RESULTS = ROOT / "bench/results"
SEED = 4417  # Nothing was tuned on it. Take a new one for each version.
PATIENCE_SECONDS = 300
DEFAULTS = "--encrypt --in-job 2"  # Version 2.1 must be told.
CLEAR = "--no-encrypt --no-job"
BROADCAST = "rack --rate 1Gbit --scale 0.1 --arguments 0"


class Case(NamedTuple):
    """A command, and the path of each figure in its JSON."""

    command: str  # A script and its arguments, or what follows `plasmid bench`.
    figures: dict[str, str]


def job(options: str, mode: str = "cold", settings: str = DEFAULTS) -> Case:
    """One run of the main job."""
    keys = {"s": "seconds", "limit": "wire_limit_seconds", "cpu": "cpu_seconds_per_gb"}
    keys |= {"p50": "wait_p50_seconds", "p99": "wait_p99_seconds", "gb": "peak_memory_gb"}
    figures = {name: f"{mode}/median/{key}" for name, key in keys.items()}
    return Case(f"job --profile {options} {settings} --mode {mode} --runs 1 --seed {SEED}", figures)


def job_as_shuffle(options: str, mode: str) -> Case:
    """The main job's arguments pass through a shuffle, with no refs to carry."""
    command, figures = job(f"{options} --shuffle only", mode)
    return Case(command, {name: f"shuffle/{path}" for name, path in figures.items()})


def job_on_peer(options: str, **variants: str) -> Case:
    """The seconds of each variant that `--against` adds to a run of the main job."""
    figures = {name: f"{key}/cold/median/seconds" for name, key in variants.items()}
    return Case(job(options).command, figures)


def wave(variant: str) -> Case:
    """A calm run, and then a wave during the scatters."""
    keys = {"s": "wait_seconds", "calm": "calm_wait_seconds", "failed": "failed_calls"}
    keys |= {"scatter": "slowest_scatter_seconds", "unread": "unread_objects"}
    figures = {name: f"{variant}/median/{key}" for name, key in keys.items()}
    return Case(f"wave --writes --variant {variant} --runs 1 --seed {SEED}", figures)


def shuffle(**systems: str) -> Case:
    figures = {name: f"{system}/median/seconds" for name, system in systems.items()}
    return Case(f"shuffle --systems {' '.join(systems.values())} --runs 1", figures)


def pair(options: str) -> Case:
    command = f"links --cases pair {options} --no-iperf --runs 1"
    return Case(command, {"gbit": "cases/pair/0/gbit_s"})


def small_objects(*calls: str) -> Case:
    """Thousands of objects of 1 KB a second, for each call."""
    figures = {call: f"runs/{call}, 1KB: thousands a second/0" for call in calls}
    return Case(f"node --cases {' '.join(calls)} --kinds 1KB --encrypt --runs 1", figures)


def dask(case: str) -> Case:
    options = "--rate 1Gbit --size 300MB --runs 1"
    return Case(f"dask --cases {case} {options}", {"s": f"seconds/{case}/plain/0"})


def peer(options: str, *figures: str) -> Case:
    return Case(f"bench/peers.py {options}", {name: name for name in figures})


BEFORE = {
    "dense": job("dense"),
    "dense-warm": job("dense", "warm"),
    "crumbs": job("crumbs"),
    "cohort": job("cohort"),
}
RELEASE = BEFORE | {
    "silent": wave("silent"),
    "notice": wave("notice"),
    "rack": job("rack"),
    "wide": job("wide"),
    "swarm": job("swarm"),
    "dense-clear": job("dense", "cold", CLEAR),
    "dense-warm-clear": job("dense", "warm", CLEAR),
    "rack-clear": job("rack", "cold", CLEAR),
    "dense-shuffle": job_as_shuffle("dense", "warm"),
    "crumbs-shuffle": job_as_shuffle("crumbs", "cold"),
    "shuffle": shuffle(s="plasmid", dask="dask-plasmid"),
    "broadcast": job(BROADCAST, "cold", "--encrypt --no-job"),
    "pair": pair("--encrypt"),
    "pair-clear": pair("--no-encrypt"),
    "small": small_objects("remote_get_many", "scatter", "remote_get"),
}
PEERS = {
    "ray": job_on_peer("dense --against ray", s="ray"),
    "shuffle": shuffle(ray="ray-default", dask="dask"),
    "mpi": job_on_peer(
        f"{BROADCAST} --against mpi --mpi-segment 32KiB", s="mpi-default", tuned="mpi-pipeline"
    ),
    "dask": dask("broadcast"),
    "replicate": dask("replicate"),
    "ucx": peer("ucx --threads 14", "gbit"),
    "mooncake": peer("mooncake --threads 16", "gbit"),
    "valkey": peer("valkey", "mset", "mget", "get"),
}
SERIES = {"before": BEFORE, "release": RELEASE, "peers": PEERS}


def output_of(case: Case, checkout: Path | None) -> Any:
    """Runs a case here, or by the benchmark of another checkout."""
    words = case.command.split()

    def run(*arguments: str | Path) -> str:
        python = checkout / ".venv/bin/python" if checkout else sys.executable
        with Loopback() as network, network.inside(0):  # As root, nothing can leave the machine.
            return subprocess.check_output(
                [python, *arguments], text=True, timeout=PATIENCE_SECONDS
            )

    if words[0].endswith(".py"):
        return json.loads(run(ROOT / words[0], *words[1:]))
    with tempfile.NamedTemporaryFile() as file:
        run("-m", "plasmid", "bench", *words, "--json", file.name)
        return json.load(file)


def figures_in(output: Any, case: Case) -> list[str]:
    """A `figure=value` for each figure that applies."""
    words = []
    for figure, path in case.figures.items():
        value = output
        for key in path.split("/"):
            value = value[int(key)] if isinstance(value, list) else value[key]
        if value is not None:
            words.append(f"{figure}={value:.4g}")
    return words


def describe_machine() -> str:
    """Such as "32 cores (AMD EPYC, family 25) and 126 GiB"."""
    facts = dict(re.findall(r"(.*?)\s*: (.*)", Path("/proc/cpuinfo").read_text()))
    model = f"{facts.get('model name', 'unnamed')}, family {facts.get('cpu family', 'unknown')}"
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**30
    return f"{len(os.sched_getaffinity(0))} cores ({model}) and {memory:.0f} GiB"


def stolen_seconds() -> float:
    """How long this virtual machine's cores have waited for their host's, in all."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def record(series: str, names: list[str], commit: str, build: Path | None, path: Path) -> list[str]:
    """Adds a run of each of these cases to the file. Returns those that failed."""
    failed = []
    with path.open("a", buffering=1) as results:
        print(f"commit: {commit}\nmachine: {describe_machine()}", file=results)
        for name in names:
            case, start, stolen = SERIES[series][name], time.monotonic(), stolen_seconds()
            try:
                print(name, *figures_in(output_of(case, build), case), file=results)
            except subprocess.SubprocessError:
                failed.append(name)
            took, stolen = time.monotonic() - start, stolen_seconds() - stolen
            print(f"{name} took {took:.0f} s, with {stolen:.0f} s of CPU steal time", flush=True)
    return failed


def record_all(commit: str, rounds: int, release: Path | None) -> list[str]:
    """Each round goes through all series, so those that are compared alternate."""
    sources: dict[str, tuple[str, Path | None]] = dict.fromkeys(SERIES, (commit, None))
    del sources["before"]
    if release:
        its = subprocess.check_output(["git", "-C", release, "describe", "--always"], text=True)
        sources = {"before": (its.strip(), release)} | sources
    for series in sources:
        (RESULTS / f"{series}.txt").write_text("")
    return [
        f"{series}/{name}"
        for series, source in [*sources.items()] * rounds
        for name in record(series, [*SERIES[series]], *source, RESULTS / f"{series}.txt")
    ]


def main(arguments: list[str]) -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("series", choices=["all", *SERIES])
    parser.add_argument("--commit", required=True, help="the one that is measured")
    parser.add_argument("--build", type=Path, metavar="DIR", help="the checkout for `before`")
    parser.add_argument("--rounds", type=int, default=3, help="each runs every case; default: 3")
    parser.add_argument("--cases", nargs="+", metavar="CASE", help="default: all of the series")
    parser.add_argument("--output", type=Path, help="default: bench/results/SERIES.txt")
    parser.add_argument("--append", action="store_true", help="keep the runs that it has")
    options = parser.parse_args(arguments)
    if options.series == "all":
        if options.cases or options.output or options.append:
            parser.error("--cases, --output and --append are for one series")
        failed = record_all(options.commit, options.rounds, options.build)
    else:
        cases = SERIES[options.series]
        if unknown := {*(options.cases or [])} - {*cases}:
            parser.error(f"{' '.join(sorted(unknown))} is not among {' '.join(cases)}")
        if options.series == "before" and not options.build:
            parser.error("the last release needs --build")
        path = options.output or RESULTS / f"{options.series}.txt"
        if not options.append:
            path.write_text("")
        names = list(options.cases or cases) * options.rounds
        failed = record(options.series, names, options.commit, options.build, path)
    if failed:
        print(f"These failed, and are missing from the results: {' '.join(failed)}")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
