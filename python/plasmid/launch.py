"""Starts and stops nodes and their catalog on this machine, as for LocalCluster."""

import argparse
import contextlib
import os
import re
import secrets
import signal
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from plasmid import layout, machine, processes
from plasmid._native import Store, sweep_datasets
from plasmid.errors import ClusterError, NodeUnreachable, Timeout
from plasmid.janitor import janitor

# Every node gets its own value of these, or the cluster's.
RESERVED_OPTIONS = ("--listen", "--socket", "--advertise", "--peers", "--join", "--secret-file")
START_SECONDS = 600  # A large store takes long to commit. A node that cannot start exits at once.


# Of the options for nodes, these go to their catalog too.
_SHARED_OPTIONS = ("encrypt", "no-encrypt", "secret-file", "exit-with")
_READY = re.compile(rb"event=ready .*catalog=(\S+).*\n")


class Server:
    """One process of a cluster. `log` has its output, and `command` is what start() runs."""

    def __init__(self, title: str, log: Path, arguments: Sequence[str]):
        self.log = log
        self.command = [machine.native_binary(), *arguments]
        self.process: subprocess.Popen | None = None
        self._title = title

    def __repr__(self) -> str:
        return f"<plasmid {self._title}, {f'pid {self.pid}' if self.running else 'not running'}>"

    @property
    def _started(self) -> subprocess.Popen:
        if self.process is None:
            raise ClusterError(f"{self._title} has not been started")
        return self.process

    @property
    def pid(self) -> int:
        return self._started.pid

    @property
    def running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def start(self, *, detach: bool = False, stdin: int = subprocess.DEVNULL) -> None:
        """Starts the process. With `detach`, it no longer belongs to this terminal session."""
        # Either way it has a process group of its own, which Ctrl-C does not reach.
        group = {"start_new_session": True} if detach else {"process_group": 0}
        with self.log.open("ab") as log:
            self.process = subprocess.Popen(
                self.command, stdin=stdin, stdout=log, stderr=log, **group
            )

    def _is_ready(self) -> bool:
        raise NotImplementedError

    def wait_until_ready(self) -> None:
        deadline = time.monotonic() + START_SECONDS
        while self.running:
            if self._is_ready():
                return
            if time.monotonic() > deadline:
                raise ClusterError(f"{self._title} was not ready after {START_SECONDS} s")
            time.sleep(0.005)
        said = self.log.read_text(errors="replace").strip()[-2000:]
        status = self._started.returncode
        raise ClusterError(f"{self._title} did not start: {said or f'exit status {status}'}")

    def kill(self) -> None:
        """Ends the process as a crash would, and returns once it is gone."""
        self._started.kill()
        self._started.wait()

    def freeze(self) -> None:
        """Stops the process without closing its connections, and returns once it has stopped."""
        self._started.send_signal(signal.SIGSTOP)
        if self.running:
            os.waitid(os.P_PID, self.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def thaw(self) -> None:
        self._started.send_signal(signal.SIGCONT)

    def restart(self) -> None:
        """Kills the process if it runs, and starts it again. A node comes back empty."""
        self.kill()
        self.start()
        self.wait_until_ready()


class Node(Server):
    """`name` is its "HOST:PORT", and `socket` the path where workers connect."""

    def __init__(self, directory: Path, index: int, name: str, options: Sequence[str]):
        self.name = name
        self.socket = layout.socket_path(directory, index)
        arguments = ["node", "--listen", name, "--socket", self.socket, *options]
        super().__init__(f"node {name}", directory / f"node-{index}.log", arguments)

    def _is_ready(self) -> bool:
        with contextlib.suppress(NodeUnreachable, Timeout), Store(self.socket, timeout=1):
            return True
        return False


class Catalog(Server):
    """`address` is its "HOST:PORT". What it has recorded is in `directory`, and outlasts a restart.

    It takes from `node_options` those that must agree with its nodes'. With `syncs`, its records
    also outlast a power cut, which no cluster on one machine does.
    """

    def __init__(
        self, directory: Path, address: str, node_options: Sequence[str], syncs: bool = False
    ):
        self.address = address
        self.directory = directory / "catalog"
        self._storage = ["catalog", "--dir", str(self.directory), *([] if syncs else ["--no-sync"])]
        self._logged = 0
        arguments = [*self._storage, "--listen", address, *options_for_catalog(node_options)]
        super().__init__("catalog", directory / "catalog.log", arguments)

    def init(self) -> None:
        """Makes a new cluster."""
        self.directory.mkdir(mode=0o700)
        init = [machine.native_binary(), *self._storage, "--init"]
        done = subprocess.run(init, stdin=subprocess.DEVNULL, capture_output=True, errors="replace")
        if done.returncode != 0:
            raise ClusterError(f"catalog did not start: {done.stderr.strip()}")

    def begin(self) -> None:
        """The same, and returns once its catalog is ready."""
        self.init()
        self.start()
        self.wait_until_ready()

    def start(self, *, detach: bool = False, stdin: int = subprocess.DEVNULL) -> None:
        self._logged = self.log.stat().st_size if self.log.exists() else 0
        super().start(detach=detach, stdin=stdin)

    def _is_ready(self) -> bool:
        found = _READY.search(self.log.read_bytes(), self._logged)
        if found and self.address.endswith(":0"):
            self.address = found[1].decode()
        return found is not None


def options_for_catalog(node_options: Sequence[str]) -> list[str]:
    parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    for name in (*_SHARED_OPTIONS, "retire-after", "config"):
        parser.add_argument(
            f"--{name}", dest=name, nargs="?", const=True, default=argparse.SUPPRESS
        )
    given = vars(parser.parse_known_args(node_options)[0])
    config = read_config(given.pop("config", None))
    configured = {name.replace("_", "-"): value for name, value in config.items()}
    if given.keys() & {"encrypt", "no-encrypt"}:
        configured.pop("encrypt", None)
    shared = {name: configured[name] for name in _SHARED_OPTIONS if name in configured} | given
    return [f"--{name}={value}" for name, value in shared.items()]


def options_for_nodes(options: Sequence[str], catalog: str) -> list[str]:
    """Without those that only the catalog takes."""
    parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    parser.add_argument("--retire-after")
    return ["--join", catalog, *parser.parse_known_args(options)[1]]


def claim_names(count: int, claims: contextlib.ExitStack) -> list[str]:
    """Free "HOST:PORT"s on loopback, which no other cluster takes until `claims` is closed."""
    return [f"{machine.HOST}:{port}" for port in sorted(machine.claim_ports(count, claims))]


def refuse_reserved(options: Iterable[str]) -> None:
    for option in options:
        if (name := option.partition("=")[0]) in RESERVED_OPTIONS:
            raise ClusterError(f"this cluster sets {name} itself; `plasmid node` takes yours")


def read_config(path: str | None) -> dict[str, object]:
    """The options in a --config file, if there is one. Each node will read it again."""
    if path and (
        Path(path).is_fifo() or path.startswith(("/dev/stdin", "/dev/fd/", "/proc/self/"))
    ):
        raise ClusterError(f"each node reads --config by its name, so save {path} in a file")
    try:
        return tomllib.loads(Path(path).read_text(encoding="utf-8-sig")) if path else {}
    except (tomllib.TOMLDecodeError, UnicodeDecodeError) as error:
        raise ClusterError(f"{path} is not TOML: {error}") from error


def plan(
    directory: Path, catalog: str, names: Sequence[str], options: Sequence[str], syncs: bool = False
) -> tuple[Catalog, list[Node]]:
    """Writes a cluster's secret, and returns its catalog and its nodes, not yet started."""
    refuse_reserved(options)
    secret = directory / "secret"
    secret.touch(mode=0o600)
    secret.write_text(secrets.token_hex(32))
    options = ["--secret-file", str(secret), *options]
    common = options_for_nodes(options, catalog)
    nodes = [Node(directory, index, name, common) for index, name in enumerate(names)]
    # One port serves one node, whose page shows them all.
    if any(option.partition("=")[0] in ("--http", "--config") for option in options):
        for node in nodes[1:]:
            node.command += ["--http", ""]
    return Catalog(directory, catalog, options, syncs), nodes


def wait_until_whole(nodes: Sequence[Node]) -> None:
    """Until each is ready, has all up, and is connected to the members that it watches."""
    for node in nodes:
        node.wait_until_ready()
    deadline = time.monotonic() + START_SECONDS
    for node in nodes:
        with Store(node.socket) as store:
            while len(store.nodes()) < len(nodes) or store.stats()["silent_subjects"]:
                if time.monotonic() > deadline or not all(each.running for each in nodes):
                    raise ClusterError(f"node {node.name} does not find all the others")
                time.sleep(0.005)


def stop(servers: Sequence[Server]) -> None:
    running = [server for server in servers if server.running]
    processes.stop([processes.Process.of(server.pid) for server in running])
    for server in running:
        server._started.wait()
    sweep_datasets()


@contextlib.contextmanager
def scratch_directory() -> Iterator[Path]:
    """A private directory, which a small shell removes when told to or when this process dies."""
    # Not $TMPDIR, which may be too long for the path of a socket.
    path = tempfile.mkdtemp(prefix="plasmid-local-", dir="/tmp")
    with janitor(path):
        yield Path(path)
