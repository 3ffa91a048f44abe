"""SIGTERM drains a node before it exits, and SIGINT stops it at once."""

import signal

import pytest

import plasmid
from load import mixed_buffers
from support import PATIENCE_SECONDS, frozen, wait_until


def terminate(*nodes):
    for node in nodes:
        node.process.terminate()
    for node in nodes:
        assert node.process.wait(PATIENCE_SECONDS) == 0


def test_a_node_saves_the_objects_of_workers_elsewhere_before_it_exits(start_cluster):
    cluster = start_cluster(3, drain_time="1h")
    owner, buffers = cluster.connect(0), mixed_buffers(300)
    refs = owner.scatter(buffers, [cluster.names[1]] * len(buffers))
    terminate(cluster.nodes[1])
    assert "event=drained" in cluster.nodes[1].log.read_text()
    assert owner.get_many(refs) == buffers


@pytest.mark.parametrize("end", ["its worker leaves", "SIGINT"])
def test_it_serves_its_workers_and_cannot_be_put_back_in_service(start_cluster, end):
    cluster = start_cluster(2, drain_time="1h")
    owner, worker, node = cluster.connect(0), cluster.connect(1), cluster.nodes[1]
    node.process.terminate()
    wait_until(lambda: worker.stats()["draining"], "the drain has begun")
    node.process.terminate()
    worker.drain()
    with pytest.raises(plasmid.NodeUnreachable, match="is stopping"):
        worker.resume()
    assert worker.get(owner.put(b"GATTACA")) == b"GATTACA"
    node.process.send_signal(signal.SIGINT) if end == "SIGINT" else worker.close()
    assert node.process.wait(PATIENCE_SECONDS) == 0


def test_it_exits_at_its_deadline_and_says_what_is_left(start_cluster):
    cluster = start_cluster(3, drain_time="200ms")
    cluster.connect(0).scatter([b"x"], [cluster.names[1]])
    with frozen(cluster.nodes[0]):
        terminate(cluster.nodes[1])
    [line] = [line for line in cluster.nodes[1].log.read_text().splitlines() if "undrained" in line]
    assert "objects=1" in line


def test_a_whole_cluster_does_not_wait_for_the_deadline(start_cluster):
    cluster = start_cluster(3, drain_time="1h")
    for index in range(3):
        cluster.connect(index).put(b"x", copies=3, detached=True)
    terminate(*cluster.nodes)
