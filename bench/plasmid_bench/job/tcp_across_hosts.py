"""A workload's bytes over bare TCP between machines: what those allow at best, with one copy.

Each pair of hosts has one cold connection, and all start at once. One thread drives a host's
thousand sockets. They use the nodes' ports, which are free between runs.
"""

import contextlib
import math
import selectors
import socket
import time
from collections.abc import Sequence

import numpy as np

from plasmid_bench.job.host import common_moment
from plasmid_bench.job.workload import DRIVER, Job, Profile
from plasmid_bench.meeting import Meeting
from plasmid_bench.report import progress
from plasmid_bench.workers import sleep_until

_BUFFER_BYTES = 1 << 20
_BACKLOG = 4096


def measure(
    meeting: Meeting, profile: Profile, jobs: Sequence[Job], index_bytes: int, patience: float
) -> list[float]:
    """Gives all hosts the seconds until each had received everything, or infinity."""
    hosts = meeting.hosts
    count = len(hosts.names)
    pairs = np.zeros((count, count), np.int64)
    for job in jobs:
        np.add.at(pairs, (job.producer, job.holder), job.size)
        np.add.at(pairs, (job.holder, job.task), job.size)
    chain = [DRIVER, *profile.tasks]
    np.add.at(pairs, (chain[:-1], chain[1:]), index_bytes)
    np.fill_diagonal(pairs, 0)
    addresses = [
        (socket.gethostbyname(host), port) for host, port in map(hosts.address, range(count))
    ]
    with contextlib.ExitStack() as cleanup, meeting.sharing_failures():
        meeting.step("ending the last run")
        listener = socket.create_server(hosts.own_address(), backlog=_BACKLOG)
        streams = _Streams(cleanup.enter_context(listener), cleanup)
        start = common_moment(meeting)
        sleep_until(start)
        try:
            for address, size in zip(addresses, pairs[hosts.rank].tolist(), strict=True):
                streams.open(address, size)
            ended = streams.run(int(pairs[:, hosts.rank].sum()), start + patience / 2)
        except OSError as error:  # That must not cost the run that it is compared with.
            progress(f"  bare TCP failed: {error}")
            ended = math.inf
        seconds = meeting.step("bare TCP", ended - start, lambda all_hosts: all_hosts)
    progress(f"  bare TCP: {max(seconds):.2f} s")
    return seconds


class _Streams:
    def __init__(self, listener: socket.socket, cleanup: contextlib.ExitStack) -> None:
        self._listener, self._cleanup = listener, cleanup
        self._selector = cleanup.enter_context(selectors.DefaultSelector())
        self._selector.register(listener, selectors.EVENT_READ)
        self._buffer = memoryview(bytearray(np.random.default_rng().bytes(_BUFFER_BYTES)))
        self._unsent: dict[socket.socket, int] = {}

    def open(self, address: tuple[str, int], size: int) -> None:
        if not size:
            return
        connection = self._cleanup.enter_context(socket.socket())
        connection.setblocking(False)
        with contextlib.suppress(OSError):  # As the nodes do.
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
        connection.connect_ex(address)
        self._unsent[connection] = size
        self._selector.register(connection, selectors.EVENT_WRITE, connection)

    def run(self, expected: int, deadline: float) -> float:
        """Returns once all is sent and received, with the time of the last byte that came."""
        ended = time.monotonic()
        while expected > 0 or self._unsent:
            if not (events := self._selector.select(max(0, deadline - time.monotonic()))):
                raise TimeoutError(f"{expected:,} bytes have not come")
            for key, mask in events:
                if key.fileobj is self._listener:
                    connection = self._cleanup.enter_context(self._listener.accept()[0])
                    self._selector.register(connection, selectors.EVENT_READ, connection)
                elif mask & selectors.EVENT_WRITE:
                    self._send(key.data)
                elif count := key.data.recv_into(self._buffer):
                    expected, ended = expected - count, time.monotonic()
                else:
                    self._selector.unregister(key.data)
        return ended

    def _send(self, connection: socket.socket) -> None:
        self._unsent[connection] -= connection.send(self._buffer[: self._unsent[connection]])
        if not self._unsent[connection]:
            del self._unsent[connection]
            self._selector.unregister(connection)
