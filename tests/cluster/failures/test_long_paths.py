"""Two nodes whose packets take a tenth of the timeout there and back, through tunnels."""

import contextlib
import fcntl
import os
import select
import signal
import struct
import subprocess
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor

import pytest

import plasmid
from faults import TIMEOUT, _move, begin_anew
from plasmid import launch
from plasmid_bench import network
from support import MIB

ONE_WAY = TIMEOUT / 20
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


def open_tunnel(address: str) -> int:
    tunnel = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH", b"far", TUN_WITHOUT_HEADER))
    script = f"addr add {address}/24 dev far\nlink set far mtu 9000 up\n"
    subprocess.run(["ip", "-batch", "-"], input=script, text=True, check=True)
    return tunnel


def carry(ends: list[int], one_way: float, cut_ends: list[float], is_over: threading.Event) -> None:
    on_the_way = deque()
    while not is_over.is_set():
        for source in select.select(ends, [], [], 0.002)[0]:
            packet = os.read(source, 1 << 16)
            if time.monotonic() >= max(cut_ends, default=0):
                on_the_way.append((time.monotonic() + one_way, sum(ends) - source, packet))
        while on_the_way and on_the_way[0][0] <= time.monotonic():
            os.write(*on_the_way.popleft()[1:])


@pytest.fixture
def far_apart(start_cluster, request):
    """Gives the cluster, and a function that cuts the path for just under half the timeout."""
    if os.geteuid() != 0 or not os.path.exists("/dev/net/tun"):
        pytest.skip("needs tunnels")
    timeout = getattr(request, "param", TIMEOUT)
    cluster = start_cluster(2, timeout=timeout, encrypt=True)
    cut_ends, is_over = [], threading.Event()
    with network.Network([None, None]) as hosts, contextlib.ExitStack() as cleanup:
        ends = []
        for index in range(2):
            with hosts.inside(index):
                ends.append(open_tunnel(f"10.98.0.{index + 1}"))
                cleanup.callback(os.close, ends[-1])
        pool = cleanup.enter_context(ThreadPoolExecutor(1))
        cleanup.callback(is_over.set)
        pool.submit(carry, ends, timeout / 20, cut_ends, is_over)
        with hosts.inside(0):
            begin_anew(cluster, "10.98.0.1:7100")
        for index, node in enumerate(cluster.nodes):
            with hosts.inside(index):
                _move(node, name := f"10.98.0.{index + 1}:7000", name)
        launch.wait_until_whole(cluster.nodes)
        # A sleep could make the cut too long.
        yield cluster, lambda: cut_ends.append(time.monotonic() + 0.48 * timeout)


def test_a_short_cut_on_a_long_path_gives_no_error(far_apart, background):
    cluster, cut = far_apart
    owner, reader = map(cluster.connect, range(2))
    get = background(reader.get, owner.put(bytes(48 * MIB)), 2.5 * TIMEOUT)
    time.sleep(TIMEOUT)
    cut()
    assert not isinstance(get.exception(), plasmid.OwnerDied | plasmid.ObjectLost)


@pytest.mark.xfail(reason="journal/bugs/transfer-frozen-owner-behind-a-cut-dial.md", strict=False)
def test_a_frozen_owner_is_reported_in_time_though_the_first_dial_was_cut(far_apart, start_owner):
    cluster, cut = far_apart
    owner, [ref], _ = start_owner(cluster.nodes[0], cluster.nodes[0], 100)
    reader = cluster.connect(1)
    owner.send_signal(signal.SIGSTOP)
    time.sleep(TIMEOUT)  # Until then its node still vouches for it.
    threading.Timer(4.5 * ONE_WAY, cut).start()  # Just after the answer to the Hello.
    began = time.monotonic()
    with pytest.raises(plasmid.OwnerDied):
        reader.get(ref, 3 * TIMEOUT)
    assert time.monotonic() - began <= TIMEOUT


@pytest.mark.parametrize("far_apart", [2 * TIMEOUT], indirect=True)
def test_a_short_cut_that_loses_the_first_answer_gives_no_error(far_apart):
    cluster, cut = far_apart
    owner, reader = map(cluster.connect, range(2))
    ref = owner.put(bytes(1000))
    time.sleep(2 * TIMEOUT)  # The first handshake with a node that has just started is repeated.
    threading.Timer(0.12 * 2 * TIMEOUT, cut).start()  # Just after the Hello has left.
    reader.get(ref, 6 * TIMEOUT)


@pytest.mark.parametrize("far_apart", [2 * TIMEOUT], indirect=True)
def test_a_short_cut_of_the_first_dial_does_not_fail_a_push(far_apart):
    cluster, cut = far_apart
    owner = cluster.connect(0)
    ref = owner.put(bytes(1000))
    time.sleep(2 * TIMEOUT)  # The first handshake with a node that has just started is repeated.
    threading.Timer(0.25 * 2 * TIMEOUT, cut).start()  # Just after the answer to the Hello.
    owner.push(ref, cluster.connect(1).node).wait(6 * TIMEOUT)
