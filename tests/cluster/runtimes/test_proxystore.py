"""The connector, under the real ProxyStore, and under Parsl."""

import os
import pickle
import sys
import time
from pathlib import Path

import numpy as np
import pytest
from proxystore.connectors import protocols
from proxystore.connectors.local import LocalConnector
from proxystore.store import Store

import plasmid
from dask_programs import VALUES, describe
from faults import TIMEOUT, raises_in_time
from plasmid.proxystore import Connector
from plasmid_bench.network import CATALOG
from support import MIB, frozen, random_buffers, wait_for_view_links, wait_until, wait_until_empty


@pytest.fixture
def cluster(start_cluster, monkeypatch):
    monkeypatch.delenv("PLASMID_SOCKET", raising=False)
    return start_cluster(2, timeout=20)


@pytest.fixture
def connectors(cluster, tmp_path):
    """One on each node."""
    first, second = (Connector(node.socket, directory=tmp_path) for node in cluster.nodes)
    with first, second:
        yield first, second


def test_it_meets_both_protocols_and_survives_its_config(connectors):
    first, _ = connectors
    assert isinstance(first, protocols.Connector)
    assert isinstance(first, protocols.DeferrableConnector)
    with Connector.from_config(first.config()) as twin:
        assert twin.config() == first.config() and repr(twin) == repr(first)
        twin.close()


@pytest.mark.parametrize("evictor", [0, 1])
def test_an_object_exists_everywhere_until_it_is_evicted(connectors, here, there, evictor):
    key = connectors[0].put(b"GATTACA")
    assert pickle.loads(pickle.dumps(key)) == key
    assert all(one.exists(key) and one.get(key) == b"GATTACA" for one in connectors)
    for _ in range(2):
        connectors[evictor].evict(key)
        assert not any(one.exists(key) for one in connectors)
        assert connectors[evictor].get(key) is None
    wait_until(lambda: connectors[1 - evictor].get(key) is None, "the other node has heard")
    wait_until_empty(here, there)


def test_a_batch_keeps_its_order_around_missing_objects(connectors):
    first, second = connectors
    buffers = [b"", *random_buffers(500)]
    keys = first.put_batch(buffers)
    first.evict(keys[7])
    buffers[7] = None
    assert second.get_batch([first.new_key(), *keys]) == [None, *buffers]
    assert second.get_batch([]) == first.put_batch([]) == []


def test_a_batch_that_does_not_fit_leaves_nothing(connectors, here):
    with pytest.raises(plasmid.StoreFull):
        connectors[0].put_batch([bytes(40 * MIB)] * 2)
    wait_until_empty(here)


def test_a_batch_whose_node_falls_silent_waits_only_one_timeout_and_leaves_nothing(start_testbed):
    testbed = start_testbed(1)
    saved = testbed.connect(0).put(b"AC", detached=True)

    def save_one_and_hear_no_more(*_, **__):
        try:
            store.stats()
        except plasmid.NodeUnreachable as error:
            error.results = [saved, plasmid.NodeUnreachable(*error.args)]
            raise

    with Connector(testbed.nodes[0].socket) as connector:
        store = connector._connected()
        store.put_many = save_one_and_hear_no_more
        with frozen(testbed.nodes[0]), raises_in_time(plasmid.NodeUnreachable, testbed):
            connector.put_batch([b"AC", b"GT"])
        wait_until_empty(testbed.connect(0))


def test_the_connector_refuses_a_buffer_of_python_objects(connectors):
    with pytest.raises(plasmid.InvalidArgument, match="put_value"):
        connectors[0].put(np.array([{}, "a"]))


def test_values_come_back_as_from_proxystores_own_connector(connectors):
    def through(connector) -> dict[str, object]:
        store = Store("values", connector, cache_size=0, register=False)
        return {name: describe(store.get(store.put(make()))) for name, make in VALUES.items()}

    assert through(connectors[0]) == through(LocalConnector())


