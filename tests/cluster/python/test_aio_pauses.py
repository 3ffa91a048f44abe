"""Writes of an AsyncStore that give up their thread while they wait."""

import asyncio
import contextlib
import os
import random
import select
import threading
import time

import pytest

import plasmid
from faults import TIMEOUT
from plasmid.aio import AsyncStore
from support import (
    KIB,
    MIB,
    PATIENCE_SECONDS,
    frozen,
    process_status,
    wait_until,
    wait_until_empty,
    wait_until_queued,
)

WRITES = {
    "put": lambda store, data: store.put(data),
    "put_many": lambda store, data: store.put_many([data]),
    "put_value": lambda store, data: store.put_value(data),
    "detached": lambda store, data: store.put(data, detached=True),
}


@pytest.mark.parametrize("write", WRITES.values(), ids=WRITES)
def test_any_number_of_writes_can_wait_for_room(here, there, write):
    store, ref, large = AsyncStore(here), there.put(bytes(62 * MIB)), bytes(3 * MIB)

    async def put_and_free():
        await store.free(await write(store, large))

    async def main():
        with await store.get(ref):
            others = asyncio.gather(*(put_and_free() for _ in range(30)))
            await asyncio.to_thread(wait_until_queued, here, 30)
        await others

    asyncio.run(main())


@pytest.mark.parametrize("copies", [1, 2])
def test_writes_beyond_any_number_of_threads_share_one_timeout(start_testbed, copies):
    testbed = start_testbed(2)
    store = AsyncStore(testbed.connect(0))
    home = testbed.nodes[2 - copies].name

    async def main():
        writes = [store.scatter([b"AC"], [home], copies=copies) for _ in range(48)]
        return await asyncio.gather(*writes, return_exceptions=True)

    with frozen(testbed.nodes[1]):
        began = time.monotonic()
        errors = asyncio.run(main())
        # In turns of eight it takes over five timeouts.
        assert time.monotonic() - began < 3 * TIMEOUT
    assert {type(error) for error in errors} == {plasmid.NodeUnreachable}


def test_a_paused_write_goes_on_while_its_loop_is_blocked(cluster, here, there):
    store = AsyncStore(here)

    async def main():
        with frozen(cluster.nodes[0]):
            write = asyncio.create_task(store.scatter([b"AC"], [there.node]))
            await asyncio.sleep(0.05)
        wait_until(lambda: there.stats()["objects"] == 1, "the object has arrived")
        await write

    asyncio.run(main())


def test_writes_that_pause_at_every_step_are_whole_or_leave_nothing(start_cluster):
    cluster = start_cluster(3, timeout="10m")
    workers = [cluster.connect(node) for node in range(3)]
    store, rng = AsyncStore(workers[0]), random.Random(1)

    async def write_and_check():
        sizes = rng.choices([0, 100, 300 * KIB], k=rng.randrange(10))
        buffers = [rng.randbytes(size) for size in sizes]
        homes = rng.choices(cluster.names, k=len(buffers))
        options = {"copies": rng.choice([1, 2]), "detached": rng.choice([False, True])}
        timeout = rng.choice([None, rng.uniform(0, 0.03)])
        try:
            refs = await store.scatter(buffers, homes, timeout, **options)
        except plasmid.Timeout:
            return
        assert await store.get_many(refs) == buffers
        await store.free(refs)

    async def main():
        for _ in range(10):
            await asyncio.gather(*(write_and_check() for _ in range(16)))

    asyncio.run(main())
    for worker in workers:
        wait_until_empty(worker)


def test_other_calls_beyond_the_most_threads_hold_up_no_other(cluster, here, there):
    store, ref = AsyncStore(here), there.put(b"AC")

    async def main():
        with frozen(cluster.nodes[1]):
            others = asyncio.gather(*(store.locations(ref) for _ in range(8)))
            await asyncio.sleep(0)
            [late] = await asyncio.gather(store.contains(ref, 0.5), return_exceptions=True)
        await others
        return late

    assert asyncio.run(main()) is False


def test_creates_beyond_the_most_threads_hold_up_no_other_call(start_cluster):
    store = AsyncStore(start_cluster(1, store="8MiB", timeout="10m").connect())
    threads = process_status(os.getpid(), "Threads")

    async def create():
        async with store.create(6 * MIB):
            pass

    async def main():
        async with store.create(6 * MIB):
            others = [asyncio.create_task(create()) for _ in range(5000)]
            await asyncio.to_thread(wait_until_queued, store.store, 5000)
            assert process_status(os.getpid(), "Threads") < threads + 20
            [late] = await asyncio.gather(store.put(b"A", 0.5), return_exceptions=True)
            for other in others:
                other.cancel()
            await asyncio.wait(others)
        return late

    assert not isinstance(asyncio.run(main()), plasmid.Timeout)


def test_a_programs_own_calls_hold_up_none_of_the_stores(here, there):
    store, is_done = AsyncStore(here), threading.Event()

    async def use() -> None:
        async with store.scope():
            async with store.create(1) as draft:
                pass
            await (await store.push(draft.ref, there.node)).wait()

    async def main() -> None:
        calls = asyncio.gather(*(store.run(is_done.wait) for _ in range(20)))
        try:
            await asyncio.wait_for(asyncio.shield(use()), PATIENCE_SECONDS)
        finally:
            is_done.set()
            await calls

    asyncio.run(main())


def test_a_get_is_not_given_the_failure_of_a_pause_that_is_over(start_testbed):
    testbed = start_testbed(2)
    first, second = testbed.connect(0).put_many([bytes(4 << 20)] * 2)
    store = AsyncStore(testbed.connect(1))

    async def give_up_a_get():
        get = asyncio.create_task(store.get(first))
        while store._listen()._probe is None:
            await asyncio.sleep(0)
        get.cancel()
        return store._listen().queue

    with asyncio.Runner() as runner:
        with frozen(testbed.nodes[1]):
            select.select([runner.run(give_up_a_get())], [], [], 10)  # Until the probe has failed.
        assert len(runner.run(store.get(second))) == second.size


@pytest.mark.parametrize("closes", [True, False])
def test_a_cancelled_end_job_outlasts_its_store(cluster, here, closes):
    async def cancel_end_of(job):
        store = AsyncStore(cluster.connect(0) if closes else here)
        asyncio.current_task().cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await store.end_job(job)
        if closes:
            store.close()

    for _ in range(100):
        asyncio.run(cancel_end_of(here.job("finished", detached=True)))
    wait_until(lambda: not here.jobs(), "all have ended")
