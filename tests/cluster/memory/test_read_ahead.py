"""What a stream has read ahead must keep no room from other calls, nor be lost by giving way."""

import asyncio
import os
import random

import pytest

import plasmid
from plasmid.aio import connect
from support import MIB, wait_until, wait_until_empty


def sample(index: int) -> bytes:
    return index.to_bytes(4, "little") * 4000


def cached_samples(cluster, count: int = 3900) -> dict[plasmid.Ref, int]:
    """Their indexes, in an order that is all over the first node's store."""
    maker, reader = cluster.connect(1), cluster.connect(0)
    refs = maker.put_many([sample(index) for index in range(count)], detached=True)
    for _, view in reader.stream(refs):
        view.release()
    return dict(random.Random(1).sample([(ref, i) for i, ref in enumerate(refs)], count))


@pytest.mark.parametrize("verify", [True, False])
@pytest.mark.parametrize("count", [300, 3900])
def test_a_stream_yields_each_object_once_around_puts_of_the_whole_store(
    start_cluster, count, verify
):
    cluster = start_cluster(2, store="64MiB", timeout=20, full_timeout=10)
    samples, store, seen = cached_samples(cluster, count), cluster.connect(0), []
    for ref, view in store.stream(list(samples), verify=verify):
        with view:
            assert view == sample(samples[ref])
        seen.append(ref)
        if len(seen) in (1, 2, count // 2, count - 1):
            store.free(store.put(bytes(63 * MIB)))
    assert sorted(map(samples.get, seen)) == list(range(count))
    store.free(seen)
    wait_until_empty(store)


def test_a_stream_that_was_never_stepped_gives_way_to_a_scatter_from_elsewhere(start_cluster):
    cluster = start_cluster(3, store="64MiB", timeout=20, full_timeout=10)
    samples, store, other = cached_samples(cluster), cluster.connect(0), cluster.connect(2)
    stream = store.stream(list(samples))
    wait_until(lambda: store.stats()["store_pinned_bytes"] > 0, "it has read ahead")
    other.free(other.scatter([bytes(60 * MIB)], [store.node]))
    assert sorted(samples[ref] for ref, _ in stream) == list(range(len(samples)))


def test_an_object_that_is_freed_after_it_was_given_back_is_that_objects_error(start_cluster):
    cluster = start_cluster(2, store="64MiB", timeout=20, full_timeout=10)
    samples, store = cached_samples(cluster, 100), cluster.connect(0)
    stream = store.stream(list(samples))
    next(stream)[1].release()
    store.free(store.put(bytes(63 * MIB + MIB // 2)))
    store.free(list(samples))
    for _ in range(99):
        with pytest.raises(plasmid.ObjectFreed):
            next(stream)
    assert next(stream, None) is None


def test_a_stream_gives_way_after_a_fork_whose_child_has_ended(start_cluster):
    cluster = start_cluster(2, store="64MiB", timeout=20, full_timeout=10)
    samples, store = cached_samples(cluster, 300), cluster.connect(0)
    stream = store.stream(list(samples))
    next(stream)[1].release()
    os.waitpid(os.fork() or os._exit(0), 0)
    cluster.connect(0).put(bytes(63 * MIB))


def test_a_put_succeeds_in_the_loop_of_an_asyncio_stream(start_cluster):
    cluster = start_cluster(2, store="64MiB", timeout=20, full_timeout=10)
    samples = cached_samples(cluster)

    async def epoch() -> list[int]:
        seen = []
        async with await connect(cluster.nodes[0].socket) as store:
            async for ref, view in store.stream(list(samples)):
                view.release()
                seen.append(samples[ref])
                if len(seen) == 1:
                    await store.put(bytes(8 * MIB))
        return seen

    assert sorted(asyncio.run(epoch())) == list(range(len(samples)))
