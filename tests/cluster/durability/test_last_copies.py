"""However long an answer takes, a repair evicts no cached copy that may be the last."""

import os
import time

import pytest

import plasmid
from load import primary_bytes
from plasmid import datasets
from support import MIB, cache_on, frozen, wait_until

SMALL = [bytes([number]) * MIB for number in range(20)]


def crowd(cluster, tmp_path, kind, home):
    """Node 1 has one of two large copies. Node 2 can take its place only by evicting its cache of
    node 3's objects, and no other node can at all."""
    keeper, _, reader, owner, spare = map(cluster.connect, range(5))
    for store in owner, spare:
        store.put(bytes(30 * MIB))
    room = reader.put(bytes(40 * MIB))
    if kind == "object":
        keeper.put(bytes(36 * MIB), copies=2)
    else:
        (tmp_path / "file").write_bytes(os.urandom(36 * MIB))
        datasets.put(keeper, tmp_path / "file", copies=2)
    reader.free([room])
    refs = owner.scatter(SMALL, [cluster.names[home]] * len(SMALL))
    for ref in refs:
        cache_on(reader, ref)
    reader.put(bytes(10 * MIB))
    wait_until(lambda: all(reader.node in owner.locations(ref) for ref in refs), "all are reported")
    return reader, refs


@pytest.mark.parametrize("kind", ["object", "dataset"])
def test_a_repair_spares_the_last_copies_of_an_owner_that_is_silent_for_long(
    start_cluster, tmp_path, kind
):
    cluster = start_cluster(5, store="64MiB", timeout=1)
    reader, refs = crowd(cluster, tmp_path, kind, home=1)
    with frozen(cluster.nodes[3]):
        cluster.nodes[1].kill()
        time.sleep(4)  # The owner's silence outlasts every wait for its answer.
    assert reader.get_many(refs) == SMALL


@pytest.mark.parametrize("kind", ["object", "dataset"])
def test_a_repair_evicts_the_cache_of_a_dead_owner_whose_home_has_the_primaries(
    start_cluster, tmp_path, kind
):
    cluster = start_cluster(5, store="64MiB", timeout=1)
    reader, _ = crowd(cluster, tmp_path, kind, home=4)
    cluster.nodes[3].kill()
    cluster.nodes[1].kill()
    wait_until(lambda: primary_bytes(reader) >= 46 * MIB, "the repair is made")


def test_a_put_evicts_the_cache_of_an_owner_that_died_with_its_home(start_cluster):
    cluster = start_cluster(5, store="64MiB", timeout=1, full_timeout=5)
    keeper, _, reader, owner, home = map(cluster.connect, range(5))
    for ref in owner.scatter(SMALL * 2, [home.node] * 40):
        cache_on(reader, ref)
    keeper.put(b"so that the owner hears of a loss", copies=5)
    for index in (1, 3, 4):
        cluster.nodes[index].kill()
    assert reader.node in keeper.locations(keeper.put(bytes(36 * MIB), copies=2))


@pytest.mark.parametrize("kind", ["object", "dataset"])
def test_a_drain_spares_last_copies_though_no_owner_has_told_of_the_loss(
    start_cluster, tmp_path, kind
):
    cluster = start_cluster(5, store="64MiB", timeout=1)
    reader, refs = crowd(cluster, tmp_path, kind, home=4)
    with frozen(cluster.nodes[3]):
        cluster.nodes[4].kill()
        with pytest.raises(plasmid.Timeout):
            cluster.connect(1).drain(timeout=4)
    assert reader.get_many(refs) == SMALL
