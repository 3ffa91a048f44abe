"""Clusters whose links can be slowed and cut, and the faults that tests strike them with."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, wait
from pathlib import Path

import pytest

import plasmid
from plasmid import launch
from plasmid_bench import network
from relay import Relays
from support import GIB, MIB, PATIENCE_SECONDS, run, wait_until

TIMEOUT = 2  # The nodes' --timeout, in seconds.
SLOW_BYTES_A_SECOND = 2 * MIB
LONG_TRANSFER = 16 * MIB  # Four timeouts on a slow link.

# Through a relay, the kernel still acknowledges what a cut holds back. In a namespace it does not.
RELAYED_FAULTS = ["killed", "frozen", "cut"]
DROPS = {
    "blackholed": {},
    "unable to send": {"receiving": False},
    "unable to receive": {"sending": False},
}
NODE_FAULTS = [*RELAYED_FAULTS, *DROPS]


def _set_option(server: launch.Server, option: str, value: str) -> None:
    server.command[server.command.index(option) + 1] = value


def _move(node: launch.Node, listen: str, name: str) -> None:
    _set_option(node, "--listen", listen)
    node.command += ["--advertise", name]
    node.name = name
    node.restart()


def begin_anew(cluster: plasmid.LocalCluster, address: str) -> None:
    """For nodes that are to get new names: kills them, and makes a new cluster at that address."""
    for server in *cluster.nodes, cluster.catalog:
        server.kill()
    shutil.rmtree(cluster.catalog.directory)
    for lives in cluster.directory.glob("*.lives"):
        lives.unlink()
    cluster.catalog.address = address
    _set_option(cluster.catalog, "--listen", address)
    cluster.catalog.begin()
    for node in cluster.nodes:
        _set_option(node, "--join", address)


def _can_list(store: plasmid.Store) -> bool:
    try:
        plasmid.datasets.ls(store)  # It asks every member.
    except plasmid.NodeUnreachable:
        return False
    return True


class Testbed:
    def __init__(self, cluster: plasmid.LocalCluster) -> None:
        self.nodes, self.catalog = cluster.nodes, cluster.catalog
        self.connect = cluster.connect

    def wait_until_in_touch(self) -> None:
        """A testbed's making has every node refuse dials. This opens connections between all."""
        for node in self.nodes:
            with plasmid.connect(node.socket) as store:
                wait_until(lambda: len(store.nodes()) >= len(self.nodes), "all nodes are up")
                wait_until(lambda: _can_list(store), "it has reached all nodes")
                wait_until(lambda: not store.stats()["silent_subjects"], "it watches its subjects")

    def strike(self, index: int, fault: str) -> Callable[[], None]:
        """Returns what undoes the fault, as far as anything can."""
        node = self.nodes[index]
        if fault == "killed":
            node.kill()
            return node.restart
        if fault == "frozen":
            node.freeze()
            return node.thaw
        return self.cut(index, fault)

    def cut(self, index: int, fault: str) -> Callable[[], None]:
        raise NotImplementedError


class RelayedTestbed(Testbed):
    def __init__(self, cluster: plasmid.LocalCluster, cleanup: contextlib.ExitStack) -> None:
        super().__init__(cluster)
        *listening, catalog = launch.claim_names(len(self.nodes) + 1, cleanup)
        names = [*cluster.names, self.catalog.address]
        _set_option(self.catalog, "--listen", catalog)
        self.catalog.restart()
        for node in self.nodes:
            node.kill()
        self.relays = Relays(names, [*listening, catalog])
        cleanup.callback(self.relays.close)
        for node, listen in zip(self.nodes, listening, strict=True):
            _move(node, listen, node.name)
        self.wires = [row[:-1] for row in self.relays.wires[:-1]]  # Those between nodes.

    def settle(self) -> None:
        """For a test that counts connections: a node that has just started may be dialed twice.

        That happens if its Answer takes longer to arrive than the node had been listening. Its
        peers may also have probed it while it moved behind its relay, which no test counts.
        """
        self.relays.break_connections()
        time.sleep(TIMEOUT / 2)
        for wires in self.wires:
            for wire in wires:
                wire.streams.clear()

    def slow_down(self, sender: int) -> None:
        for wire in self.wires[sender]:
            wire.bytes_a_second = SLOW_BYTES_A_SECOND

    def speed_up(self, sender: int) -> None:
        for wire in self.wires[sender]:
            wire.bytes_a_second = None

    def cut(self, index: int, fault: str) -> Callable[[], None]:
        return self.separate(index, [*range(len(self.nodes)), network.CATALOG])

    def separate(self, index: int, others: Iterable[int]) -> Callable[[], None]:
        """Cuts only the links between one node and the others, which may be network.CATALOG."""
        every = self.relays.wires
        wires = [w for other in others for w in (every[index][other], every[other][index])]
        for wire in wires:
            wire.open.clear()

        def heal() -> None:
            for wire in wires:
                wire.open.set()

        return heal


