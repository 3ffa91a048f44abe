"""Many hosts on one machine, for benchmarks and fault tests.

Namespaces here have no names. Only descriptors and processes hold them, so the kernel removes
them, with their links, however the program ends.
"""

import contextlib
import ctypes
import os
import random
import resource
import subprocess
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple, Self

MAX_HOSTS = 1023  # The ports of one Linux bridge.

_MTU = 9000
_QUEUE_BYTES = 8 << 20
_CLONE_NEWNET = 0x40000000
_DROP_ALL = "bpf da bytecode '1,6 0 0 2,'"  # One instruction: return TC_ACT_SHOT.
_libc = ctypes.CDLL(None, use_errno=True)


class NetworkError(Exception):
    """The test network cannot be built here."""


class Traffic(NamedTuple):
    """Bytes that have crossed one host's link, headers included."""

    sent: int
    received: int


def _check(status: int) -> None:
    if status != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def _open_current_namespace() -> int:
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


@contextlib.contextmanager
def _returning_to_current_namespace() -> Iterator[None]:
    home = _open_current_namespace()
    try:
        _check(_libc.setns(home, _CLONE_NEWNET))  # Do not leave without the right to return.
        try:
            yield
        finally:
            _check(_libc.setns(home, _CLONE_NEWNET))
    finally:
        os.close(home)


class _Namespace:
    def __init__(self) -> None:
        with _returning_to_current_namespace():
            _check(_libc.unshare(_CLONE_NEWNET))
            self._descriptor = _open_current_namespace()
            # Or each connection would start from what the last one to that host had learned.
            Path("/proc/sys/net/ipv4/tcp_no_metrics_save").write_text("1")
        self.path = f"/proc/{os.getpid()}/fd/{self._descriptor}"

    def close(self) -> None:
        os.close(self._descriptor)

    @contextlib.contextmanager
    def entered(self) -> Iterator[None]:
        with _returning_to_current_namespace():
            _check(_libc.setns(self._descriptor, _CLONE_NEWNET))
            yield

    def run(self, tool: str, commands: Iterable[str]) -> None:
        """Runs commands of `ip`, `tc` or `bridge` in this namespace."""
        script = "".join(f"{command}\n" for command in commands)
        try:
            with self.entered():
                done = subprocess.run(
                    [tool, "-batch", "-"], input=script, text=True, capture_output=True, check=False
                )
        except FileNotFoundError:
            raise NetworkError(f"`{tool}` is missing: install iproute2") from None
        if done.returncode != 0:
            raise NetworkError(f"`{tool}` failed: {done.stderr.strip()}")


def can_make_namespaces() -> bool:
    """Whether this process has the right to build a Network."""
    try:
        _Namespace().close()
    except OSError:
        return False
    return True


def allow_many_descriptors() -> None:
    """Lifts the limit on open files as far as this process may."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def _address(prefix: str, host: int) -> str:
    return f"{prefix}.{host // 250}.{host % 250 + 1}"


def _mac(host: int) -> str:
    return f"02:00:00:00:{host >> 8:02x}:{host & 255:02x}"


class Loopback:
    """Uncapped hosts, each with a loopback address of its own. Needs no root.

    With root they get a private namespace, because a large cluster uses up every ephemeral port.
    """

    def __init__(self) -> None:
        allow_many_descriptors()
        self._prefix = f"127.{random.SystemRandom().randrange(1, 255)}"
        self._namespace = _Namespace() if can_make_namespaces() else None
        if self._namespace:
            self._namespace.run("ip", ["link set lo up"])

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        if self._namespace:
            self._namespace.close()

    def address(self, host: int) -> str:
        """The host's IPv4 address."""
        return _address(self._prefix, host)

    def inside(self, _host: int) -> contextlib.AbstractContextManager[None]:
        """Sockets and processes that this thread makes in the block belong to the host."""
        return self._namespace.entered() if self._namespace else contextlib.nullcontext()


