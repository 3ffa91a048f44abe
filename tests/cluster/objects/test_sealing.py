"""A large draft is sealed in a second room if one is free, and otherwise in its own."""

import ctypes

import pytest

from support import MIB, cache_on, random_bytes, wait_until

SIZE = 70 * MIB + 123


@pytest.mark.parametrize("store", ["80MiB", "160MiB"])
def test_a_large_draft_is_cut_off_from_its_buffer_and_ends_in_one_room(start_cluster, store):
    here = start_cluster(1, store=store, timeout=30).connect()
    with here.create(SIZE) as draft:
        draft.buffer[:] = data = random_bytes(SIZE)
        kept = (ctypes.c_char * SIZE).from_buffer(draft.buffer)
    ctypes.memset(kept, 0, SIZE)
    with here.get(draft.ref) as view:
        assert bytes(view) == data
        wait_until(lambda: here.stats()["store_used_bytes"] < SIZE + MIB, "one room is left")
        here.put(bytes(here.stats()["store_capacity_bytes"] - SIZE - MIB))  # The rest is one hole.
        assert bytes(view) == data


def test_a_seal_evicts_nothing_for_a_second_room(start_cluster):
    cluster = start_cluster(2, store="160MiB", timeout=30)
    here, there = cluster.connect(0), cluster.connect(1)
    cache_on(here, cached := there.put(bytes(40 * MIB)))
    with here.create(SIZE):
        pass
    assert here.contains(cached)
