"""Fresh nodes on a test network, and their workers, for the length of a `with` block."""

import contextlib
import http.client
import os
import random
import re
import shutil
from collections.abc import Mapping, Sequence
from typing import Self

from plasmid import launch
from plasmid_bench import etcd, machine
from plasmid_bench.mailbox import FOR_PLASMID
from plasmid_bench.network import CATALOG, Loopback, Network
from plasmid_bench.racks import Racks
from plasmid_bench.report import BenchError, describe_size, progress
from plasmid_bench.workers import Role, Worker, answers

_MIB = 1 << 20
_STORE_SPARE_BYTES = 8 * _MIB
_STORE_SPARE_SHARE = 0.03
_PROCESS_BYTES = 8 * _MIB  # A node or a forked worker, with its page tables and its sockets.
_PORTS = range(10_000, 30_000)  # Below the ephemeral ones.
_LOG_LINES_SHOWN = 10


def build_network(
    rates: Sequence[float], racks: Racks | None = None, connection_rate: float = 0
) -> Network | Loopback:
    """Hosts with these link rates, or plain loopback if none is capped."""
    if not any(rates):
        return Loopback()
    progress(f"building a network of {len(rates):,} hosts")
    return Network(rates, racks, connection_rate)


def store_for(content_bytes: int) -> int:
    """The size of a store that holds this much with ease."""
    return (int(content_bytes * (1 + _STORE_SPARE_SHARE)) + _STORE_SPARE_BYTES) // _MIB * _MIB


def memory_needed(stores: Sequence[int], workers: int) -> int:
    """About what a cluster with these stores takes."""
    return sum(stores) + (len(stores) + workers) * _PROCESS_BYTES


def memory_room() -> int:
    """What a cluster may take without endangering the machine."""
    return int(0.9 * min(machine.available_memory(), shutil.disk_usage("/dev/shm").free))


def describe_room(room: int) -> str:
    """The result of memory_room() in words, which name /dev/shm if that is the limit."""
    if shutil.disk_usage("/dev/shm").free >= machine.available_memory():
        return describe_size(room)
    return f"{describe_size(room)} in /dev/shm (mount -o remount,size=... /dev/shm enlarges it)"


def require_room(needed: int) -> None:
    """Refuses to start nodes that need more memory than that."""
    if needed > (room := memory_room()):
        raise BenchError(
            f"this machine is too small: the nodes need {describe_size(needed)} of memory and"
            f" there is room for {describe_room(room)}. See --help for a smaller run"
        )


