"""A node whose last word is lost must not leave its objects on others once it has restarted."""

import contextlib
import signal
import time

import pytest

import plasmid
from support import wait_until, wait_until_empty

SEED = "10.99.0.1:7000"


@pytest.mark.xfail(
    reason="journal/bugs/members-own-seed-restarts-in-a-cut.md", raises=AssertionError
)
def test_a_node_that_is_its_only_seed_and_restarts_in_a_cut_lists_no_jobs_wrongly(machines):
    options = ["--timeout=2s", f"--join={SEED}"]
    member = machines.start(1, "--listen=10.99.0.2:7000", *options)
    machines.start(0, f"--listen={SEED}", *options)
    wait_until(lambda: SEED in member.nodes(), "it has joined")
    job = member.job("cohort", copies=1)
    machines.ip(1, "link set eth0 down")
    seed = machines.restart(0, f"--listen={SEED}", *options)
    with contextlib.suppress(plasmid.NodeUnreachable):
        assert seed.jobs() == [job]


@pytest.mark.parametrize("ended_by", [signal.SIGKILL, signal.SIGINT])
def test_a_life_that_ends_early_in_a_cut_is_buried_by_the_next(machines, ended_by):
    seed = machines.start(0, f"--listen={SEED}", "--timeout=2s")
    options = ["--listen=10.99.0.2:7000", "--timeout=2s", f"--join={SEED}"]
    first = machines.start(1, *options)
    wait_until(lambda: SEED in first.nodes() and first.node in seed.nodes(), "it has joined")
    first.scatter([b"GATTACA"], [SEED])
    machines.ip(1, "link set eth0 down")
    machines.process.send_signal(ended_by)
    machines.process.wait()
    time.sleep(6)  # Until TCP has given up on its last word.
    machines.restart(1, *options)
    machines.ip(1, "link set eth0 up")
    wait_until_empty(seed)
