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


@pytest.mark.soak
def test_drains_of_all_nodes_but_one_end_in_time():
    check_promises("drains", 5503)


@pytest.mark.soak
def test_a_healthy_home_keeps_its_primary_under_an_heir():
    check_promises("churn", 5508)


@pytest.mark.soak
@pytest.mark.parametrize("seed", [5508, 5511])
def test_a_home_that_is_cut_off_during_a_scatter_keeps_its_copy(seed):
    check_promises("jobs", seed)


@pytest.mark.parametrize("seed", ["18000000009", "18000000158"])
def test_a_scatters_ref_names_no_home_that_was_cut_off_before_it_had_the_object(seed):
    subprocess.run([ROOT / "build/release/simulate", "--seed", seed], check=True)


def test_a_node_that_cannot_join_does_not_say_that_a_job_has_ended():
    subprocess.run([ROOT / "build/release/simulate", "--seed", "17000002863"], check=True)
