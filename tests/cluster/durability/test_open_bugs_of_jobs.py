"""Open bugs of jobs and detached objects. `pytest --runxfail` shows how each fails."""

import contextlib
import time

import pytest

import plasmid
from faults import TIMEOUT
from support import run, wait_until

WRONG = (AssertionError, plasmid.Error)


@pytest.mark.xfail(reason="journal/bugs/jobs-free-between-two-behind-a-firewall.md", raises=WRONG)
def test_one_of_two_nodes_confirms_no_free_behind_a_firewall(machines):
    names = ["10.99.0.1:7000", "10.99.0.2:7000"]
    options = [machines.peers(*names), f"--timeout={TIMEOUT}s"]
    driver, far = (machines.start(at, f"--listen={names[at]}", *options) for at in (0, 1))
    ref = driver.put(b"GATTACA", job=driver.job("cohort", copies=2))
    rule = "iif eth0 ip protocol tcp reject with tcp reset;"
    wall = f"table ip wall {{ chain in {{ type filter hook input priority 0; {rule} }}; }}"
    with machines.inside(0):
        run("nft", wall, check=True)
    with contextlib.suppress(plasmid.NodeUnreachable):
        far.free(ref)
        assert not driver.contains(ref)


@pytest.mark.xfail(reason="journal/bugs/jobs-free-dies-with-its-recorders.md", raises=WRONG)
def test_a_free_outlasts_the_crash_of_all_that_heard_it(start_testbed):
    testbed = start_testbed(3)
    holder, caller = testbed.connect(0), testbed.connect(1)
    job = caller.job("cohort", copies=1, detached=True)
    (ref,) = caller.scatter([b"GATTACA"], [holder.node], job=job)
    heal = testbed.strike(0, "cut")
    wait_until(lambda: len(caller.nodes()) == 2, "the holder is down")
    caller.free(ref)
    for step in ("kill", "start", "wait_until_ready"):
        for node in testbed.nodes[1:]:
            getattr(node, step)()
    testbed.relays.break_connections()
    heal()
    time.sleep(3 * TIMEOUT)
    assert not holder.contains(ref)
