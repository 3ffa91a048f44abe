"""A node whose drain has failed still reads, and loses nothing."""

import pytest

import plasmid
from load import primary_bytes
from support import MIB


def test_a_node_whose_drain_has_failed_has_room_to_read(start_cluster):
    cluster = start_cluster(4, store="8MiB", timeout=4, full_timeout="30s")
    owner, leaving = cluster.connect(0), cluster.connect(1)
    owner.scatter([bytes(MIB)] * 6, [leaving.node] * 6)
    large = owner.put(bytes(4 * MIB))
    owner.put(b"has nowhere to go", copies=4)
    while primary_bytes(leaving) >= MIB:
        with pytest.raises(plasmid.Error, match="have not left"):
            leaving.drain(patience=0.3)
    assert len(leaving.get(large)) == 4 * MIB
    assert leaving.stats()["draining"]
