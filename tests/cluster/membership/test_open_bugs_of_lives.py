"""Open bugs in the record of members' lives. `pytest --runxfail` shows how each fails."""

import os
import time

import pytest

import plasmid
from faults import TIMEOUT
from support import frozen, wait_until


@pytest.mark.xfail(
    reason="journal/bugs/members-thawed-node-brings-back-an-old-life.md",
    raises=plasmid.NodeUnreachable,
)
def test_a_member_that_has_rebooted_and_left_stays_gone(start_cluster):
    cluster = start_cluster(4, timeout=TIMEOUT)
    store, paused, leaver = cluster.connect(0), cluster.nodes[2], cluster.nodes[3]
    job = store.job("cohort", copies=1)
    assert store.refs(job) == []
    with frozen(paused):
        wait_until(lambda: paused.name not in store.nodes(), "it is down")
        time.sleep(2 * TIMEOUT)  # Its connections are given up, with the news that they hold.
        leaver.kill()
        os.unlink(f"{leaver.socket}.lives")
        leaver.restart()
        time.sleep(TIMEOUT)
        leaver.process.terminate()
        leaver.process.wait()
    time.sleep(4 * TIMEOUT)
    assert store.refs(job) == []
