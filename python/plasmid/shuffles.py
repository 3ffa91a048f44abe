"""plasmid.Shuffle, and the calls on it. The shuffle itself is in src/client/shuffle."""

import contextlib
import time
from collections.abc import AsyncIterable, Awaitable, Callable, Iterable, Iterator, Sequence
from functools import cached_property
from typing import TYPE_CHECKING, Any, Self

from plasmid import _native
from plasmid.errors import InvalidArgument
from plasmid.jobs import Job

if TYPE_CHECKING:
    from typing_extensions import Buffer

Piece = tuple[int, "Buffer"]


class Shuffle:
    """From Store.shuffle. A small immutable value: compare it, hash it, or pickle it."""

    __module__ = "plasmid"
    _FIELDS = ("_packed_shuffle", "name", "producers", "partitions", "_nodes")

    _packed_shuffle: bytes  # It begins with an id of eight bytes.
    name: str
    """Its name in its job."""
    producers: int
    """How many it has. They are numbered from zero."""
    partitions: int
    """How many it has. They are numbered from zero."""
    _nodes: tuple[str, ...]

    def __init__(self, *fields: object) -> None:
        if len(fields) != len(self._FIELDS):
            raise TypeError("a Shuffle comes from store.shuffle(job, name, producers, partitions)")
        vars(self).update(zip(self._FIELDS, fields, strict=True))

    @cached_property
    def nodes(self) -> Sequence[str]:
        """For each partition, the node where it is best read. Any node can read it."""
        return (self._nodes * (self.partitions // len(self._nodes) + 1))[: self.partitions]

    def __setattr__(self, name: str, value: object) -> None:
        raise AttributeError("a Shuffle is immutable")

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Shuffle) and other._packed_shuffle[:8] == self._packed_shuffle[:8]

    def __hash__(self) -> int:
        return hash(self._packed_shuffle[:8])

    def __repr__(self) -> str:
        return f"<plasmid.Shuffle {self.name!r}, {self.producers} by {self.partitions}>"

    def __reduce__(self) -> tuple:
        return Shuffle, tuple(getattr(self, name) for name in self._FIELDS)


class Partition:
    """From Store.read_shuffle: yields (producer, view). After an error it can go on."""

    __module__ = "plasmid"

    def __init__(self, reader: _native.PieceReader, how: _native.Blocking) -> None:
        self._reader, self._how = reader, how
        self._again: list[tuple[int, memoryview]] = []  # The next is the last.

    def __iter__(self) -> Self:
        return self

    def _put_back(self, pieces: list[tuple[int, memoryview]]) -> None:
        self._again += reversed(pieces)

    def __next__(self) -> tuple[int, memoryview]:
        if self._again:
            return self._again.pop()
        while (item := self._reader.take()) is None:
            self._reader.prepare(self._how)
        if not item:
            raise StopIteration
        return item

    def close(self) -> None:
        """Gives up the rest, as dropping it does."""
        self._again.clear()
        self._reader.close()


class AsyncPartition:
    """From AsyncStore.read_shuffle. After an error or a cancellation it can go on."""

    def __init__(self, reader: _native.PieceReader, prepare: Callable[[], Awaitable[None]]) -> None:
        self._reader, self._prepare = reader, prepare

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> tuple[int, memoryview]:
        while (item := self._reader.take()) is None:
            await self._prepare()
        if not item:
            raise StopAsyncIteration
        return item

    async def aclose(self) -> None:
        """Gives up the rest, as dropping it does."""
        self._reader.close()


def name_text(name: str) -> str:
    """What the native calls take."""
    if not isinstance(name, str):
        raise TypeError(f"a shuffle's name is a str, not {type(name).__name__}")
    if name.encode(errors="replace").decode() != name:
        raise InvalidArgument(f"a shuffle's name is valid Unicode, and not {name[:128]!r}")
    return name


def node_list(nodes: Iterable[str] | None) -> list[str]:
    """What the native calls take."""
    if isinstance(nodes, str):
        raise TypeError("nodes is a list of names, not one name")
    return list(nodes or ())


def batches(writer: _native.PieceWriter, pieces: Iterable[Piece]) -> Iterator[None]:
    """Yields whenever the writer has a batch to write."""
    if isinstance(pieces, list | tuple):
        writer.add_all(pieces)
    else:
        yield from (None for is_full in map(writer.add, pieces) if is_full)
    yield


def countdown(timeout: float | None) -> Callable[[], float | None]:
    """Spreads one timeout over several calls, and leaves a bad one for them to refuse."""
    began = time.monotonic()
    return lambda: timeout and timeout - min(max(timeout, 0), time.monotonic() - began)


class AsyncShuffles:
    """The part of AsyncStore that is about shuffles."""

    store: Any
    _ask: Callable[..., Awaitable[Any]]

    async def shuffle(
        self,
        job: Job,
        name: str,
        producers: int,
        partitions: int,
        timeout: float | None = None,
        *,
        nodes: Iterable[str] | None = None,
    ) -> Shuffle:
        """Finds the job's shuffle of that name, or makes it."""
        arguments = job, name_text(name), producers, partitions, node_list(nodes)
        return Shuffle(*await self._ask(timeout, _native.make_shuffle, *arguments))

    async def write_shuffle(
        self,
        shuffle: Shuffle,
        producer: int,
        pieces: Iterable[Piece] | AsyncIterable[Piece],
        timeout: float | None = None,
    ) -> bool:
        """Saves all the pieces, or none. False if another attempt came first."""
        left = countdown(timeout)
        with contextlib.closing(_native.PieceWriter(self.store, shuffle, producer)) as writer:
            if isinstance(pieces, AsyncIterable):
                async for piece in pieces:
                    if writer.add(piece):
                        await self._ask(left(), writer.write)
                pieces = ()
            for _ in batches(writer, pieces):
                await self._ask(left(), writer.write)
            return await self._ask(left(), writer.commit)

    def read_shuffle(
        self, shuffle: Shuffle, partition: int, timeout: float | None = None
    ) -> AsyncPartition:
        """`async for producer, view in store.read_shuffle(shuffle, partition)`."""
        reader = _native.PieceReader(self.store, shuffle, partition)
        return AsyncPartition(
            reader, lambda: self._ask(timeout or None, reader.prepare, timeout == 0)
        )

    async def free_shuffle(self, shuffle: Shuffle, timeout: float | None = None) -> None:
        """Frees what every attempt has saved."""
        await self._ask(timeout, _native.free_shuffle, shuffle)
