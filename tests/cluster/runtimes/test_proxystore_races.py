"""The ProxyStore connector, when its calls meet each other, a fork or a fault."""

import os
import re
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from proxystore.store import Store

import plasmid
from plasmid import values
from plasmid.proxystore import Connector
from support import MIB, PATIENCE_SECONDS, ROOT, frozen, wait_until, wait_until_empty


@pytest.fixture
def cluster(start_cluster, monkeypatch):
    monkeypatch.delenv("PLASMID_SOCKET", raising=False)
    return start_cluster(2, store="16MiB", timeout="10m")


@pytest.fixture
def connectors(cluster, tmp_path):
    """One on each node."""
    first, second = (Connector(node.socket, directory=tmp_path) for node in cluster.nodes)
    with first, second:
        yield first, second


def in_the_midst_of_set(connector: Connector, rival) -> None:
    """Runs `rival` once set() has found its key waiting."""
    put = connector.put
    connector.put = lambda obj: (rival(), put(obj))[1]


def test_of_two_simultaneous_sets_one_fails_and_leaves_nothing(connectors, here):
    first, second = connectors
    key = first.new_key()
    in_the_midst_of_set(first, lambda: second.set(key, b"winner"))
    with pytest.raises(plasmid.InvalidArgument):
        first.set(key, b"loser")
    wait_until_empty(here)
    assert first.get(key) == b"winner"


def test_a_set_does_not_undo_an_evict(connectors, here, tmp_path):
    first, second = connectors
    key = first.new_key()
    in_the_midst_of_set(first, lambda: second.evict(key))
    with pytest.raises(plasmid.InvalidArgument):
        first.set(key, b"late")
    wait_until_empty(here)
    assert first.get(key) is None and not any(tmp_path.iterdir())


def test_a_future_stays_done_when_its_object_is_lost(cluster, connectors):
    first, second = connectors
    second.set(key := first.new_key(), b"result")
    cluster.nodes[1].restart()
    assert first.exists(key)
    with pytest.raises(plasmid.ObjectLost):
        first.get(key)


def test_a_socket_from_the_environment_travels_with_a_proxy(cluster, monkeypatch):
    monkeypatch.setenv("PLASMID_SOCKET", cluster.nodes[0].socket)
    with Connector() as maker:
        monkeypatch.delenv("PLASMID_SOCKET")
        with Connector.from_config(maker.config()) as receiver:
            assert receiver.get(maker.put(b"ACGT")) == b"ACGT"


def test_a_refused_put_fails_no_other_threads_get(cluster, connectors, here, background):
    key = connectors[1].put(bytes(MIB))
    here.drain(force=True)
    with Connector(cluster.nodes[0].socket, detached=False) as first:
        with frozen(cluster.nodes[1]):
            read = background(first.get, key)
            wait_until(lambda: here.stats()["store_used_bytes"], "the get is under way")
            with pytest.raises(plasmid.NodeUnreachable):
                first.put(b"refused")
        assert read.result() == bytes(MIB)


def test_a_connector_of_attached_objects_works_again_after_a_restart(cluster):
    with Connector(cluster.nodes[0].socket, detached=False) as connector:
        cluster.nodes[0].restart()
        assert connector.get(connector.put(b"GT")) == b"GT"


def test_a_child_that_is_forked_while_a_thread_connects_does_not_hang(cluster, start_worker):
    script = """
        import signal
        from plasmid.proxystore import Connector
        connector = Connector(sys.argv[1])
        key = connector.put(b"ACGT")
        connector._lock.acquire()
        if os.fork() == 0:
            signal.alarm(100)
            os._exit(connector.get(key) != b"ACGT")
        sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
    """
    worker = start_worker(script, cluster.nodes[0].socket)
    assert worker.wait() == 0, worker.stderr.read()


def test_the_documented_store_keeps_no_evicted_object(connectors, here):
    page = (ROOT / "docs/runtimes.md").read_text()
    options = {"serializer": values.dumps, "deserializer": values.loads, "register": False}
    if documented := re.search(r'Store\("lab".*cache_size=(\d+)', page):
        options["cache_size"] = int(documented[1])
    store = Store("lab", connectors[0], **options)
    key = store.put(np.ones(MIB, np.uint8))
    assert store.get(key).sum() == MIB
    connectors[1].evict(key)
    wait_until_empty(here)


def test_a_worker_that_was_suspended_during_a_restart_fails_no_call(start_cluster, start_worker):
    script = """
        import signal
        from plasmid.proxystore import Connector
        os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
        connector = Connector(sys.argv[1])
        for _ in range(20):
            os.kill(os.getpid(), signal.SIGSTOP)
            connector.put(b"x")
    """
    [node] = start_cluster(1, store="8MiB").nodes
    worker = start_worker(script, node.socket)
    for _ in range(20):
        if (
            os.waitid(os.P_PID, worker.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT).si_code
            != os.CLD_STOPPED
        ):
            break
        node.restart()
        os.kill(worker.pid, signal.SIGCONT)
    assert (*worker.communicate(), worker.returncode) == ("", "", 0)


def test_threads_connect_again_side_by_side(cluster, monkeypatch):
    both, connect = threading.Barrier(2, timeout=PATIENCE_SECONDS), plasmid.connect
    with Connector(cluster.nodes[0].socket) as connector, ThreadPoolExecutor(2) as pool:
        cluster.nodes[0].restart()
        monkeypatch.setattr(plasmid, "connect", lambda *a, **k: (both.wait(), connect(*a, **k))[1])
        assert connector.get_batch(list(pool.map(connector.put, [b"a", b"b"]))) == [b"a", b"b"]