class Cluster:
    """Node i runs on host i with a store of stores[i] bytes, under the command prefixes[i] if any.

    `options` go to every node. Those in `relayed` listen on the port after their name's, which is
    left for a relay. The catalog has a host of its own, unless `sites` take its place.
    All processes end with this process, even by `kill -9`.
    """

    envelope = FOR_PLASMID

    def __init__(
        self,
        network: Network | Loopback,
        stores: Sequence[int],
        options: Sequence[str],
        prefixes: Mapping[int, Sequence[str]] | None = None,
        relayed: Sequence[int] = (),
        catalog_options: Sequence[str] = (),
        sites: etcd.Sites | None = None,
    ) -> None:
        require_room(memory_needed(stores, workers=len(stores)))
        progress(f"  starting {len(stores):,} nodes, {describe_size(sum(stores))} of stores")
        port = random.SystemRandom().choice(_PORTS)  # The last run's sockets may still be closing.
        self._network, self._port = network, port
        self.names = [self.name_of(host) for host in range(len(stores))]
        self._workers: list[Worker] = []
        self._starting: list[Worker] = []
        with contextlib.ExitStack() as cleanup:
            directory = cleanup.enter_context(launch.scratch_directory())
            address = sites.addresses if sites else self.name_of(CATALOG)
            self.catalog, self.nodes = launch.plan(
                directory, address, self.names, options, syncs=True
            )
            cleanup.callback(self._kill_all)
            self._http = f"{network.address(CATALOG)}:{port + 2}"
            self.catalog.command += [f"--exit-with={os.getpid()}", *catalog_options]
            if sites:
                shared = self.catalog.command[self.catalog.command.index(address) + 1 :]
                sites.begin(directory, shared, cleanup)
            else:
                self.catalog.command.append(f"--http={self._http}")
                with network.inside(CATALOG):
                    self.catalog.begin()
            last = self.nodes[-1]
            self._common = last.command[last.command.index(last.socket) + 1 :]
            for host, node in enumerate(self.nodes):
                node.command += self._own_options(host, stores[host])
                if host in relayed:
                    listen = f"{network.address(host)}:{port + 1}"
                    node.command[node.command.index(node.name)] = listen
                    node.command.append(f"--advertise={node.name}")
                if prefixes and host in prefixes:  # Valgrind lacks the pidfds of --exit-with.
                    node.command[:0] = ["setpriv", "--pdeathsig=KILL", *prefixes[host]]
                else:
                    node.command.append(f"--exit-with={os.getpid()}")
                with network.inside(host):
                    node.start()
            for node in self.nodes:
                node.wait_until_ready()
            if not relayed:  # Their relays start later.
                launch.wait_until_whole(self.nodes)
            self._cleanup = cleanup.pop_all()
        self.pids = [node.pid for node in self.nodes]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        with self._cleanup:
            if isinstance(error, Exception):
                self._report_dead_nodes()

    def name_of(self, host: int) -> str:
        """The name that a node on this host has, or would have."""
        return f"{self._network.address(host)}:{self._port}"

    def add_node(self, host: int, store: int) -> None:
        """Starts a node on a further host, and does not wait for it."""
        options = [*self._common, *self._own_options(host, store), f"--exit-with={os.getpid()}"]
        self.nodes.append(launch.Node(self.nodes[0].log.parent, host, self.name_of(host), options))
        with self._network.inside(host):
            self.nodes[-1].start()

    def _own_options(self, host: int, store: int) -> list[str]:
        has_store = any(option.partition("=")[0] == "--store" for option in self._common)
        racks = self._network.racks
        rack = [f"--rack=rack{racks.of(host)}"] if racks and racks.labelled else []
        return [*([] if has_store else [f"--store={store}"]), *rack]

    def catalog_metrics(self) -> dict[str, float]:
        """By their names without the prefix, each summed over its labels."""
        connection = http.client.HTTPConnection(self._http)
        with self._network.inside(CATALOG), contextlib.closing(connection):
            connection.request("GET", "/metrics")
            text = connection.getresponse().read().decode()
        metrics: dict[str, float] = {}
        for name, value in re.findall(r"^plasmid_catalog_(\w+)\S* (.*)", text, re.M):
            metrics[name] = metrics.get(name, 0) + float(value)
        return metrics

    def start_worker(self, node: int, role: Role) -> Worker:
        """Forks a worker. Call wait_for_workers() before asking it anything."""
        worker = Worker(f"a worker on node {node}", self.nodes[node].socket, role)
        self._workers.append(worker)
        self._starting.append(worker)
        return worker

    def wait_for_workers(self) -> None:
        """Returns once all workers have connected and built their roles."""
        answers(self._starting)
        self._starting.clear()

    def _report_dead_nodes(self) -> None:
        dead = [node for node in self.nodes if not node.running]
        if dead:
            said = dead[0].log.read_text(errors="replace").splitlines()[-_LOG_LINES_SHOWN:]
            summary = f"{len(dead)} nodes had ended; {dead[0].name} with status"
            progress("\n".join([f"{summary} {dead[0].process.returncode}", *said]))

    def _kill_all(self) -> None:
        # All at once, so that their memory is freed in parallel and none has time to react.
        started = [each.process for each in (*self.nodes, self.catalog) if each.process]
        for process in [*started, *self._workers]:
            process.kill()
        for process in [*started, *self._workers]:
            process.wait()
