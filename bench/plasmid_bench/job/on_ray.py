"""The main job on Ray, behind the interfaces of a Cluster and a Store. See docs/benchmarks.md.

Only workers import Ray: the benchmark's own process forks them, and Plasmid's too.
"""

import contextlib
import importlib.metadata
import os
import pickle
import secrets
import signal
import struct
import subprocess
import sys
import time
import types
from collections.abc import Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Self

import numpy as np

from plasmid import launch
from plasmid.processes import Process
from plasmid_bench.cluster import require_room
from plasmid_bench.mailbox import Envelope
from plasmid_bench.network import Network
from plasmid_bench.ray_cluster import MISSING, import_ray
from plasmid_bench.report import BenchError, describe_size, progress
from plasmid_bench.workers import Role, Worker, answers

_LEAST_STORE = 80 << 20  # Ray refuses much less.
_STORE_SPARE_SHARE = 0.1
_NODE_BYTES = 400 << 20  # An idle node's processes, and its worker.
_HEAD_PORT = 6379
_START_SECONDS = 300
_START_ATTEMPTS = 3  # A node draws its ports at random, and now and then one of them twice.
_READY = "Ray runtime started"
# Runs a command, and kills its process group when the benchmark's pipe closes, as it does after
# `kill -9`. Left to themselves, Ray's agents outlive their node.
_GUARDED = 'exec 3<&0; (read -r _ <&3; kill -KILL 0) & exec "$@"'
_SETTINGS = {
    "RAY_AUTH_MODE": "token",
    "RAY_USAGE_STATS_ENABLED": "0",
    "RAY_preallocate_plasma_memory": "1",
    "RAY_object_manager_rpc_threads_num": "8",  # What Ray gives a machine of 32 cores or more.
    "RAY_automatic_object_spilling_enabled": "0",  # All fits, but it would start at 80%.
    # Nodes that share a machine must not be punished for each other's load.
    "RAY_memory_monitor_refresh_ms": "0",
    "RAY_health_check_failure_threshold": "1000",
    "OMP_NUM_THREADS": "1",  # Or numpy starts a thread for each core, in every process.
    "PYTHONUNBUFFERED": "1",
}


def version() -> str:
    """That of the Ray that is installed."""
    try:
        return importlib.metadata.version("ray")
    except importlib.metadata.PackageNotFoundError:
        raise BenchError(MISSING) from None


class RayStore:
    """The calls that the job's roles make. A ref is a pickled ObjectRef."""

    def __init__(self, environment: dict[str, str], head: str, address: str) -> None:
        os.environ.update(environment)
        self._ray = import_ray()
        self._ray.init(head, _node_ip_address=address, logging_level="error", log_to_driver=False)
        self._held: list = []  # So that Ray frees nothing on the clock.
        self.get(self._put(np.zeros(1)))  # The first calls load much of Ray.

    @contextlib.contextmanager
    def create(self, size: int) -> Iterator[types.SimpleNamespace]:
        """As an array, which Ray's readers map instead of copying it."""
        array = np.empty(size, np.uint8)
        draft = types.SimpleNamespace(buffer=array.data)
        yield draft
        draft.ref = self._put(array)

    def scatter(self, buffers: Sequence[memoryview], _nodes: Sequence[str]) -> list[bytes]:
        """Ray cannot place an object, so they stay here. As bytes, which it puts faster."""
        return [self._put(bytes(buffer)) for buffer in buffers]

    def get(self, ref: bytes) -> memoryview:
        """One object's bytes."""
        return self.get_many([ref])[0]

    def get_many(self, refs: Sequence[bytes]) -> list[memoryview]:
        """The bytes of each, in one call."""
        objects = list(map(pickle.loads, refs))
        self._held += objects
        return list(map(memoryview, self._ray.get(objects)))

    def _put(self, value: object) -> bytes:
        self._held.append(self._ray.put(value))
        return self._ray.cloudpickle.dumps(self._held[-1])


