"""Payload is never copied in user space, and what is sealed cannot be changed."""

import collections
import os
import signal
from pathlib import Path

import numpy as np
import pytest

from support import KIB, MIB, build_preload, random_buffers, random_bytes, store_mappings


@pytest.fixture
def spied_cluster(start_cluster, scratch, monkeypatch):
    """Two nodes whose socket calls are recorded from outside, by socket_spy.cc."""
    monkeypatch.setenv("LD_PRELOAD", str(build_preload("socket_spy.cc", scratch)))
    monkeypatch.setenv("SOCKET_SPY_LOG", str(scratch / "spy"))
    return start_cluster(2)


def bytes_moved_in_place(pid: int) -> collections.Counter:
    """What the kernel read straight "in" to a node's store, and wrote straight "out" of it."""
    store = store_mappings(pid)
    moved = collections.Counter()
    for line in Path(f"{os.environ['SOCKET_SPY_LOG']}.{pid}").read_text().splitlines():
        kind, where, size = line.split()
        if kind == "file":
            if os.readlink(f"/proc/{pid}/fd/{where}").startswith("/dev/shm/"):
                moved["out"] += int(size)
        elif any(int(where) in mapping for mapping in store):
            moved[kind] += int(size)
    return moved


@pytest.mark.parametrize("how", ["pull", "push", "scatter"])
def test_every_payload_byte_goes_straight_between_store_and_socket(spied_cluster, how):
    here, there = spied_cluster.connect(0), spied_cluster.connect(1)
    buffers = [b"x", *random_buffers(200, 200 * KIB), random_bytes(10 * MIB + 1), b"y"]
    if how == "scatter":
        refs = here.scatter(buffers, [there.node] * len(buffers))
    else:
        refs = here.put_many(buffers)
    if how == "push":
        here.push(refs, there.node).wait()
    assert there.get_many(refs) == buffers

    here.stats()  # The sender has returned from its last call, and so that call is recorded.
    sender, receiver = (bytes_moved_in_place(node.pid) for node in spied_cluster.nodes)
    block_checksums = 8 * 171  # Of the one large object. They are stored and sent with it.
    assert sender["out"] == receiver["in"] == sum(map(len, buffers)) + block_checksums


def test_two_workers_on_a_node_read_the_same_pages(cluster, here, start_worker):
    script = """
        import numpy
        view = plasmid.connect(sys.argv[1]).get(plasmid.Ref.parse(sys.argv[2]))
        address = numpy.frombuffer(view, "u1").ctypes.data
        for line in open("/proc/self/maps"):
            span, mode, offset, _, inode, path = (line.split() + [""])[:6]
            start, end = (int(number, 16) for number in span.split("-"))
            if start <= address < end:
                print(mode, path, inode, int(offset, 16) + address - start)
        input()
    """
    ref = here.put(random_bytes(MIB))
    workers = [start_worker(script, cluster.nodes[1].socket, ref) for _ in range(2)]
    first, second = (worker.stdout.readline() for worker in workers)
    assert first.startswith("r--s /dev/shm/")
    assert first == second


def test_a_reader_cannot_change_an_object(cluster, here, start_worker):
    ref = here.put(b"immutable")
    view = here.get(ref)
    with pytest.raises(TypeError):
        view[0] = 0
    with pytest.raises(ValueError):
        np.frombuffer(view, "u1").setflags(write=True)

    script = """
        import ctypes, numpy, resource
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        view = plasmid.connect(sys.argv[1]).get(plasmid.Ref.parse(sys.argv[2]))
        ctypes.memset(numpy.frombuffer(view, "u1").ctypes.data, 0, 1)
    """
    assert start_worker(script, cluster.nodes[0].socket, ref).wait() == -signal.SIGSEGV
    assert view == b"immutable"


@pytest.mark.parametrize("size", [1, 4 * KIB, MIB + 1])
def test_a_creator_that_kept_its_buffer_cannot_change_the_object(here, there, size):
    with here.create(size) as draft:
        kept = np.frombuffer(draft.buffer, "u1")
        kept[:] = 1
    kept[:] = 2
    assert here.get(draft.ref, verify=True) == there.get(draft.ref) == b"\1" * size
