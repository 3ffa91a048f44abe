"""A second owner for the same pages."""

import resource
import threading
import time

import pytest

import plasmid
from support import (
    MIB,
    pattern,
    random_bytes,
    spill_file,
    switch_to_hang_disk,
    wait_until,
    wait_until_empty,
)


def test_adopting_copies_nothing(cluster, here):
    ref = here.put(pattern(1, 40 * MIB))
    used = here.stats()["store_used_bytes"]
    heir = cluster.connect(0)
    mine = heir.adopt(heir.adopt(ref))
    assert mine != ref and heir.locations(mine) == [heir.node]
    assert here.stats()["store_used_bytes"] == used
    assert heir.get(mine) == pattern(1, 40 * MIB)


def test_an_adopted_object_outlives_the_first_and_its_node(cluster, here, there):
    ref = there.put(pattern(1, MIB))
    mine = here.adopt(ref)
    there.free(ref)
    wait_until(lambda: not here.contains(ref), "the free has been seen here")
    cluster.nodes[1].kill()
    assert cluster.connect(2).get(mine) == pattern(1, MIB)
    here.free(mine)
    wait_until_empty(here)


def test_the_first_object_outlives_an_adopted_one(cluster, here):
    ref = here.put(b"shared")
    with cluster.connect(0) as heir:
        mine = heir.adopt(ref)
    wait_until(lambda: not here.contains(mine), "it has ended with its owner")
    assert here.get(ref) == b"shared"


def test_adopted_cache_is_not_evicted_until_it_is_freed(start_cluster):
    cluster = start_cluster(2, timeout=4, full_timeout=0.1)
    store = cluster.connect(0)
    mine = store.adopt(cluster.connect(1).put(bytes(40 * MIB)))
    with pytest.raises(plasmid.StoreFull):
        store.create(40 * MIB)
    store.free(mine)
    store.put(bytes(40 * MIB))


def test_what_was_freed_cannot_be_adopted(here, there):
    ref = there.put(b"gone")
    there.free(ref)
    with pytest.raises(plasmid.ObjectFreed):
        here.adopt(ref)


