"""A TCP relay in front of each node, which slows, holds, damages and records without root."""

import contextlib
import itertools
import socket
import struct
import threading
import time
from collections.abc import Callable

HELLO_BYTES, ANSWER_BYTES, PROOF_BYTES = 116, 64, 16
_PURPOSE_AND_PORT = struct.Struct("<7xB16xH")  # Where a Hello says why it calls, and who.
_FOR_THE_VIEW = 3
_CHUNK = 16 << 10


def split_name(name: str) -> tuple[str, int]:
    host, port = name.rsplit(":", 1)
    return host, int(port)


class Wire:
    """What happens to the bytes from one node to another, whichever of them dialed."""

    def __init__(self) -> None:
        self.bytes_a_second: float | None = None
        # Takes a chunk and its offset in its connection's stream, and gives what to deliver.
        self.tamper: Callable[[bytes, int], bytes] = lambda chunk, _: chunk
        self.streams: list[bytearray] = []  # What was delivered, for each connection.
        self.view_streams: list[bytearray] = []  # Those of view links, which idle nodes have too.
        self.open = threading.Event()
        self.open.set()

    def carry(self, source: socket.socket, target: socket.socket, purpose: int) -> None:
        (self.view_streams if purpose == _FOR_THE_VIEW else self.streams).append(
            stream := bytearray()
        )
        with contextlib.suppress(OSError):
            while chunk := source.recv(_CHUNK):
                if rate := self.bytes_a_second:
                    time.sleep(len(chunk) / rate)
                self.open.wait()
                chunk = self.tamper(chunk, len(stream))
                stream += chunk
                target.sendall(chunk)
        self.open.wait()  # A cut hides the end of a connection too.
        _hang_up(source, target)


def _listen(host: str, port: int) -> socket.socket:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    return socket.create_server((host, port), family=family)


def _hang_up(*sockets: socket.socket) -> None:
    for each in sockets:
        with contextlib.suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)


def _in_background(work: Callable, *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def _narrow(connection: socket.socket) -> None:
    """A small buffer, so that a slow wire pushes back on the sender as a slow link does."""
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)


class Relays:
    """Passes what arrives at `names[i]` on to `listening[i]`. `wires[a][b]` is from a to b."""

    def __init__(self, names: list[str], listening: list[str]) -> None:
        self.wires = [[Wire() for _ in names] for _ in names]
        self._index_of_port = {split_name(name)[1]: index for index, name in enumerate(names)}
        self._listening = listening
        self._connections: set[socket.socket] = set()
        self._listeners = [_listen(*split_name(name)) for name in names]
        for index, listener in enumerate(self._listeners):
            _narrow(listener)
            _in_background(self._accept, listener, index)

    def break_connections(self) -> None:
        _hang_up(*self._connections.copy())

    def close(self) -> None:
        _hang_up(*self._listeners)
        self.break_connections()
        for wire in itertools.chain(*self.wires):
            wire.open.set()

    def _accept(self, listener: socket.socket, acceptor: int) -> None:
        with listener, contextlib.suppress(OSError):
            while True:
                _in_background(self._join, listener.accept()[0], acceptor)

    def _join(self, near: socket.socket, acceptor: int) -> None:
        with near, socket.socket() as far, contextlib.suppress(OSError, struct.error):
            purpose, port = _PURPOSE_AND_PORT.unpack_from(near.recv(HELLO_BYTES, socket.MSG_PEEK))
            dialer = self._index_of_port.get(port, acceptor)  # A survey gives no name.
            _narrow(far)
            far.connect(split_name(self._listening[acceptor]))
            self._connections.add(near)
            back = _in_background(self.wires[acceptor][dialer].carry, far, near, purpose)
            self.wires[dialer][acceptor].carry(near, far, purpose)
            back.join()
            self._connections.remove(near)
