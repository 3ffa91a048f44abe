"""A TCP relay that makes a fast link long, for kernels without netem."""

import contextlib
import queue
import socket
import threading
import time
from collections.abc import Callable

from plasmid_bench.workers import sleep_until

_CHUNK_BYTES = 1 << 20


class Delay:
    """A worker's role: it joins what comes to `listener` with the port after that one's.

    Bytes are `seconds` late each way. It holds any amount, so it is no window itself.
    """

    def __init__(self, _store: object, listener: socket.socket, seconds: float) -> None:
        self._seconds = seconds
        _in_background(self._accept, listener)

    def _accept(self, listener: socket.socket) -> None:
        host, port = listener.getsockname()
        while True:
            ends = listener.accept()[0], socket.create_connection((host, port + 1))
            for source, target in (ends, reversed(ends)):
                target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                with contextlib.suppress(OSError):  # The nodes' choice, where it is allowed.
                    target.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
                on_their_way, spare = queue.SimpleQueue(), queue.LifoQueue()
                _in_background(self._take, source, on_their_way, spare)
                _in_background(_give, target, on_their_way, spare)

    def _take(self, source: socket.socket, on_their_way: queue.SimpleQueue, spare: queue.Queue):
        count = 1
        while count:
            chunk = bytearray(_CHUNK_BYTES) if spare.empty() else spare.get()
            count = source.recv_into(chunk)
            on_their_way.put((time.monotonic() + self._seconds, chunk, count))


def _give(target: socket.socket, on_their_way: queue.SimpleQueue, spare: queue.Queue) -> None:
    while True:
        due, chunk, count = on_their_way.get()
        sleep_until(due)
        if not count:
            return target.shutdown(socket.SHUT_WR)
        target.sendall(memoryview(chunk)[:count])
        spare.put(chunk)


def _in_background(work: Callable, *arguments: object) -> None:
    def run() -> None:
        with contextlib.suppress(OSError):
            work(*arguments)

    threading.Thread(target=run, daemon=True).start()
