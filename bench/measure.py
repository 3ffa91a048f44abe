"""Measures all that docs/performance.md shows, and records it in bench/results/one-machine.txt.

It needs root, and an idle machine with 32 cores and 128 GB. `make measure` runs it.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

RESULTS = Path(__file__).resolve().parent / "results"


class Case(NamedTuple):
    """What follows `plasmid bench`, and the path of each figure in the JSON that it prints."""

    command: str
    figures: dict[str, str]


def job(options: str, mode: str = "cold", **variants: str) -> Case:
    """One run of the main job, and the seconds of the variants that follow it."""
    figures = {"s": f"{mode}/median/seconds", "limit": f"{mode}/median/wire_limit_seconds"}
    if not variants:
        figures["cpu"] = f"{mode}/median/cpu_seconds_per_gb"
    figures |= {name: f"{key}/{mode}/median/seconds" for name, key in variants.items()}
    return Case(f"job --profile {options} --mode {mode} --runs 1", figures)


def gather(pattern: str, *sizes: str) -> Case:
    """The time over the wire limit, for objects of each size."""
    figures = {size: f"cases/{i}/median/over_wire_limit" for i, size in enumerate(sizes)}
    return Case(f"gather --pattern {pattern} --sizes {' '.join(sizes)}", figures)


def gather_fault(options: str, **figures: str) -> Case:
    """The arguments of `rack`, read once cleanly and once with a fault."""
    paths = {name: f"cases/1/median/{key}" for name, key in figures.items()}
    return Case(f"gather --pattern arguments {options}", {"s": "cases/0/median/seconds"} | paths)


def dask(cases: str, **programs: str) -> Case:
    """The seconds of each program on plain Dask, and with `+` on Plasmid's workers."""
    figures = {
        name + mark: f"seconds/{title}/{side}/0"
        for name, title in programs.items()
        for mark, side in (("", "plain"), ("+", "plasmid"))
    }
    return Case(f"dask --cases {cases} --runs 1", figures)


def calls(**titles: str) -> Case:
    """The seconds of each call on Ray, and with `+` on Plasmid."""
    figures = {
        name + mark: f"{system}/seconds/{title}"
        for name, title in titles.items()
        for mark, system in (("", "ray"), ("+", "plasmid"))
    }
    options = "--singles 1000 --many 4000 --large 1GB --threads --workers"
    return Case(f"calls {options} --against ray --runs 1", figures)


def mpi(options: str, segment: str) -> Case:
    """A broadcast on Plasmid, on Open MPI as it comes, and on its pipeline with that segment."""
    options = f"rack {options} --against mpi --mpi-segment {segment}"
    return job(options, default="mpi-default", tuned="mpi-pipeline")


CASES = {
    "rack": job("rack"),
    "rack-warm": job("rack", "warm"),
    "wide": job("wide"),
    "swarm": job("swarm"),
    "crumbs": job("crumbs"),
    "racks": job("wide --racks 15"),
    "racks-hidden": job("wide --racks 15 --addresses shuffled"),
    "slow-links": job("wide --nodes 200 --slow-links 0.01"),
    "fast-links": job("rack --nodes 8 --rate 40Gbit --against tcp", tcp="tcp"),
    "rack-encrypted": job("rack --encrypt"),
    "wide-encrypted": job("wide --encrypt"),
    "shared": gather("shared", "10KB", "30KB", "300KB", "20MB"),
    "all-to-all": gather("all-to-all", "10KB", "30KB", "300KB", "20MB"),
    "freeze-relay": job("rack --arguments 0 --fault freeze-relay", faulty="freeze-relay"),
    "cut-rack": job("wide --nodes 120 --scale 0.25 --racks 6 --fault cut-rack", faulty="cut-rack"),
    "cut-holder": gather_fault("--copies 2 --faults cut-holder", faulty="seconds"),
    "kill-holder": gather_fault("--faults kill-holder", error="last_error_seconds"),
    "datasets": Case(
        "datasets", {"s": "cold_seconds", "limit": "wire_limit_seconds", "warm": "warm_seconds"}
    ),
    "incast": Case(
        "incast --cases push-in --inflight 64MiB",
        {"peak": "cases/0/peak_bytes", "budget": "cases/0/budget_bytes"},
    ),
    "scatter": Case(
        "objects --cases scatter",
        {"made": "scatter/scattered_a_second", "freed": "scatter/freed_a_second"},
    ),
    "bystander": Case("waits --cases busy", {"p50": "busy/get_p50_ms", "p99": "busy/get_p99_ms"}),
    "mpi-10g": mpi("--rate 10Gbit", segment="1MiB"),
    "ray-10g": job("rack --arguments 0 --against ray", ray="ray"),
    "dask-10g": dask("broadcast", s="broadcast"),
    "replicate-10g": dask("replicate", s="replicate"),
    "mpi-1g": mpi("--rate 1Gbit --scale 0.1", segment="32KiB"),
    "ray-1g": job("rack --rate 1Gbit --scale 0.1 --arguments 0 --against ray", ray="ray"),
    "dask-1g": dask("broadcast --rate 1Gbit --size 300MB", s="broadcast"),
    "replicate-1g": dask("replicate --rate 1Gbit --size 300MB", s="replicate"),
    "mpi-small": mpi("--scale 0.001", segment="256KiB"),
    "ray-job": job("rack --against ray", ray="ray"),
    "dask-programs": dask(
        "local exchange tiny",
        chain="a chain of a + 1",
        in_place="a chain of a += 1",
        bag="a bag, queried after a pause",
        reduce="reductions of a persisted array",
        stencil="a stencil",
        transpose="x + x.T",
        rechunk="rows to columns",
        tiny="4,096 tiny tasks",
    ),
    "calls": calls(
        put="put, after a pause",
        local="local get, after a pause",
        remote="remote get, after a pause",
        hot_put="put",
        hot_local="local get",
        hot_remote="remote get",
        put_many="put_many",
        get_many="remote get_many",
        release="releasing those views",
        large="put of 1 GB",
    ),
}


def line_of(name: str, output: dict) -> str:
    """A run as the results have it: the name of its case, and then `figure=value` for each."""
    words = [name]
    for figure, path in CASES[name].figures.items():
        value = output
        for key in path.split("/"):
            value = value[int(key)] if isinstance(value, list) else value[key]
        if value is not None:
            words.append(f"{figure}={value:.4g}")
    return " ".join(words)


def describe_machine() -> str:
    """Such as "32 cores (AMD EPYC) and 126 GiB"."""
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**30
    return f"{os.cpu_count()} cores ({model[1] if model else 'unnamed'}) and {memory:.0f} GiB"


def main(arguments: list[str]) -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--commit", required=True, help="the one that is checked out")
    parser.add_argument("--rounds", type=int, default=3, help="each runs every case; default: 3")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES), metavar="CASE")
    parser.add_argument("--output", type=Path, default=RESULTS / "one-machine.txt")
    options = parser.parse_args(arguments)

    failed = []
    with options.output.open("w", buffering=1) as results:
        print(f"commit: {options.commit}\nmachine: {describe_machine()}", file=results)
        for name in options.cases * options.rounds:
            command = [sys.executable, "-m", "plasmid", "bench", *CASES[name].command.split()]
            start = time.monotonic()
            done = subprocess.run([*command, "--json"], stdout=subprocess.PIPE, check=False)
            print(f"{name} took {time.monotonic() - start:.0f} s", flush=True)
            if done.returncode == 0:
                print(line_of(name, json.loads(done.stdout)), file=results)
            else:
                failed.append(name)
    if failed:
        print(f"These failed, and are missing from the results: {' '.join(failed)}")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
