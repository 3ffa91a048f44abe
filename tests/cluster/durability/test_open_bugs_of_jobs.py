"""Open bugs of jobs and detached objects. `pytest --runxfail` shows how each fails."""

import contextlib
import time

import pytest

import plasmid
from faults import TIMEOUT
from plasmid.proxystore import Connector
from support import wait_until

WRONG = (AssertionError, plasmid.Error)


@pytest.mark.xfail(reason="journal/bugs/proxystore-nodes-cut-off-together.md", raises=WRONG)
def test_nodes_that_are_cut_off_together_serve_no_evicted_object(start_testbed, tmp_path):
    testbed = start_testbed(5)
    store = testbed.connect(4)
    wait_until(lambda: len(store.nodes()) == 5, "all have joined")
    testbed.settle()
    maker, reader = (Connector(testbed.nodes[at].socket, directory=tmp_path) for at in (0, 4))
    with maker, reader:
        reader.get(key := maker.put(b"GATTACA"))
        for index in (3, 4):
            testbed.separate(index, [0, 1, 2])
        maker.evict(key)
        time.sleep(2 * TIMEOUT)
        with contextlib.suppress(plasmid.NodeUnreachable):
            assert reader.get(key) is None


@pytest.mark.xfail(reason="journal/bugs/jobs-lists-raise-for-a-drained-node.md", raises=WRONG)
def test_a_node_that_was_drained_and_then_killed_fails_no_list(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    driver, leaving = cluster.connect(0), cluster.connect(1)
    job = driver.job("cohort", copies=1)
    ref = leaving.put(b"GATTACA", job=job)
    leaving.drain()
    cluster.nodes[1].kill()
    time.sleep(2 * TIMEOUT)
    assert driver.refs(job) == [ref]
