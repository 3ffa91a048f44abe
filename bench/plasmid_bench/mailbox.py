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
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

import plasmid

_LETTER = struct.Struct("=I101p")  # An argument's number, and its ref of 100 bytes at most.
_USUAL_PIPE, _LARGEST_PIPE = 1 << 16, 1 << 20  # Only root may go beyond that.

Letters = Sequence[tuple[int, plasmid.Ref]]
Received = tuple[list[int], list[plasmid.Ref]]


class Envelope(NamedTuple):
    """How one store's refs travel."""

    letter: struct.Struct
    ref_from_bytes: Callable

    def pack(self, letters: Letters) -> bytes:
        """All of the same length."""
        return b"".join(self.letter.pack(number, bytes(ref)) for number, ref in letters)

    def unpack(self, data: bytearray) -> Received:
        """Takes whole letters."""
        letters = list(self.letter.iter_unpack(data))
        return [n for n, _ in letters], [self.ref_from_bytes(ref) for _, ref in letters]


FOR_PLASMID = Envelope(_LETTER, plasmid.Ref.from_bytes)


class Mailbox:
    """Made before the workers are forked. Many write to it, and one task reads."""

    def __init__(self, expected: int, envelope: Envelope) -> None:
        self._envelope = envelope
        self._reader, self._writer = os.pipe()
        # With room for all that is expected, a busy task never holds up a producer.
        room = max(_USUAL_PIPE, 2 * expected * envelope.letter.size)
        with contextlib.suppress(PermissionError):
            fcntl.fcntl(self._writer, fcntl.F_SETPIPE_SZ, min(room, _LARGEST_PIPE))
            fcntl.fcntl(self._writer, fcntl.F_SETPIPE_SZ, room)

    def close(self) -> None:
        """Closes this process's ends."""
        os.close(self._reader)
        os.close(self._writer)

    def send(self, letters: Letters) -> None:
        """Sends refs, each with its argument's number."""
        at_once = select.PIPE_BUF // self._envelope.letter.size  # Longer writes could interleave.
        for first in range(0, len(letters), at_once):
            os.write(self._writer, self._envelope.pack(letters[first : first + at_once]))

    def receive(self, least: int, most: int) -> Received:
        """Waits for `least` letters. Returns the numbers and refs of all that have come."""
        data, size = bytearray(), self._envelope.letter.size
        while len(data) < least * size:
            data += os.read(self._reader, most * size - len(data))
        return self._envelope.unpack(data)


class Outbox:
    """The sending half of a Mailbox, for a producer whose task is on another machine."""

    def __init__(self, connection: socket.socket, password: bytes) -> None:
        self._connection = connection
        connection.settimeout(None)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.sendall(password)

    def send(self, letters: Letters) -> None:
        """Sends refs, each with its argument's number."""
        self._connection.sendall(FOR_PLASMID.pack(letters))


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
        return FOR_PLASMID.unpack(data)


def _read(key: selectors.SelectorKey, most: int) -> bool:
    """Adds to a connection's unread bytes. False if it has ended."""
    with contextlib.suppress(OSError):
        data = key.fileobj.recv(most)
        key.data.extend(data)
        return bool(data)
    return False
