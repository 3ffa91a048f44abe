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

from plasmid_bench.racks import Racks

MAX_HOSTS = 1023  # The ports of one Linux bridge.
# A further host, for the catalog. It is the switch itself, so it has no link to cap or cut.
CATALOG = -1

_MTU = 9000
_QUEUE_BYTES = 8 << 20
_CONNECTION_CLASSES = 256  # The most buckets that a u32 hash table can have.
_CLONE_NEWNET = 0x40000000
_DROP_ALL = "bpf da bytecode '1,6 0 0 2,'"  # One instruction: return TC_ACT_SHOT.
_libc = ctypes.CDLL(None, use_errno=True)


class NetworkError(Exception):
    """The test network cannot be built here."""


class Traffic(NamedTuple):
    """Bytes that have crossed one host's link or one rack's uplink, headers included."""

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


def _address(prefix: str, number: int) -> str:
    if number == CATALOG:
        return f"{prefix}.255.254"
    return f"{prefix}.{number // 250}.{number % 250 + 1}"


def _burst(rate: float) -> int:
    return max(128 << 10, int(rate / 8 / 1000))  # A millisecond, or two offloaded packets.


def _cap(device: str, rate: float | None) -> list[str]:
    if not rate:
        return []
    bucket = f"rate {rate:.0f} burst {_burst(rate)} limit {_QUEUE_BYTES}"
    return [f"qdisc replace dev {device} root handle 1: tbf {bucket}"]


def _cap_connections(device: str, rate: float, link_rate: float | None) -> list[str]:
    """Goes under a _cap(). Connections are classed by ephemeral port, so two may share a cap.

    The fq qdisc would be exact, but not every kernel has it.
    """
    if not rate or not link_rate:
        return []
    burst = _burst(link_rate)
    bucket = f"rate {rate:.0f} burst {burst} cburst {burst} quantum 65536"
    rule = f"filter add dev {device} parent 2: protocol ip prio 1"
    classes = range(_CONNECTION_CLASSES)
    lines = [f"qdisc add dev {device} parent 1:1 handle 2: htb"]
    lines += [f"class add dev {device} parent 2: classid 2:{n + 1:x} htb {bucket}" for n in classes]
    # Ephemeral ports have their top bit set, and connect() prefers even ones.
    for table, port, mask in ((1, "sport", "0x01fe0000"), (2, "dport", "0x000001fe")):
        lines.append(f"{rule} handle {table}: u32 divisor {_CONNECTION_CLASSES}")
        lines += [f"{rule} u32 ht {table}:{n:x}: match u8 0 0 flowid 2:{n + 1:x}" for n in classes]
        key = f"hashkey mask {mask} at 20 link {table}:"
        lines.append(f"{rule} u32 match ip {port} 0x8000 0x8000 {key}")
    return lines


def _mac(host: int) -> str:
    return f"02:00:00:00:{host >> 8 & 255:02x}:{host & 255:02x}"


