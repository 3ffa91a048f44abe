"""Cuts an Arrow array down to its own rows. PyArrow pickles all of a slice's parent.

Tables, batches and chunked arrays pickle as their arrays, and so do pandas' columns of Arrow data.
A table of plain numbers has a shorter form, since a shuffle makes thousands of small ones.

Stored values name the functions that rebuild them, so those must keep their names and arguments.
"""

import functools
import pickle
from collections.abc import Sized
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

# An older PyArrow cannot convert string views. Its arrays are left to pickle.
IS_SUPPORTED = int(pa.__version__.partition(".")[0]) >= 18

_UNCOUNTED_BYTES = 8  # In each buffer: `nbytes` leaves out the last offset.
_MOST_VIEWED_BYTES = 2**31 - 1  # In one buffer.
_NUMBERS = range(pa.uint8().id, pa.float64().id + 1)


def reduce(array: Any) -> Any:
    if IS_SUPPORTED and type(array) is pa.Table:
        return _reduce_table(array)
    if not (IS_SUPPORTED and isinstance(array, pa.Array) and array.is_cpu):
        return NotImplemented
    try:
        own = _own_rows(array)
    except pa.ArrowException:  # Pickle takes every type, though with the rest of a slice's parent.
        return NotImplemented
    return NotImplemented if own is array else own.__reduce__()


def _reduce_table(table: Any) -> Any:
    buffers = []
    for column in table.columns:
        if column.num_chunks != 1 or not column.is_cpu:
            return NotImplemented
        if not _is_dense(array := column.chunk(0), array.type):
            return NotImplemented
        buffers.append(pickle.PickleBuffer(array.buffers()[-1]))
    schema = table.schema.serialize().to_pybytes()
    if not buffers or b"ARROW:extension:" in schema:  # A reader would change that column's type.
        return NotImplemented
    return dense_table, (schema, table.num_rows, *buffers)


def dense_table(schema: bytes, rows: int, *buffers: Any) -> Any:
    """Each column is one buffer."""
    parsed, kinds = parse_schema(schema)
    columns = [_dense_array(kind, rows, data) for kind, data in zip(kinds, buffers, strict=True)]
    return pa.Table.from_arrays(columns, schema=parsed)


def no_columns(schema: Any, some: list[Sized], is_batch: bool) -> Any:
    """What `select([])` gives of a table that has some columns as long as these."""
    kind, rows = pa.RecordBatch if is_batch else pa.Table, len(some[0]) if some else 0
    nulls = pa.Array.from_buffers(pa.null(), rows, [None])
    return kind.from_arrays([nulls], [""], metadata=schema.metadata).select([])


@functools.lru_cache(maxsize=16)
def parse_schema(serialized: bytes) -> tuple[Any, list[Any]]:
    """The schema, and the types of its columns."""
    schema = pa.ipc.read_schema(pa.py_buffer(serialized))
    return schema, schema.types


def _dense_array(kind: Any, count: int, data: Any) -> Any:
    if type(kind) is not pa.FixedSizeListType:
        return pa.Array.from_buffers(kind, count, [None, pa.py_buffer(data)], 0)
    numbers = _dense_array(kind.value_type, count * kind.list_size, data)
    return pa.Array.from_buffers(kind, count, [None], 0, children=[numbers])


def _own_rows(array: Any) -> Any:
    """It copies nothing, and mostly gives the array itself, if that has nothing to spare."""
    kind = array.type
    if _is_dense(array, kind):
        return array
    if isinstance(kind, pa.BaseExtensionType):
        own = _own_rows(storage := array.storage)
        return array if own is storage else kind.wrap_array(own)
    if pa.types.is_dictionary(kind):  # Entries that no row uses stay: they are its categories.
        indices, dictionary = map(_own_rows, (array.indices, array.dictionary))
        return pa.DictionaryArray.from_arrays(indices, dictionary, ordered=kind.ordered, safe=False)
    if _is_part(array):
        array = _cut(array)
    if pa.types.is_string_view(kind) or pa.types.is_binary_view(kind):
        return _own_strings(array)
    children = _children(array)
    own = list(map(_own_rows, children))
    if all(new is old for new, old in zip(own, children, strict=True)):
        return array
    buffers = array.buffers()[: kind.num_buffers]
    return pa.Array.from_buffers(kind, len(array), buffers, array.null_count, children=own)


def _is_dense(array: Any, kind: Any) -> bool:
    """A quick test for the commonest arrays: numbers, or rows of them, that fill their buffers."""
    count = len(array)
    if type(kind) is pa.FixedSizeListType:
        count, kind = count * kind.list_size, kind.value_type
    if kind.id not in _NUMBERS or not count:
        return False
    *bitmaps, data = array.buffers()
    return all(each is None for each in bitmaps) and data.size == count * kind.byte_width


