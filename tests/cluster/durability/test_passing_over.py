"""Writes and reads of a job beside nodes that have failed or left.

With NO_VERDICT, a call that waited for a timeout would outlast the test's patience.
"""

import contextlib
import signal
import socket

import pytest

import plasmid
from load import primary_bytes
from support import (
    KIB,
    MIB,
    PATIENCE_SECONDS,
    frozen,
    random_buffers,
    random_bytes,
    wait_until,
)

NO_VERDICT = 10 * PATIENCE_SECONDS


def scatter_evenly(store: plasmid.Store, names: list[str], job, each: int = 40):
    buffers = random_buffers(each * len(names), 200 * KIB)
    refs = store.scatter(buffers, names * each, PATIENCE_SECONDS, job=job)
    return buffers, refs


@pytest.mark.parametrize("copies", [1, 2])
@pytest.mark.parametrize("fault", ["freeze", "kill"])
def test_a_jobs_scatter_passes_over_a_silent_node(start_cluster, fault, copies):
    cluster = start_cluster(5, timeout=NO_VERDICT)
    store, reader, victim = cluster.connect(0), cluster.connect(1), cluster.nodes[4]
    job = store.job("j", copies=copies)
    store.put(b"opens the share", job=job)
    getattr(victim, fault)()
    buffers, refs = scatter_evenly(store, cluster.names, job)
    assert victim.name not in {ref.home for ref in refs}
    assert reader.get_many(refs) == buffers
    assert all(len(store.locations(ref)) >= copies for ref in refs)
    if fault == "freeze":
        victim.thaw()


def test_what_reaches_a_node_after_it_was_passed_over_is_dropped_and_never_listed(start_cluster):
    cluster = start_cluster(4, timeout=NO_VERDICT)
    store, late = cluster.connect(0), cluster.connect(3)
    job = store.job("j")
    store.free(scatter_evenly(store, cluster.names, job)[1])
    with frozen(cluster.nodes[3]):
        buffers, refs = scatter_evenly(store, cluster.names, job)
    assert set(late.refs(job)) == set(refs)
    stores = [cluster.connect(index) for index in range(4)]
    store.free(refs)
    wait_until(lambda: sum(map(primary_bytes, stores)) == 0, "no copy is left")
    wait_until(
        lambda: store.scatter(buffers[:1], [late.node], job=job)[0].home == late.node, "used"
    )


def test_a_scatter_whose_only_node_is_silent_stays_on_its_own(start_cluster):
    cluster = start_cluster(3, timeout=NO_VERDICT)
    store = cluster.connect(0)
    job = store.job("j")
    with frozen(cluster.nodes[2]):
        buffers, refs = scatter_evenly(store, cluster.names[2:], job)
        assert {ref.home for ref in refs} == {store.node}
        assert cluster.connect(1).get_many(refs) == buffers


def test_a_scatter_that_begins_again_passes_over_a_home_that_had_stored_its_part(
    start_cluster, background
):
    cluster = start_cluster(5, timeout=4)
    store, first = cluster.connect(0), cluster.connect(1)
    buffers, how = [b"stored", b"passed over twice"], {"detached": True, "copies": 2}
    store.free(store.scatter(buffers, cluster.names[1:3], **how))
    wait_until(lambda: primary_bytes(first) == 0, "the first scatter has gone")
    with frozen(cluster.nodes[2]):
        call = background(lambda: store.scatter(buffers, cluster.names[1:3], **how))
        wait_until(lambda: primary_bytes(first) > 0, "one home has stored its part")
        with frozen(cluster.nodes[1]):
            assert cluster.connect(3).get_many(call.result(PATIENCE_SECONDS)) == buffers


def test_puts_pass_over_a_silent_partner(start_cluster):
    cluster = start_cluster(4, timeout=NO_VERDICT)
    store = cluster.connect(0)
    job = store.job("j")
    with frozen(cluster.nodes[2]):
        refs = store.put_many([random_bytes(MIB) for _ in range(12)], PATIENCE_SECONDS, job=job)
        for ref in refs:
            assert len(set(store.locations(ref)) - {cluster.names[2]}) == 2


def test_a_jobs_scatter_passes_over_a_draining_node(start_cluster, command):
    cluster = start_cluster(4)
    store, leaving = cluster.connect(0), cluster.connect(3)
    job = store.job("j")
    assert command("drain", "--socket", cluster.nodes[3].socket).returncode == 0
    buffers, refs = scatter_evenly(store, cluster.names, job)
    assert leaving.node not in {ref.home for ref in refs}
    assert store.get_many(refs) == buffers
    buffers, refs = scatter_evenly(leaving, cluster.names, job)
    assert store.get_many(refs) == buffers
    assert leaving.stats()["received_bytes"] == primary_bytes(leaving) == 0


