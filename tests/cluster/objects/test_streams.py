"""Gathers that are larger than the store."""

import pytest

import plasmid
from support import KIB, MIB, PATIENCE_SECONDS, frozen, in_parallel, pattern, wait_until


def spread(cluster, sizes) -> dict[plasmid.Ref, bytes]:
    """Objects on every node but the first."""
    buffers = [pattern(seed, size) for seed, size in enumerate(sizes)]
    homes = [cluster.names[1 + i % (len(cluster.names) - 1)] for i in range(len(buffers))]
    return dict(zip(cluster.connect(1).scatter(buffers, homes), buffers, strict=True))


def test_many_streams_of_several_times_the_store_see_each_object_once(start_cluster):
    cluster = start_cluster(7, timeout="10m", full_timeout="1h")
    objects = spread(cluster, [0, 1, 3 * KIB, 200 * KIB, MIB] * 150 + [20 * MIB])

    def read_all():
        store, seen = cluster.connect(0), []
        for ref, view in store.stream(objects, timeout=PATIENCE_SECONDS):
            assert bytes(view) == objects[ref]
            view.release()
            store.free(store.put(bytes(100 * KIB)))
            seen.append(ref)
        assert sorted(map(bytes, seen)) == sorted(map(bytes, objects))

    in_parallel(*[read_all] * 8)


def test_a_stream_does_not_wait_for_a_slow_holder(cluster, here, there):
    late, early = there.put(b"late"), cluster.connect(2).put(b"early")
    with frozen(cluster.nodes[1]):
        stream = here.stream([late, early], timeout=0.2)
        wait_until(lambda: here.contains(early), "the other has arrived")
        assert next(stream) == (early, b"early")
        with pytest.raises(plasmid.Timeout):
            next(stream)
    wait_until(lambda: here.contains(late), "it has arrived")
    assert list(stream) == [(late, b"late")]


def test_a_stream_goes_on_after_an_object_that_failed(here, there):
    freed, kept = there.put_many([b"freed", b"kept"])
    there.free(freed)
    stream, outcomes = here.stream([freed, kept, kept]), []
    for _ in range(3):
        try:
            outcomes.append(bytes(next(stream)[1]))
        except plasmid.ObjectFreed as error:
            assert error.ref == freed
    assert outcomes == [b"kept", b"kept"]
    assert list(stream) == list(here.stream([])) == []


def test_a_stream_that_is_dropped_leaves_nothing_pinned(cluster, here):
    for _ in here.stream(spread(cluster, [100 * KIB] * 500)):
        break
    del _

    def pinned() -> int:
        stats = here.stats()
        return stats["store_used_bytes"] - stats["store_evictable_bytes"]

    wait_until(lambda: pinned() == 0, "all is unpinned")
