"""`plasmid stop`, and `plasmid stop --all`."""

import asyncio

import pytest

import plasmid
from faults import TIMEOUT
from plasmid import launch
from plasmid.aio import AsyncStore
from support import PATIENCE_SECONDS, PROGRAM, frozen, run, wait_until


def stop(node: launch.Node, *options: str):
    return run(PROGRAM, "stop", f"--socket={node.socket}", *options)


def save_on(cluster, index: int) -> plasmid.Ref:
    with cluster.connect(index) as store:
        return store.put(b"GATTACA", job=store.job("cohort", detached=True, copies=1))


def test_a_stop_saves_the_nodes_objects_and_the_last_node_says_how_to_stop_it(start_cluster):
    cluster = start_cluster(2, timeout=TIMEOUT)
    (first, last), ref = cluster.nodes, save_on(cluster, 0)
    stopped = stop(first)
    assert stopped.returncode == 0 and first.name in stopped.stdout, stopped.stderr
    assert first.process.wait(PATIENCE_SECONDS) == 0
    refused = stop(last)
    assert refused.returncode == 1 and "plasmid stop --all" in refused.stderr
    with cluster.connect(1) as store:
        assert store.get(ref) == b"GATTACA" and store.nodes() == [last.name]


def test_a_last_node_that_stays_after_a_signal_says_how_to_stop_it(start_cluster):
    cluster = start_cluster(2, timeout=TIMEOUT, retire_after=TIMEOUT)
    (last, dead), _ = cluster.nodes, save_on(cluster, 0)
    dead.kill()
    with cluster.connect(0) as store:
        wait_until(lambda: store.nodes(all=True) == [last.name], "the other is retired")
    last.process.terminate()
    wait_until(lambda: "plasmid stop --all" in last.log.read_text(), "it has said so")
    assert stop(last, "--all").returncode == 0 and last.process.wait(PATIENCE_SECONDS) == 0


def test_a_stop_of_all_reaches_a_paused_node_and_leaves_nothing_for_the_next_cluster(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    first, second, paused = cluster.nodes
    ref, worker = save_on(cluster, 2), cluster.connect(1)
    [job] = worker.jobs()
    with frozen(paused):
        stopped = stop(first, "--all")
        assert stopped.returncode == 0, stopped.stderr
        assert first.process.wait(PATIENCE_SECONDS) == second.process.wait(PATIENCE_SECONDS) == 0
        cluster.catalog.restart()
        first.restart()
    assert paused.process.wait(PATIENCE_SECONDS) == 0
    store = cluster.connect(0)
    assert store.nodes(all=True) == [first.name] and store.jobs() == []
    with pytest.raises(plasmid.JobEnded):
        store.put(b"ACGT", job=job)
    with pytest.raises((plasmid.ObjectFreed, plasmid.ObjectLost)):
        store.get(ref)


def test_a_stop_of_all_needs_the_catalog_and_a_stop_of_one_does_not(start_cluster):
    cluster = start_cluster(2, timeout=TIMEOUT)
    (first, _), ref = cluster.nodes, save_on(cluster, 0)
    cluster.catalog.kill()
    refused = stop(first, "--all")
    assert refused.returncode == 1 and cluster.catalog.address in refused.stderr
    assert stop(first).returncode == 0
    cluster.catalog.restart()
    first.restart()
    assert cluster.connect(1).get(ref) == b"GATTACA"


@pytest.mark.parametrize("is_for_all", [False, True])
def test_a_program_can_stop_a_cluster_of_one(scratch, is_for_all):
    node = launch.Node(scratch, 0, "127.0.0.1:0", ["--store=8MiB"])
    node.start()
    try:
        node.wait_until_ready()
        with plasmid.connect(node.socket) as store:
            asyncio.run(AsyncStore(store).stop_node(all=is_for_all))
        assert node.process.wait(PATIENCE_SECONDS) == 0
    finally:
        node.kill()


def test_a_stop_of_all_that_a_paused_catalog_has_failed_does_not_happen_later(start_cluster):
    cluster = start_cluster(2, timeout=TIMEOUT)
    ref = save_on(cluster, 0)
    with frozen(cluster.catalog):
        refused = stop(cluster.nodes[0], "--all")
    assert refused.returncode == 1 and "Nothing was stopped" in refused.stderr
    store = cluster.connect(1)
    wait_until(lambda: not store.stats()["catalog_away"], "the catalog is back")
    assert store.job("later") in store.jobs() and store.get(ref) == b"GATTACA"


def test_a_stop_that_leaves_last_copies_behind_fails(start_cluster):
    cluster = start_cluster(2, drain_time=1, timeout=60)
    save_on(cluster, 0)
    with frozen(cluster.nodes[1]):
        stopped = stop(cluster.nodes[0])
    assert stopped.returncode == cluster.nodes[0].process.wait() == 3
    assert "last copies of 1 objects" in stopped.stderr and "Stopped" not in stopped.stdout
    cluster.nodes[0].restart()
