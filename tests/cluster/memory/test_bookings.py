"""Calls that would deadlock if each took a part of its room all finish, and leave nothing."""

import asyncio
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

import plasmid
from plasmid.aio import connect
from support import MIB, frozen, wait_until, wait_until_empty

OPTIONS = {"store": "32MiB", "timeout": 60, "full_timeout": 6}


def deadlock(cluster, put) -> None:
    """Has each node's call take its own room before it hears of the other's."""
    stores = [cluster.connect(index) for index in range(len(cluster.nodes))]

    def work(index: int) -> None:
        saved = put(stores[index], stores[index - 1].node)
        for ref, data in saved.items():
            with stores[index].get(ref) as view:
                assert view == data
        stores[index].free(list(saved))

    with ThreadPoolExecutor(len(stores)) as threads:
        with frozen(cluster.nodes[1]):
            calls = [threads.submit(work, index) for index in range(len(stores))]
            wait_until(lambda: stores[0].stats()["store_used_bytes"] > 12 * MIB, "one has room")
        for call in calls:
            call.result()
    for store in stores:
        wait_until_empty(store)


@pytest.mark.parametrize("detached", [False, True])
def test_puts_of_two_copies_give_the_right_bytes_after_a_deadlock(start_cluster, detached):
    def put(store, _):
        data = os.urandom(20 * MIB)
        ref = store.put(data, copies=2, detached=detached)
        assert len(store.locations(ref)) == 2
        return {ref: data}

    deadlock(start_cluster(2, **OPTIONS), put)


@pytest.mark.parametrize("sizes", [(14, 1, 10), (18, 1, 7, 7)])
def test_scatters_that_keep_half_give_the_right_bytes_after_a_deadlock(start_cluster, sizes):
    def put(store, other):
        buffers = [os.urandom(size * MIB) for size in sizes]
        refs = store.scatter(buffers, [store.node] + [other] * (len(sizes) - 1))
        store.free(refs[2:])
        return dict(zip(refs[:2], buffers[:2], strict=True))

    deadlock(start_cluster(2, **OPTIONS), put)


def test_a_scatter_that_waits_for_a_draft_gives_each_object_once(start_cluster, background):
    cluster = start_cluster(2, **OPTIONS)
    store, drafter = cluster.connect(0), cluster.connect(1)
    draft = drafter.create(20 * MIB, copies=2)
    buffers = [os.urandom(size * MIB) for size in (14, 1, 14)]
    scatter = background(store.scatter, buffers, [store.node, drafter.node, drafter.node])
    wait_until(lambda: drafter.stats()["waiting_for_room"], "its last object waits")
    drafter.free(draft.seal())
    for ref, data in zip(scatter.result(), buffers, strict=True):
        with store.get(ref) as view:
            assert view == data
        store.free(ref)
    wait_until_empty(store, drafter)


def test_asyncio_puts_of_two_copies_finish_after_a_deadlock(start_cluster):
    cluster = start_cluster(2, **OPTIONS)

    async def put(socket) -> None:
        async with await connect(socket) as store:
            for _ in range(2):
                await store.free(await store.put(bytes(20 * MIB), copies=2))

    async def both() -> None:
        await asyncio.gather(*(put(node.socket) for node in cluster.nodes))

    asyncio.run(both())


@pytest.mark.parametrize("drafting", [0, 1])
def test_a_waiting_put_leaves_its_room_to_the_copies_of_a_draft(
    start_cluster, background, drafting
):
    cluster = start_cluster(2, **OPTIONS)
    drafter, putter = cluster.connect(drafting), cluster.connect(1 - drafting)
    draft = drafter.create(20 * MIB, copies=2)
    put = background(putter.put, bytes(20 * MIB), copies=2)
    wait_until(lambda: drafter.stats()["waiting_for_room"], "its second copy waits")
    drafter.free(draft.seal())
    put.result()


