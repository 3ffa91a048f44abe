"""Small single puts, whose bytes travel in the request and take one round trip."""

import itertools
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

import plasmid
from support import (
    KIB,
    MIB,
    PATIENCE_SECONDS,
    frozen,
    random_buffers,
    random_bytes,
    store_mappings,
    wait_until,
    wait_until_empty,
)


def begin_run(store: plasmid.Store) -> list[plasmid.Ref]:
    return [store.put(bytes(KIB)) for _ in range(100)]


def test_each_object_can_be_read_anywhere_as_soon_as_its_put_returns(cluster, here, there):
    readers = itertools.cycle([here, there, cluster.connect(0)])
    begin_run(here)
    for data in [
        b"",
        *random_buffers(600, 4 * KIB),
        *map(random_bytes, [16 * KIB, 16 * KIB + 1, 64 * KIB]),
    ]:
        assert next(readers).get(here.put(data), verify=True) == data


def test_threads_that_put_singly_and_a_few_at_a_time_get_their_own_objects(here, there):
    def work(_):
        buffers = random_buffers(1500, KIB)
        refs = []
        for first in range(0, len(buffers), 3):
            refs += [here.put(buffers[first]), *here.put_many(buffers[first + 1 : first + 3])]
        assert there.get_many(refs) == buffers
        here.free(refs)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(work, range(8)))
    wait_until_empty(here, there)


def test_an_idle_worker_keeps_no_room(here):
    refs = begin_run(here)
    assert here.stats()["store_used_bytes"] == len(refs) * KIB


def test_a_fast_run_maps_no_part_of_the_store_for_writing(here, there):
    before, buffers = store_mappings(), random_buffers(100, 60 * KIB)
    for _ in range(5):
        refs = list(map(here.put, buffers))
        assert set(store_mappings()) <= set(before)
        assert there.get_many(refs) == buffers
        here.free(refs)


def test_a_run_fills_a_store_to_the_last_byte_and_then_says_so(start_cluster):
    store = start_cluster(1, store="8MiB", full_timeout=0.1).connect()
    for _ in range(store.stats()["store_capacity_bytes"] // KIB):
        store.put(bytes(KIB))
    with pytest.raises(plasmid.StoreFull):
        store.put(b"")


def test_a_run_keeps_to_the_quota_with_large_puts_among_it(start_cluster):
    store = start_cluster(1, quota="4MiB").connect()
    with pytest.raises(plasmid.StoreFull, match="quota"):
        for size in itertools.cycle([KIB] * 200 + [100 * KIB]):
            store.put(bytes(size))
    assert 4 * MIB - 100 * KIB < store.stats()["store_primary_bytes"] <= 4 * MIB


def test_a_small_put_waits_for_room(start_cluster, background):
    store = start_cluster(1, store="8MiB").connect()
    refs = store.put_many([bytes(KIB)] * (store.stats()["store_capacity_bytes"] // KIB))
    waiting = background(store.put, b"late")
    wait_until(lambda: store.stats()["waiting_for_room"] == 1, "it waits")
    store.free(refs[0])
    assert store.get(waiting.result(PATIENCE_SECONDS)) == b"late"


def test_a_drain_ends_a_run(cluster, here):
    begin_run(here)
    cluster.connect(0).drain(force=True)
    with pytest.raises(plasmid.NodeUnreachable, match="drain"):
        here.put(b"late")


def test_the_nodes_death_ends_a_run(cluster, here):
    begin_run(here)
    cluster.nodes[0].kill()
    with pytest.raises(plasmid.NodeUnreachable):
        here.put(b"late")


def test_what_is_put_as_the_node_freezes_is_there_when_it_thaws(start_cluster):
    cluster = start_cluster(2, timeout=2)
    store, refs = cluster.connect(0), []
    begin_run(store)
    with frozen(cluster.nodes[0]), pytest.raises(plasmid.NodeUnreachable):
        while True:
            refs.append(store.put(b"%d" % len(refs)))
    assert cluster.connect(1).get_many(refs) == [b"%d" % number for number in range(len(refs))]


def test_a_worker_frozen_anywhere_in_a_run_holds_up_nobody_and_spoils_nothing(
    cluster, here, start_worker
):
    script = """
        store = plasmid.connect(sys.argv[1])
        print()
        while True:
            buffers = [os.urandom(20_000) for _ in range(100)]
            refs = list(map(store.put, buffers))
            assert store.get_many(refs) == buffers
            store.free(refs)
    """
    worker, data = start_worker(script, cluster.nodes[0].socket), random_bytes(KIB)
    worker.stdout.readline()
    for _ in range(20):
        seen = here.stats()["objects"]
        wait_until(lambda seen=seen: here.stats()["objects"] != seen, "it is in a run")
        worker.send_signal(signal.SIGSTOP)
        refs = here.put_many([data * 60] * 1000)
        worker.send_signal(signal.SIGCONT)
        assert all(view == data * 60 for view in here.get_many(refs))
        here.free(refs)
    assert worker.poll() is None


def test_a_forked_child_cannot_put_on_its_parents_connection(cluster, start_worker):
    script = """
        store = plasmid.connect(sys.argv[1])
        for _ in range(20):
            refs = [store.put(b"parent's") for _ in range(100)]
            if os.fork() == 0:
                try:
                    store.put(b"child's!")
                except plasmid.NodeUnreachable:
                    os._exit(0)
                os._exit(1)
            refs += [store.put(b"parent's") for _ in range(100)]
            assert os.wait()[1] == 0 and store.get_many(refs) == [b"parent's"] * 200
    """
    worker = start_worker(script, cluster.nodes[0].socket)
    assert (*worker.communicate(), worker.returncode) == ("", "", 0)
