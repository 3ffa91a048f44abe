"""Open bugs of jobs and detached objects. `pytest --runxfail` shows how each fails."""

import time

import pytest

import plasmid
from faults import TIMEOUT
from support import wait_until

WRONG = (AssertionError, plasmid.Error)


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