class NamespacedTestbed(Testbed):
    def __init__(self, cluster: plasmid.LocalCluster, cleanup: contextlib.ExitStack) -> None:
        super().__init__(cluster)
        if not network.can_make_namespaces():
            pytest.skip("dropping packets takes network namespaces, which need root")
        self._network = cleanup.enter_context(network.Network([None] * len(self.nodes)))
        with self._network.inside(network.CATALOG):
            begin_anew(cluster, f"{self._network.address(network.CATALOG)}:7000")
        for index, node in enumerate(self.nodes):
            name = f"{self._network.address(index)}:7000"
            with self._network.inside(index):
                _move(node, name, name)

    def restart(self, index: int) -> None:
        with self._network.inside(index):
            self.nodes[index].restart()

    def _cap(self, host: int, bytes_a_second: int) -> None:
        shape = f"root tbf rate {8 * bytes_a_second} burst 128k latency 50ms"
        with self._network.inside(host):
            run("tc", "qdisc", "replace", "dev", "eth0", *shape.split(), check=True)

    def slow_down(self, sender: int) -> None:
        self._cap(sender, SLOW_BYTES_A_SECOND)

    def speed_up(self, sender: int) -> None:
        self._cap(sender, GIB)  # Removing the cap would drop the packets that wait for it.

    def lose_large_packets(self, percent: int) -> None:
        rule = f"meta length > 1200 numgen random mod 100 < {percent} drop"
        table = f"table ip loss {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"
        for index in range(len(self.nodes)):
            with self._network.inside(index):
                run("ip", "link", "set", "eth0", "mtu", "1500", "gso_max_segs", "1", check=True)
                run("nft", table, check=True)

    def cut(self, index: int, fault: str) -> Callable[[], None]:
        self._network.cut(index, **DROPS[fault])
        return lambda: self._network.heal(index)


def strike_process(process: subprocess.Popen, fault: str) -> Callable[[], None]:
    """Like Testbed.strike, for a worker that is "killed" or "frozen"."""
    process.send_signal(signal.SIGKILL if fault == "killed" else signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    return lambda: process.send_signal(signal.SIGCONT)


def _seconds_kept_from_a_processor(pid: int) -> float:
    with contextlib.suppress(OSError):
        return int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9
    return 0


@contextlib.contextmanager
def _takes_at_most(limit: float, what: str, testbed: Testbed) -> Iterator[None]:
    """Time for which the machine kept the nodes or the test waiting for a processor does not count.

    `pytest -rP` shows how long the block took.
    """
    pids = [os.getpid(), *(node.pid for node in testbed.nodes if node.running)]
    starved = -sum(map(_seconds_kept_from_a_processor, pids))
    start = time.monotonic()
    yield
    seconds = time.monotonic() - start
    starved += sum(map(_seconds_kept_from_a_processor, pids))
    print(f"{what} after {seconds:.3f} s, with {starved:.3f} s of waiting for a core")
    assert seconds - starved <= limit


@contextlib.contextmanager
def raises_in_time(error: type[plasmid.Error], testbed: Testbed) -> Iterator:
    """The block must raise `error` within TIMEOUT."""
    with _takes_at_most(TIMEOUT, error.__name__, testbed), pytest.raises(error) as raised:
        yield raised


def assert_not_held_up(call: Future, testbed: Testbed) -> None:
    """The call, which began just after a fault, must end without waiting for a verdict on it.

    No silence shorter than half the timeout is a failure, so a quarter is too short for a verdict.
    """
    with _takes_at_most(TIMEOUT / 4, "a bystander was done", testbed):
        wait([call], PATIENCE_SECONDS)
