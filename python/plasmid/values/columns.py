"""Reads some columns of a stored table, from only the ranges that have their buffers.

The table's pickle is loaded first, with the calls that would touch a buffer put off. That shows
which buffers each column has. So tables need no format of their own, and old ones can be read too.
"""

import functools
import io
import pickle
from collections.abc import Callable, Generator, Iterable, Iterator
from dataclasses import dataclass
from typing import Any

from plasmid import _native, values
from plasmid.errors import InvalidArgument

Range = tuple[int, int]  # An offset and a length.
# It yields the ranges that it needs next, is sent a view of each, and returns the table.
Reading = Generator[list[Range], list[memoryview], Any]

_FIRST_BYTES = 60 * 1024  # The smallest block.
_WIDEST_GAP = 2 * _FIRST_BYTES  # Buffers that are closer may share a block, so they share a range.

_TABLE = ("pyarrow", "_reconstruct_table")
_BATCH = ("pyarrow", "_reconstruct_record_batch")
_DENSE = ("plasmid", "dense_table")
_POLARS = (("plasmid", "frame"), ("polars", "DataFrame"))  # Older values have the second.
_PARTS = {
    ("pyarrow", "chunked_array"),
    ("pyarrow", "_restore_array"),
    ("pyarrow", "py_buffer"),
    ("plasmid", "series"),
    ("plasmid", "pickled_series"),
}


class _Absent(bytes):
    """Stands for a buffer. Pickle wants something with a buffer's interface."""

    place: Range


@dataclass
class _Later:
    """A call that the pickle has asked for."""

    name: tuple[str, str]
    function: Callable[..., Any]
    arguments: tuple[Any, ...]


class _NotByColumnsError(Exception):
    pass


class _Planner(pickle.Unpickler):
    _has_begun = False

    def find_class(self, module: str, name: str) -> Any:
        key = (module.partition(".")[0], name)
        is_outermost, self._has_begun = not self._has_begun, True
        if is_outermost and key not in (_TABLE, _BATCH, _DENSE, *_POLARS):
            raise _NotByColumnsError
        found = super().find_class(module, name)
        if is_outermost or key in _PARTS:
            return lambda *arguments: _Later(key, found, arguments)
        return found


def read(size: int, columns: Iterable[str], *, writable: bool) -> Reading:
    """The named columns, in that order, of the table in an object of this size."""
    names = [columns] if isinstance(columns, str) else list(columns)
    if not all(isinstance(name, str) for name in names):
        raise TypeError("columns are chosen by their names, which are strings")
    (head,) = yield [(0, min(size, _FIRST_BYTES))]
    if len(head) < (needed := values.header_bytes(head, size)):
        (head,) = yield [(0, needed)]
    (start, length), *places = values.places_of(head, size)
    stream = head[start : start + length]
    if len(stream) < length:
        (stream,) = yield [(start, length)]
    plan = _plan(stream, places)
    del head, stream
    if plan is None:
        (whole,) = yield [(0, size)]
        return _select_from_whole(values.loads(whole, writable=writable), names)
    chosen = _select(plan, names) if names else _rows_of(plan)
    groups = _group(sorted({absent.place for absent in _absent_in(chosen)}))
    views = yield [(group[0][0], sum(group[-1]) - group[0][0]) for group in groups]
    buffers = {}
    for group, view in zip(groups, views, strict=True):
        data = _native.copy_on_write(view) if writable else _native.shield(view)
        for offset, length in group:
            buffers[offset, length] = _native.isolate(data[offset - group[0][0] :][:length])
    return _build(buffers, chosen)


def _plan(stream: memoryview, places: list[Range]) -> _Later | None:
    buffers = [_Absent() for _ in places]
    for buffer, place in zip(buffers, places, strict=True):
        buffer.place = place
    try:
        plan = _Planner(io.BytesIO(stream), buffers=buffers).load()
    except (_NotByColumnsError, pickle.UnpicklingError):  # The second: Polars' own pickle.
        return None
    return plan if isinstance(plan, _Later) else None


def _indexes(names: list[str], known: list[str]) -> list[int]:
    places: dict[str, list[int]] = {}
    for index, name in enumerate(known):
        places.setdefault(name, []).append(index)
    for name in names:
        if len(places.get(name, ())) != 1:
            some = ", ".join(map(repr, known[:20])) + (", ..." if len(known) > 20 else "")
            how_many = "several columns" if name in places else "no column"
            raise InvalidArgument(f"the table has {how_many} named {name!r}; it has {some}")
    return [places[name][0] for name in names]


def _select(table: _Later, names: list[str]) -> _Later:
    parts = table.arguments[0]
    if table.name in _POLARS:
        known = [one.arguments[0] if isinstance(one, _Later) else one.name for one in parts]
        return _Later(table.name, table.function, ([parts[i] for i in _indexes(names, known)],))
    if table.name == _DENSE:
        from plasmid.values import tables

        serialized, rows, *buffers = table.arguments
        buffers, schema = _narrow(buffers, tables.parse_schema(serialized)[0], names)
        return _Later(table.name, table.function, (schema.serialize().to_pybytes(), rows, *buffers))
    return _Later(table.name, table.function, _narrow(parts, table.arguments[1], names))


def _rows_of(table: _Later) -> _Later:
    """The table with no columns. Only a column can tell how many rows it has."""

    def smallest(columns: Iterable[Any]) -> list[Any]:
        return sorted(columns, key=lambda one: sum(each.place[1] for each in _absent_in(one)))[:1]

    if table.name in _POLARS:
        return _select(table, [])
    from plasmid.values import tables

    if table.name == _DENSE:
        serialized, rows, *_ = table.arguments
        arguments = (tables.parse_schema(serialized)[0], [range(rows)])
    else:
        arguments = (table.arguments[1], smallest(table.arguments[0]))
    return _Later(table.name, tables.no_columns, (*arguments, table.name == _BATCH))


def _narrow(columns: list[Any], schema: Any, names: list[str]) -> tuple[list[Any], Any]:
    import pyarrow as pa

    indexes = _indexes(names, schema.names)
    fields = [schema.field(index) for index in indexes]
    return [columns[index] for index in indexes], pa.schema(fields, schema.metadata)


def _select_from_whole(frame: Any, names: list[str]) -> Any:
    if not hasattr(frame, "columns"):
        raise InvalidArgument(f"`columns` needs a table or a frame, not a {type(frame).__name__}")
    _indexes(names, list(frame.columns))
    return frame[names]


def _absent_in(part: Any) -> Iterator[_Absent]:
    if isinstance(part, _Absent):
        yield part
    elif isinstance(part, _Later):
        yield from _absent_in(part.arguments)
    elif type(part) in (list, tuple):
        for item in part:
            yield from _absent_in(item)


def _group(places: list[Range]) -> list[list[Range]]:
    groups: list[list[Range]] = []
    for place in places:
        if not groups or place[0] - sum(groups[-1][-1]) > _WIDEST_GAP:
            groups.append([])
        groups[-1].append(place)
    return groups


def _build(buffers: dict[Range, memoryview], part: Any) -> Any:
    if isinstance(part, _Absent):
        return buffers[part.place]
    if isinstance(part, _Later):
        return part.function(*_build(buffers, part.arguments))
    if type(part) in (list, tuple):
        return type(part)(map(functools.partial(_build, buffers), part))
    return part
