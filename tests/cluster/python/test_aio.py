"""The waiting calls, for asyncio."""

import asyncio
import functools
import os
import pickle
import threading

import numpy as np
import pytest

import plasmid
from plasmid.aio import AsyncStore, connect
from support import (
    MIB,
    frozen,
    process_status,
    random_buffers,
    wait_until,
    wait_until_empty,
    wait_until_queued,
)


def in_a_loop(test):
    @functools.wraps(test)
    def run(*arguments, **fixtures):
        asyncio.run(test(*arguments, **fixtures))

    return run


async def cancel(task: asyncio.Task) -> None:
    task.cancel()
    with pytest.raises(asyncio.CancelledError):
        await task


def test_every_call_of_a_store_has_its_counterpart():
    assert {name for name in dir(plasmid.Store) if name[0] != "_"} <= set(dir(AsyncStore))


@in_a_loop
async def test_a_scope_frees_its_own_tasks_objects_without_holding_up_the_loop(cluster, here):
    store, made, may_leave = AsyncStore(here), [], asyncio.Event()

    async def in_a_scope() -> None:
        async with store.scope() as scope:
            made.extend([scope.keep(await store.put(b"kept")), await store.put(b"freed")])
            await may_leave.wait()

    task = asyncio.create_task(in_a_scope())
    while len(made) < 2:
        await asyncio.sleep(0.001)
    outside = await store.put(b"another task's")
    with frozen(cluster.nodes[0]):
        may_leave.set()
        await asyncio.sleep(0.05)
        assert not task.done()
        await cancel(task)
    wait_until(lambda: not here.contains(made[1]), "the scope's object is freed")
    assert await store.get_many([made[0], outside]) == [b"kept", b"another task's"]


@in_a_loop
async def test_datasets_and_drains_work_from_a_loop(cluster, here, there, scratch):
    store = AsyncStore(here)
    (scratch / "genome").write_text("GATTACA")
    with await store.open(scratch / "genome") as dataset:
        assert dataset.path.read_text() == "GATTACA"
    [ref] = there.scatter([b"moved"], [store.node])
    assert await store.owned_here() == []
    await store.drain(patience=60)
    assert set(await store.locations(ref)) - {store.node}
    assert (await store.overview(store.node))["state"] == "draining"
    await store.resume()
    assert await store.get(await store.put_joined([b"AC", b"GT"])) == b"ACGT"


@in_a_loop
async def test_each_call_does_what_the_blocking_one_does(cluster, there):
    async with await connect(cluster.nodes[0].socket) as store:
        assert repr(store) == f"<plasmid.aio.AsyncStore on {store.node}>"
        async with store.create(2) as draft:
            draft.buffer[:] = b"AC"
        refs = [draft.ref, await store.put(b"GT"), *await store.put_many([b"", b"N"])]
        refs += await store.scatter([b"far"], [there.node])
        assert await store.locations(refs[-1]) == [there.node]
        assert not await store.contains(refs[-1])
        expected = [b"AC", b"GT", b"", b"N", b"far"]
        assert await store.get_many(refs, verify=True) == expected
        streamed = {ref: bytes(view) async for ref, view in store.stream(refs)}
        assert streamed == dict(zip(refs, expected, strict=True))
        await (await store.push(refs, there.node)).wait()
        assert all(map(there.contains, refs))

        mine = await store.adopt(there.put_value(np.arange(9)))
        assert (await store.get_value(mine)).sum() == 36
        assert await store.get_values([await store.put_value({"a": 1})]) == [{"a": 1}]
        await store.free(refs)
        with pytest.raises(plasmid.ObjectFreed):
            await store.get(refs[0])
        with pytest.raises(plasmid.ObjectFreed) as partly:
            await store.get_many([mine, refs[0]])
        assert [type(r) for r in partly.value.results] == [memoryview, plasmid.ObjectFreed]
    with pytest.raises(plasmid.NodeUnreachable):
        await store.get(mine)


@in_a_loop
async def test_thousands_of_calls_wait_without_threads_and_hold_up_nothing(cluster, here, there):
    store, buffers = AsyncStore(here), random_buffers(2000, largest=1000)
    refs, near = there.put_many(buffers), await store.put(b"near")
    threads = process_status(os.getpid(), "Threads")
    with frozen(cluster.nodes[1]):
        pushes = [await store.push(await store.put(b"out"), there.node) for _ in range(50)]
        gets = asyncio.gather(*map(store.get, refs))
        others = asyncio.gather(*(push.wait() for push in pushes), anext(store.stream(refs[:1])))
        await asyncio.to_thread(wait_until, lambda: here.stats()["fetches"] == 2000, "all wait")
        assert await store.get(near) == b"near" and not gets.done() and not others.done()
        assert process_status(os.getpid(), "Threads") < threads + 20
    assert await gets == buffers and (await others)[-1] == (refs[0], buffers[0])


