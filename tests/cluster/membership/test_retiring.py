"""Members that are down for --retire-after leave the list by themselves, which destroys nothing."""

import os
import time

import pytest

from faults import TIMEOUT
from plasmid_bench.network import CATALOG
from support import PROGRAM, frozen, run, wait_until, wait_until_empty

RETIRE_AFTER = 2 * TIMEOUT
OPTIONS = {"timeout": TIMEOUT, "retire_after": RETIRE_AFTER}


def wait_until_listed(stores, nodes) -> None:
    names = [node.name for node in nodes]
    wait_until(lambda: all(s.nodes(all=True) == s.nodes() == names for s in stores), f"{names}")


def test_a_dead_member_leaves_the_status_and_can_still_be_removed(start_cluster):
    cluster = start_cluster(3, **OPTIONS)
    (*stores, dying), (*nodes, dead) = map(cluster.connect, range(3)), cluster.nodes
    [ref] = dying.scatter([b"GATTACA"], [stores[0].node])
    job, began = dying.job("cohort"), time.monotonic()
    dead.kill()
    wait_until_listed(stores, nodes)
    assert time.monotonic() > began + RETIRE_AFTER
    wait_until(lambda: not run(PROGRAM, "status", "--socket", nodes[0].socket).returncode, "all ok")
    assert len(stores[0].overview()["nodes"]) == 2
    assert stores[0].contains(ref) and stores[0].jobs() == [job]
    stores[1].remove_node(dead.name)
    wait_until_empty(*stores)
    assert stores[1].jobs() == []


def test_a_retired_member_that_returns_serves_all_that_it_had(start_cluster):
    cluster = start_cluster(3, **OPTIONS)
    *stores, away = map(cluster.connect, range(3))
    job = stores[0].job("cohort", copies=1)
    for _ in range(2):
        refs = [away.put(b"GATTACA"), away.put(b"GATTACA", job=job)]
        refs += away.scatter([b"GATTACA"], [stores[0].node])
        refs += stores[0].scatter([b"GATTACA"], [away.node])
        with frozen(cluster.nodes[2]):
            wait_until_listed(stores, cluster.nodes[:2])
        wait_until_listed([*stores, away], cluster.nodes)
        assert stores[1].get_many(refs) == [b"GATTACA"] * 4
        assert refs[1] in stores[1].refs(job)


@pytest.mark.parametrize("cut_from", [[CATALOG], [0, 1]], ids=["the catalog", "the members"])
def test_a_member_that_anybody_hears_is_not_retired(start_testbed, cut_from):
    testbed = start_testbed(3, **OPTIONS)
    stores = [testbed.connect(index) for index in range(3)]
    testbed.separate(2, cut_from)
    until = time.monotonic() + 3 * RETIRE_AFTER
    while time.monotonic() < until:
        assert [len(store.nodes(all=True)) for store in stores] == [3, 3, 3]
        time.sleep(0.05)


def test_a_cluster_starts_again_after_a_power_cut(start_cluster):
    cluster = start_cluster(4, **OPTIONS)
    for server in *cluster.nodes, cluster.catalog:
        server.kill()
    *nodes, _ = cluster.nodes
    for node in nodes:
        os.unlink(f"{node.socket}.lives")
        node.start()
    cluster.catalog.restart()
    for node in nodes:
        node.wait_until_ready()
    stores = [cluster.connect(index) for index in range(3)]
    wait_until_listed(stores, nodes)
    assert stores[2].get(stores[0].put(b"GATTACA", job=stores[1].job("cohort"))) == b"GATTACA"


def test_a_leave_that_the_catalog_missed_reaches_it_through_the_others(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    first, second, leaver = cluster.nodes
    cluster.catalog.kill()
    leaver.process.terminate()
    leaver.process.wait()
    cluster.catalog.restart()
    time.sleep(2 * TIMEOUT)
    for node in first, second:
        node.kill()
    first.restart()
    assert cluster.connect(0).nodes(all=True) == [first.name, second.name]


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
    assert store.nodes(all=True) == cluster.connect(2).nodes(all=True) == cluster.names[:3]
