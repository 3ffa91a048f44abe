"""A large free goes a window at a time, so that it takes little of its node's heap."""

import asyncio

import pytest

import plasmid
import plasmid.aio
from support import KIB, MIB, measures_memory, process_status

OVER_A_WINDOW = 100_000


@measures_memory
def test_a_free_of_millions_takes_little_of_its_nodes_heap(start_cluster):
    cluster = start_cluster(2, timeout=2)
    store, pid = cluster.connect(0), cluster.nodes[0].pid
    ref = cluster.connect(1).put(b"x")
    before = process_status(pid, "VmHWM")
    cluster.nodes[1].freeze()
    try:
        with pytest.raises((plasmid.OwnerDied, plasmid.NodeUnreachable)):
            store.free([ref] * 2_000_000)  # Repeats cost the node as much as different objects.
    finally:
        cluster.nodes[1].thaw()
    assert (process_status(pid, "VmHWM") - before) * KIB < 8 * MIB


@pytest.mark.parametrize("is_async", [False, True])
def test_every_window_of_every_owner_is_freed(start_cluster, is_async):
    cluster = start_cluster(2)
    store, owners = cluster.connect(0), [cluster.connect(0), cluster.connect(1)]
    pairs = [owner.put_many([b"first", b"last"]) for owner in owners]
    refs = [ref for first, last in pairs for ref in [first] * OVER_A_WINDOW + [last]]

    async def free():
        async with await plasmid.aio.connect(cluster.nodes[0].socket) as other:
            await other.free(refs)

    asyncio.run(free()) if is_async else store.free(refs)
    for owner, (_, last) in zip(owners, pairs, strict=True):
        with pytest.raises(plasmid.ObjectFreed):
            owner.get(last)
