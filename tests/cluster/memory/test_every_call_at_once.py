"""Many workers make each kind of call together, on nodes that have no more than their size."""

import asyncio
import functools
import threading
import time

import pytest
from test_heap_limits import confine  # noqa: F401

import plasmid
from plasmid.aio import AsyncStore
from support import MIB, PATIENCE_SECONDS, in_parallel, measures_memory, pattern

pytestmark = measures_memory

WORKERS, OBJECTS, KEYS = 64, 30_000, 1500


def calls_on(job, refs: list, own_refs: list, keys: dict, shuffle) -> dict:
    """Each takes a store, and says whether its answer was right."""
    some = refs[::30]

    def put_and_free(store) -> bool:
        made = store.put_many([b"y"] * 100, job=job)
        store.free(made)
        return len(made) == 100

    return {
        "refs": lambda store: len(store.refs(job)) == len(refs) + len(keys),
        "keys": lambda store: store.keys(job) == keys,
        "jobs": lambda store: job.id in [each.id for each in store.jobs()],
        "lookup": lambda store: store.lookup(job, min(keys)) == keys[min(keys)],
        "locations": lambda store: all(store.locations_many(refs)),
        "locations of a worker's": lambda store: all(store.locations_many(own_refs)),
        "get_many": lambda store: store.get_many(some) == [b"xyz"] * len(some),
        "get_ranges": lambda store: (
            store.get_ranges([(ref, 1, 1) for ref in some]) == [b"y"] * len(some)
        ),
        "stream": lambda store: sum(view == b"xyz" for _, view in store.stream(some)) == len(some),
        "read_shuffle": lambda store: sum(1 for _ in store.read_shuffle(shuffle, 0)) == 100,
        "stats": lambda store: store.stats()["objects"] > 0,
        "put_many": put_and_free,
    }


@pytest.mark.parametrize("writer", [0, 1], ids=["as the steward", "as a reader"])
def test_a_node_outlasts_every_call_from_all_workers_at_once(confine, writer):  # noqa: F811
    cluster = confine(40 * MIB, nodes=2, timeout=PATIENCE_SECONDS, full_timeout=PATIENCE_SECONDS)
    store = cluster.connect(writer)
    job, names = store.job("j", copies=1), [f"{number:0400}" for number in range(KEYS)]
    refs = [ref for _ in range(OBJECTS // 5000) for ref in store.put_many([b"xyz"] * 5000, job=job)]
    own_refs = store.put_many([b"x"] * 10_000)
    keys = dict(zip(names, store.put_many([b"x"] * KEYS, job=job, keys=names), strict=True))
    shuffle = store.shuffle(job, "s", 100, 2)
    for producer in range(100):
        store.write_shuffle(shuffle, producer, [(0, pattern(producer, 500))])
    workers = [cluster.connect(1 - writer) for _ in range(WORKERS)]
    together = threading.Barrier(WORKERS)

    def make(call, worker) -> bool:
        together.wait()
        return call(worker)

    for name, call in calls_on(job, refs, own_refs, keys, shuffle).items():
        assert all(in_parallel(*(functools.partial(make, call, each) for each in workers))), name
        assert cluster.nodes[0].running, name


@pytest.mark.soak
def test_a_stream_waits_for_the_heap_that_others_have_read_ahead_into(confine):  # noqa: F811
    cluster = confine(40 * MIB, nodes=2, timeout=PATIENCE_SECONDS, full_timeout=PATIENCE_SECONDS)
    store = cluster.connect(1)
    refs = store.put_many([b"xyz"] * 1000, job=store.job("j", copies=1))

    def read(number: int, worker) -> int:
        time.sleep(number * 0.003)
        stream = worker.stream(refs)
        next(stream)
        time.sleep(0.7)  # Its objects are read ahead meanwhile.
        return 1 + sum(1 for _ in stream)

    readers = [functools.partial(read, number, cluster.connect(0)) for number in range(200)]
    assert in_parallel(*readers) == [len(refs)] * len(readers)


def test_a_node_outlasts_one_worker_with_hundreds_of_listings(confine):  # noqa: F811
    cluster = confine(16 * MIB, nodes=2, timeout=PATIENCE_SECONDS)
    store = cluster.connect(1)
    job, names = store.job("j", copies=1), [f"{number:0900}" for number in range(500)]
    store.put_many([b"x"] * 500, job=job, keys=names)
    store.put_many([b"x"] * 4500, job=job)

    async def list_all(worker: AsyncStore) -> None:
        async def count(call) -> int:
            return len(await call(job))

        calls = [count(call) for _ in range(200) for call in (worker.refs, worker.keys)]
        assert await asyncio.gather(*calls) == [5000, 500] * 200

    asyncio.run(list_all(AsyncStore(plasmid.connect(cluster.nodes[0].socket))))
    assert cluster.nodes[0].running
