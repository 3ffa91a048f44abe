"""Bugs that a seeded run has shown. A change may shift a seed, so a pass proves no fix."""

import subprocess
import sys

import pytest

from support import ROOT


def simulate(seed):
    command = [ROOT / "build/release/simulate", "--seed", str(seed)]
    ended = subprocess.run(command, capture_output=True, text=True, check=False)
    assert ended.returncode == 0, ended.stdout


@pytest.mark.soak
@pytest.mark.xfail(reason="journal/bugs/transfer-too-slow-for-its-crowd.md")
def test_a_broadcast_from_a_very_slow_source_gives_no_error():
    run_experiment("slow-source", "--timeout", "2", "--seed", "1")


def simulate_kind(kind: str, seeds: int) -> None:
    command = [ROOT / "build/release/simulate", f"--kind={kind}", f"--seeds={seeds}"]
    ended = subprocess.run(
        [*command, "--most-failures=1"], capture_output=True, text=True, check=False
    )
    assert ended.returncode == 0, ended.stdout


@pytest.mark.xfail(reason="journal/bugs/pushes-fail-on-very-long-paths.md", raises=AssertionError)
def test_very_long_paths_give_no_false_or_late_error():
    simulate_kind("far", 400)


@pytest.mark.soak
@pytest.mark.timeout(0)
@pytest.mark.xfail(
    reason="journal/bugs/transfer-starved-node-is-taken-for-dead.md", raises=AssertionError
)
def test_a_node_that_is_short_of_cpu_is_not_taken_for_dead():
    command = [
        ROOT / "build/release/simulate",
        "--kind=busy",
        "--seeds=20000",
        "--most-failures=99",
    ]
    ended = subprocess.run(command, capture_output=True, text=True, check=False)
    assert "[2b no false error]" not in ended.stdout


@pytest.mark.soak
@pytest.mark.timeout(0)
@pytest.mark.xfail(reason="journal/bugs/jobs-rare-seeds-fail.md", raises=AssertionError)
@pytest.mark.parametrize("kind", ["jobs", "dataset-waves"])
def test_jobs_keep_their_promises_in_many_seeds(kind):
    simulate_kind(kind, 10_000)


@pytest.mark.xfail(
    reason="journal/bugs/transfer-thawed-node-works-off-old-dials.md", raises=AssertionError
)
def test_a_get_succeeds_just_after_a_busy_owners_node_has_thawed():
    run_experiment("thawed-node", "--timeout", "2")


@pytest.mark.soak
@pytest.mark.timeout(0)
@pytest.mark.xfail(
    reason="journal/bugs/transfer-starved-node-is-taken-for-dead.md", raises=AssertionError
)
def test_overloaded_nodes_give_no_false_or_late_error():
    simulate_kind("overload", 400)


def test_a_gather_that_fits_outlasts_an_error_of_the_disk():
    simulate(295719)


def test_a_stream_hears_in_time_of_a_free_before_its_owners_death():
    simulate(567653)


@pytest.mark.soak
@pytest.mark.xfail(reason="journal/bugs/pushes-delayed-offer-restarts-the-timeout.md")
def test_a_push_whose_offer_was_delayed_fails_in_time():
    command = [ROOT / "build/release/simulate", "--kind", "timed-pushes", "--seeds", "100000"]
    subprocess.run(command, check=True)


@pytest.mark.soak
@pytest.mark.timeout(0)
@pytest.mark.xfail(reason="journal/bugs/pushes-stripes-skew-shares.md", raises=AssertionError)
def test_destinations_get_equal_shares_though_they_have_stripes():
    simulate_kind("unfair-tcp", 15_000)


def run_experiment(name: str, *options: str) -> None:
    command = [ROOT / "build/release/simulate", "--experiment", name, *options]
    ended = subprocess.run(command, capture_output=True, text=True, check=False)
    assert ended.returncode == 0, ended.stdout


def test_idle_things_cost_a_round_no_instructions():
    run_experiment("idle-things")


@pytest.mark.parametrize("wave", ["silent-wave", "wave-with-notice"])
def test_a_wave_during_writes_fails_no_call_and_adds_little(wave):
    run_experiment(wave, "--nodes", "66")


def test_a_cut_from_one_of_many_holders_is_noticed_in_time():
    run_experiment("cut-from-a-holder")


def run_disabled_unit_test(name: str) -> None:
    flags = ["--gtest_also_run_disabled_tests", f"--gtest_filter={name}"]
    command = [ROOT / "build/release/tests/unit_tests", *flags]
    ended = subprocess.run(command, capture_output=True, text=True, check=False)
    assert ended.returncode == 0, ended.stdout


@pytest.mark.xfail(
    reason="journal/bugs/pushes-behind-thousands-miss-a-loss.md", raises=AssertionError
)
def test_a_push_behind_thousands_of_others_hears_of_a_loss():
    run_disabled_unit_test("FarDown.DISABLED_APushBehindThousandsOfOthersHearsOfALoss")


@pytest.mark.xfail(reason="journal/bugs/transfer-late-after-overlapping-faults.md")
def test_an_answer_that_was_held_up_extends_no_deadline():
    run_disabled_unit_test("Detection.DISABLED_AnAnswerThatWasHeldUpExtendsNoDeadline")


@pytest.mark.soak
@pytest.mark.xfail(reason="journal/bugs/transfer-short-cut-on-a-slow-full-link.md")
def test_a_short_cut_on_a_slow_and_full_link_gives_no_error():
    check = [sys.executable, ROOT / "tests/promises/check.py"]
    subprocess.run([*check, "--profile", "slow", "--seed", "2830"], check=True)


def test_an_overloaded_node_notices_a_partial_cut_in_time():
    run_experiment("cut-under-load")


@pytest.mark.xfail(
    reason="journal/bugs/transfer-overload-hides-a-partial-cut.md", raises=AssertionError
)
def test_an_overloaded_node_notices_a_partial_cut_within_a_short_timeout():
    run_experiment("cut-under-load", "--timeout", "2")


def test_a_gather_of_a_freed_and_a_cut_off_object_fails_in_time():
    simulate(502664)


def test_destinations_get_equal_shares_of_a_fast_link():
    simulate(530396)


def test_a_get_under_overlapping_faults_fails_in_time():
    simulate(2000007370)
