"""An AsyncStore's calls end as the blocking ones do, however their tasks are arranged."""

import asyncio
import mmap

import pytest

import plasmid
from plasmid.aio import AsyncStore
from support import frozen, wait_until


def test_tasks_that_share_a_stream_all_get_their_turn(cluster, here, there):
    store, refs = AsyncStore(here), there.put_many([b"AC"] * 8)

    async def consume(stream):
        return [ref async for ref, _ in stream]

    async def main():
        with frozen(cluster.nodes[1]):
            stream = store.stream(refs, timeout=20)
            consumers = asyncio.gather(*(consume(stream) for _ in range(3)))
            await asyncio.sleep(0)
        return [ref for taken in await consumers for ref in taken]

    assert sorted(map(str, asyncio.run(main()))) == sorted(map(str, refs))


def test_closing_a_stream_ends_the_tasks_that_wait_in_it(cluster, here, there):
    store, ref = AsyncStore(here), there.put(b"AC")

    async def main():
        stream = store.stream([ref], timeout=20)
        steps = asyncio.gather(anext(stream, None), anext(stream, None))
        await asyncio.sleep(0)
        await stream.aclose()
        return await steps

    with frozen(cluster.nodes[1]):
        assert asyncio.run(main()) == [None, None]


def test_all_tasks_that_wait_for_a_push_hear_of_its_end(cluster, here):
    store = AsyncStore(here)

    async def main():
        with frozen(cluster.nodes[1]):
            push = await store.push(here.put(b"AC"), cluster.names[1])
            waits = asyncio.gather(*(push.wait(20) for _ in range(3)))
            with pytest.raises(plasmid.Timeout):
                await push.wait(0.01)
        await waits

    asyncio.run(main())


def test_a_calls_own_timeout_error_is_not_taken_for_the_callers(here):
    def call():
        raise TimeoutError("the database is slow")

    with pytest.raises(TimeoutError, match="the database is slow"):
        asyncio.run(AsyncStore(here).run(call))


def test_a_draft_can_be_discarded_inside_its_block(here):
    async def main():
        async with AsyncStore(here).create(100) as draft:
            draft.discard()

    asyncio.run(main())


def test_a_cancelled_connect_leaves_no_connection(cluster, here):
    async def main():
        with frozen(cluster.nodes[0]), pytest.raises(TimeoutError):
            await asyncio.wait_for(plasmid.aio.connect(cluster.nodes[0].socket), 0.1)

    asyncio.run(main())
    wait_until(lambda: here.stats()["workers"] == 1, "only this worker is left")


@pytest.mark.parametrize("fault", ["freeze", "kill"])
def test_a_gather_whose_own_node_fails_has_a_result_for_each_ref(start_cluster, fault):
    cluster = start_cluster(1, timeout=2)
    store = AsyncStore(cluster.connect(0))
    refs = store.store.put_many([b"A", b"C"])
    getattr(cluster.nodes[0], fault)()
    with pytest.raises(plasmid.NodeUnreachable) as failure:
        asyncio.run(store.get_many(refs))
    assert list(map(type, failure.value.results)) == [plasmid.NodeUnreachable] * 2


def test_a_write_lets_go_of_its_buffers_before_it_ends(cluster, here):
    store = AsyncStore(here)

    async def main():
        for _ in range(1000):
            with mmap.mmap(-1, 4096) as file:
                await store.put(memoryview(file)[16:])
        with pytest.raises(plasmid.InvalidArgument), mmap.mmap(-1, 4096) as file:
            await store.put_many([memoryview(file)], copies=0)
        with frozen(cluster.nodes[1]), pytest.raises(plasmid.Timeout), mmap.mmap(-1, 4096) as file:
            await store.scatter([memoryview(file)], [cluster.names[1]], 0.5)

    asyncio.run(main())


def test_a_write_lets_go_of_its_buffers_however_often_it_is_cancelled(cluster, here):
    store = AsyncStore(here)

    async def write():
        with mmap.mmap(-1, 4096) as file:
            await store.scatter([memoryview(file)], [cluster.names[1]])

    async def main():
        for _ in range(20):
            task = asyncio.create_task(write())
            await asyncio.to_thread(wait_until, lambda: here.stats()["objects"], "it has begun")
            while not task.done():
                task.cancel()
                await asyncio.sleep(0)
            assert task.cancelled()

    with frozen(cluster.nodes[1]):
        asyncio.run(main())
