"""The side channel that stands for a task runtime: it carries refs from producers to a task.

Producers write straight to the task: into its pipe on one machine, or over TCP between several. A
relay between them would take longer than the transfers that are being measured.
"""

import contextlib
import fcntl
import os
import select
import selectors
import socket
import struct
from collections.abc import Iterable, Sequence

import plasmid

_LETTER = struct.Struct("=I101p")  # An argument's number, and its ref of 100 bytes at most.
_LETTERS_PER_WRITE = select.PIPE_BUF // _LETTER.size  # Longer writes could interleave.
_LARGEST_PIPE = 1 << 20

Letters = Sequence[tuple[int, plasmid.Ref]]
Received = tuple[list[int], list[plasmid.Ref]]


def _pack(letters: Letters) -> bytes:
    return b"".join(_LETTER.pack(number, bytes(ref)) for number, ref in letters)


def _unpack(data: bytearray) -> Received:
    letters = list(_LETTER.iter_unpack(data))
    return [n for n, _ in letters], [plasmid.Ref.from_bytes(ref) for _, ref in letters]


class Mailbox:
    """Made before the workers are forked. Many write to it, and one task reads."""

    def __init__(self, expected: int) -> None:
        self._reader, self._writer = os.pipe()
        # With room for all that is expected, a busy task never holds up a producer.
        room = min(_LARGEST_PIPE, max(1 << 16, 2 * expected * _LETTER.size))
        with contextlib.suppress(PermissionError):
            fcntl.fcntl(self._writer, fcntl.F_SETPIPE_SZ, room)

    def close(self) -> None:
        """Closes this process's ends."""
        os.close(self._reader)
        os.close(self._writer)

    def send(self, letters: Letters) -> None:
        """Sends refs, each with its argument's number."""
        for first in range(0, len(letters), _LETTERS_PER_WRITE):
            os.write(self._writer, _pack(letters[first : first + _LETTERS_PER_WRITE]))

    def receive(self, least: int, most: int) -> Received:
        """Waits for `least` letters. Returns the numbers and refs of all that have come."""
        data = bytearray()
        while len(data) < least * _LETTER.size:
            data += os.read(self._reader, most * _LETTER.size - len(data))
        return _unpack(data)


class Outbox:
    """The sending half of a Mailbox, for a producer whose task is on another machine."""

    def __init__(self, connection: socket.socket, password: bytes) -> None:
        self._connection = connection
        connection.settimeout(None)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.sendall(password)

    def send(self, letters: Letters) -> None:
        """Sends refs, each with its argument's number."""
        self._connection.sendall(_pack(letters))


class Inbox:
    """The receiving half. It is made once an Outbox has connected with each of the passwords."""

    def __init__(self, listener: socket.socket, passwords: Iterable[bytes]) -> None:
        self._producers = selectors.DefaultSelector()
        awaited = set(passwords)
        length = max(map(len, awaited))
        with selectors.DefaultSelector() as callers:
            callers.register(listener, selectors.EVENT_READ)
            while awaited:
                for key, _ in callers.select():
                    if key.fileobj is listener:
                        callers.register(listener.accept()[0], selectors.EVENT_READ, bytearray())
                    elif not _read(key, length - len(key.data)) or len(key.data) == length:
                        callers.unregister(key.fileobj)
                        if bytes(key.data) in awaited:
                            awaited.remove(bytes(key.data))
                            self._producers.register(key.fileobj, selectors.EVENT_READ, bytearray())

    def receive(self, least: int, most: int) -> Received:
        """Waits for `least` letters. Returns the numbers and refs of all that have come."""
        data = bytearray()
        while len(data) < least * _LETTER.size:
            for key, _ in self._producers.select():
                if not _read(key, most * _LETTER.size):
                    self._producers.unregister(key.fileobj)  # Rank 0 will say who has failed.
                whole = len(key.data) - len(key.data) % _LETTER.size
                data += key.data[:whole]
                del key.data[:whole]
        return _unpack(data)


def _read(key: selectors.SelectorKey, most: int) -> bool:
    """Adds to a connection's unread bytes. False if it has ended."""
    with contextlib.suppress(OSError):
        data = key.fileobj.recv(most)
        key.data.extend(data)
        return bool(data)
    return False
