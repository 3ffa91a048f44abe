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
SEED = 9203  # Nothing was tuned on it. Take a new one for each version.
PATIENCE_SECONDS = 400
# As every version spells them.
PLAIN = "--encrypt=false --no-job"
DEFAULT = "--encrypt --in-job 2"


class Case(NamedTuple):
    """A command, and the path of each figure in its JSON."""

    command: str  # A script and its arguments, or what follows `plasmid bench`.
    figures: dict[str, str]


def job(options: str, mode: str = "cold", settings: str = PLAIN) -> Case:
    """One run of the main job."""
    keys = {"s": "seconds", "limit": "wire_limit_seconds", "cpu": "cpu_seconds_per_gb"}
    figures = {name: f"{mode}/median/{key}" for name, key in keys.items()}
    return Case(f"job --profile {options} {settings} --mode {mode} --runs 1 --seed {SEED}", figures)


def job_on_peer(options: str, **variants: str) -> Case:
    """The seconds of each variant that `--against` adds to a run of the main job."""
    figures = {name: f"{key}/cold/median/seconds" for name, key in variants.items()}
    return Case(job(options).command, figures)


def encrypted(case: Case) -> Case:
    return Case(f"{case.command} --encrypt", case.figures)


def writes(variant: str, options: str = "") -> Case:
    """A calm run, and then a wave during the scatters."""
    keys = {"s": "wait_seconds", "calm": "calm_wait_seconds", "failed": "failed_calls"}
    keys |= {"scatter": "slowest_scatter_seconds", "calm-scatter": "calm_slowest_scatter_seconds"}
    figures = {name: f"{variant}/median/{key}" for name, key in keys.items()}
    return Case(f"wave --writes --variant {variant} {options} --runs 1 --seed {SEED}", figures)


def wave(variant: str) -> Case:
    keys = {
        "s": "wait_seconds",
        "calm": "calm_wait_seconds",
        "late": "late_over_calm",
        "tasks": "surviving_tasks",
        "failed": "failed_tasks",
    }
    figures = {name: f"{variant}/median/{key}" for name, key in keys.items()}
    return Case(f"wave --variant {variant} --runs 1 --seed {SEED}", figures)


def links(case: str, options: str = "") -> Case:
    figures = {"gbit": f"cases/{case}/0/gbit_s", "over": f"cases/{case}/0/over_wire_limit"}
    return Case(f"links --cases {case} {options} --no-iperf --runs 1", figures)


def node(options: str, **titles: str) -> Case:
    figures = {name: f"runs/{title}/0" for name, title in titles.items()}
    return Case(f"node --cases {options} --runs 1", figures)


def small_objects(call: str, *kinds: str) -> Case:
    """Thousands of objects a second, of each kind."""
    titles = {kind: f"{call}, {kind}: thousands a second" for kind in kinds}
    return node(f"{call} --kinds {' '.join(kinds)}", **titles)


def dask(case: str, side: str) -> Case:
    options = "--rate 1Gbit --size 300MB --runs 1"
    return Case(f"dask --cases {case} {options}", {"s": f"seconds/{case}/{side}/0"})


def peer(options: str, *figures: str) -> Case:
    return Case(f"bench/peers.py {options}", {name: name for name in figures})


BROADCAST = "rack --rate 1Gbit --scale 0.1 --arguments 0"


def jobs(settings: str, *names: str) -> dict[str, Case]:
    """Each name is a profile's, and may end in "-warm"."""
    parts = {name: name.partition("-") for name in names}
    return {name: job(of, mode or "cold", settings) for name, (of, _, mode) in parts.items()}


HEADLINE = ("dense", "dense-warm")
OTHER_PROFILES = ("rack", "rack-warm", "wide", "swarm", "crumbs", "cohort")

CURRENT = jobs(PLAIN, *HEADLINE, *OTHER_PROFILES) | {
    "pair": links("pair"),
    "pair-tls": encrypted(links("pair")),
    "resident": node("resident", cpu="CPU of all over that of one", ms="get by 32, ms"),
    "seal": node("seal", ms="roomy store: seal, ms", put="roomy store: put, ms"),
    "gather": small_objects("remote_get_many", "1KB", "mix"),
    "scatter": small_objects("scatter", "1KB", "mix"),
    "local-get": small_objects("local_get", "1KB"),
    "remote-get": small_objects("remote_get", "1KB"),
    "popular": Case("waits --cases popular --rate 200Mbit --nodes 60", {"s": "popular/seconds"}),
    "racks": job("wide --racks 15"),
    "pair-25g": links("pair", "--rate 25Gbit --connection-rate 5Gbit"),
    "three-100g": links("broadcast", "--peers 3 --rate 100Gbit"),
    "broadcast": job(BROADCAST),
    "pipeline": Case("examples/pipeline.py", {"s": "seconds"}),
    # The cores limit these peers, so they must be measured on the same machine as Plasmid.
    "ray-pipeline": Case("examples/pipeline.py --ray-alone", {"s": "seconds"}),
    "ucx": peer("ucx --threads 14", "gbit"),
    "mooncake": peer("mooncake --threads 16", "gbit"),
    "valkey": peer("valkey", "mset", "mget", "get"),
}
DEFAULTS = jobs(DEFAULT, *HEADLINE) | {
    "pair": links("pair"),
    "pair-encrypted": encrypted(links("pair")),
    "ucx": peer("ucx --threads 5", "gbit"),  # Ten processes: about the pair's cores.
}
PROFILES = jobs(DEFAULT, *OTHER_PROFILES) | {"racks": job("wide --racks 15", "cold", DEFAULT)}
WAVE = {
    "silent": wave("silent"),
    "silent-tls": encrypted(wave("silent")),
    "notice": wave("notice"),
    "notice-tls": encrypted(wave("notice")),
}
THIN = "--workers 1 --arguments 64 --pace 0.7"
WRITES = {
    "silent": writes("silent"),
    "notice": writes("notice"),
    "leader": writes("silent", "--leader"),
    "silent-600": writes("silent", f"--nodes 600 --scale 0.05 {THIN} --leader"),
    "silent-1000": writes("silent", f"--nodes 1000 --scale 0.04 {THIN}"),
    "notice-1000": writes("notice", f"--nodes 1000 --scale 0.04 {THIN}"),
}
PEERS = {
    "ray": job_on_peer("dense --against ray", s="ray"),
    "mpi": job_on_peer(
        f"{BROADCAST} --against mpi --mpi-segment 32KiB", s="mpi-default", tuned="mpi-pipeline"
    ),
    "dask": dask("broadcast", "plain"),
    "replicate": dask("replicate", "plain"),
}
SERIES = {
    "defaults": DEFAULTS,
    "before": jobs(DEFAULT, *HEADLINE),
    "profiles": PROFILES,
    "current": CURRENT,
    "wave": WAVE,
    "writes": WRITES,
    "peers": PEERS,
}


def output_of(case: Case, checkout: Path | None) -> Any:
    """Runs a case, on the build in another checkout if one is given."""
    words = case.command.split() + ([f"--build={checkout}"] if checkout else [])

    def run(*arguments: str | Path) -> str:
        with Loopback() as network, network.inside(0):  # As root, nothing can leave the machine.
            return subprocess.check_output(
                [sys.executable, *arguments], text=True, timeout=PATIENCE_SECONDS
            )

    if words[0].endswith(".py"):
        said = run(ROOT / words[0], *words[1:])
        example = re.search(r"are right, after ([\d.]+) s", said)
        return {"seconds": float(example[1])} if example else json.loads(said)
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
