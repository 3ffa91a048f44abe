"""A push, scatter or repair that is stuck holds up no other, and fails in one timeout."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

import plasmid
from faults import RelayedTestbed
from support import MIB, frozen, wait_until, wait_until_queued


def test_a_push_that_waits_for_room_holds_up_no_repair_and_no_scatter(start_cluster):
    cluster = start_cluster(3, store="16MiB", timeout=4)
    owner, *others = map(cluster.connect, range(3))
    ref = owner.put(b"a result", copies=2)
    dying = 0 if others[0].node in owner.locations(ref) else 1
    target = others[1 - dying]
    target.put(bytes(8 * MIB))
    owner.push(owner.put(bytes(10 * MIB)), target.node)
    wait_until_queued(target)

    owner.scatter([b"x"], [target.node], timeout=20)
    cluster.nodes[1 + dying].kill()
    wait_until(lambda: target.contains(ref), "the object is repaired")


@pytest.mark.xfail(reason="journal/bugs/pushes-of-two-workers-change-order.md")
def test_pushes_of_two_workers_keep_the_order_in_which_they_were_made(start_cluster):
    cluster = start_cluster(2, store="16MiB")
    one, other, there = cluster.connect(0), cluster.connect(0), cluster.connect(1)
    first, second, third = one.put(b"1"), one.put(bytes(10 * MIB)), one.put(b"3")
    there.put(bytes(8 * MIB))  # So the second waits for room.
    with frozen(cluster.nodes[0]):
        pushes = [
            store.push(ref, there.node)
            for store, ref in ((one, first), (other, second), (one, third))
        ]
    with pytest.raises(plasmid.Timeout):
        pushes[2].wait(2)


def test_a_copy_that_fits_passes_a_slightly_larger_one_that_waits_for_room(start_cluster):
    cluster = start_cluster(2, store="16MiB", timeout=4, full_timeout="10m")
    owner, target = map(cluster.connect, range(2))
    in_the_way = target.put(bytes(10 * MIB))
    with ThreadPoolExecutor(1) as pool:
        larger = pool.submit(owner.put, bytes(7 * MIB), copies=2, timeout=60)
        try:
            wait_until_queued(target)
            assert target.contains(owner.put(bytes(5 * MIB), copies=2, timeout=20))
        finally:
            target.free(in_the_way)
        assert target.contains(larger.result())


def test_a_long_push_from_silent_nodes_does_not_cost_a_timeout_for_each_window(start_cluster):
    """That would take 200 s."""
    cluster = start_cluster(5, store="16MiB", timeout=2)
    driver, _, *makers = map(cluster.connect, range(5))
    refs = [ref for maker in makers for ref in maker.put_many([b"a"] * 2200)]
    with contextlib.ExitStack() as faults:
        for node in cluster.nodes[2:]:
            faults.enter_context(frozen(node))
        with pytest.raises(plasmid.OwnerDied):
            driver.push(refs, cluster.names[1]).wait(20)


@pytest.mark.xfail(
    raises=plasmid.Timeout, reason="journal/bugs/pushes-frozen-destinations-hold-slots.md"
)
def test_frozen_destinations_of_a_large_object_delay_no_other(start_cluster):
    cluster = start_cluster(10, store="64MiB", timeout="10m")
    with contextlib.ExitStack() as cleanup:
        testbed = RelayedTestbed(cluster, cleanup)
        sender, healthy, *stalling = map(testbed.connect, range(10))
        ref = sender.put(bytes(60_000_000))
        for index, store in enumerate(stalling, 2):
            sender.push(ref, store.node)
            wait_until(lambda at=store: at.stats()["received_bytes"], "it has a slot")
            cleanup.enter_context(frozen(cluster.nodes[index]))
        sender.push(ref, healthy.node).wait(2)


@pytest.mark.xfail(
    raises=plasmid.Timeout, reason="journal/bugs/pushes-slow-destinations-slow-their-swarm.md"
)
def test_slow_destinations_of_a_large_object_delay_no_other(start_cluster):
    cluster = start_cluster(10, store="32MiB", timeout=60)
    with contextlib.ExitStack() as cleanup:
        testbed = RelayedTestbed(cluster, cleanup)
        sender, healthy, *slow = map(testbed.connect, range(10))
        ref = sender.put(bytes(24_000_000))
        for index, store in enumerate(slow, 2):
            for wires in testbed.wires:
                wires[index].bytes_a_second = 250_000
            sender.push(ref, store.node)
            wait_until(lambda at=store: at.stats()["received_bytes"], "it has a slot")
        sender.push(ref, healthy.node).wait(4)


@pytest.mark.xfail(
    raises=plasmid.Timeout,
    reason="journal/bugs/pushes-many-stalled-destinations-fill-the-budget.md",
)
def test_stalled_destinations_that_fill_the_budget_delay_no_other(start_cluster):
    cluster = start_cluster(4, store="16MiB", inflight="1MiB", timeout="10m")
    with contextlib.ExitStack() as cleanup:
        testbed = RelayedTestbed(cluster, cleanup)
        sender, healthy, *stalling = map(testbed.connect, range(4))
        ref = sender.put(bytes(250_000))
        for index, store in enumerate(stalling, 2):
            sender.push(sender.put(b"opens the connection"), store.node).wait()
            there, back = testbed.wires[0][index], testbed.wires[index][0]
            back.open.clear()
            sender.push(ref, store.node)
            wait_until(lambda at=store: at.stats()["inflight_bytes"], "the block is granted")
            there.open.clear()
            back.open.set()
        wait_until(lambda: sender.stats()["inflight_bytes"] >= 500_000, "both blocks are sent")
        sender.push(ref, healthy.node).wait(1)
