"""Objects saved on several nodes, their repair, and the promotion of cached copies."""

import pytest

import plasmid
from load import churning, load, mixed_buffers, primary_bytes, reading
from support import (
    KIB,
    MIB,
    cache_on,
    flip_bit,
    frozen,
    random_buffers,
    random_bytes,
    wait_until,
    wait_until_empty,
)


def connect_all(cluster) -> dict[str, plasmid.Store]:
    return {name: cluster.connect(index) for index, name in enumerate(cluster.names)}


def node_named(cluster, name: str):
    return cluster.nodes[cluster.names.index(name)]


def other_holder(owner: plasmid.Store, ref: plasmid.Ref) -> str:
    return next(name for name in owner.locations(ref) if name != owner.node)


def create(store, data, **options):
    with store.create(len(data), **options) as draft:
        draft.buffer[:] = data
    return draft.ref


@pytest.mark.parametrize("size", [0, KIB, 3 * MIB])
@pytest.mark.parametrize(
    "save",
    [
        lambda store, data, **options: store.put(data, **options),
        lambda store, data, **options: store.put_many([data], **options)[0],
        lambda store, data, **options: store.scatter([data], store.nodes()[-1:], **options)[0],
        create,
    ],
)
def test_every_copy_is_a_primary_before_the_call_returns(start_cluster, save, size):
    stores = list(connect_all(start_cluster(4)).values())
    ref = save(stores[0], random_bytes(size), copies=3)
    keepers = [store.node for store in stores if store.contains(ref) and primary_bytes(store)]
    assert len(keepers) == 3
    assert sorted(stores[0].locations(ref)) == sorted(keepers)
    stores[1].free(ref)
    wait_until_empty(*stores)


def test_many_objects_get_their_copies(cluster, here):
    here.put_many([b"x"] * 30_000, copies=2)
    assert primary_bytes(*connect_all(cluster).values()) == 2 * primary_bytes(here)


@pytest.mark.parametrize("copies", [0, -1, 4, 1 << 40])
def test_an_impossible_number_of_copies_is_refused(here, copies):
    with pytest.raises(plasmid.InvalidArgument, match="from 1 to 3"):
        here.put(b"x", copies=copies)
    wait_until_empty(here)


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_dead_nodes_are_passed_over(start_cluster, fault):
    cluster = start_cluster(3, timeout=3)
    here = cluster.connect(0)
    first_choice = other_holder(here, here.put(b"first", copies=2))
    getattr(node_named(cluster, first_choice), fault)()
    assert other_holder(here, here.put(b"second", copies=2)) != first_choice


def test_a_full_node_is_passed_over(start_cluster):
    cluster = start_cluster(3, full_timeout=0.5)
    stores = connect_all(cluster)
    here = cluster.connect(0)
    first_choice = other_holder(here, here.put(b"first", copies=2))
    stores[first_choice].put(bytes(60 * MIB))
    assert other_holder(here, here.put(bytes(8 * MIB), copies=2)) != first_choice


def test_a_crowded_node_is_the_last_resort_and_a_full_one_is_an_error(start_cluster):
    cluster = start_cluster(2, full_timeout=0.5)
    here, there = cluster.connect(0), cluster.connect(1)
    there.put(bytes(52 * MIB))
    buffers = random_buffers(1000)
    objects = dict(zip(here.put_many(buffers), buffers, strict=True))
    assert len(here.locations(here.put(bytes(8 * MIB), copies=2))) == 2
    with load(reading(there, objects)), pytest.raises(plasmid.StoreFull, match="2 copies"):
        here.put(bytes(8 * MIB), copies=2)


def test_with_too_few_nodes_up_a_put_fails_and_leaves_nothing(start_cluster):
    cluster = start_cluster(3, timeout=3)
    here, there = cluster.connect(0), cluster.connect(1)
    cluster.nodes[2].kill()
    with pytest.raises(plasmid.NodeUnreachable, match="cannot make 3 copies"):
        here.put(b"x", copies=3)
    wait_until_empty(here, there)
    cluster.nodes[2].restart()
    assert len(here.locations(here.put(b"x", copies=3))) == 3


def test_killing_one_holder_after_another_under_load_loses_nothing(start_cluster):
    cluster = start_cluster(8, timeout=5)
    owner, reader = cluster.connect(0), cluster.connect(1)
    ballast = [store.put(bytes(56 * MIB)) for store in (owner, reader)]  # No room for replicas.
    stores = connect_all(cluster)
    buffers = mixed_buffers(1000)
    homes = [cluster.names[2]] * len(buffers)
    objects = dict(zip(owner.scatter(buffers, homes, copies=2), buffers, strict=True))
    unread = dict(list(objects.items())[::2])
    read = {ref: data for ref, data in objects.items() if ref not in unread}
    alive = set(cluster.names[2:])

    def is_repaired():
        return all(len(alive.intersection(owner.locations(ref))) == 2 for ref in unread)

    with load(reading(reader, read), churning(owner, reader, copies=2)) as let_it_run:
        for _ in range(4):
            victim = owner.locations(next(iter(unread)))[0]
            node_named(cluster, victim).kill()
            alive.remove(victim)
            wait_until(is_repaired, "each object has two live holders again")
            let_it_run()
    owner.free(ballast)
    assert reader.get_many(objects) == buffers
    owner.free(objects)
    wait_until_empty(owner, reader, *(stores[name] for name in alive))


