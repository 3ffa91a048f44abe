"""A second owner for the same pages."""

import pytest

import plasmid
from support import MIB, pattern, wait_until, wait_until_empty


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
