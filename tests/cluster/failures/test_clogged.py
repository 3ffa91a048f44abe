"""A connection that refuses calls, because its node is paused with too much unread."""

import asyncio
import contextlib
import itertools
import time

import pytest

import plasmid
from faults import raises_in_time
from plasmid.aio import AsyncStore
from plasmid.proxystore import Connector
from support import PATIENCE_SECONDS, frozen, wait_until, wait_until_empty


def clog(store: plasmid.Store, ref: plasmid.Ref) -> None:
    def is_refused() -> bool:
        try:
            store.stats(timeout=0)
        except plasmid.Error as error:
            return isinstance(error, plasmid.NodeUnreachable)

    for _ in range(3):
        with contextlib.suppress(plasmid.Error):
            store.get_many([ref] * 150_000, timeout=0)
    wait_until(is_refused, "calls are refused")


def test_a_scope_frees_its_objects_though_its_connection_is_clogged(start_cluster):
    cluster = start_cluster(2, timeout=4)
    here, there = cluster.connect(0), cluster.connect(1)
    with contextlib.ExitStack() as thaw, here.scope():
        [ref] = here.scatter([b"x"], [there.node])
        thaw.enter_context(frozen(cluster.nodes[0]))
        clog(here, ref)
    wait_until_empty(there)


def test_a_connector_keeps_its_objects_through_a_pause_that_clogs_its_connection(start_cluster):
    [node] = start_cluster(1, timeout=4).nodes
    with Connector(node.socket, detached=False) as connector:
        key, store = connector.put(b"AC"), connector._store
        with frozen(node):
            clog(store, plasmid.Ref.parse(key.ref))
            with contextlib.suppress(plasmid.NodeUnreachable):
                connector.get(key)

        def get() -> object:
            with contextlib.suppress(plasmid.NodeUnreachable):
                return connector.get(key)

        assert wait_until(get, "the node has caught up") == b"AC"


def test_a_stream_that_began_on_a_clogged_connection_goes_on_after_the_thaw(start_cluster):
    cluster = start_cluster(1, timeout=4)
    here = cluster.connect()
    ref = here.put(b"x")
    with frozen(cluster.nodes[0]):
        clog(here, ref)
        stream = here.stream([ref] * 3)

    def step() -> object:
        with contextlib.suppress(plasmid.NodeUnreachable):
            return next(stream)

    assert [wait_until(step, "the stream goes on"), *stream] == [(ref, b"x")] * 3


def test_a_clogged_connection_refuses_frees_in_the_end(start_cluster):
    cluster = start_cluster(1, timeout=4)
    here = cluster.connect()
    refs = here.put_many([b"x"] * 50_000, detached=True)
    with frozen(cluster.nodes[0]):
        clog(here, refs[0])
        with pytest.raises(plasmid.NodeUnreachable):
            for _ in range(60):
                with contextlib.suppress(plasmid.Timeout):
                    here.free(refs, timeout=0)


def time_out_until_unreachable(wait, pause: float) -> float:
    began = time.monotonic()
    with pytest.raises(plasmid.NodeUnreachable):
        while time.monotonic() < began + PATIENCE_SECONDS:
            with contextlib.suppress(plasmid.Timeout):
                wait()
            time.sleep(pause)
    return time.monotonic() - began


@pytest.mark.parametrize(("step", "pause"), [(0.25, 0), (0.001, 0), (0, 0.2)])
def test_waits_in_short_steps_hear_that_their_node_is_silent(start_cluster, step, pause):
    cluster = start_cluster(2, timeout=1)
    store = cluster.connect(0)
    ref = store.put(b"x")
    with frozen(cluster.nodes[0]):
        push, stream = store.push(ref, cluster.names[1]), store.stream([ref], step)
        assert time_out_until_unreachable(lambda: push.wait(step), pause) > 0.5
        assert time_out_until_unreachable(lambda: next(stream), pause) > 0.5


def test_a_wait_that_goes_on_after_a_thaw_is_not_failed_for_the_pause(start_cluster):
    cluster = start_cluster(1, timeout=4)
    store = cluster.connect()
    ref = store.put(b"x")
    with frozen(cluster.nodes[0]):
        push = store.push(ref, store.node)
        with pytest.raises(plasmid.Timeout):
            push.wait(1.2)
        time.sleep(3)
        with pytest.raises(plasmid.Timeout):
            push.wait(0)
    push.wait()


@pytest.mark.parametrize("call", ["push", "stream"])
def test_asyncio_waits_in_short_steps_hear_that_their_node_is_silent(start_cluster, call):
    cluster = start_cluster(2, timeout=1)
    store = AsyncStore(cluster.connect(0))
    ref = store.store.put(b"x")

    async def poll() -> None:
        push, stream = await store.push(ref, cluster.names[1]), store.stream([ref], timeout=0)
        for _ in range(30):
            with contextlib.suppress(plasmid.Timeout):
                await (push.wait(0) if call == "push" else anext(stream))
            await asyncio.sleep(0.2)

    with frozen(cluster.nodes[0]), pytest.raises(plasmid.NodeUnreachable):
        asyncio.run(poll())


@pytest.mark.parametrize("call", ["push", "stream"])
def test_asyncio_waits_that_keep_being_cancelled_hear_that_their_node_is_silent(
    start_cluster, call
):
    cluster = start_cluster(2, timeout=1)
    store = AsyncStore(cluster.connect(0))
    ref = store.store.put(b"x")

    async def poll() -> None:
        push, stream = await store.push(ref, cluster.names[1]), store.stream([ref])
        for _ in range(30):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(0):
                    await (push.wait() if call == "push" else anext(stream))
            await asyncio.sleep(0.2)

    with frozen(cluster.nodes[0]), pytest.raises(plasmid.NodeUnreachable):
        asyncio.run(poll())


def test_an_asyncio_stream_that_times_out_does_not_hash_the_rest_on_the_loop(start_cluster):
    store = AsyncStore(start_cluster(1, store="160MiB", timeout="10m").connect())
    ref = store.store.put(bytes(128 << 20))

    async def main() -> int:
        stream = store.stream([ref], timeout=0)
        for timeouts in itertools.count():
            with contextlib.suppress(plasmid.Timeout):
                assert (await anext(stream))[0] == ref
                return timeouts
            await asyncio.sleep(0.05)

    # The hashing has about 15 steps, and a wait of no length makes at most three attempts.
    assert asyncio.run(main()) >= 4


def test_an_asyncio_wait_that_begins_after_a_thaw_is_not_failed_for_the_pause(start_cluster):
    cluster = start_cluster(1, timeout=4)
    store = AsyncStore(cluster.connect())
    ref = store.store.put(b"x")

    async def main() -> None:
        with frozen(cluster.nodes[0]):
            stream = store.stream([ref])
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(anext(stream), 0.1)
            await asyncio.sleep(4)
            step = asyncio.create_task(anext(stream))  # The node has had no time to answer yet.
            await asyncio.sleep(0)
        assert await step == (ref, b"x")

    asyncio.run(main())


def test_a_connect_to_a_frozen_node_fails_in_time(start_testbed):
    testbed = start_testbed(1)
    with frozen(testbed.nodes[0]), raises_in_time(plasmid.NodeUnreachable, testbed):
        plasmid.connect(testbed.nodes[0].socket)


def test_a_connect_outlasts_a_pause_that_is_short_for_its_nodes_timeout(start_cluster, background):
    cluster = start_cluster(1, timeout="10m")
    with frozen(cluster.nodes[0]):
        connecting = background(cluster.connect)
        time.sleep(11)
    assert connecting.result().node == cluster.names[0]
