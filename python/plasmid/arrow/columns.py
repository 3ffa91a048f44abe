"""Rewrites the arrays of a column, at any depth, and leaves all others as they are."""

import functools
from collections.abc import Callable

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

_VIEWS = {pa.string_view().id: pa.large_string(), pa.binary_view().id: pa.large_binary()}
_LISTS = {
    pa.ListType: pa.list_,
    pa.LargeListType: pa.large_list,
    pa.ListViewType: pa.list_view,
    pa.LargeListViewType: pa.large_list_view,
}
_Change = Callable[[pa.Array], pa.Array]


def _has(kind: pa.DataType, test: Callable[[pa.DataType], bool]) -> bool:
    if isinstance(kind, pa.BaseExtensionType):
        return _has(kind.storage_type, test)
    if pa.types.is_dictionary(kind):
        return test(kind) or _has(kind.value_type, test)
    return test(kind) or any(_has(kind.field(at).type, test) for at in range(kind.num_fields))


def _numbers(array: pa.Array, buffer: int, kind: type) -> np.ndarray:
    """What one of a nested array's own buffers has for its rows, and beyond."""
    data = array.buffers()[buffer] or bytes(8 * array.offset + 8)
    return np.frombuffer(data, kind, len(data) // np.dtype(kind).itemsize)[array.offset :]


def _parts(array: pa.Array) -> tuple[list[np.ndarray], list[pa.Array]]:
    """The buffers, but for its validity, and the children that a nested array has at offset 0."""
    kind, count, types = array.type, len(array), pa.types
    if types.is_struct(kind) or types.is_union(kind):
        widths = [np.int8, np.int32][: kind.num_buffers - 1]
        buffers = [_numbers(array, at, width)[:count] for at, width in enumerate(widths, 1)]
        return buffers, [array.field(at) for at in range(kind.num_fields)]
    if types.is_fixed_size_list(kind):
        return [], [array.values.slice(array.offset * kind.list_size, count * kind.list_size)]
    width = np.int64 if types.is_large_list(kind) or types.is_large_list_view(kind) else np.int32
    if kind.num_buffers == 3:
        return [_numbers(array, at, width)[:count] for at in (1, 2)], [array.values]
    ends = _numbers(array, 1, width)[: count + 1] if count else np.zeros(1, width)
    return [ends - ends[0]], [array.values[int(ends[0]) : int(ends[-1])]]


def _with_children(array: pa.Array, change: _Change) -> pa.Array:
    """The result is no slice. An extension type is kept if its storage's type is."""
    kind = array.type
    if isinstance(kind, pa.BaseExtensionType):
        storage = change(array.storage)
        return kind.wrap_array(storage) if storage.type == kind.storage_type else storage
    numbers, children = _parts(array)
    children = list(map(change, children))
    fields = [kind.field(at).with_type(child.type) for at, child in enumerate(children)]
    if pa.types.is_struct(kind):
        kind = pa.struct(fields)
    elif pa.types.is_union(kind):
        kind = pa.union(fields, kind.mode, kind.type_codes)
    elif pa.types.is_map(kind):
        kind = pa.map_(*fields[0].type, keys_sorted=kind.keys_sorted)
    elif pa.types.is_fixed_size_list(kind):
        kind = pa.list_(fields[0], kind.list_size)
    else:
        kind = _LISTS[type(kind)](fields[0])
    validity = array.is_valid().buffers()[1] if array.null_count else None
    buffers = [validity, *map(pa.py_buffer, numbers)]
    return pa.Array.from_buffers(kind, len(array), buffers, children=children)


def _is_unwritable(kind: pa.DataType) -> bool:
    """Arrow's stream format mistakes these for their entries."""
    coded = pa.DictionaryType | pa.BaseExtensionType
    return pa.types.is_dictionary(kind) and isinstance(kind.value_type, coded)


def writable(table: pa.Table | pa.RecordBatch) -> pa.Table | pa.RecordBatch:
    if not any(_has(kind, _is_unwritable) for kind in table.schema.types):
        return table
    table = table if isinstance(table, pa.Table) else pa.Table.from_batches([table])
    batches = (batch.take(np.arange(len(batch))) for batch in plain(table).to_batches())
    return pa.Table.from_batches(batches, plain(table.slice(0, 0)).schema)


def _is_involved(kind: pa.DataType) -> bool:
    """Whether PyArrow takes no rows from it, or the wrong ones from a slice of it."""
    children = (kind.field(at).type for at in range(kind.num_fields))
    is_deep = any(_has(child, pa.types.is_nested) for child in children)
    is_rare = pa.types.is_run_end_encoded(kind) or pa.types.is_union(kind)
    return kind.id in _VIEWS or _is_unwritable(kind) or is_deep or is_rare


def _plain(array: pa.Array) -> pa.Array:
    kind = array.type
    if kind.id in _VIEWS:
        return array.cast(_VIEWS[kind.id])
    if pa.types.is_run_end_encoded(kind):
        places = np.arange(array.offset, array.offset + len(array))
        return _plain(array.values).take(np.searchsorted(array.run_ends, places, side="right"))
    if pa.types.is_dictionary(kind):
        entries = _plain(array.dictionary)
        if _is_unwritable(kind):
            return entries.take(array.indices)
        return pa.DictionaryArray.from_arrays(array.indices, entries, ordered=kind.ordered)
    is_leaf = kind.num_fields == 0 and not isinstance(kind, pa.BaseExtensionType)
    return array if is_leaf else _with_children(array, _plain)


def plain(table: pa.Table) -> pa.Table:
    """With no string views and no runs, and with no slice of a nested array in a deep column."""
    for at, (field, column) in enumerate(zip(table.schema, table.columns, strict=True)):
        if _has(field.type, _is_involved):
            chunks = list(map(_plain, column.chunks or [pa.nulls(0, field.type)]))
            table = table.set_column(at, field.with_type(chunks[0].type), pa.chunked_array(chunks))
    return table


def own_entries(whole_bytes: int, array: pa.Array) -> pa.Array:
    """Each dictionary of over `whole_bytes` is cut down to the entries that are used."""
    if not _has(array.type, pa.types.is_dictionary):
        return array
    if not pa.types.is_dictionary(array.type):
        return _with_children(array, functools.partial(own_entries, whole_bytes))
    # The order of entries could not be put together again from parts of them.
    if array.type.ordered or array.dictionary.nbytes <= whole_bytes:
        return array
    used = pc.unique(array.indices).drop_null().sort()
    indices = pc.index_in(array.indices, used).cast(array.type.index_type)
    return pa.DictionaryArray.from_arrays(indices, array.dictionary.take(used))


def _shares(kind: pa.DataType) -> bool:
    types = pa.types
    tests = (types.is_dictionary, types.is_union, types.is_list_view, types.is_large_list_view)
    return any(test(kind) for test in tests)


def sharing(schema: pa.Schema) -> list[int]:
    """The columns for which the stream of a slice would have more than its own rows."""
    return [at for at, kind in enumerate(schema.types) if _has(kind, _shares)]


def fragile(schema: pa.Schema) -> list[int]:
    """The columns whose order, or whose values, PyArrow spoils when it unifies dictionaries."""

    def is_fragile(kind: pa.DataType) -> bool:
        return pa.types.is_dictionary(kind) and (kind.ordered or kind.value_type == pa.float16())

    return [at for at, kind in enumerate(schema.types) if _has(kind, is_fragile)]


def dictionaries_in(array: pa.Array) -> list[pa.Array]:
    if pa.types.is_dictionary(array.type):
        return [array.dictionary]
    if not _has(array.type, pa.types.is_dictionary):
        return []
    children = [array.storage] if isinstance(array, pa.ExtensionArray) else _parts(array)[1]
    return [each for child in children for each in dictionaries_in(child)]
