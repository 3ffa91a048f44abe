"""Open bugs of jobs and detached objects. `pytest --runxfail` shows how each fails."""

import contextlib
import time

import pytest

import plasmid
from faults import TIMEOUT
from plasmid.proxystore import Connector
from support import MIB, cache_on, wait_until

WRONG = (AssertionError, plasmid.Error)


@pytest.mark.soak
@pytest.mark.xfail(reason="journal/bugs/store-get-just-after-a-crash-evicts.md", raises=WRONG)
def test_a_get_just_after_a_crash_evicts_no_last_copy(scratch):
    for _ in range(60):
        with plasmid.LocalCluster(3, store="32MiB", timeout="10m", spill_dir=scratch) as cluster:
            maker, reader, other = map(cluster.connect, range(3))
            refs = maker.put_many([bytes([number]) * MIB for number in range(20)], detached=True)
            cache_on(reader, *refs)
            wanted = other.put(bytes(13 * MIB))
            cluster.nodes[0].kill()
            reader.get(wanted).release()
            assert all(map(reader.contains, refs))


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
