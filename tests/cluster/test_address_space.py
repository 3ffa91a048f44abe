"""A node under ulimit -v or -d refuses work, and keeps its objects."""

import contextlib
import resource
import time

import pytest

import plasmid
from support import KIB, MIB, PROGRAM, measures_memory, process_status, run, wait_until

pytestmark = measures_memory


def put_without_end(cluster, store) -> None:
    for _ in range(200):
        store.put_many([b"x"] * 5000)


def start_threads_and_put(cluster, store) -> None:
    with contextlib.suppress(plasmid.SystemFailure):
        plasmid.datasets.put(store, __file__)
        store.overview()
    put_without_end(cluster, store)


def connect_without_end(cluster, store) -> None:
    with contextlib.ExitStack() as workers:
        for _ in range(150):
            workers.enter_context(cluster.connect()).stats()


@pytest.mark.parametrize(
    "work, limit, used, left",
    [
        (put_without_end, resource.RLIMIT_AS, "VmSize", 2 * MIB),
        (start_threads_and_put, resource.RLIMIT_DATA, "VmData", 12 * MIB),
        (connect_without_end, resource.RLIMIT_AS, "VmSize", 5 * MIB),
    ],
    ids=["objects", "threads", "workers"],
)
def test_a_node_at_its_limit_of_address_space_refuses_work_and_lives(
    start_cluster, work, limit, used, left
):
    cluster = start_cluster(1, store="128MiB", full_timeout=0.2)
    [node], store = cluster.nodes, cluster.connect()
    ref = store.put(b"a result")
    before = resource.prlimit(node.pid, limit)
    resource.prlimit(node.pid, limit, (process_status(node.pid, used) * KIB + left, before[1]))
    time.sleep(0.3)  # The node goes by its last reading for 200 ms.
    with pytest.raises(plasmid.Error, match=r"no memory left|refused this worker"):
        work(cluster, store)
    resource.prlimit(node.pid, limit, before)

    def reads_again() -> bool:
        assert node.running
        with contextlib.suppress(plasmid.StoreFull):
            return store.get(ref) == b"a result"
        return False

    wait_until(reads_again, "the node has seen that the limit is gone")


def test_a_node_with_too_little_address_space_to_work_does_not_start(scratch):
    node = [PROGRAM, "node", "--listen=127.0.0.1:0", f"--socket={scratch}/sock", "--store=4MiB"]
    failed = run("sh", "-c", 'ulimit -d 16000; exec "$@"', "sh", *node)
    assert failed.returncode == 1 and "ulimit -v or -d leaves" in failed.stderr
