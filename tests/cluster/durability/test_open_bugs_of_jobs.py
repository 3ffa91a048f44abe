"""Open bugs of jobs and detached objects. `pytest --runxfail` shows how each fails."""

import contextlib
import time

import pytest

import plasmid
from faults import TIMEOUT
from plasmid import datasets
from plasmid.proxystore import Connector
from support import (
    MIB,
    PROGRAM,
    flip_bit,
    frozen,
    random_bytes,
    run,
    total_of,
    wait_until,
)

# With a short timeout, a stalled machine may also fail a call of the set-up.
WRONG = (AssertionError, plasmid.Error)


@pytest.mark.xfail(reason="journal/bugs/jobs-lists-omit-a-silent-node.md", raises=WRONG)
def test_refs_leaves_out_no_object_of_a_paused_node(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    store = cluster.connect(0)
    job = store.job("cohort", copies=1)
    ref = cluster.connect(2).put(b"GATTACA", job=job)
    with frozen(cluster.nodes[2]), contextlib.suppress(plasmid.NodeUnreachable):
        assert store.refs(job) == [ref]


@pytest.mark.xfail(reason="journal/bugs/jobs-lists-omit-a-silent-node.md", raises=WRONG)
def test_ls_leaves_out_no_dataset_of_a_paused_node(start_cluster, scratch):
    cluster = start_cluster(3, timeout=TIMEOUT)
    (path := scratch / "calls").write_bytes(b"GATTACA")
    name = datasets.put(cluster.connect(2), path, copies=1)
    with frozen(cluster.nodes[2]), contextlib.suppress(plasmid.NodeUnreachable):
        assert [each["name"] for each in datasets.ls(cluster.connect(0))] == [name]


@pytest.mark.xfail(reason="journal/bugs/proxystore-cut-off-node-misses-an-evict.md", raises=WRONG)
def test_a_node_that_is_cut_off_serves_no_evicted_object(start_testbed, tmp_path):
    testbed = start_testbed(3)
    maker, reader = (Connector(testbed.nodes[at].socket, directory=tmp_path) for at in (0, 2))
    with maker, reader:
        reader.get(key := maker.put(b"GATTACA"))
        testbed.strike(2, "cut")
        maker.evict(key)
        time.sleep(2 * TIMEOUT)
        with contextlib.suppress(plasmid.Error):
            assert reader.get(key) is None


@pytest.mark.xfail(reason="journal/bugs/jobs-damaged-home-is-called-unreachable.md", raises=WRONG)
def test_a_scatter_does_not_call_a_home_with_a_damaged_copy_unreachable(start_testbed, background):
    testbed = start_testbed(5)
    driver, home, *others = map(testbed.connect, range(5))
    wait_until(lambda: len(driver.nodes()) == 5, "all have joined")
    data, job = random_bytes(12 * MIB), driver.job("cohort", copies=3)
    driver.drain(force=True)  # So that the further copies go to other nodes.
    for sender in range(1, 5):
        testbed.slow_down(sender)
    scatter = background(driver.scatter, [data], [home.node], job=job)
    takers = wait_until(lambda: [s for s in others if s.stats()["received_bytes"]], "copying began")
    testbed.wires[1][others.index(takers[0]) + 2].bytes_a_second = None
    wait_until(lambda: takers[0].stats()["store_primary_bytes"], "there is a second copy")
    rest = [store for store in others if store is not takers[0]]
    wait_until(lambda: total_of("received_bytes", rest), "the third is under way")
    time.sleep(0.2 * TIMEOUT)
    flip_bit(testbed.nodes[1], data, len(data) - 1)
    with contextlib.suppress(plasmid.ObjectCorrupt):
        scatter.result()


@pytest.mark.xfail(reason="journal/bugs/commands-end-needs-a-whole-list.md", raises=WRONG)
def test_the_command_ends_a_job_by_its_label_though_the_list_is_incomplete(start_testbed):
    testbed = start_testbed(4)
    driver = testbed.connect(0)
    wait_until(lambda: len(driver.nodes()) == 4, "all have joined")
    driver.job("cohort", detached=True)
    testbed.separate(0, [3])
    ended = run(PROGRAM, "jobs", "--socket", testbed.nodes[0].socket, "--end", "cohort")
    assert ended.returncode == 0, ended.stderr
