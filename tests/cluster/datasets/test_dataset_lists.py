"""`datasets.ls` asks the catalog and every member, in several steps."""

import time

import pytest

import plasmid
from plasmid import datasets
from support import PATIENCE_SECONDS, wait_until


def test_a_list_has_one_timeout_for_a_silent_holder_and_a_silent_catalog(
    start_cluster, scratch, background
):
    timeout = 10
    cluster = start_cluster(3, timeout=timeout)
    (scratch / "reads").write_bytes(b"ACGT")
    with cluster.connect(0) as maker:
        datasets.put(maker, scratch / "reads", copies=1)
    cluster.nodes[0].process.terminate()  # So that the only copy is not with its steward.
    cluster.nodes[0].process.wait(PATIENCE_SECONDS)
    cluster.nodes[0].restart()
    store = cluster.connect(0)
    wait_until(lambda: len(store.nodes()) == 3, "it has joined")
    (holder,) = datasets.ls(store)[0]["primaries"]

    cluster.nodes[cluster.names.index(holder)].freeze()
    began, listing = time.monotonic(), background(datasets.ls, store)
    time.sleep(timeout / 5)
    cluster.catalog.freeze()
    with pytest.raises(plasmid.NodeUnreachable):
        listing.result(PATIENCE_SECONDS)
    assert time.monotonic() - began <= timeout
