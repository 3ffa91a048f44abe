"""The main job's bytes over bare TCP: what the links and the kernel allow at best.

Every stream starts at once, so nothing waits to be relayed. There are no objects, refs or
checksums. Bytes go by sendfile from shared memory into committed pages, as a node's do.
"""

import contextlib
import math
import mmap
import os
import socket
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import accumulate, pairwise
from time import monotonic
from typing import NamedTuple

import numpy as np

from plasmid_bench import machine, wire
from plasmid_bench.cluster import require_room
from plasmid_bench.job import one_run
from plasmid_bench.job.workload import DRIVER, Workload
from plasmid_bench.network import Network
from plasmid_bench.report import BenchError, progress
from plasmid_bench.workers import Worker, answers, sleep_until, start_together

_MOST_NODES = 64  # Each stream has a thread at either end.
_INDEX_STREAMS = 4  # One stream is held to what one core can copy.


class _Stream(NamedTuple):
    source: int
    destination: int
    size: int
    listener: socket.socket


class _Host:
    def __init__(self, _store: None, *, node: int, streams: list[_Stream]) -> None:
        self._outgoing = [stream for stream in streams if stream.source == node]
        self._incoming = [stream for stream in streams if stream.destination == node]
        size = max(sum(stream.size for stream in way) for way in (self._outgoing, self._incoming))
        self._file = os.memfd_create("bare-tcp")
        os.ftruncate(self._file, size + 1)
        self._memory = memoryview(mmap.mmap(self._file, 0))
        np.asarray(self._memory)[:] = 1

    def run(self, start: float) -> float:
        """Returns the seconds until this host has sent and received everything."""
        calls = [
            partial(move, stream, offset)
            for move, streams in ((self._send, self._outgoing), (self._receive, self._incoming))
            for stream, offset in zip(
                streams, accumulate((s.size for s in streams), initial=0), strict=False
            )
        ]
        sleep_until(start)
        with ThreadPoolExecutor(len(calls) + 1) as threads:
            list(threads.map(lambda call: call(), calls))
        return monotonic() - start

    def _send(self, stream: _Stream, offset: int) -> None:
        with socket.socket() as connection:
            with contextlib.suppress(OSError):  # As the nodes do.
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
            connection.connect(stream.listener.getsockname())
            end = offset + stream.size
            while offset < end:
                offset += os.sendfile(connection.fileno(), self._file, offset, end - offset)

    def _receive(self, stream: _Stream, offset: int) -> None:
        rest = self._memory[offset : offset + stream.size]
        with stream.listener.accept()[0] as connection:
            while rest:
                if not (count := connection.recv_into(rest, 0, socket.MSG_WAITALL)):
                    raise BenchError(f"the stream from node {stream.source} ended early")
                rest = rest[count:]


def _flows(workload: Workload, network: Network) -> list[tuple[int, int, int]]:
    """The arguments of each pair of nodes as one mass of bytes, and the index along a chain."""
    profile = workload.profile
    pairs = np.zeros((profile.nodes, profile.nodes), np.int64)
    for job in workload.jobs:
        np.add.at(pairs, (job.producer, job.holder), job.size)
        np.add.at(pairs, (job.holder, job.task), job.size)
    np.fill_diagonal(pairs, 0)
    # One more than fills the link, since two connections may share a cap.
    ways = 1 + math.ceil(profile.rate / profile.connection_rate) if profile.connection_rate else 1
    flows = [(int(a), int(b), -(-int(pairs[a, b]) // ways)) for a, b in np.argwhere(pairs)] * ways
    ways = max(ways, _INDEX_STREAMS)
    if share := workload.moving_index_bytes // ways:
        chain = [DRIVER, *network.in_address_order(profile.tasks)]
        flows += [(a, b, share) for a, b in pairwise(chain)] * ways
    return flows


def measure(network: Network, workload: Workload) -> one_run.Figures:
    """Moves the workload's bytes once."""
    nodes = workload.profile.nodes
    if nodes > _MOST_NODES:
        raise BenchError(f"--against tcp takes {_MOST_NODES} nodes at most")
    require_room(int((workload.stored_bytes() + workload.produced_bytes()).sum()))
    with contextlib.ExitStack() as cleanup:
        streams, hosts = [], []
        for source, destination, size in _flows(workload, network):
            with network.inside(destination):
                listener = socket.create_server((network.address(destination), 0))
            streams.append(_Stream(source, destination, size, cleanup.enter_context(listener)))
        for node in range(nodes):
            role = partial(_Host, node=node, streams=streams)
            with network.inside(node):
                hosts.append(Worker(f"host {node}", "", role, connect=lambda _: None))
            cleanup.callback(hosts[-1].wait)
            cleanup.callback(hosts[-1].kill)
        answers(hosts)
        progress("  the clock runs")
        meter = wire.Meter(network, workload.demands(), nodes)
        start_together(hosts, "run")
        busy = machine.busy_seconds()
        waits = np.array(answers(hosts))
        cost = (machine.busy_seconds() - busy) / (workload.task_bytes().sum() / 1e9)
    figures = one_run.wait_figures(
        workload, waits[workload.profile.healthy_tasks].repeat(workload.profile.workers)
    )
    progress(f"  {one_run.headline(figures)}")
    return figures | meter.figures() | {"cpu_seconds_per_gb": float(cost)}