class Network:
    """A namespace for each host, all on one bridge, with every link capped both ways. Needs root.

    `rates` has each host's link rate in bits a second, or None for no cap.
    """

    def __init__(self, rates: Sequence[float | None]) -> None:
        if len(rates) > MAX_HOSTS:
            raise NetworkError(f"one bridge joins at most {MAX_HOSTS} hosts, not {len(rates)}")
        if not can_make_namespaces():
            raise NetworkError("capped links need network namespaces: run this as root")
        allow_many_descriptors()
        self._rates = rates
        self._cut: set[int] = set()
        with contextlib.ExitStack() as stack:
            self._switch, *self._hosts = (
                stack.enter_context(contextlib.closing(_Namespace())) for _ in range(len(rates) + 1)
            )
            self._build_switch()
            pool = ThreadPoolExecutor(8)
            try:
                list(pool.map(self._build_host, range(len(rates))))
            finally:
                pool.shutdown(cancel_futures=True)
            self._namespaces = stack.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._namespaces.close()

    def address(self, host: int) -> str:
        """The host's IPv4 address."""
        return _address("10.99", host)

    def inside(self, host: int) -> contextlib.AbstractContextManager[None]:
        """Sockets and processes that this thread makes in the block belong to the host."""
        return self._hosts[host].entered()

    def traffic(self) -> list[Traffic]:
        """What each host has sent and received so far, as the switch counted it."""
        with self._switch.entered():
            lines = Path("/proc/thread-self/net/dev").read_text().splitlines()[2:]
        ports = {name: counters for name, *counters in map(str.split, lines)}
        rows = (ports[f"port{host}:"] for host in range(len(self._hosts)))
        return [Traffic(sent=int(row[0]), received=int(row[8])) for row in rows]

    def cut(self, host: int, *, sending: bool = True, receiving: bool = True) -> None:
        """Makes the switch drop what the host sends, what is sent to it, or both, silently."""
        self.heal(host)
        hooks = ["ingress"] * sending + ["egress"] * receiving
        filters = [f"filter add dev port{host} {hook} {_DROP_ALL}" for hook in hooks]
        self._switch.run("tc", [f"qdisc add dev port{host} clsact", *filters])
        self._cut.add(host)

    def heal(self, host: int) -> None:
        """Ends the host's cut, if it has one."""
        if host in self._cut:
            self._switch.run("tc", [f"qdisc del dev port{host} clsact"])
            self._cut.remove(host)

    def _cap(self, device: str, host: int) -> list[str]:
        rate = self._rates[host]
        if not rate:
            return []
        burst = max(128 << 10, int(rate / 8 / 1000))  # A millisecond, or two offloaded packets.
        return [
            f"qdisc add dev {device} root tbf rate {rate:.0f} burst {burst} limit {_QUEUE_BYTES}"
        ]

    def _build_switch(self) -> None:
        links = [
            "link add switch type bridge mcast_snooping 0",
            f"link set switch addrgenmode none mtu {_MTU} up",
        ]
        for host, namespace in enumerate(self._hosts):
            peer = f"name eth0 address {_mac(host)} mtu {_MTU} netns {namespace.path}"
            links += [
                f"link add port{host} mtu {_MTU} type veth peer {peer}",
                f"link set port{host} addrgenmode none",
                f"link set port{host} master switch up",
            ]
        hosts = range(len(self._hosts))
        self._switch.run("ip", links)
        self._switch.run("bridge", (f"fdb add {_mac(h)} dev port{h} master static" for h in hosts))
        self._switch.run("tc", (line for h in hosts for line in self._cap(f"port{h}", h)))

    def _build_host(self, host: int) -> None:
        # Neighbours are static because the bridge would copy every ARP request to every host.
        neighbours = (
            f"neigh add {self.address(other)} lladdr {_mac(other)} dev eth0 nud permanent"
            for other in range(len(self._hosts))
            if other != host
        )
        links = [
            "link set lo up",
            "link set eth0 addrgenmode none",
            f"addr add {self.address(host)}/16 dev eth0",
            "link set eth0 up",
        ]
        self._hosts[host].run("ip", [*links, *neighbours])
        self._hosts[host].run("tc", self._cap("eth0", host))