def push_out_of_memory(store: plasmid.Store) -> None:
    store.create(store.stats()["store_capacity_bytes"] - MIB // 8).discard()


@pytest.mark.parametrize("size", [200_000, 3 * MIB])
@pytest.mark.parametrize("fault", ["damaged", "cut off"])
def test_an_adopted_object_does_not_rest_on_bad_bytes_on_disk(start_cluster, scratch, fault, size):
    cluster = start_cluster(1, store="8MiB", spill_dir=scratch)
    first, heir = cluster.connect(0), cluster.connect(0)
    ref = first.put(data := random_bytes(size))
    push_out_of_memory(first)
    assert first.get(ref) == data  # It is now both in memory and on disk.
    with spill_file(cluster.nodes[0]).open("r+b") as file:
        file.seek(file.read(16 * MIB).index(data[-64:]))
        file.write(b"damage") if fault == "damaged" else file.truncate(0)
    mine = heir.adopt(ref)
    first.close()
    push_out_of_memory(heir)
    assert heir.get(mine) == data


def test_an_adoption_that_is_given_up_at_a_hung_disk_leaves_nothing(
    start_cluster, scratch, tmp_path
):
    cluster = start_cluster(1, store="8MiB", spill_dir=scratch, full_timeout="10m")
    switch = switch_to_hang_disk(cluster.nodes[0], tmp_path)
    store = cluster.connect(0)
    ref = store.put(data := random_bytes(3 * MIB))
    push_out_of_memory(store)
    assert store.get(ref) == data
    switch.touch()
    try:
        with pytest.raises(plasmid.Timeout):
            store.adopt(ref, timeout=0.5)
    finally:
        switch.unlink()
    store.free(ref)
    wait_until_empty(store)


def test_an_adoption_waits_while_views_hold_the_room_to_read_back(
    start_cluster, scratch, background
):
    cluster = start_cluster(2, store="8MiB", full_timeout="10m", spill_dir=scratch, spill_limit=MIB)
    store, other = cluster.connect(0), cluster.connect(1)
    store.put(bytes(MIB - 4096))
    # No draft may take the room to read back, so this one only has the disk filled.
    while not store.stats()["spilled_bytes"]:
        with pytest.raises(plasmid.Timeout):
            store.create(15 * MIB // 2, timeout=0.2)
    store.put(bytes(2 * MIB))
    view = store.get(other.put(bytes(5 * MIB)))
    adoption = background(store.adopt, other.put(data := random_bytes(MIB // 2)))
    wait_until(lambda: adoption.done() or store.stats()["waiting_for_room"], "it has been tried")
    view.release()
    assert store.get(adoption.result()) == data


def start_at_the_spill_limit(start_cluster, scratch):
    """Node 0 has 8 MiB left, and needs 4 MiB of them to read a spilled object back."""
    options = {"full_timeout": "10m", "spill_dir": scratch, "spill_limit": 8 * MIB}
    cluster = start_cluster(2, store="32MiB", **options)
    store = cluster.connect(0)
    store.put_many([bytes(4 * MIB - 65536)] * 2)
    store.create(27 * MIB).discard()  # Those are now on disk, and the disk is full.
    store.put(bytes(24 * MIB))
    return cluster, store, cluster.connect(1)


def test_an_adoption_that_waits_needs_no_room_for_an_object_that_is_viewed(
    start_cluster, scratch, background
):
    _, store, other = start_at_the_spill_limit(start_cluster, scratch)
    in_the_way, ref = store.get(other.put(bytes(4 * MIB))), other.put(bytes(3 * MIB))
    with store.get(ref):
        adoption = background(store.adopt, ref, timeout=30)
        wait_until(lambda: store.stats()["waiting_for_room"], "the adoption waits")
        in_the_way.release()
        assert adoption.result().size == ref.size


def test_an_adoption_that_waits_for_room_hears_of_its_owners_end(
    start_cluster, scratch, background
):
    cluster, store, other = start_at_the_spill_limit(start_cluster, scratch)
    owner = cluster.connect(1)
    with store.get(other.put(bytes(4 * MIB))):
        adoption = background(store.adopt, owner.put(bytes(3 * MIB)), timeout=30)
        wait_until(lambda: store.stats()["waiting_for_room"], "the adoption waits")
        owner.close()
        with pytest.raises(plasmid.OwnerDied):
            adoption.result()


def test_readers_do_not_take_the_room_that_an_adoption_has_waited_for(
    start_cluster, scratch, background
):
    cluster, store, other = start_at_the_spill_limit(start_cluster, scratch)
    refs, done = [other.put(bytes(3 * MIB)) for _ in range(5)], threading.Event()

    def read(reader, ref) -> None:
        while not done.is_set():
            with reader.get(ref):
                time.sleep(0.01)

    readers = [background(read, cluster.connect(0), ref) for ref in refs[1:]]
    try:
        for _ in range(5):
            store.free(store.adopt(refs[0]))
    finally:
        done.set()
    for reader in readers:
        reader.result()


def test_an_adoption_tries_a_disk_again_that_has_failed_before(start_cluster, scratch):
    cluster = start_cluster(2, store="8MiB", full_timeout=2, spill_dir=scratch)
    store, other = cluster.connect(0), cluster.connect(1)
    store.put(bytes(2 * MIB))
    push_out_of_memory(store)
    store.put(bytes(5 * MIB))
    limits = resource.prlimit(cluster.nodes[0].pid, resource.RLIMIT_FSIZE)
    resource.prlimit(cluster.nodes[0].pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    with pytest.raises(plasmid.StoreFull):
        push_out_of_memory(store)
    resource.prlimit(cluster.nodes[0].pid, resource.RLIMIT_FSIZE, limits)
    assert store.get(store.adopt(other.put(data := random_bytes(2 * MIB)))) == data
