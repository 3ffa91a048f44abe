"""A node that joins while a call of its worker waits."""

import threading

import pytest

import plasmid

TIMEOUT = 4


@pytest.mark.parametrize("moment", [0.86, 0.88, 0.895])
def test_a_holder_is_not_blamed_for_the_time_in_which_the_node_had_not_joined(
    start_cluster, moment
):
    cluster = start_cluster(3, timeout=TIMEOUT)
    ref = cluster.connect(0).put(b"GATTACA")
    cluster.catalog.freeze()
    cluster.nodes[2].restart()
    reader = cluster.connect(2)
    thaw = threading.Timer(moment * TIMEOUT, cluster.catalog.thaw)
    thaw.start()
    try:
        assert reader.get(ref) == b"GATTACA"
    except plasmid.NodeUnreachable as error:
        assert "has not joined" in str(error)
    finally:
        thaw.join()
