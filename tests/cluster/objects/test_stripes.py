"""A pair of nodes that moves bytes fast has more connections, and depends on none of them."""

import pytest

import plasmid
from support import (
    MIB,
    build_preload,
    descriptors,
    link_of,
    random_bytes,
    wait_for_view_links,
    wait_until,
    wait_until_empty,
)

DATA = random_bytes(48 * MIB)


def move(holder: plasmid.Store, reader: plasmid.Store) -> None:
    ref = holder.put(DATA)
    assert bytes(reader.get(ref)) == DATA
    holder.free(ref)


def test_a_fast_pair_opens_connections_and_closes_them_when_idle(start_cluster):
    cluster = start_cluster(2)
    holder, reader = cluster.connect(0), cluster.connect(1)
    wait_for_view_links(cluster)
    reader.get(holder.put(b"first"))

    def sockets() -> int:
        all_open = [each for node in cluster.nodes for each in descriptors(node.pid)]
        return sum(link_of(each).startswith("socket:") for each in all_open)

    at_rest = sockets()
    wait_until(lambda: move(holder, reader) or sockets() >= at_rest + 4, "there are stripes")
    wait_until(lambda: sockets() <= at_rest, "they are closed")


@pytest.mark.parametrize("fault", ["break", "stall"])
def test_reads_outlast_a_bad_stripe(start_cluster, scratch, monkeypatch, fault):
    (log := scratch / "faults").touch()
    monkeypatch.setenv("LD_PRELOAD", str(build_preload("bad_stripe.cc", scratch)))
    monkeypatch.setenv("STRIPE_LOG", str(log))
    monkeypatch.setenv("STRIPE_FAULT", fault)
    cluster = start_cluster(2, timeout="10m")  # So that no failure detector comes to the rescue.
    holder, reader = cluster.connect(0), cluster.connect(1)
    wait_until(lambda: move(holder, reader) or len(log.read_bytes()) >= 3, "three have failed")
    wait_until_empty(holder, reader)