class Loopback:
    """Uncapped hosts, each with a loopback address of its own. Needs no root.

    With root they get a private namespace, because a large cluster uses up every ephemeral port.
    """

    racks = None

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
    """A namespace for each host, with every link capped both ways. Needs root.

    `rates` has each host's link rate in bits a second, or None for no cap. The hosts share one
    bridge. With `racks`, each rack has a bridge of its own instead, and an uplink to that one.
    `connection_rate` also caps each TCP connection of a capped host, as clouds do.
    """

    def __init__(
        self, rates: Sequence[float | None], racks: Racks | None = None, connection_rate: float = 0
    ) -> None:
        if len(rates) > MAX_HOSTS:
            raise NetworkError(f"one bridge joins at most {MAX_HOSTS} hosts, not {len(rates)}")
        if not can_make_namespaces():
            raise NetworkError("capped links need network namespaces: run this as root")
        allow_many_descriptors()
        self._rates = rates
        self._connection_rate = connection_rate
        self.racks = racks
        self._numbers = racks.address_numbers(len(rates)) if racks else range(len(rates))
        self._cut: set[str] = set()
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
        return _address("10.99", host if host == CATALOG else self._numbers[host])

    def in_address_order(self, hosts: Iterable[int]) -> list[int]:
        """The hosts, from the lowest address to the highest."""
        return sorted(hosts, key=self._numbers.__getitem__)

    def namespace(self, host: int) -> str:
        """A path by which other programs, such as nsenter, can enter the host."""
        return self._hosts[host].path

    def inside(self, host: int) -> contextlib.AbstractContextManager[None]:
        """Sockets and processes that this thread makes in the block belong to the host."""
        return (self._switch if host == CATALOG else self._hosts[host]).entered()

    def traffic(self) -> list[Traffic]:
        """What each host has sent and received so far, as the switch counted it."""
        return self._counters(f"port{host}" for host in range(len(self._hosts)))

    def uplink_traffic(self) -> list[Traffic]:
        """What has left and entered each rack so far."""
        return self._counters(f"spine{rack}" for rack in range(self.racks.count))

    def cap(self, host: int, rate: float) -> None:
        """Changes the rate of the host's link, both ways."""
        self._hosts[host].run("tc", _cap("eth0", rate))
        self._switch.run("tc", _cap(f"port{host}", rate))

    def cap_packets(self, host: int, rate: int, queue_seconds: int) -> None:
        """Lets so many small packets a second pass each way on the host's link, after a queue."""
        counted, smallest = 500, 74  # Bytes of a packet.
        cap = f"root tbf rate {rate * counted * 8}bit burst 20000 mpu {counted}"
        cap += f" limit {rate * smallest * queue_seconds}"
        self._hosts[host].run("tc", [f"qdisc replace dev eth0 {cap}"])
        self._switch.run("tc", [f"qdisc replace dev port{host} {cap}"])

    def cut(self, host: int, *, sending: bool = True, receiving: bool = True) -> None:
        """Makes the switch drop what the host sends, what is sent to it, or both, silently."""
        self._drop(f"port{host}", ["ingress"] * sending + ["egress"] * receiving)

    def cut_rack(self, rack: int) -> None:
        """Silently drops all that would cross the rack's uplink."""
        self._drop(f"spine{rack}", ["ingress", "egress"])

    def heal(self, host: int) -> None:
        """Ends the host's cut, if it has one."""
        self._restore(f"port{host}")

    def heal_all(self) -> None:
        """Ends every cut, of hosts and of racks."""
        for port in list(self._cut):
            self._restore(port)

    def _counters(self, ports: Iterable[str]) -> list[Traffic]:
        with self._switch.entered():
            lines = Path("/proc/thread-self/net/dev").read_text().splitlines()[2:]
        devices = {name: counters for name, *counters in map(str.split, lines)}
        rows = (devices[f"{port}:"] for port in ports)
        return [Traffic(sent=int(row[0]), received=int(row[8])) for row in rows]

    def _drop(self, port: str, hooks: Sequence[str]) -> None:
        self._restore(port)
        filters = [f"filter add dev {port} {hook} {_DROP_ALL}" for hook in hooks]
        self._switch.run("tc", [f"qdisc add dev {port} clsact", *filters])
        self._cut.add(port)

    def _restore(self, port: str) -> None:
        if port in self._cut:
            self._switch.run("tc", [f"qdisc del dev {port} clsact"])
            self._cut.remove(port)

    def _build_switch(self) -> None:
        racks = range(self.racks.count if self.racks else 0)
        links, routes, caps = [], [], []

        def plug(port: str, bridge: str, rate: float | None) -> None:
            links.append(f"link set {port} addrgenmode none")
            links.append(f"link set {port} master {bridge} up")
            caps.extend(_cap(port, rate))

        for bridge in ["switch", *(f"rack{rack}" for rack in racks)]:
            links.append(f"link add {bridge} type bridge mcast_snooping 0")
            links.append(f"link set {bridge} addrgenmode none mtu {_MTU} up")
        for rack in racks:
            links.append(f"link add spine{rack} mtu {_MTU} type veth peer uplink{rack} mtu {_MTU}")
            plug(f"spine{rack}", "switch", self.racks.uplink_rate)
            plug(f"uplink{rack}", f"rack{rack}", self.racks.uplink_rate)
        for host, namespace in enumerate(self._hosts):
            home = self.racks.of(host) if self.racks else None
            peer = f"name eth0 address {_mac(host)} mtu {_MTU} netns {namespace.path}"
            links.append(f"link add port{host} mtu {_MTU} type veth peer {peer}")
            plug(f"port{host}", f"rack{home}" if self.racks else "switch", self._rates[host])
            # Every bridge is told the way to every host, so that none floods a packet.
            ways = [f"port{host}", *(f"spine{r}" if r == home else f"uplink{r}" for r in racks)]
            routes += [f"fdb add {_mac(host)} dev {port} master static" for port in ways]
        links.append(f"link set switch address {_mac(CATALOG)}")
        links.append(f"addr add {self.address(CATALOG)}/16 dev switch")
        links += ["link set lo up", *self._neighbours_of(CATALOG, "switch")]
        # A rack's bridge may have learned this one already, from the switch's own first packet.
        routes += [f"fdb replace {_mac(CATALOG)} dev uplink{rack} master static" for rack in racks]
        self._switch.run("ip", links)
        self._switch.run("bridge", routes)
        self._switch.run("tc", caps)

    def _neighbours_of(self, host: int, device: str) -> list[str]:
        """They are static because the bridge would copy every ARP request to every host."""
        return [
            f"neigh add {self.address(other)} lladdr {_mac(other)} dev {device} nud permanent"
            for other in (CATALOG, *range(len(self._hosts)))
            if other != host
        ]

    def _build_host(self, host: int) -> None:
        links = [
            "link set lo up",
            "link set eth0 addrgenmode none",
            f"addr add {self.address(host)}/16 dev eth0",
            "link set eth0 up",
        ]
        self._hosts[host].run("ip", [*links, *self._neighbours_of(host, "eth0")])
        rate = self._rates[host]
        caps = _cap("eth0", rate) + _cap_connections("eth0", self._connection_rate, rate)
        self._hosts[host].run("tc", caps)