class _Node:
    """A `ray start` and all that it starts, in a session of their own."""

    def __init__(self, directory: Path, options: Sequence[str], settings: dict[str, str]) -> None:
        directory.mkdir(exist_ok=True)
        self._log = directory / "start.log"
        command = ["sh", "-c", _GUARDED, "sh", sys.executable, "-m", "ray.scripts.scripts"]
        command += ["start", "--block", "--include-log-monitor=false"]
        with self._log.open("wb") as log:
            self.process = subprocess.Popen(
                [*command, f"--temp-dir={directory}", *options],
                env=os.environ | settings,
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def said(self) -> str:
        return self._log.read_text(errors="replace")

    def comes_up(self) -> bool:
        deadline = time.monotonic() + _START_SECONDS
        while _READY not in self.said():
            # Left unreaped, it keeps its id, and so its session's, from being used again.
            ended = os.waitid(os.P_PID, self.process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
            if ended or time.monotonic() > deadline:
                return False
            time.sleep(0.1)
        return True


def _processes_of(nodes: Sequence[_Node]) -> list[Process]:
    sessions, found = {node.process.pid for node in nodes}, []
    for pid in (int(name) for name in os.listdir("/proc") if name.isdigit()):
        with contextlib.suppress(OSError):
            if os.getsid(pid) in sessions:
                found.append(Process.of(pid))
    return [process for process in found if not process.has_ended()]


class RayCluster:
    """A Ray node to hold each of these sizes, and the head on the network's next host."""

    envelope = Envelope(struct.Struct("=I404s"), bytes)  # Unpickling ignores the padding.

    def __init__(self, network: Network, held: Sequence[int], cpus: int = 0) -> None:
        self._cpus = cpus
        self._stores = [int(size * (1 + _STORE_SPARE_SHARE)) + _LEAST_STORE for size in [*held, 0]]
        require_room(sum(self._stores) + len(self._stores) * _NODE_BYTES)
        progress(f"  starting {len(held):,} nodes, {describe_size(sum(self._stores))} of stores")
        self.names = [network.address(host) for host in range(len(held))]
        self._network = network
        self._head = len(held)
        self._head_address = f"{network.address(self._head)}:{_HEAD_PORT}"
        self._nodes: list[_Node] = []
        self._workers: list[Worker] = []
        with contextlib.ExitStack() as cleanup:
            self._directory = cleanup.enter_context(launch.scratch_directory())
            cleanup.callback(self._kill_all)
            own = {"RAY_AUTH_TOKEN": secrets.token_hex(32), "RAY_TMPDIR": str(self._directory)}
            self._settings = _SETTINGS | own
            self._start([self._head])
            self._start(range(self._head))
            self._cleanup = cleanup.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._cleanup.close()

    @property
    def pids(self) -> list[int]:
        """All of Ray's own processes."""
        return [process.pid for process in _processes_of(self._nodes)]

    def start_worker(self, node: int, role: Role) -> Worker:
        """Forks a worker, which is a driver to Ray, so that no call waits for its scheduler."""
        connect = partial(RayStore, self._settings, self._head_address)
        with self._network.inside(node):
            worker = Worker(f"Ray's worker on node {node}", self.names[node], role, connect)
            self._workers.append(worker)
        return worker

    def wait_for_workers(self) -> None:
        """Returns once all workers have connected and built their roles."""
        answers(self._workers)

    def _start(self, hosts: Sequence[int]) -> None:
        for _ in range(_START_ATTEMPTS):
            nodes = {host: self._start_node(host) for host in hosts}
            hosts = [host for host, node in nodes.items() if not node.comes_up()]
            if not hosts:
                return
            _kill([nodes[host] for host in hosts])
        raise BenchError(f"a node of Ray did not start: {nodes[hosts[0]].said()[-2000:]}")

    def _start_node(self, host: int) -> _Node:
        options = [
            f"--node-ip-address={self._network.address(host)}",
            f"--object-store-memory={self._stores[host]}",
            f"--num-cpus={self._cpus if host != self._head else 0}",
        ]
        if host == self._head:
            options += ["--head", f"--port={_HEAD_PORT}", "--include-dashboard=false"]
        else:
            options += [f"--address={self._head_address}"]
        with self._network.inside(host):
            self._nodes.append(_Node(self._directory / str(host), options, self._settings))
        return self._nodes[-1]

    def _kill_all(self) -> None:
        for worker in self._workers:
            worker.kill()
        _kill(self._nodes)
        for worker in self._workers:
            worker.wait()
        for node in self._nodes:
            node.process.communicate()


def _kill(nodes: Sequence[_Node]) -> None:
    while processes := _processes_of(nodes):  # Again, in case one had just started another.
        for process in processes:
            process.send(signal.SIGKILL)
        for process in processes:
            process.has_ended(within=None)
