"""An error that has been handled keeps no view pinned, though the collector never runs."""

import asyncio
import gc

import pytest

import plasmid
from plasmid.aio import AsyncStore
from plasmid.proxystore import Connector
from support import MIB, frozen, wait_until, wait_until_empty


@pytest.fixture(autouse=True)
def no_collector():
    gc.disable()
    yield
    gc.enable()


def test_a_failed_batch_of_proxystore_keeps_no_view(cluster, here):
    socket = cluster.nodes[0].socket
    with Connector(socket) as connector:
        with Connector(socket, detached=False) as other:
            dead = other.put(b"its owner ends")
        wait_until(lambda: not connector.exists(dead), "it has ended")
        key = connector.put(bytes(MIB))
        with pytest.raises(plasmid.OwnerDied) as kept:
            connector.get_batch([key, dead])
        connector.evict(key)
        wait_until(lambda: here.stats()["store_used_bytes"] < MIB, f"{kept} holds nothing")


async def fail_with_a_view(view: memoryview, call) -> None:
    """The view is among the locals of a frame that the error passes."""
    try:
        await call(view)
    except plasmid.Error:
        return
    pytest.fail("the call succeeded")


def test_a_failed_asyncio_get_keeps_no_view_of_its_caller(here):
    store, (held, freed) = AsyncStore(here), here.put_many([bytes(MIB), b"freed"])
    here.free(freed)
    asyncio.run(fail_with_a_view(here.get(held), lambda _: store.get(freed)))
    here.free(held)
    wait_until_empty(here)


@pytest.mark.parametrize("verb", ["put", "get"])
def test_a_call_that_its_nodes_silence_failed_keeps_no_view(start_cluster, verb):
    cluster = start_cluster(1, timeout=2)
    here = cluster.connect(0)
    store, held = AsyncStore(here), here.put(bytes(MIB))
    views = [here.get(held)]
    call = store.put if verb == "put" else lambda _: store.get(held)
    with frozen(cluster.nodes[0]):
        asyncio.run(fail_with_a_view(views.pop(), call))
    here.free(held)
    wait_until_empty(here)
