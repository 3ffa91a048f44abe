"""Starts and stops node processes on this machine, for LocalCluster and for `plasmid up`."""

import contextlib
import os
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


class Node:
    """One node's process.

    `name` is its "HOST:PORT", `socket` the path where workers connect, and `log` the file that has
    its output. `command` is what start() runs.
    """

    def __init__(self, directory: Path, index: int, name: str, options: Sequence[str]):
        self.name = name
        self.socket = layout.socket_path(directory, index)
        self.log = directory / f"node-{index}.log"
        self.command = [machine.native_binary(), "node", "--listen", name, "--socket", self.socket]
        self.command += options
        self.process: subprocess.Popen | None = None

    def __repr__(self) -> str:
        return f"<plasmid node {self.name}, {f'pid {self.pid}' if self.running else 'not running'}>"

    @property
    def _started(self) -> subprocess.Popen:
        if self.process is None:
            raise ClusterError(f"node {self.name} has not been started")
        return self.process

    @property
    def pid(self) -> int:
        return self._started.pid

    @property
    def running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def start(self, *, detach: bool = False) -> None:
        """Starts the process. With `detach`, it no longer belongs to this terminal session."""
        # Either way it has a process group of its own, which Ctrl-C does not reach.
        group = {"start_new_session": True} if detach else {"process_group": 0}
        with self.log.open("ab") as log:
            self.process = subprocess.Popen(
                self.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, **group
            )

    def wait_until_ready(self) -> None:
        deadline = time.monotonic() + START_SECONDS
        while self.running:
            with contextlib.suppress(NodeUnreachable, Timeout):
                return Store(self.socket, timeout=1).close()
            if time.monotonic() > deadline:
                raise ClusterError(f"node {self.name} was not ready after {START_SECONDS} s")
            time.sleep(0.005)
        said = self.log.read_text(errors="replace").strip()[-2000:]
        status = self._started.returncode
        raise ClusterError(f"node {self.name} did not start: {said or f'exit status {status}'}")

    def kill(self) -> None:
        """Ends the node as a crash would, and returns once it is gone."""
        self._started.kill()
        self._started.wait()

    def freeze(self) -> None:
        """Stops the node without closing its connections, and returns once it has stopped."""
        self._started.send_signal(signal.SIGSTOP)
        if self.running:
            os.waitid(os.P_PID, self.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def thaw(self) -> None:
        self._started.send_signal(signal.SIGCONT)

    def restart(self) -> None:
        """Kills the node if it runs, and brings it back empty, with the same name and socket."""
        self.kill()
        self.start()
        self.wait_until_ready()


def claim_names(count: int, claims: contextlib.ExitStack) -> list[str]:
    """Free "HOST:PORT"s on loopback, which no other cluster takes until `claims` is closed."""
    return [f"{machine.HOST}:{port}" for port in machine.claim_ports(count, claims)]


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


def plan(directory: Path, names: Sequence[str], options: Sequence[str]) -> list[Node]:
    """Writes a cluster's secret and list of peers, and returns its nodes, not yet started."""
    refuse_reserved(options)
    secret, peers = directory / "secret", directory / "peers"
    secret.touch(mode=0o600)
    secret.write_text(secrets.token_hex(32))
    peers.write_text("".join(f"{name}\n" for name in names))
    common = ["--secret-file", str(secret), "--peers", str(peers), *options]
    nodes = [Node(directory, index, name, common) for index, name in enumerate(names)]
    # One port serves one node, whose page shows them all.
    if any(option.partition("=")[0] in ("--http", "--config") for option in options):
        for node in nodes[1:]:
            node.command += ["--http", ""]
    return nodes


def wait_until_whole(nodes: Sequence[Node]) -> None:
    """Until each is ready and has all up. The first may have given up on the last to start."""
    for node in nodes:
        node.wait_until_ready()
    deadline = time.monotonic() + START_SECONDS
    for node in nodes:
        with Store(node.socket) as store:
            while len(store.nodes()) < len(nodes):
                if time.monotonic() > deadline or not all(each.running for each in nodes):
                    raise ClusterError(f"node {node.name} does not find all the others")
                time.sleep(0.005)


def stop(nodes: Sequence[Node]) -> None:
    running = [node for node in nodes if node.running]
    processes.stop([processes.Process.of(node.pid) for node in running])
    for node in running:
        node._started.wait()
    sweep_datasets()


@contextlib.contextmanager
def scratch_directory() -> Iterator[Path]:
    """A private directory, which a small shell removes when told to or when this process dies."""
    # Not $TMPDIR, which may be too long for the path of a socket.
    path = tempfile.mkdtemp(prefix="plasmid-local-", dir="/tmp")
    with janitor(path):
        yield Path(path)