def test_a_holder_that_restarts_empty_is_filled_again(start_cluster):
    cluster = start_cluster(2, timeout=3)
    here = cluster.connect(0)
    here.put_many(mixed_buffers(200), copies=2)
    cluster.nodes[1].restart()
    there = cluster.connect(1)
    wait_until(lambda: primary_bytes(there) == primary_bytes(here), "it has everything again")


def test_a_silent_holder_is_replaced_and_its_copy_is_cache_when_it_returns(start_cluster):
    cluster = start_cluster(3, timeout=3)
    stores = connect_all(cluster)
    here = stores.pop(cluster.names[0])
    ref = here.put(random_bytes(MIB), copies=2)
    first = stores.pop(other_holder(here, ref))
    (second,) = stores.values()
    with frozen(node_named(cluster, first.node)):
        wait_until(lambda: primary_bytes(second), "another node has it")
    wait_until(lambda: not primary_bytes(first), "the surplus is demoted")
    assert first.contains(ref)
    assert primary_bytes(second) == primary_bytes(here)


def test_objects_freed_during_their_repair_leave_nothing(start_cluster):
    cluster = start_cluster(3)
    here = cluster.connect(0)
    for _ in range(5):
        refs = here.put_many(mixed_buffers(1000), copies=2)
        victim = node_named(cluster, other_holder(here, refs[0]))
        victim.kill()
        here.free(refs)
        victim.restart()
    wait_until_empty(*connect_all(cluster).values())


def test_a_cached_copy_is_promoted_when_the_primary_dies(start_cluster):
    cluster = start_cluster(3)
    here, there = cluster.connect(0), cluster.connect(1)
    buffers = random_buffers(100)
    refs = here.scatter(buffers, [cluster.names[2]] * len(buffers))
    there.get_many(refs)
    kept = primary_bytes(cluster.connect(2))
    cluster.nodes[2].kill()
    wait_until(lambda: primary_bytes(there) == kept, "the cached copies are primaries")
    there.free(there.put(bytes(62 * MIB)))  # It would evict any cache.
    assert here.get_many(refs) == buffers
    assert cluster.names[2] not in here.locations(refs[0])


@pytest.mark.parametrize("copies", [1, 2])
def test_a_damaged_primary_is_replaced(start_cluster, copies):
    cluster = start_cluster(2)
    here, there = cluster.connect(0), cluster.connect(1)
    data = random_bytes(100 * KIB)
    ref = here.put(data, copies=copies)
    cache_on(there, ref)
    kept = primary_bytes(here, there)
    flip_bit(cluster.nodes[0], data, 0)
    assert here.get(ref, verify=True) == data
    wait_until(lambda: primary_bytes(here, there) == kept, "it has its primaries again")


def evict_cache(store: plasmid.Store) -> None:
    stats = store.stats()
    store.create(stats["store_capacity_bytes"] - stats["store_primary_bytes"] - MIB).discard()


def test_a_home_that_was_only_silent_keeps_the_primary(start_cluster):
    cluster = start_cluster(3, timeout=2)
    owner, reader, home = (cluster.connect(index) for index in range(3))
    [ref] = owner.scatter([data := random_bytes(2 * MIB)], [home.node])
    cache_on(reader, ref)
    with frozen(cluster.nodes[2]):
        assert owner.get(ref) == data  # It has to search, so the owner checks on the home.
        wait_until(lambda: primary_bytes(owner, reader), "a cached copy stands in")
    wait_until(lambda: not primary_bytes(owner, reader), "the stand-in is cache again")
    evict_cache(home)
    assert home.contains(ref)


@pytest.mark.parametrize("size", [100 * KIB, 20 * MIB])
def test_a_damaged_cached_copy_does_not_take_over_from_a_sound_one(start_cluster, size):
    cluster = start_cluster(3)
    owner, reader, home = (cluster.connect(index) for index in range(3))
    [ref] = owner.scatter([data := random_bytes(size)], [home.node])
    cache_on(reader, ref)
    flip_bit(cluster.nodes[1], data, 0)
    home.drain()
    cluster.nodes[2].kill()
    assert owner.get(ref) == data
