"""Shuffles Arrow tables by columns.

store.write_shuffle(shuffle, producer, plasmid.arrow.partition(table, "gene", shuffle.partitions))
table = plasmid.arrow.concat(store.read_shuffle(shuffle, partition))
"""

import bisect
import itertools
from collections.abc import Iterable, Iterator, KeysView, Set
from typing import Any

import numpy as np
import pyarrow as pa

from plasmid.arrow import columns, schemas
from plasmid.arrow.hashes import hashes_of
from plasmid.errors import InvalidArgument
from plasmid.shuffles import Partition

__all__ = ["concat", "partition", "to_piece"]

_TAKEN_BYTES = 64 << 20  # At once, unless one partition has more.
_JOINED_BYTES = 1 << 30  # In one batch, so that offsets of 32 bits suffice.
_SMALL_DICTIONARY_BYTES = 4 << 10


def partition(
    table: pa.Table | pa.RecordBatch, by: str | Iterable[str], partitions: int
) -> list[tuple[int, pa.Buffer]]:
    """A piece for each partition. Rows whose columns `by` are equal go to the same, in order.

    That holds across tables, processes and releases, whatever a column's width, unit or encoding.
    Integers, floats and decimals never count as equal. The order of `by` matters. A set is sorted.

    String views become large strings, and runs are decoded. Of a large dictionary that is not
    ordered, a piece has only the entries that it uses. An evenly spaced pandas index, which Arrow
    keeps in no column, becomes one if it has a name, and is otherwise dropped.
    """
    is_unordered = isinstance(by, Set) and not isinstance(by, KeysView)
    names = [by] if isinstance(by, str) else sorted(by) if is_unordered else list(by)
    if partitions < 1 or not names:
        raise InvalidArgument("partition needs a column, and at least one partition")
    if not isinstance(table, pa.Table):
        table = pa.Table.from_batches([table]) if type(table) is pa.RecordBatch else pa.table(table)
    table = columns.plain(schemas.without_range_index(schemas.with_named_index(table)))
    if missing := [name for name in names if name not in table.schema.names]:
        raise InvalidArgument(f"the table has no column named {missing[0]!r}")
    # A rerun in another release must write the same bytes, in which no metadata is an empty list.
    table, size = table.replace_schema_metadata(table.schema.metadata or {}), table.nbytes
    slicers = [_slices(batch, names, partitions, size) for batch in _joined(table)]
    tables = (pa.Table.from_batches(map(next, slicers), table.schema) for _ in range(partitions))
    return list(enumerate(map(_stream_of, tables)))


def _groups(table: pa.Table) -> Iterator[list[pa.RecordBatch]]:
    """Runs of batches that can be made one."""
    group: list[pa.RecordBatch] = []
    dictionaries: list[pa.Array] = []
    size, fragile = 0, columns.fragile(table.schema)
    for batch in filter(len, table.to_batches()):
        own = [each for at in fragile for each in columns.dictionaries_in(batch[at])]
        if group and (size + batch.nbytes > _JOINED_BYTES or own != dictionaries):
            yield group
            group, size = [], 0
        group.append(batch)
        size, dictionaries = size + batch.nbytes, own
    yield group


def _joined(table: pa.Table) -> Iterator[pa.RecordBatch]:
    for group in _groups(table):
        try:
            yield from pa.Table.from_batches(group, table.schema).combine_chunks().to_batches()
        except (pa.ArrowInvalid, pa.ArrowNotImplementedError):  # Not all dictionaries can be one.
            yield from group


def _slices(
    batch: pa.RecordBatch, names: list[str], partitions: int, table_bytes: int
) -> Iterator[pa.RecordBatch]:
    """Each partition's rows. A take for each would read a cache line up to eight times."""
    chosen = hashes_of(batch, names) % np.uint64(partitions)
    chosen = chosen.astype(np.min_scalar_type(partitions))
    starts = [0, *np.cumsum(np.bincount(chosen, minlength=partitions)).tolist()]
    rows = pa.array(np.argsort(chosen, kind="stable"))
    most = _TAKEN_BYTES * len(batch) // max(table_bytes, 1)
    whole_bytes = max(_SMALL_DICTIONARY_BYTES, table_bytes // partitions // 8)
    sharing = columns.sharing(batch.schema)
    others = batch.select([at for at in range(batch.num_columns) if at not in sharing])
    taken, first = others.take(rows[:0]), 0
    for start, end in itertools.pairwise(starts):
        if end > first + len(taken):
            last = max(end, starts[bisect.bisect(starts, start + most) - 1])
            taken, first = others.take(rows[start:last]), start
        own = taken.slice(start - first, end - start)
        if sharing:
            arrays = own.columns
            for at in sharing:
                arrays.insert(at, columns.own_entries(whole_bytes, batch[at].take(rows[start:end])))
            own = pa.RecordBatch.from_arrays(arrays, schema=batch.schema)
        yield own


def to_piece(table: pa.Table | pa.RecordBatch) -> pa.Buffer:
    """The table in Arrow's stream format, for a program that chooses partitions by itself."""
    return _stream_of(columns.writable(table))


def _stream_of(table: pa.Table | pa.RecordBatch) -> pa.Buffer:
    def write(sink: Any) -> None:
        with pa.ipc.new_stream(sink, table.schema) as stream:
            stream.write(table)

    write(counter := pa.MockOutputStream())
    write(pa.FixedSizeBufferWriter(piece := pa.allocate_buffer(counter.size())))
    return piece


def concat(pieces: Iterable[tuple[int, memoryview]]) -> pa.Table:
    """One table of all that read_shuffle yields. Its data stays in the store, pinned.

    A column is copied only where producers differ in its width, unit or encoding, or had only
    nulls. If the read raises, it goes back to where it was, so `concat` can be called again.
    """
    taken: list[tuple[int, memoryview]] = []
    try:
        taken.extend(pieces)
    except BaseException:
        if isinstance(pieces, Partition):
            pieces._put_back(taken)
        raise
    if not taken:
        raise InvalidArgument("the partition has no piece, so its columns are unknown")
    tables = [pa.ipc.open_stream(pa.py_buffer(view)).read_all() for _, view in taken]
    return schemas.join(tables) if len(tables) > 1 else tables[0]