def test_objects_outlive_their_connector_unless_told_otherwise(cluster, connectors):
    keys = {}
    for detached in (True, False):
        with Connector(cluster.nodes[0].socket, detached=detached) as producer:
            keys[detached] = producer.put(b"AC")
    wait_until(lambda: not connectors[1].exists(keys[False]), "it has ended")
    assert connectors[1].get(keys[True]) == b"AC"


def test_a_lost_object_raises_and_a_restarted_node_serves_again(cluster, connectors):
    first, second = connectors
    key = first.put(b"AC")
    cluster.nodes[0].kill()
    cluster.nodes[0].restart()
    with pytest.raises(plasmid.ObjectLost):
        second.get(key)
    assert second.get(first.put(b"GT")) == b"GT"


def test_exists_does_not_deny_an_object_whose_node_is_silent(start_cluster):
    maker, reader = start_cluster(2, timeout=2).nodes
    with Connector(maker.socket) as first, Connector(reader.socket) as second:
        key = first.put(b"AC")
        with frozen(maker), pytest.raises((plasmid.ObjectLost, plasmid.NodeUnreachable)):
            second.exists(key)


def test_a_key_is_set_once_from_any_node(connectors, here, there, tmp_path):
    first, second = connectors
    key = first.new_key()
    assert not first.exists(key) and first.get(key) is None
    second.set(key, b"later")
    assert first.exists(key) and first.get(key) == b"later"
    with pytest.raises(plasmid.InvalidArgument):
        first.set(key, b"again")
    first.evict(key)
    assert second.get(key) is None and not any(tmp_path.iterdir())
    wait_until_empty(here, there)


def test_proxies_resolve_on_the_node_of_the_process_that_uses_them(
    cluster, connectors, there, start_worker, monkeypatch
):
    store = Store("resolving", connectors[0], populate_target=False)
    future = store.future(polling_interval=0.01)
    proxies = [store.proxy(np.ones(MIB, np.uint8)), future.proxy()]
    monkeypatch.setenv("PLASMID_SOCKET", str(cluster.nodes[1].socket))
    script = """
        import pickle
        ones, later = pickle.loads(bytes.fromhex(sys.argv[1]))
        print(ones.sum())
        if os.fork() == 0:
            print(later.upper())
            os._exit(0)
        os.wait()
    """
    worker = start_worker(script, pickle.dumps(proxies).hex())
    assert worker.stdout.readline() == f"{MIB}\n", worker.stderr.read()
    future.set_result("set")
    assert worker.stdout.readline() == "SET\n", worker.stderr.read()
    assert there.stats()["received_bytes"] > MIB


def test_parsl_tasks_read_their_arguments_through_the_store(
    cluster, connectors, there, tmp_path, monkeypatch
):
    import parsl
    from parsl.providers import LocalProvider

    monkeypatch.setenv("PATH", f"{Path(sys.executable).parent}:{os.environ['PATH']}")
    monkeypatch.setenv("PYTHONPATH", ":".join(map(str, Path(__file__).parents[:2])))
    executor = parsl.HighThroughputExecutor(
        address="127.0.0.1",
        max_workers_per_node=2,
        provider=LocalProvider(worker_init=f"export PLASMID_SOCKET={cluster.nodes[1].socket}"),
    )
    config = parsl.Config([executor], run_dir=str(tmp_path / "parsl"), usage_tracking=False)
    index = Store("parsl", connectors[0], populate_target=False).proxy(np.arange(MIB))
    with parsl.load(config):
        look_up = parsl.python_app(lambda table, place: int(table[place]))
        assert [task.result() for task in [look_up(index, n) for n in range(4)]] == [0, 1, 2, 3]
    assert 8 * MIB < there.stats()["received_bytes"] < 9 * MIB


def test_a_connector_refuses_an_array_in_fortran_order(cluster, here):
    columns = np.arange(6).reshape(2, 3).T
    with Connector(cluster.nodes[0].socket) as connector:
        for put in (connector.put, lambda last: connector.put_batch([b"sound", last])):
            with pytest.raises(plasmid.InvalidArgument, match="Fortran order"):
                put(columns)
    assert here.stats()["objects"] == 0