def _is_part(array: Any) -> bool:
    sizes = [buffer.size for buffer in array.buffers() if buffer is not None]
    uncounted = _UNCOUNTED_BYTES * len(sizes)
    if isinstance(array, pa.StructArray) and array.null_count:  # `nbytes` leaves out its bitmap.
        uncounted += len(array) // 8
    try:
        return array.offset > 0 or sum(sizes) > array.nbytes + uncounted
    except pa.ArrowTypeError:  # Only the latest versions can count string views.
        return True


def _cut(array: Any) -> Any:
    """The same rows from offset 0. The bytes of numbers and of strings are not copied."""
    kind, start, count = array.type, array.offset, len(array)
    if pa.types.is_run_end_encoded(kind):
        return _cut_runs(array)
    if _has_runs_of_categories(kind):
        raise pa.ArrowNotImplementedError("to copy runs gives their categories new codes")
    is_large = kind in (pa.large_string(), pa.large_binary())
    if count and (is_large or kind in (pa.string(), pa.binary())):
        _, offsets, data = array.buffers()
        width = pa.int64() if is_large else pa.int32()
        ends = pa.Array.from_buffers(width, count + 1, [None, offsets], offset=start)
        first, last = ends[0].as_py(), ends[-1].as_py()
        text = data.slice(first, last - first) if last > first else pa.py_buffer(b"")
        buffers = [pc.subtract(ends, ends[0]).buffers()[1], text]
    elif count and pa.types.is_primitive(kind) and kind not in (pa.bool_(), pa.null()):
        buffers = [array.buffers()[1].slice(start * kind.byte_width, count * kind.byte_width)]
    elif pa.types.is_union(kind) and kind.mode == "dense":
        return _cut_dense_union(array)
    else:
        return pa.concat_arrays([array])
    validity = array.is_valid().buffers()[1] if array.null_count else None
    return pa.Array.from_buffers(kind, count, [validity, *buffers], array.null_count)


def _cut_runs(array: Any) -> Any:
    runs = array.find_physical_offset(), array.find_physical_length()
    ends = pc.min_element_wise(pc.subtract(array.run_ends.slice(*runs), array.offset), len(array))
    children = [ends.cast(array.type.run_end_type), array.values.slice(*runs)]
    return pa.Array.from_buffers(array.type, len(array), [None], 0, children=children)


def _has_runs_of_categories(kind: Any, is_in_runs: bool = False) -> bool:
    if isinstance(kind, pa.BaseExtensionType):
        return _has_runs_of_categories(kind.storage_type, is_in_runs)
    if pa.types.is_dictionary(kind):
        return is_in_runs
    is_in_runs = is_in_runs or pa.types.is_run_end_encoded(kind)
    children = (kind.field(index).type for index in range(kind.num_fields))
    return any(_has_runs_of_categories(child, is_in_runs) for child in children)


def _cut_dense_union(array: Any) -> Any:
    """To concatenate keeps all of its children's rows, and some children cannot be taken from."""
    try:
        return array.take(pa.array(range(len(array)), pa.int64()))
    except pa.ArrowNotImplementedError:
        return pa.concat_arrays([array])


def _children(array: Any) -> list[Any]:
    if isinstance(array, pa.StructArray | pa.UnionArray):
        return [array.field(index) for index in range(array.type.num_fields)]
    if isinstance(array, pa.RunEndEncodedArray):
        return [array.run_ends, array.values]
    return [array.values] if array.type.num_fields else []


def _own_strings(array: Any) -> Any:
    """Views share their parent's buffers of text, even after a filter."""
    validity, views, *texts = array.buffers()
    # A view has 128 bits, of which the lowest 32 are its length.
    numbers = pa.Array.from_buffers(pa.decimal128(38), len(array), [validity, views])
    length = pc.sum(numbers.cast(pa.int32(), safe=False), min_count=0).as_py()
    if length >= sum(text.size for text in texts if text is not None):
        return array
    if length > _MOST_VIEWED_BYTES:
        half = len(array) // 2
        return pa.concat_arrays([_own_rows(array[:half]), _own_rows(array[half:])])
    own = array.view(pa.binary_view()).cast(pa.binary()).cast(pa.binary_view())
    validity, views, *texts = own.buffers()
    if any(text is not None for text in texts):
        return own.view(array.type)
    # Every string is in its view. Some versions crash on exporting the null left for the text.
    return pa.Array.from_buffers(array.type, len(own), [validity, views])
