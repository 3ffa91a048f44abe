"""What a node answers after it, or its link to the catalog, has been away."""

import pytest

import plasmid
from faults import TIMEOUT
from listings import wait_for_counts, when_whole
from plasmid_bench import network
from support import frozen, wait_until


def error_of(call, *arguments) -> type | None:
    try:
        call(*arguments)
    except plasmid.Error as error:
        return type(error)
    return None


@pytest.mark.parametrize("fault", ["dead", "frozen"])
def test_a_store_whose_node_is_away_lists_no_members(start_cluster, fault):
    cluster = start_cluster(2, timeout=TIMEOUT)
    store, node = cluster.connect(0), cluster.nodes[0]
    assert store.nodes() == cluster.names
    if fault == "dead":
        node.kill()
        assert error_of(store.nodes) is plasmid.NodeUnreachable
        node.restart()
    else:
        with frozen(node):
            assert error_of(store.nodes) is plasmid.NodeUnreachable
    wait_until(lambda: when_whole(store.nodes) == cluster.names, "both are listed again")


def test_a_job_is_in_doubt_while_its_writer_is_cut_from_the_catalog(start_testbed):
    testbed = start_testbed(3, timeout=4)
    operator, task = testbed.connect(0), testbed.connect(1)
    job = operator.job("cohort", detached=True)
    draft = task.create(7, job=job)  # It keeps the share open.
    heal = testbed.separate(1, [network.CATALOG])
    task.put_many([b"GATTACA"] * 100, job=job)
    wait_for_counts(operator, job, in_doubt=True)
    heal()
    wait_for_counts(operator, job, in_doubt=False, objects=100)
    del draft


def test_a_free_reaches_the_owner_on_a_removed_node_that_returns(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    store, owner, away = cluster.connect(0), cluster.connect(2), cluster.nodes[2]
    freed, kept = owner.put_many([b"GAT", b"TACA"])
    with frozen(away):
        store.remove_node(away.name, force=True)
        store.free(freed)
    wait_until(lambda: error_of(store.get, kept) is None, "the node is back")
    wait_until(lambda: error_of(owner.get, freed) is plasmid.ObjectFreed, "the free has arrived")


@pytest.mark.xfail(reason="journal/bugs/frees-for-a-removed-node-end-with-their-sender.md")
def test_that_free_outlasts_the_node_that_was_asked(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    store, owner, away = cluster.connect(0), cluster.connect(2), cluster.nodes[2]
    freed, kept = owner.put_many([b"GAT", b"TACA"])
    with frozen(away):
        store.remove_node(away.name, force=True)
        store.free(freed)
        cluster.nodes[0].restart()
    wait_until(lambda: error_of(store.get, kept) is None, "the node is back")
    assert error_of(store.get, freed) is plasmid.ObjectFreed


def test_a_holder_that_returns_without_the_catalog_asks_the_members_about_frees(start_testbed):
    testbed = start_testbed(3, timeout=TIMEOUT)
    holder, founder, driver = map(testbed.connect, range(3))
    job = driver.job("cohort", copies=1)
    freed, kept = founder.scatter([b"GAT", b"TACA"], [holder.node] * 2, job=job)
    when_whole(driver.refs, job)
    heal = testbed.separate(0, [1, 2, network.CATALOG])
    wait_until(lambda: holder.node not in driver.nodes(), "the holder is down")
    driver.free(freed)
    testbed.catalog.kill()
    testbed.nodes[1].kill()
    heal()
    wait_until(lambda: error_of(driver.get, kept) is None, "the holder is back")
    wait_until(lambda: driver.node in holder.nodes(), "the holder knows that")
    assert error_of(holder.get, freed) is plasmid.ObjectFreed
    assert holder.get(kept) == b"TACA"


def test_a_large_free_that_raises_takes_effect_as_a_whole(start_cluster):
    cluster = start_cluster(1, timeout=TIMEOUT)
    store = cluster.connect(0)
    job = store.job("cohort", copies=1)
    refs = store.put_many([b""] * 80_000, job=job)
    cluster.catalog.kill()
    assert error_of(store.free, refs) is plasmid.NodeUnreachable
    cluster.catalog.restart()
    wait_for_counts(store, job, objects=0)