def test_nodes_that_are_cut_off_together_serve_no_evicted_object(start_testbed, tmp_path):
    testbed = start_testbed(5)
    store = testbed.connect(4)
    wait_until(lambda: len(store.nodes()) == 5, "all have joined")
    testbed.settle()
    maker, reader = (Connector(testbed.nodes[at].socket, directory=tmp_path) for at in (0, 4))
    with maker, reader:
        evicted, kept = maker.put_batch([b"GATTACA", b"ACGT"])
        reader.get(evicted)
        for index in (3, 4):
            testbed.separate(index, [0, 1, 2, CATALOG])
        maker.evict(evicted)
        wait_until(lambda: len(store.nodes()) == 2, "it has the others down")
        assert maker.get(kept) == b"ACGT"
        for call, key in ((reader.get, evicted), (reader.evict, kept)):
            with pytest.raises(plasmid.NodeUnreachable):
                call(key)


def test_nodes_that_reach_the_catalog_hear_of_evictions_and_read_on(start_testbed, tmp_path):
    testbed = start_testbed(5)
    store = testbed.connect(4)
    maker, reader = (Connector(testbed.nodes[at].socket, directory=tmp_path) for at in (0, 4))
    with maker, reader:
        evicted, kept = maker.put_batch([b"GATTACA", b"ACGT"])
        reader.get_batch([evicted, kept])
        for index in (3, 4):
            testbed.separate(index, [0, 1, 2])
        wait_until(lambda: len(store.nodes()) == 2, "it has the others down")
        maker.evict(evicted)
        time.sleep(TIMEOUT)
        assert reader.get_batch([evicted, kept]) == [None, b"ACGT"]


def test_members_that_vanished_long_ago_fail_no_read(start_cluster, tmp_path):
    cluster = start_cluster(7, timeout=TIMEOUT)
    store = cluster.connect(0)
    with Connector(cluster.nodes[0].socket, directory=tmp_path) as connector:
        key = connector.put(b"GATTACA")
        for left in (5, 3, 1):
            for node in cluster.nodes[left : left + 2]:
                node.kill() if left > 1 else node.freeze()
            wait_until(lambda left=left: len(store.nodes()) == left, "they are down")
            time.sleep(TIMEOUT)
            assert connector.get(key) == b"GATTACA"


def test_an_evict_on_the_smaller_side_of_a_new_cut_raises(start_testbed, tmp_path):
    testbed = start_testbed(5)
    testbed.settle()
    maker, reader = (Connector(testbed.nodes[at].socket, directory=tmp_path) for at in (4, 0))
    with maker, reader:
        reader.get(key := maker.put(b"GATTACA"))
        for index in (3, 4):
            testbed.separate(index, [0, 1, 2, CATALOG])
        with pytest.raises(plasmid.NodeUnreachable):
            maker.evict(key)


@pytest.mark.parametrize("is_starting", [False, True])
def test_a_node_that_is_cut_off_serves_no_evicted_object(start_testbed, tmp_path, is_starting):
    testbed = start_testbed(3)
    store = testbed.connect(2)
    if not is_starting:
        wait_for_view_links(testbed)
        wait_until(lambda: len(store.nodes()) == 3, "all have joined")
    maker, reader = (Connector(testbed.nodes[at].socket, directory=tmp_path) for at in (0, 2))
    with maker, reader:
        evicted, kept = maker.put_batch([b"GATTACA", b"ACGT"])
        reader.get_batch([evicted, kept])
        heal = testbed.strike(2, "cut")
        maker.evict(evicted)
        time.sleep(TIMEOUT * (2 if is_starting else 1))
        for call in (reader.get, reader.exists):
            with pytest.raises(plasmid.NodeUnreachable):
                call(evicted)
        heal()
        wait_until(lambda: not store.stats()["out_of_touch"], "it is back")
        assert reader.get(kept) == b"ACGT"
