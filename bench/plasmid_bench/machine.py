"""What the kernel says about this machine and its processes. Nothing here asks the store."""

import contextlib
import os
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Self

import numpy as np

_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")

# From linux/netlink.h, linux/sock_diag.h and linux/inet_diag.h.
_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_NLM_F_REQUEST_DUMP = 0x301
_INET_DIAG_SKMEMINFO = 7
_ALL_STATES = 0xFFFFFFFF
_HEADER = struct.Struct("=IHHII")
_REQUEST = struct.Struct("=BBBxI48x")
_REPLY = struct.Struct("=68xI")  # Ends with the socket's inode.
_ATTRIBUTE = struct.Struct("=HH")
_QUEUES = struct.Struct("=I16xI4xI")  # rmem_alloc, wmem_queued and backlog.


def cores() -> int:
    """The cores that this process may use."""
    return len(os.sched_getaffinity(0))


def _bytes_field(path: str, name: str) -> int:
    return int(Path(path).read_text().partition(f"{name}:")[2].split()[0]) * 1024


def total_memory() -> int:
    """The machine's memory in bytes."""
    return _bytes_field("/proc/meminfo", "MemTotal")


def available_memory() -> int:
    """Bytes that the machine can still give without swapping."""
    return _bytes_field("/proc/meminfo", "MemAvailable")


def private_memory(pid: int) -> int:
    """A process's resident bytes, leaving out shared memory and files."""
    return _bytes_field(f"/proc/{pid}/status", "RssAnon")


def own_memory(pid: int) -> int:
    """A process's resident bytes of every kind, and its page tables."""
    return sum(_bytes_field(f"/proc/{pid}/status", name) for name in ("VmRSS", "VmPTE"))


def busy_seconds() -> float:
    """CPU time spent on the cores that this process may use, in the kernel and interrupts too."""
    return core_seconds()[0]


def core_seconds() -> list[float]:
    """How long those cores have been busy, waiting for a disk, taken by a hypervisor, and idle."""
    usable = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    ticks = np.sum([list(map(int, row[1:9])) for row in rows if row[0] in usable], axis=0)
    user, nice, system, idle, iowait, irq, softirq, steal = (ticks / _TICKS_PER_SECOND).tolist()
    return [user + nice + system + irq + softirq, iowait, steal, idle]


def cpu_seconds(pids: Iterable[int]) -> float:
    """CPU time that these processes have spent, in the kernel too."""
    # The clock of clock_getcpuclockid(3). /proc rounds each process down to a whole tick.
    return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)


class SocketQueues:
    """Reads the kernel memory in one process's TCP queues. Make it in that process's namespace."""

    def __init__(self, pid: int) -> None:
        self._descriptors = Path(f"/proc/{pid}/fd")
        self._netlink = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG)

    def close(self) -> None:
        """Releases the channel to the kernel."""
        self._netlink.close()

    def read(self) -> int:
        """Bytes queued to send and to receive, with the kernel's overhead on each packet."""
        own = set()
        for descriptor in self._descriptors.iterdir():
            with contextlib.suppress(FileNotFoundError):
                own.add(os.readlink(descriptor))
        return sum(
            _queued_bytes(reply)
            for reply in self._dump()
            if f"socket:[{_REPLY.unpack_from(reply)[0]}]" in own
        )

    def _dump(self) -> Iterator[bytes]:
        length = _HEADER.size + _REQUEST.size
        wanted = 1 << (_INET_DIAG_SKMEMINFO - 1)
        self._netlink.send(
            _HEADER.pack(length, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST_DUMP, 0, 0)
            + _REQUEST.pack(socket.AF_INET, socket.IPPROTO_TCP, wanted, _ALL_STATES)
        )
        while True:
            data, offset = self._netlink.recv(1 << 16), 0
            while offset < len(data):
                length, kind, *_ = _HEADER.unpack_from(data, offset)
                body = data[offset + _HEADER.size : offset + length]
                if kind != _SOCK_DIAG_BY_FAMILY:  # The end, which carries a status.
                    if status := struct.unpack_from("=i", body)[0]:
                        raise OSError(-status, "the kernel does not list its sockets")
                    return
                yield body
                offset += length


def _queued_bytes(reply: bytes) -> int:
    offset = _REPLY.size
    while offset < len(reply):
        length, kind = _ATTRIBUTE.unpack_from(reply, offset)
        if kind == _INET_DIAG_SKMEMINFO:
            return sum(_QUEUES.unpack_from(reply, offset + _ATTRIBUTE.size))
        offset += -(-length // 4) * 4
    return 0


class Sampler:
    """Calls `read` on a thread of its own while the block runs, and keeps what it returns."""

    def __init__(self, read: Callable[[], object], interval: float) -> None:
        self.samples: list = []
        self._read = read
        self._interval = interval
        self._stop = threading.Event()
        # A daemon, or a Ctrl-C that lands as it starts would leave the process unable to exit.
        self._thread = threading.Thread(target=self._sample, daemon=True)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, error_type: object, *_: object) -> None:
        self._stop.set()
        self._thread.join()
        if error_type is None:
            self.samples.append(self._read())

    def _sample(self) -> None:
        while not self._stop.wait(self._interval):
            self.samples.append(self._read())
