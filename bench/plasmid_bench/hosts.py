"""The machines of a benchmark that spans several, and this one's place among them."""

import hmac
import ipaddress
import json
import re
import socket
import time
from argparse import Namespace
from collections.abc import Callable
from pathlib import Path

from plasmid_bench import etcd
from plasmid_bench import options as parse
from plasmid_bench.report import BenchError

_DEFAULT_PORT = 7400
_RETRY_SECONDS = 0.2
_DIAL_SECONDS = 20
_BACKLOG = 4096


class Hosts:
    """`names` are the nodes' "HOST:PORT", by rank. The benchmark itself uses each PORT + 1."""

    def __init__(self, host_file: Path, rank: int, secret_file: Path) -> None:
        lines = (line.partition("#")[0].strip() for line in host_file.read_text().splitlines())
        self._addresses = [_parse(line, host_file) for line in lines if line]
        self.names = [f"{host}:{port}" for host, port in self._addresses]
        if rank >= len(self.names):
            raise BenchError(f"there is no rank {rank}: {host_file} has {len(self.names)} hosts")
        taken = {(host, port + i) for host, port in self._addresses for i in (0, 1)}
        if len(taken) < 2 * len(self.names):
            raise BenchError(f"{host_file} uses a port twice: each line takes PORT and PORT + 1")
        numbers: dict[str, int] = {}
        # For each rank, the number of its machine. Lines with the same HOST share one.
        self.machines = [numbers.setdefault(host, len(numbers)) for host, _ in self._addresses]
        self.rank = rank
        self.secret_file = secret_file
        self._key = secret_file.read_bytes().strip() + json.dumps(self.names).encode()

    def describe(self, rank: int) -> str:
        """How messages name a host."""
        return f"rank {rank} ({self.names[rank]})"

    def proof(self, *facts: object) -> str:
        """What only a host with the same secret and the same list can say about these facts."""
        return hmac.new(self._key, json.dumps(facts).encode(), "sha256").hexdigest()

    def address(self, rank: int) -> tuple[str, int]:
        """Where the others find that host's node."""
        return self._addresses[rank]

    def own_address(self) -> tuple[str, int]:
        """Where this host's node listens."""
        host, port = self._addresses[self.rank]
        try:
            ipaddress.IPv4Address(host)
        except ValueError:  # On the machine itself, its name often stands for loopback.
            return "0.0.0.0", port
        return host, port

    def listen(self) -> socket.socket:
        """Opens this host's port for the benchmark."""
        host, port = self.own_address()
        return socket.create_server((host, port + 1), backlog=_BACKLOG)

    def connect(self, rank: int, patience: float) -> socket.socket:
        """Connects to a host's port for the benchmark, which may not be open yet."""
        host, port = self._addresses[rank]
        deadline = time.monotonic() + patience
        while True:
            try:
                return socket.create_connection((host, port + 1), min(patience, _DIAL_SECONDS))
            except OSError as error:
                if time.monotonic() > deadline:
                    raise BenchError(
                        f"could not reach {self.describe(rank)} within {patience:g} s: {error}"
                    ) from None
            time.sleep(_RETRY_SECONDS)


def add_host_options(add: Callable[..., object]) -> None:
    """Declares the options that read_hosts() reads."""
    add("--hosts", type=Path, metavar="FILE", help="run across machines: one HOST[:PORT] a line")
    add("--rank", type=parse.at_least(0), help="with --hosts: this host's line, from 0")
    add("--secret-file", type=Path, metavar="FILE", help="with --hosts: the same on all of them")
    add("--catalog-port", type=parse.at_least(0), default=0, help="with --hosts: on rank 0; any")
    add("--etcd", action="store_true", help="with --hosts: the last three run etcd and catalogs")
    add("--node-log", type=Path, metavar="FILE", help="with --hosts: keep the node's output here")
    add("--patience", type=parse.seconds, default=600, help="with --hosts: for a step; 600s")


def read_hosts(options: Namespace, fewest: int) -> Hosts | None:
    """None if the benchmark is to run on this machine alone."""
    needed = (options.hosts, options.rank, options.secret_file)
    if all(value is None for value in (*needed, options.node_log, options.etcd or None)):
        return None
    if None in needed:
        raise BenchError("to run across machines, give all of --hosts, --rank and --secret-file")
    hosts = Hosts(*needed)
    fewest += etcd.SITES * options.etcd
    if len(hosts.names) < fewest:
        raise BenchError(f"the job needs {fewest} hosts or more, not {len(hosts.names)}")
    return hosts


def _parse(line: str, host_file: Path) -> tuple[str, int]:
    match = re.fullmatch(r"([\w.-]+)(?::(\d+))?", line)
    if not match or not 0 < (port := int(match[2] or _DEFAULT_PORT)) < 65535:
        raise BenchError(f"{host_file}: expected HOST or HOST:PORT, not {line!r}")
    return match[1], port
