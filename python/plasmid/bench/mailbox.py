"""The side channel that stands for a task runtime: it carries refs from producers to a task.

Producers write straight into the task's pipe. A relay between them would take longer than the
transfers that are being measured.
"""

import contextlib
import fcntl
import os
import select
import struct
from collections.abc import Sequence

import plasmid

_LETTER = struct.Struct("=I101p")  # An argument's number, and its ref of 100 bytes at most.
_LETTERS_PER_WRITE = select.PIPE_BUF // _LETTER.size  # Longer writes could interleave.
_LARGEST_PIPE = 1 << 20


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

    def send(self, letters: Sequence[tuple[int, plasmid.Ref]]) -> None:
        """Sends refs, each with its argument's number."""
        packed = [_LETTER.pack(number, bytes(ref)) for number, ref in letters]
        for first in range(0, len(packed), _LETTERS_PER_WRITE):
            os.write(self._writer, b"".join(packed[first : first + _LETTERS_PER_WRITE]))

    def receive(self, least: int, most: int) -> tuple[list[int], list[plasmid.Ref]]:
        """Waits for `least` letters. Returns the numbers and refs of all that have come."""
        data = bytearray()
        while len(data) < least * _LETTER.size:
            data += os.read(self._reader, most * _LETTER.size - len(data))
        letters = list(_LETTER.iter_unpack(data))
        return [n for n, _ in letters], [plasmid.Ref.from_bytes(ref) for _, ref in letters]
