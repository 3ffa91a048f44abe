"""Repairs of detached objects, whose owner is a node with no heap to spare."""

import contextlib

import pytest
from test_heap_limits import confine, fill  # noqa: F401

import plasmid
from support import MIB, measures_memory, wait_until

# ruff: noqa: F811
pytestmark = measures_memory


@pytest.mark.parametrize("is_drained", [False, True])
def test_a_node_that_has_scattered_all_it_can_record_outlives_their_home(
    confine,
    is_drained,
):
    cluster = confine(4 * MIB, store=64 * MIB, nodes=4)
    store, refs = cluster.connect(), []
    with contextlib.suppress(plasmid.StoreFull):
        while True:
            refs += store.scatter([b"x"] * 5000, cluster.names[1:2] * 5000, copies=2, detached=True)
    sample = refs[:: len(refs) // 50]
    if is_drained:
        cluster.connect(1).drain()
    cluster.nodes[1].kill()
    wait_until(
        lambda: all(len(set(store.locations(ref)) - {cluster.names[1]}) >= 2 for ref in sample),
        "each object has two primaries again",
    )


def test_a_node_that_holds_all_it_can_record_lets_their_other_holder_drain(confine):
    cluster = confine(8 * MIB, store=64 * MIB, nodes=3)
    fill(cluster.connect(), copies=2, detached=True)
    cluster.connect(1).drain(timeout=20, patience=2)


def test_the_promised_size_holds_detached_objects_with_two_copies(confine):
    count = 300_000
    store = confine(170 * count, store=64 * MIB, nodes=2).connect()
    for _ in range(count // 5000):
        store.put_many([b"x"] * 5000, copies=2, detached=True)
