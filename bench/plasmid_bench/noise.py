"""Incompressible test data that any process can make again, and so check without the store."""

from collections.abc import Iterator

import numpy as np

WORD = 8  # Every position is a multiple of this.

_PIECE = 1 << 18  # Small enough to stay in cache.


class Noise:
    """An endless sequence of random bytes, new unless a key is given. Not for two threads."""

    def __init__(self, key: np.random.SeedSequence | None = None) -> None:
        self._generator = np.random.PCG64DXSM(key)
        self._word = 0

    def read(self, position: int, size: int) -> memoryview:
        """A private copy of `size` bytes of the sequence."""
        first, count = position // WORD, -(-size // WORD)
        self._generator.advance((first - self._word) % 2**128)
        self._word = first + count
        return self._generator.random_raw(count).data.cast("B")[:size]

    def fill(self, buffer: memoryview, position: int) -> None:
        """Overwrites the buffer with the bytes that start at `position`."""
        for offset, piece in self._pieces(position, len(buffer)):
            buffer[offset : offset + len(piece)] = piece

    def matches(self, view: memoryview, position: int, size: int) -> bool:
        """Whether the view is, byte for byte, the `size` bytes that start at `position`."""
        # As bytes, because memoryviews compare one element at a time.
        return len(view) == size and all(
            bytes(view[offset : offset + len(piece)]) == bytes(piece)
            for offset, piece in self._pieces(position, size)
        )

    def _pieces(self, position: int, size: int) -> Iterator[tuple[int, memoryview]]:
        for offset in range(0, size, _PIECE):
            yield offset, self.read(position + offset, min(_PIECE, size - offset))
