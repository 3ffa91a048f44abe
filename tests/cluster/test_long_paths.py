"""Two nodes whose packets take a tenth of the timeout there and back, through tunnels."""

import contextlib
import fcntl
import os
import select
import struct
import subprocess
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor

import pytest

import plasmid
from faults import TIMEOUT, _move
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


def carry(ends: list[int], cut_ends: list[float], is_over: threading.Event) -> None:
    on_the_way = deque()
    while not is_over.is_set():
        for source in select.select(ends, [], [], 0.002)[0]:
            packet = os.read(source, 1 << 16)
            if time.monotonic() >= max(cut_ends, default=0):
                on_the_way.append((time.monotonic() + ONE_WAY, sum(ends) - source, packet))
        while on_the_way and on_the_way[0][0] <= time.monotonic():
            os.write(*on_the_way.popleft()[1:])


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/net/tun"), reason="needs tunnels")
def test_a_short_cut_on_a_long_path_gives_no_error(start_cluster):
    cluster = start_cluster(2, timeout=TIMEOUT, encrypt=True)
    cut_ends, is_over = [], threading.Event()
    with network.Network([None, None]) as hosts, contextlib.ExitStack() as cleanup:
        ends = []
        for index, node in enumerate(cluster.nodes):
            with hosts.inside(index):
                ends.append(open_tunnel(address := f"10.98.0.{index + 1}"))
                cleanup.callback(os.close, ends[-1])
                _move(node, f"{address}:7000", f"{address}:7000")
        pool = cleanup.enter_context(ThreadPoolExecutor(2))
        cleanup.callback(is_over.set)
        pool.submit(carry, ends, cut_ends, is_over)
        owner, reader = map(cluster.connect, range(2))
        get = pool.submit(reader.get, owner.put(bytes(48 * MIB)), 2.5 * TIMEOUT)
        time.sleep(TIMEOUT)
        cut_ends.append(time.monotonic() + 0.48 * TIMEOUT)  # A sleep could make it too long.
        assert not isinstance(get.exception(), plasmid.OwnerDied | plasmid.ObjectLost)
