"""A job whose driver is gone keeps its objects, says so, and ends at an operator's word."""

import os
import time

import pytest

import plasmid
from support import MIB, PROGRAM, demand_all_room, run, wait_until

GONE = "driver is gone"


def listing(node) -> str:
    return run(PROGRAM, "jobs", f"--socket={node.socket}", check=True).stdout


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, store="4MiB", timeout=2, orphan_time=2, full_timeout=2)


def test_the_job_of_a_vanished_driver_stays_until_it_is_ended(cluster):
    driver, holder, reader = map(cluster.connect, range(3))
    job = driver.job("driven", copies=1)
    result = holder.put(bytes(2 * MIB), job=job)
    assert GONE not in listing(cluster.nodes[1])
    cluster.nodes[0].kill()
    wait_until(lambda: len(holder.nodes()) == 2, "the driver's node is down")
    time.sleep(4)  # Twice the orphan time.
    with pytest.raises(plasmid.StoreFull, match=f'"driven" .whose {GONE}'):
        holder.put(bytes(3 * MIB))
    assert GONE in listing(cluster.nodes[1])
    assert reader.get(result) == bytes(2 * MIB)
    holder.end_job(job)
    demand_all_room(holder)


def test_a_driver_that_has_connected_again_is_gone_only_once_it_closes(cluster):
    driver = cluster.connect(0)
    job = driver.job("driven")
    cluster.nodes[0].restart()
    wait_until(lambda: GONE in listing(cluster.nodes[1]), "the driver is missed")
    driver.stats()
    wait_until(lambda: GONE not in listing(cluster.nodes[1]), "the driver is back")
    driver.close()
    wait_until(lambda: GONE in listing(cluster.nodes[1]), "the driver is missed again")
    assert cluster.connect(1).jobs() == [job]


@pytest.mark.parametrize("history", ["restarted before", "rebooted since"])
def test_a_removal_ends_the_jobs_of_the_drivers_that_went_with_the_node(cluster, history):
    driver, other, node = cluster.connect(0), cluster.connect(1), cluster.nodes[0]
    driver.job("driven")
    kept = other.job("kept")
    if history == "restarted before":
        node.restart()
        driver.jobs()
    node.kill()
    if history == "rebooted since":
        os.unlink(f"{node.socket}.lives")
        node.restart()
        wait_until(lambda: node.log.read_text().count("event=name_in_use"), "it has probed")
        newer = cluster.connect(0)
        wait_until(lambda: len(newer.nodes()) == 3, "it has joined")
    other.remove_node(node.name)
    assert other.jobs() == [kept]