def test_a_put_on_a_draining_node_names_the_members_that_are_silent(start_cluster):
    cluster = start_cluster(4, timeout=2)
    store = cluster.connect(0)
    job = store.job("j", copies=2)
    store.drain(force=True)
    assert store.get(store.put(b"A", job=job)) == b"A"
    with frozen(cluster.nodes[1]), frozen(cluster.nodes[2]):
        wait_until(lambda: store.stats()["members_up"] == 1, "both are down")
        with pytest.raises(plasmid.NodeUnreachable, match="did not answer"):
            store.put(b"C", job=job)


def test_a_detached_scatter_that_resorts_to_its_own_node_waits_for_room(start_cluster, background):
    cluster = start_cluster(2, store="16MiB", timeout=NO_VERDICT)
    store, other = cluster.connect(0), cluster.connect(0)
    store.put(b"opens the share", detached=True)
    data = random_bytes(200 * KIB)
    with frozen(cluster.nodes[1]):
        scatter = background(store.scatter, [data], [cluster.names[1]], detached=True)
        wait_until(lambda: store.stats()["store_used_bytes"] >= len(data), "it is staged")
        hog = other.create(store.stats()["store_capacity_bytes"] - 360 * KIB)
        heir = background(other.create, 240 * KIB)  # Of the room that the staged copy leaves.
        wait_until(lambda: heir.done() or scatter.done(), "the home is passed over")
        wait_until(lambda: scatter.done() or store.stats()["waiting_for_room"], "it lacks room")
        hog.discard()
        assert store.get_many(scatter.result()) == [data]
        heir.result().discard()


def test_a_name_that_was_never_a_members_is_not_passed_over(start_cluster):
    cluster = start_cluster(3, timeout=2)
    stranger = start_cluster(1)
    store = cluster.connect(0)
    with pytest.raises(plasmid.NodeUnreachable):
        store.scatter([b"GATTACA"], stranger.names, job=store.job("j"))


def test_a_node_that_waits_for_room_is_not_passed_over(start_cluster):
    cluster = start_cluster(2, store="16MiB", full_timeout=3)
    store, full = cluster.connect(0), cluster.connect(1)
    full.put(bytes(15 * MIB))
    with pytest.raises(plasmid.StoreFull):
        store.scatter([bytes(2 * MIB)], [full.node], job=store.job("j", copies=1))


def test_a_get_does_not_wait_for_holders_that_have_left(start_cluster):
    """A listener that never answers takes each one's address, as a vanished machine would."""
    cluster = start_cluster(6, timeout=NO_VERDICT)
    store, reader = cluster.connect(0), cluster.connect(1)
    job = store.job("j", detached=True)
    buffers, refs = scatter_evenly(store, cluster.names[2:], job)
    with contextlib.ExitStack() as listeners:
        for node in cluster.nodes[2:5]:
            node.process.send_signal(signal.SIGTERM)
            assert node.process.wait(PATIENCE_SECONDS) == 0
            host, _, port = node.name.partition(":")
            listeners.enter_context(socket.create_server((host, int(port))))
        wait_until(lambda: len(reader.nodes(all=True)) == 3, "they are gone")
        assert reader.get_many(refs, PATIENCE_SECONDS) == buffers


def test_second_copies_leave_half_of_a_small_store_beside_large_ones(start_cluster):
    cluster = start_cluster(4, store="256MiB", timeout=2)
    command = cluster.nodes[3].command
    command[command.index("--store=256MiB")] = "--store=16MiB"
    cluster.nodes[3].restart()
    store, small = cluster.connect(0), cluster.connect(3)
    wait_until(lambda: len(small.nodes()) == len(store.nodes()) == 4, "it is back")
    job = store.job("j")
    for _ in range(90):
        store.put(bytes(MIB), job=job)
    assert primary_bytes(small) <= 8 * MIB
    small.put_many([bytes(MIB)] * 6, job=job)


def test_a_gather_takes_a_slow_homes_objects_from_their_second_holders(start_testbed):
    testbed = start_testbed(4, timeout=NO_VERDICT, store="256MiB")
    store, reader = testbed.connect(0), testbed.connect(3)
    job = store.job("j")
    names = [node.name for node in testbed.nodes[:3]]
    buffers, refs = scatter_evenly(store, names, job, each=600)
    slow = testbed.connect(2)
    sent = slow.stats()["sent_bytes"]
    testbed.slow_down(2)
    assert reader.get_many(refs) == buffers
    at_home = sum(ref.size for ref in refs if ref.home == slow.node)
    assert slow.stats()["sent_bytes"] - sent < 0.9 * at_home
