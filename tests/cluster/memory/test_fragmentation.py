"""A large object fits whenever the bytes that cannot be evicted leave room for it."""

import random

import pytest

from support import KIB, MIB, pattern, wait_until


@pytest.fixture
def roomy(start_cluster):
    return start_cluster(2, full_timeout=5)


def churn(store, rounds: int = 30) -> dict:
    """Leaves a few survivors of each round, spread all over the store."""
    choices, survivors = random.Random(1), {}
    for _ in range(rounds):
        sizes = [int(KIB * 2 ** choices.uniform(0, 10)) for _ in range(250)]
        buffers = [pattern(choices.random(), size) for size in sizes]
        made = list(zip(store.put_many(buffers), buffers, strict=True))
        choices.shuffle(made)
        survivors.update(made[:3])
        store.free([ref for ref, _ in made[3:]])
    return survivors


def room_left(store) -> int:
    stats = store.stats()
    return stats["store_capacity_bytes"] - stats["store_primary_bytes"] - 16 * KIB


@pytest.mark.parametrize("way", ["put", "get", "push", "create"])
def test_all_that_survivors_leave_can_go_to_one_object(roomy, way):
    store, other = roomy.connect(0), roomy.connect(1)
    survivors = churn(store)
    large = pattern(0, room_left(store))
    ways = {
        "put": lambda: store.put(large),
        "get": lambda: store.get(other.put(large)),
        "push": lambda: other.push(other.put(large), store.node).wait(),
        "create": lambda: store.create(len(large)).seal(),
    }
    ways[way]()
    assert store.stats()["store_moved_bytes"] < 1.1 * sum(ref.size for ref in survivors)
    assert store.get_many(survivors, verify=True) == list(survivors.values())


def test_an_object_that_is_being_read_is_never_moved(roomy):
    store = roomy.connect(0)
    refs = [store.put(pattern(seed, 4 * MIB)) for seed in range(15)]
    view = store.get(refs[1])
    store.free(refs[0::2])
    wait_until(lambda: store.stats()["objects"] == 7, "there are holes")
    store.put(bytes(28 * MIB))
    assert view == pattern(1, 4 * MIB)
    assert store.get_many(refs[1::2]) == [pattern(seed, 4 * MIB) for seed in range(1, 15, 2)]


def test_a_gather_moves_its_own_cached_part_out_of_the_way(roomy):
    store, other = roomy.connect(0), roomy.connect(1)
    small, large = other.put_many([pattern(1, MIB), pattern(2, 50 * MIB)])
    ballast = store.put(bytes(30 * MIB))
    store.get(small).release()
    store.free(ballast)
    assert store.get_many([small, large]) == [pattern(1, MIB), pattern(2, 50 * MIB)]


@pytest.mark.xfail(reason="journal/bugs/store-paged-objects-waste-the-ends-of-pages.md")
def test_all_that_a_paged_object_leaves_can_go_to_one_object(start_cluster):
    store = start_cluster(1, store="16MiB", full_timeout=0.5).connect()
    store.free(store.put_many([bytes(40_000)] * 400)[::2])
    wait_until(lambda: store.stats()["objects"] == 200, "there are holes")
    store.put(bytes(5 * MIB))
    store.put(bytes(room_left(store)))
