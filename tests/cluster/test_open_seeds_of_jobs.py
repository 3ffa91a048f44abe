"""Bugs that the checks of jobs have shown. A change may shift a seed, so a pass proves no fix."""

import subprocess
import sys

import pytest

from support import ROOT


def simulate(kind: str, seeds: int) -> None:
    command = [ROOT / "build/release/simulate", "--kind", kind, "--seeds", str(seeds)]
    subprocess.run(command, check=True)


def check_promises(profiles: str, seed: int) -> None:
    check = [sys.executable, ROOT / "tests/promises/check.py"]
    subprocess.run([*check, "--profile", profiles, "--seed", str(seed)], check=True)


@pytest.mark.soak
def test_a_get_of_a_jobs_lost_object_fails_in_time():
    simulate("jobs", 3000)


def test_a_get_just_after_a_heal_finds_a_jobs_moved_object():
    subprocess.run([ROOT / "build/release/simulate", "--seed", "18000004007"], check=True)


@pytest.mark.soak
def test_a_freed_object_is_not_called_lost_while_its_steward_is_choked():
    check_promises("choked", 5303)


@pytest.mark.soak
def test_drains_of_most_nodes_end_in_time():
    check_promises("drains,churn", 5303)


@pytest.mark.xfail(reason="journal/bugs/owners-many-drains-outlast-their-patience.md", run=False)
def test_drains_of_all_nodes_but_one_end_in_time():
    check_promises("drains", 5503)


@pytest.mark.xfail(reason="journal/bugs/jobs-heir-demotes-a-home.md", run=False)
def test_a_healthy_home_keeps_its_primary_under_an_heir():
    check_promises("churn", 5508)


@pytest.mark.xfail(reason="journal/bugs/jobs-cut-off-home-drops-its-copy.md", run=False)
def test_a_home_that_is_cut_off_during_a_scatter_keeps_its_copy():
    check_promises("jobs", 5508)
