"""A copy that reaches a node after its SIGTERM may become the last, as any other may."""

import signal

import pytest
from test_sigterm import put_and_leave

import plasmid
from support import MIB, PATIENCE_SECONDS, cache_on, read_dataset, wait_until, write_tree


class Stop:
    """Node 1 has had SIGTERM with no worker. It stays for an object that has room nowhere."""

    def __init__(self, start_cluster, reports: int = 1):
        self.cluster = cluster = start_cluster(3, store="8MiB", timeout=2)
        self.node, self.stays, self.dies = cluster.nodes[1], cluster.connect(0), cluster.connect(2)
        self.filler = self.stays.put(bytes(7 * MIB))
        self.dies.put(bytes(7 * MIB))
        put_and_leave(cluster, 1, [bytes(2 * MIB)])
        self.node.process.terminate()
        wait_until(lambda: self.node.log.read_text().count("event=staying") >= reports, "it stays")

    def lose_node_2_and_make_room(self) -> None:
        self.cluster.nodes[2].kill()
        self.stays.free(self.filler)


@pytest.mark.parametrize("how", ["pushed", "read"])
def test_an_object_is_handed_on(start_cluster, how):
    stop = Stop(start_cluster)
    ref = stop.dies.put(b"GATTACA", job=stop.stays.job("results", copies=1))
    if how == "pushed":
        stop.dies.push(ref, stop.node.name).wait()
    else:
        with stop.cluster.connect(1) as reader:
            cache_on(reader, ref)
    stop.lose_node_2_and_make_room()
    assert stop.node.process.wait(PATIENCE_SECONDS) == 0
    assert stop.stays.get(ref) == b"GATTACA"


def test_so_is_one_that_comes_after_the_usual_time(start_cluster):
    stop = Stop(start_cluster, reports=4)
    ref = stop.dies.put(b"GATTACA", job=stop.stays.job("results", copies=1))
    stop.dies.push(ref, stop.node.name).wait()
    stop.lose_node_2_and_make_room()
    assert stop.node.process.wait(PATIENCE_SECONDS) == 0
    assert stop.stays.get(ref) == b"GATTACA"


def test_a_drain_by_hand_covers_a_dataset_that_was_read_meanwhile(start_cluster, scratch):
    stop, tree = Stop(start_cluster), {"index": b"GATTACA"}
    name = plasmid.datasets.put(stop.dies, write_tree(scratch / "tree", tree), copies=1)
    operator = stop.cluster.connect(1)
    assert read_dataset(operator, name) == tree
    stop.lose_node_2_and_make_room()
    operator.drain()
    stop.node.process.send_signal(signal.SIGINT)
    stop.node.process.wait(PATIENCE_SECONDS)
    assert read_dataset(stop.stays, name) == tree
