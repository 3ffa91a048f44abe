"""The locations of many refs."""

import random

import pytest

import plasmid


def test_many_refs_are_located_as_each_would_be(cluster, here, there):
    homes = cluster.names * 4000
    refs = here.scatter([b"x"] * len(homes), homes)
    assert [ref.home for ref in refs] == homes
    refs += there.put_many([b"y"] * 3000, job=there.job("many"))
    random.Random(1).shuffle(refs)
    found = cluster.connect(2).locations_many(iter(refs))
    assert all(ref.home in nodes for ref, nodes in zip(refs, found, strict=True))
    assert sum(map(len, found)) == len(homes) + 2 * 3000
    assert found[:50] == list(map(here.locations, refs[:50]))
    assert here.locations_many([]) == []


def test_an_answer_that_is_too_long_for_one_message_is_complete(start_cluster):
    cluster = start_cluster(5)
    refs = cluster.connect(0).put_many([b"x"] * 3000, copies=5)
    found = cluster.connect(1).locations_many(refs)
    assert list(map(sorted, found)) == [sorted(cluster.names)] * 3000


def test_refs_that_cannot_be_located_have_errors_of_their_own(cluster, here, there):
    live, freed, orphan = here.put(b"a"), here.put(b"b"), there.put(b"c")
    here.free(freed)
    there.close()
    with pytest.raises(plasmid.ObjectFreed) as raised:
        cluster.connect(1).locations_many([live, freed, orphan, live])
    first, second, third, fourth = raised.value.results
    assert first == fourth == [here.node]
    assert (type(second), type(third)) == (plasmid.ObjectFreed, plasmid.OwnerDied)
