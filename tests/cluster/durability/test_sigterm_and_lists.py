"""A node that leaves with notice leaves no doubt about what it has saved."""

import contextlib
import signal
import threading
import time

import pytest

import plasmid
from listings import when_whole
from support import PATIENCE_SECONDS, wait_until


@pytest.mark.parametrize("writer", ["puts", "drafts"])
def test_a_worker_that_keeps_writing_leaves_no_doubt(start_cluster, background, writer):
    cluster = start_cluster(3, drain_time=6)
    driver, node = cluster.connect(0), cluster.nodes[2]
    job, task, saved = driver.job("cohort", copies=1), cluster.connect(2), []
    has_ended = threading.Event()

    def put_until_refused():
        with contextlib.suppress(plasmid.NodeUnreachable):
            while not has_ended.wait(0.001):
                saved.append(task.put(b"GATTACA", job=job))

    saved.append(task.put(b"GATTACA", job=job))
    held = task.get(saved[0])
    draft = task.create(7, job=job) if writer == "drafts" else None
    writing = [background(put_until_refused) for _ in range(4 * (writer == "puts"))]
    node.process.send_signal(signal.SIGTERM)
    node.process.wait(PATIENCE_SECONDS)
    has_ended.set()
    for each in writing:
        each.result()
    node.restart()
    assert set(when_whole(driver.refs, job)) >= set(saved)
    assert driver.get_many(saved) == [b"GATTACA"] * len(saved)
    del held, draft


@pytest.mark.parametrize("outage", ["short", "long"])
def test_nodes_that_leave_while_the_catalog_is_away_leave_no_doubt(start_cluster, outage):
    cluster = start_cluster(5, timeout=10 if outage == "short" else 2)
    driver, leavers = cluster.connect(0), cluster.nodes[3:]
    job = driver.job("cohort")
    with cluster.connect(3) as task:
        driven = task.job("ends with its driver")
        saved = task.put_many([b"GATTACA"] * 20, job=job)
        cluster.catalog.kill()
    for node in leavers:
        node.process.send_signal(signal.SIGTERM)
    if outage == "short":
        wait_until(lambda: len(driver.nodes()) == 3, "both drain")
        cluster.catalog.restart()
    assert [node.process.wait(PATIENCE_SECONDS) for node in leavers] == [0, 0]
    if outage == "long":
        cluster.catalog.restart()
    wait_until(lambda: driven not in when_whole(driver.jobs), "the other job has ended")
    assert set(when_whole(driver.refs, job)) == set(saved)


@pytest.mark.xfail(reason="journal/bugs/drains-copy-of-the-last-round-is-not-checked.md")
def test_a_copy_that_comes_just_before_the_deadline_is_not_left_in_silence(start_cluster):
    cluster = start_cluster(3, drain_time=8)
    driver, holder, reader = map(cluster.connect, range(3))
    job = driver.job("cohort", copies=1)
    first, late = driver.put(b"GAT", job=job), holder.put(b"TACA", job=job)
    with reader.get(first):
        cluster.nodes[2].process.send_signal(signal.SIGTERM)
        time.sleep(6.5)
        reader.get(late).release()
        cluster.nodes[1].freeze()
        status = cluster.nodes[2].process.wait(PATIENCE_SECONDS)
    cluster.nodes[1].kill()
    cluster.nodes[2].restart()
    assert status == 3 or driver.get(late) == b"TACA"
