"""A push, scatter or repair that is stuck holds up no other, and fails in one timeout."""

import contextlib

import pytest

import plasmid
from support import MIB, frozen, wait_until, wait_until_queued


def test_a_push_that_waits_for_room_holds_up_no_repair_and_no_scatter():
    with plasmid.LocalCluster(3, store="16MiB", timeout=4) as cluster:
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


def test_a_long_push_from_silent_nodes_does_not_cost_a_timeout_for_each_window():
    """That would take 200 s."""
    with (
        plasmid.LocalCluster(5, store="16MiB", timeout=2) as cluster,
        contextlib.ExitStack() as faults,
    ):
        driver, _, *makers = map(cluster.connect, range(5))
        refs = [ref for maker in makers for ref in maker.put_many([b"a"] * 2200)]
        for node in cluster.nodes[2:]:
            faults.enter_context(frozen(node))
        with pytest.raises(plasmid.OwnerDied):
            driver.push(refs, cluster.names[1]).wait(20)