def test_a_put_does_not_begin_again_for_room_that_it_was_refused(start_cluster):
    cluster = start_cluster(2, store="64MiB", timeout=20, full_timeout=2)
    stores = [cluster.connect(0), cluster.connect(1)]
    for store in stores:
        store.put_many([bytes(MIB)] * 20)

    def work(store) -> None:
        with pytest.raises(plasmid.StoreFull):
            store.put_many([bytes(MIB)] * 50, copies=2, timeout=25)

    with ThreadPoolExecutor(2) as threads:
        list(threads.map(work, stores))


def test_a_put_and_a_scatter_to_its_node_both_finish(start_cluster):
    cluster = start_cluster(2, store="240MiB", timeout=20, full_timeout=2)

    def work(store) -> None:
        store.free(store.scatter([bytes(MIB)] * 200, [cluster.names[1]] * 200))

    with ThreadPoolExecutor(2) as threads:
        list(threads.map(work, [cluster.connect(0), cluster.connect(1)]))


def test_a_put_that_fits_finishes_beside_a_scatter_that_does_not(start_cluster, background):
    cluster = start_cluster(2, store="240MiB", timeout=6, full_timeout=2)
    sender, putter = cluster.connect(0), cluster.connect(1)

    def scatter() -> None:
        try:
            sender.scatter([bytes(MIB)] * 300, [putter.node] * 300)
        except plasmid.StoreFull as error:
            sender.free([ref for ref in error.results if isinstance(ref, plasmid.Ref)])

    scattered = background(scatter)
    try:
        putter.free(putter.put_many([bytes(MIB)] * 230))
    finally:
        scattered.result()


def test_two_scatters_that_each_fit_a_third_node_both_finish(start_cluster):
    cluster = start_cluster(3, store="64MiB", timeout=20, full_timeout=2)
    stores = [cluster.connect(0), cluster.connect(1)]

    def work(store) -> None:
        store.free(store.scatter([bytes(MIB)] * 40, [cluster.names[2]] * 40))

    with ThreadPoolExecutor(2) as threads:
        with frozen(cluster.nodes[2]):
            calls = [threads.submit(work, store) for store in stores]
            wait_until(lambda: all(s.stats()["queued_pushes"] for s in stores), "both have begun")
        for call in calls:
            call.result()


def test_two_drafts_of_two_copies_that_each_fit_both_finish(start_cluster, background):
    cluster = start_cluster(2, store="32MiB", timeout=20, full_timeout=1)
    here, there = cluster.connect(0), cluster.connect(1)

    def has_begun() -> bool:
        stats = there.stats()
        return stats["store_used_bytes"] > 0 or stats["waiting_for_room"] > 0

    first = here.create(20 * MIB, copies=2)
    second = background(lambda: there.free(there.create(20 * MIB, copies=2).seal()))
    wait_until(has_begun, "the second has begun")
    here.free(first.seal())
    second.result()


def test_an_open_draft_keeps_its_copys_room_and_gives_it_back(start_cluster):
    cluster = start_cluster(2, store="32MiB", timeout=20, full_timeout=0.5)
    here, there = cluster.connect(0), cluster.connect(1)
    draft = here.create(20 * MIB, copies=2)
    with pytest.raises(plasmid.StoreFull), there.scope():
        there.put_many([bytes(10 * MIB)] * 2)
    with pytest.raises(plasmid.StoreFull, match="have booked 20"):
        there.put(bytes(20 * MIB))
    draft.discard()
    there.put_many([bytes(10 * MIB)] * 2)


def test_a_jobs_other_puts_leave_its_open_draft_its_booking(start_cluster):
    cluster = start_cluster(2, store="32MiB", timeout=20, full_timeout=0.5)
    here, there = cluster.connect(0), cluster.connect(1)
    draft = here.create(20 * MIB, job=(job := here.job("drafts")))
    for _ in range(200):
        here.free(here.put(bytes(100_000), job=job))
    with pytest.raises(plasmid.StoreFull):
        there.put(bytes(20 * MIB))
    draft.seal()
