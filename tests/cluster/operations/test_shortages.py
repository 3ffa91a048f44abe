"""A node and its objects survive a lack of threads or kernel memory, and a blocked log."""

import contextlib
import ctypes
import os
import signal
import socket
import struct
import subprocess
from collections.abc import Iterator

import pytest

import plasmid
from faults import TIMEOUT
from plasmid import datasets
from relay import HELLO_BYTES, split_name
from support import (
    IS_SANITIZED,
    MIB,
    PATIENCE_SECONDS,
    build_preload,
    random_bytes,
    restart_under,
    run_small_job,
    wait_until,
)
from watching import events, running


@pytest.fixture
def scarce(start_cluster, tmp_path):
    """Two nodes. The first is refused each call for which `tmp_path` has a file."""
    if IS_SANITIZED:
        pytest.skip("a sanitizer must be the first library")
    cluster = start_cluster(2, store="16MiB", timeout="10m", spill_dir=tmp_path)
    preload = build_preload("refuse_calls.cc", tmp_path)
    restart_under(cluster.nodes[0], "env", f"LD_PRELOAD={preload}", f"REFUSE_IN={tmp_path}")
    return cluster


@pytest.fixture
def refusing(tmp_path):
    @contextlib.contextmanager
    def refuse(call: str) -> Iterator[None]:
        (tmp_path / call).touch()
        try:
            yield
        finally:
            (tmp_path / call).unlink()

    return refuse


def has_logged(node, event: str) -> bool:
    return event in [line["event"] for line in events(node.log)]


def test_a_thread_that_cannot_start_costs_at_most_the_call_that_needs_it(scarce, refusing):
    node, store = scarce.nodes[0], scarce.connect(0)
    ref = store.put(data := random_bytes(MIB))
    with refusing("pthread_create"):
        for call in (store.overview, lambda: datasets.put(store, __file__, copies=1)):
            with pytest.raises(plasmid.SystemFailure, match="cannot start a thread"):
                call()
        for _ in range(5):
            store.put(bytes(4 * MIB))
        assert store.stats()["spilled_bytes"] > 0
        node.process.send_signal(signal.SIGHUP)
        wait_until(lambda: has_logged(node, "reload_failed"), "the node says what it lacks")
    wait_until(lambda: has_logged(node, "secrets_reloaded"), "it has tried again by itself")
    datasets.put(store, __file__, copies=1)
    assert store.get(ref) == data


@pytest.mark.parametrize("call", ["epoll_ctl", "send"])
def test_a_kernel_that_is_short_of_memory_fails_no_call(scarce, refusing, call):
    owner = scarce.connect(0)
    ref = owner.put(b"from before")
    with refusing(call):
        run_small_job([scarce.connect(0), scarce.connect(1), owner])
    assert scarce.connect(1).get(ref) == b"from before"


def be_refused_by(node) -> None:
    """Makes the node log a line."""
    with socket.create_connection(split_name(node.name), PATIENCE_SECONDS) as stranger:
        stranger.sendall(b"PLSM".ljust(HELLO_BYTES, b"\0"))
        assert stranger.recv(1)


@pytest.mark.parametrize("is_read_later", [False, True], ids=["for good", "for a while"])
def test_a_node_whose_log_is_blocked_goes_on_serving(start_cluster, is_read_later):
    cluster = start_cluster(1, timeout=TIMEOUT)
    [node] = cluster.nodes
    node.kill()
    with running(*node.command, stderr=subprocess.PIPE) as node.process:
        try:
            log = node.process.stderr
            assert b"event=ready" in log.readline()
            filler = os.open(f"/proc/{node.pid}/fd/2", os.O_WRONLY | os.O_NONBLOCK)
            with contextlib.suppress(BlockingIOError):
                while True:
                    os.write(filler, b"\n")
            os.close(filler)
            be_refused_by(node)
            store = cluster.connect()
            ref = store.put(b"served")
            assert store.get(ref) == b"served"
            store.free(ref)
            assert not is_read_later or any(b"event=peer_refused" in line for line in log)
            node.process.terminate()
            assert node.process.wait(PATIENCE_SECONDS) == 0
        finally:
            node.kill()


def test_a_node_that_stops_leaves_its_successors_socket(start_cluster):
    [node] = start_cluster(1).nodes
    os.unlink(node.socket)
    with socket.create_server(node.socket, family=socket.AF_UNIX):
        node.process.terminate()
        node.process.wait()
        assert os.path.exists(node.socket)


def test_refs_that_are_forged_to_share_a_swarm_fail_only_their_own_calls(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    here, there = cluster.connect(0), cluster.connect(1)
    real = there.put(data := random_bytes(MIB))
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.restype = ctypes.c_uint64

    def forge(owner: int) -> plasmid.Ref:
        # This word of XXH3's built-in secret makes the hash ignore the word before it.
        fields = struct.pack("<QQ", owner, 0x1CAD21F72C81017C) + bytes(real)[16:-8]
        return plasmid.Ref.from_bytes(fields + struct.pack("<Q", xxh3(fields, len(fields))))

    refs = [forge(1), forge(2), forge(3)]
    with pytest.raises(plasmid.Error):
        here.get_many(refs)
    assert here.get(real) == data
