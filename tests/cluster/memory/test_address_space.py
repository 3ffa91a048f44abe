"""A node under ulimit -v or -d refuses work, and keeps its objects."""

import contextlib

import pytest

import plasmid
from support import KIB, MIB, PROGRAM, measures_memory, process_status, restart_under, run

pytestmark = measures_memory


def put_without_end(cluster, store) -> None:
    for _ in range(200):
        store.put_many([b"x"] * 5000)


def start_threads_and_put(cluster, store) -> None:
    with contextlib.suppress(plasmid.SystemFailure):
        plasmid.datasets.put(store, __file__, copies=1)
        store.overview()
    put_without_end(cluster, store)


def connect_without_end(cluster, store) -> None:
    with contextlib.ExitStack() as workers:
        for _ in range(400):
            workers.enter_context(cluster.connect()).stats()


@pytest.mark.parametrize(
    "work, limit, used",
    [
        (put_without_end, "-v", "VmSize"),
        (start_threads_and_put, "-d", "VmData"),
        (connect_without_end, "-v", "VmSize"),
    ],
    ids=["objects", "threads", "workers"],
)
def test_a_node_at_its_limit_of_address_space_refuses_work_and_lives(
    start_cluster, work, limit, used
):
    cluster = start_cluster(1, store="128MiB", full_timeout=0.2)
    [node] = cluster.nodes
    command = list(node.command)
    for size in range(32 * MIB, process_status(node.pid, used) * KIB + 40 * MIB, 2 * MIB):
        node.command[:] = command
        with contextlib.suppress(plasmid.ClusterError):  # Until the tightest limit that it takes.
            restart_under(node, "sh", "-c", f'ulimit {limit} {size // KIB}; exec "$@"', "sh")
            break
    store = cluster.connect()
    ref = store.put(b"a result")
    with pytest.raises(plasmid.Error, match=r"no memory left|refused this worker"):
        work(cluster, store)
    assert node.running and store.get(ref) == b"a result"


def test_a_node_with_too_little_address_space_to_work_does_not_start(scratch):
    node = [PROGRAM, "node", "--listen=127.0.0.1:0", f"--socket={scratch}/sock", "--store=4MiB"]
    failed = run("sh", "-c", 'ulimit -d 16000; exec "$@"', "sh", *node)
    assert failed.returncode == 1 and "ulimit -v or -d leaves" in failed.stderr