@pytest.mark.parametrize("ending", ["cancel", "timeout"])
@in_a_loop
async def test_a_get_that_is_given_up_keeps_no_pins(cluster, here, there, ending):
    store, near, far = AsyncStore(here), here.put(bytes(MIB)), there.put(b"far")
    with frozen(cluster.nodes[1]):
        get = asyncio.create_task(
            store.get_many([near, far], 0.05 if ending == "timeout" else None)
        )
        await asyncio.sleep(0)
        if ending == "cancel":
            get.cancel()
        with pytest.raises(
            asyncio.CancelledError if ending == "cancel" else plasmid.Timeout
        ) as end:
            await get
        here.free(near)
        wait_until(lambda: here.stats()["store_used_bytes"] < MIB, f"{end} holds nothing")


@in_a_loop
async def test_a_stream_and_a_push_go_on_after_a_timeout(cluster, here, there):
    store, far = AsyncStore(here), there.put(b"far")
    with frozen(cluster.nodes[1]):
        stream = store.stream([far], timeout=0.05)
        push = await store.push(here.put(b"out"), there.node)
        for waiting in (anext(stream), push.wait(0.05)):
            with pytest.raises(plasmid.Timeout):
                await waiting
        assert repr(push) == "<plasmid.aio.AsyncPush, under way>"
    await asyncio.gather(push.wait(), push.wait())
    wait_until(lambda: here.contains(far), "it has arrived")
    assert [item async for item in stream] == [(far, b"far")]


@in_a_loop
async def test_puts_that_wait_for_room_can_be_cancelled_and_do_not_block_a_free(here):
    store, hog = AsyncStore(here), here.put(bytes(60 * MIB))
    *cancelled, kept = [asyncio.create_task(store.put(bytes(8 * MIB))) for _ in range(20)]
    await asyncio.to_thread(wait_until_queued, here, 8)
    await asyncio.gather(*map(cancel, cancelled[:8]))
    await asyncio.to_thread(wait_until_queued, here, 8)
    await asyncio.gather(*map(cancel, cancelled[8:]))
    await store.free(hog)
    await store.free(await kept)
    wait_until_empty(here)


@in_a_loop
async def test_a_put_that_is_cancelled_as_it_ends_leaves_nothing(here):
    put = asyncio.create_task(AsyncStore(here).put_many([b"AC", b"GT"]))
    await asyncio.sleep(0)
    wait_until(lambda: here.stats()["objects"] == 2, "they are saved")  # The loop stands still.
    await cancel(put)
    wait_until_empty(here)


@in_a_loop
async def test_a_scope_covers_the_puts_of_its_task(here):
    with here.scope():
        await AsyncStore(here).put(b"brief")
    wait_until_empty(here)


@pytest.mark.parametrize("fault", ["freeze", "kill"])
@in_a_loop
async def test_waiting_calls_fail_when_their_own_node_does(start_cluster, fault):
    cluster = start_cluster(1, timeout=2)
    store = AsyncStore(cluster.connect(0))
    ref = await store.put(b"AC")
    cluster.nodes[0].freeze()
    gets = [asyncio.create_task(store.get(ref)) for _ in range(3)]
    await asyncio.sleep(0)
    getattr(cluster.nodes[0], fault)()
    errors = await asyncio.gather(*gets, return_exceptions=True)
    assert [type(error) for error in errors] == [plasmid.NodeUnreachable] * 3


def test_a_store_serves_one_loop_after_another(here, there):
    store = AsyncStore(here)
    for data in (b"first", b"second"):
        assert asyncio.run(store.get(there.put(data))) == data
    with pytest.raises(plasmid.InvalidArgument):
        asyncio.run(store.get(there.put(b""), timeout=-1))


def test_gathered_values_that_share_a_threads_scratch_buffer_keep_their_own_bytes(here):
    own = threading.local()

    class Tile(int):
        def __reduce__(self):
            scratch = vars(own).setdefault("scratch", bytearray(1))
            scratch[0] = self
            return bytes, (pickle.PickleBuffer(scratch),)

    async def put_all():
        return await asyncio.gather(*map(AsyncStore(here).put_value, map(Tile, range(100))))

    assert b"".join(here.get_values(asyncio.run(put_all()))) == bytes(range(100))
