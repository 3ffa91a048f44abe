"""Shuffles Arrow tables by columns.

store.write_shuffle(shuffle, producer, plasmid.arrow.partition(table, "gene", shuffle.partitions))
table = plasmid.arrow.concat(store.read_shuffle(shuffle, partition))
"""

import bisect
import itertools
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import pyarrow as pa

from plasmid import _native
from plasmid.errors import InvalidArgument

__all__ = ["concat", "partition", "to_piece"]

_TAKEN_BYTES = 64 << 20  # At once, unless one partition has more.
_NULL = np.uint64(0x9E3779B97F4A7C15)
_PRIME = 2**31 - 1
_NANOSECONDS = {"day": 86_400 * 10**9, "s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}
_VIEWS = {pa.string_view().id: pa.large_string(), pa.binary_view().id: pa.large_binary()}


def partition(
    table: pa.Table | pa.RecordBatch, by: str | Iterable[str], partitions: int
) -> list[tuple[int, pa.Buffer]]:
    """A piece for each partition. Rows whose columns `by` are equal go to the same, in order.

    That holds across tables, processes and releases, whatever a column's width, unit or encoding.
    Integers, floats and decimals never count as equal. String views become large strings.
    """
    names = [by] if isinstance(by, str) else list(by)
    if partitions < 1 or not names:
        raise InvalidArgument("partition needs a column, and at least one partition")
    if missing := [name for name in names if name not in table.schema.names]:
        raise InvalidArgument(f"the table has no column named {missing[0]!r}")
    table = pa.table(table)
    plain = pa.schema([f.with_type(_VIEWS.get(f.type.id, f.type)) for f in table.schema])
    table = table.cast(plain.with_metadata(table.schema.metadata or {})).combine_chunks()
    hashes = np.zeros(len(table), np.uint64)
    for name in names:
        first = 0
        for chunk in table[name].chunks:
            hashes[first : first + len(chunk)] += _numbers_of(chunk, name)
            first += len(chunk)
        _mix(hashes)
    chosen = (hashes % np.uint64(partitions)).astype(np.min_scalar_type(partitions))
    starts = [0, *np.cumsum(np.bincount(chosen, minlength=partitions)).tolist()]
    return list(enumerate(_pieces(table, pa.array(np.argsort(chosen, kind="stable")), starts)))


def _pieces(table: pa.Table, rows: pa.Array, starts: list[int]) -> Iterator[pa.Buffer]:
    """A take for each partition would read each cache line of a column up to eight times."""
    most = _TAKEN_BYTES * len(table) // max(table.nbytes, 1)
    taken, first = table.slice(0, 0), 0
    for start, end in itertools.pairwise(starts):
        if end > first + len(taken):
            last = max(end, starts[bisect.bisect(starts, start + most) - 1])
            taken, first = table.take(rows[start:last]), start
        yield to_piece(taken.slice(start - first, end - start))


def to_piece(table: pa.Table | pa.RecordBatch) -> pa.Buffer:
    """The table in Arrow's stream format, for a program that chooses partitions by itself."""

    def write(sink: Any) -> None:
        with pa.ipc.new_stream(sink, table.schema) as stream:
            stream.write(table)

    write(counter := pa.MockOutputStream())
    write(pa.FixedSizeBufferWriter(piece := pa.allocate_buffer(counter.size())))
    return piece


def concat(pieces: Iterable[tuple[int, memoryview]]) -> pa.Table:
    """One table of all that read_shuffle yields. Its data stays in the store, pinned."""
    tables = [pa.ipc.open_stream(pa.py_buffer(view)).read_all() for _, view in pieces]
    if not tables:
        raise InvalidArgument("the partition has no piece, so its columns are unknown")
    return pa.concat_tables(tables)


def _mix(numbers: np.ndarray) -> None:
    """The last step of SplitMix64."""
    for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        numbers ^= numbers >> np.uint64(shift)
        numbers *= np.uint64(factor)
    numbers ^= numbers >> np.uint64(31)


def _residues_of(decimals: pa.Array) -> np.ndarray:
    """Modulo a prime, where dividing by the scale is exact. So 1.5 and 1.50 have the same."""
    count, width = decimals.offset + len(decimals), decimals.type.byte_width // 4
    words = np.frombuffer(decimals.buffers()[1], np.uint32, count * width).reshape(count, width)
    *lower, highest = words[decimals.offset :].T
    residues = highest.astype(np.int32).astype(np.int64) % _PRIME
    for word in reversed(lower):
        residues = ((residues << 32) + word) % _PRIME
    return (residues * pow(10, -decimals.type.scale, _PRIME) % _PRIME).astype(np.uint64)


def _numbers_of(values: pa.Array, name: str) -> np.ndarray:
    """64 bits for each value, which equal values share."""
    kind, types = values.type, pa.types
    if values.null_count == len(values):
        return np.full(len(values), _NULL)
    if types.is_dictionary(kind):
        numbers = _numbers_of(values.dictionary, name)[values.indices.fill_null(0).to_numpy()]
    elif types.is_floating(kind):
        floats = values.cast(pa.float64()).fill_null(0).to_numpy() + 0.0  # -0.0 becomes 0.0.
        numbers = np.where(np.isnan(floats), np.nan, floats).view(np.uint64)
    elif types.is_integer(kind) or types.is_boolean(kind):
        numbers = values.cast(pa.uint64(), safe=False).fill_null(0).to_numpy()
    elif types.is_temporal(kind) and kind.bit_width <= 64:
        unit = {pa.date32(): "day", pa.date64(): "ms"}.get(kind) or kind.unit
        ticks = _numbers_of(values.view(pa.type_for_alias(f"int{kind.bit_width}")), name)
        numbers = ticks * np.uint64(_NANOSECONDS[unit])
    elif types.is_decimal(kind):
        numbers = _residues_of(values)
    else:
        try:
            text = values.cast(pa.large_binary())
        except pa.ArrowNotImplementedError:
            raise InvalidArgument(f"cannot partition by {name!r}, whose type is {kind}") from None
        _, ends, data = text.buffers()
        ends = ends[8 * text.offset : 8 * (text.offset + len(text) + 1)]
        numbers = np.frombuffer(_native.hash_each(data or b"", ends), np.uint64)
    if values.null_count:
        return np.where(values.is_null().to_numpy(zero_copy_only=False), _NULL, numbers)
    return numbers
