"""Open bugs around a node's restart. `pytest --runxfail` shows how each fails."""

import os
import signal
import socket
import time

import psutil
import pytest

import plasmid
from support import MIB, store_file, wait_until


@pytest.mark.xfail(reason="journal/bugs/client-reconnection-has-a-timeout-of-its-own.md")
def test_a_call_whose_node_restarts_without_the_catalog_raises_in_one_timeout(start_cluster):
    timeout = 4
    cluster = start_cluster(2, timeout=timeout)
    node = cluster.nodes[0]
    store = cluster.connect(0)
    job = store.job("results")
    cluster.catalog.kill()
    node.kill()
    node.start()

    def listens() -> bool:
        with socket.socket(socket.AF_UNIX) as probe:
            return probe.connect_ex(str(node.socket)) == 0

    wait_until(listens, "the node listens")
    began = time.monotonic()
    with pytest.raises(plasmid.NodeUnreachable):
        store.put(b"GATTACA", job=job)
    took = time.monotonic() - began
    cluster.catalog.restart()
    assert took < 1.2 * timeout


@pytest.mark.xfail(reason="journal/bugs/client-suspended-worker-keeps-the-store.md")
def test_a_suspended_worker_with_no_view_keeps_none_of_an_ended_store(start_cluster, start_worker):
    node = start_cluster(1, store="32MiB").nodes[0]
    worker = start_worker("store = plasmid.connect(sys.argv[1]); print(); input()", node.socket)
    worker.stdout.readline()
    with store_file(node.pid).open("rb") as file:
        worker.send_signal(signal.SIGSTOP)
        wait_until(lambda: psutil.Process(worker.pid).status() == "stopped", "it is suspended")
        node.process.kill()
        node.process.wait()
        time.sleep(1)
        assert os.fstat(file.fileno()).st_blocks * 512 <= 4 * MIB
