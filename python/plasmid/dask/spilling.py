"""Has Dask spill to the store while that has room, and to its own disk after that."""

from collections.abc import Iterator, MutableMapping
from typing import Any

from dask.typing import Key
from distributed.spill import SpillBuffer
from distributed.utils import ensure_memoryview

from plasmid.dask.connection import Connection

_SHARE_OF_STORE = 1 / 2  # The rest is for transfers, and for the node's other users.


def spill_to_store(buffer: SpillBuffer, connection: Connection, threshold: int) -> None:
    """Dask still decides what to spill and when, and serializes it. Only the place changes."""
    serializing: Any = buffer.disk.data  # type: ignore[attr-defined]
    serializing.d = _Spilled(buffer, serializing.d, connection, threshold)


class _Spilled(MutableMapping[Key, Any]):
    """Stands in for Dask's directory of spill files: frames go in, and one buffer comes out.

    A result in the store is held by a mapping that nothing has touched. So it adds nothing to the
    worker's resident size, and reading it back needs neither a copy nor a live node.
    """

    def __init__(
        self,
        buffer: SpillBuffer,
        files: MutableMapping[Key, Any],
        connection: Connection,
        threshold: int,
    ) -> None:
        self._weights = buffer.fast.weights
        self._target = buffer.n
        self._files = files
        self._connection = connection
        self._threshold = threshold
        self._mapped: dict[Key, memoryview] = {}

    def __setitem__(self, key: Key, frames: list[Any]) -> None:
        parts = list(map(ensure_memoryview, frames))
        size = sum(map(len, parts))
        # Dask reads a result that exceeds its target afresh for each task, and keeps it spilled.
        # One mapping would stay resident, and carry one task's writes to the next.
        is_suited = size >= self._threshold and self._weights[key] <= self._target
        if is_suited and (mapping := self._put_within_share(parts, size)):
            self._mapped[key] = mapping
        else:
            self._files[key] = frames

    def _put_within_share(self, parts: list[memoryview], size: int) -> memoryview | None:
        if not self._connection.has_room(size, _SHARE_OF_STORE):
            return None
        mapping = self._connection.put_and_map(parts)
        # The node's other workers may have counted on the same room.
        return mapping if mapping and self._connection.has_room(0, _SHARE_OF_STORE) else None

    def __getitem__(self, key: Key) -> Any:
        return self._mapped[key] if key in self._mapped else self._files[key]

    def __delitem__(self, key: Key) -> None:
        if self._mapped.pop(key, None) is None:
            del self._files[key]

    def __contains__(self, key: object) -> bool:
        return key in self._mapped or key in self._files

    def __iter__(self) -> Iterator[Key]:
        return iter([*self._mapped, *self._files])

    def __len__(self) -> int:
        return len(self._mapped) + len(self._files)
