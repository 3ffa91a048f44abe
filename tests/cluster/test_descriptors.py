"""What a node does with its descriptors, and when it has few."""

from support import (
    MIB,
    PATIENCE_SECONDS,
    descriptors,
    frozen,
    random_bytes,
    wait_until,
    wait_until_one_link_a_pair,
)


def test_the_probe_links_of_a_pause_are_closed_once_idle(start_cluster, background):
    cluster = start_cluster(2, timeout=4)
    here, there = cluster.connect(0), cluster.connect(1)
    wait_until(lambda: here.stats()["workers"] == there.stats()["workers"] == 1, "all is quiet")
    at_first = [len(descriptors(node.pid)) for node in cluster.nodes]
    small, large = there.put_many([b"small", data := random_bytes(MIB // 8)])
    here.get(small)
    with frozen(cluster.nodes[1]):
        reading = background(here.get, large)
        pid = cluster.nodes[0].pid
        wait_until(lambda: len(descriptors(pid)) > at_first[0] + 1, "a probe link is dialed")
    assert reading.result(PATIENCE_SECONDS) == data
    wait_until(lambda: len(descriptors(cluster.nodes[1].pid)) > at_first[1] + 1, "it is accepted")
    wait_until_one_link_a_pair(cluster, at_first)
