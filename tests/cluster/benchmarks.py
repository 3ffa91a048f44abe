"""Runs `plasmid bench` for the tests of the benchmarks."""

import json
import subprocess
import sys

import pytest

from plasmid_bench.network import can_make_namespaces

BENCH = [sys.executable, "-m", "plasmid", "bench"]
SMALL_JOB = "job --nodes 7 --scale 0.02"

needs_root = pytest.mark.skipif(not can_make_namespaces(), reason="capped links need root")


def bench(arguments: str) -> dict:
    """The figures of a run that succeeds."""
    return json.loads(subprocess.check_output([*BENCH, *arguments.split(), "--json"]))


def refusal(arguments: str) -> str:
    """What a run that fails says."""
    done = subprocess.run([*BENCH, *arguments.split()], capture_output=True, text=True)
    assert done.returncode != 0
    assert "Traceback" not in done.stderr
    return done.stderr
