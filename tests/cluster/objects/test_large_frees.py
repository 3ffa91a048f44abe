"""A large free goes a window at a time, so that it takes little of its node's heap."""

import asyncio
import sys
import time

import pytest

import plasmid
import plasmid.aio
from support import KIB, MIB, frozen, measures_memory, process_status, run, wait_until_empty

OVER_A_WINDOW = 100_000


@measures_memory
def test_a_free_of_millions_takes_little_of_its_nodes_heap(start_cluster):
    cluster = start_cluster(2, timeout=2)
    store, pid = cluster.connect(0), cluster.nodes[0].pid
    ref = cluster.connect(1).put(b"x")
    before = process_status(pid, "VmHWM")
    cluster.nodes[1].freeze()
    try:
        with pytest.raises((plasmid.OwnerDied, plasmid.NodeUnreachable)):
            store.free([ref] * 2_000_000)  # Repeats cost the node as much as different objects.
    finally:
        cluster.nodes[1].thaw()
    assert (process_status(pid, "VmHWM") - before) * KIB < 8 * MIB


@pytest.mark.parametrize("is_async", [False, True])
def test_every_window_of_every_owner_is_freed(start_cluster, is_async):
    cluster = start_cluster(2)
    store, owners = cluster.connect(0), [cluster.connect(0), cluster.connect(1)]
    pairs = [owner.put_many([b"first", b"last"]) for owner in owners]
    refs = [ref for first, last in pairs for ref in [first] * OVER_A_WINDOW + [last]]

    async def free():
        async with await plasmid.aio.connect(cluster.nodes[0].socket) as other:
            await other.free(refs)

    asyncio.run(free()) if is_async else store.free(refs)
    for owner, (_, last) in zip(owners, pairs, strict=True):
        with pytest.raises(plasmid.ObjectFreed):
            owner.get(last)


def test_a_large_scope_frees_everything_though_its_exit_is_interrupted(start_cluster, start_worker):
    cluster = start_cluster(2)
    script = """
import signal, time
store, reader = plasmid.connect(sys.argv[1]), plasmid.connect(sys.argv[2])
signal.signal(signal.SIGALRM, signal.default_int_handler)
try:
    with store.scope():
        refs = store.put_many([b"x"] * 100_000)
        reader.get_many(refs[::1000])  # Each batch of the free now waits for that holder.
        while any(len(store.locations(ref)) < 2 for ref in refs[::1000]):
            time.sleep(0.01)
        print("ready", flush=True)
        input()
        signal.setitimer(signal.ITIMER_REAL, 0.1)
except KeyboardInterrupt:
    print("interrupted", flush=True)
input()
"""
    worker = start_worker(script, *(node.socket for node in cluster.nodes))
    assert worker.stdout.readline() == "ready\n"
    cluster.nodes[1].freeze()
    print(file=worker.stdin, flush=True)
    said = worker.stdout.readline()
    cluster.nodes[1].thaw()
    assert said == "interrupted\n", worker.stderr.read()
    store, deadline = cluster.connect(0), time.monotonic() + 3
    while store.stats()["store_used_bytes"] > 0:
        assert time.monotonic() < deadline, "some objects are left"
        time.sleep(0.05)


def test_a_free_that_has_timed_out_still_frees_every_window(start_cluster):
    cluster = start_cluster(2, timeout=30)
    store, owner = cluster.connect(0), cluster.connect(1)
    first, last = owner.put_many([b"first", b"last"])
    cluster.nodes[1].freeze()
    try:
        with pytest.raises(plasmid.Timeout):
            store.free([first] * OVER_A_WINDOW + [last], timeout=0.1)
    finally:
        cluster.nodes[1].thaw()
    wait_until_empty(owner)


def test_close_lets_a_failed_detached_put_free_its_objects(start_cluster):
    cluster = start_cluster(2, store=64 * MIB, timeout=30)
    watcher = cluster.connect()
    with frozen(cluster.nodes[1]), cluster.connect() as store, pytest.raises(plasmid.Timeout):
        store.put_many([b"x"] * 3 * OVER_A_WINDOW, copies=2, detached=True, timeout=1)
    wait_until_empty(watcher)


def fail_a_detached_put_and_end(cluster, ending: str) -> None:
    script = f"""
import contextlib, os, sys, plasmid
with contextlib.suppress(plasmid.Timeout):
    plasmid.connect(sys.argv[1]).put_many([b"x"] * 300_000, copies=2, detached=True, timeout=1)
{ending}
"""
    with frozen(cluster.nodes[1]):
        run(sys.executable, "-c", script, str(cluster.nodes[0].socket))


def test_an_exit_lets_a_failed_detached_put_free_its_objects(start_cluster):
    cluster = start_cluster(2, store=64 * MIB, timeout=30)
    fail_a_detached_put_and_end(cluster, "")
    wait_until_empty(cluster.connect())


def test_an_abrupt_exit_lets_a_failed_detached_put_free_its_objects(start_cluster):
    cluster = start_cluster(2, store=64 * MIB, timeout=30)
    fail_a_detached_put_and_end(cluster, "os._exit(0)")
    wait_until_empty(cluster.connect())


def test_an_exit_does_not_wait_for_ever_for_a_frozen_nodes_free(start_cluster):
    cluster = start_cluster(1, timeout=2)
    ref = cluster.connect().put(b"x", detached=True)
    script = """
import contextlib, os, signal, sys, plasmid
store = plasmid.connect(sys.argv[1])
os.kill(int(sys.argv[3]), signal.SIGSTOP)
with contextlib.suppress(plasmid.Timeout):
    store.free([plasmid.Ref.parse(sys.argv[2])] * 100_000, timeout=0.1)
"""
    node = cluster.nodes[0]
    try:
        run(sys.executable, "-c", script, str(node.socket), str(ref), str(node.pid))
    finally:
        node.thaw()
