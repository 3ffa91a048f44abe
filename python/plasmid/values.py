"""Python values as objects: a pickle, and after it the buffers that it left out (protocol 5).

    magic, count, `count` lengths | the pickle | a buffer | a buffer ...

Each section starts on a multiple of 64 bytes, as objects do, so that arrays can be used in place.

WARNING: loading a value unpickles it, which runs whatever code its maker chose. Load only from
refs that come from someone you trust. The checksum guards against damage, not against malice.
"""

import contextvars
import pickle
import struct
import sys
import types
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from plasmid import _native
from plasmid.errors import InvalidArgument

if TYPE_CHECKING:
    from typing_extensions import Buffer

__all__ = ["dumps", "loads"]

_MAGIC = b"\x89value1\n"
_HEADER = struct.Struct("<8sQ")
_ALIGNMENT = 64

_is_loading_writable = contextvars.ContextVar("plasmid_writable", default=False)


class _Pickler(pickle.Pickler):
    """Keeps out of the pickle the arrays that NumPy would put in, so they are read in place."""

    def __init__(self, write: Callable[[Any], None]) -> None:
        self.buffers: list[pickle.PickleBuffer] = []
        self._stood_in_for: dict[pickle.PickleBuffer, pickle.PickleBuffer] = {}
        buffers, stood_in_for = self.buffers, self._stood_in_for  # `self` would make a cycle.
        super().__init__(
            types.SimpleNamespace(write=write),
            5,
            buffer_callback=lambda buffer: buffers.append(stood_in_for.get(buffer, buffer)),
        )

    def reducer_override(self, array: Any) -> Any:
        numpy = sys.modules.get("numpy")
        if numpy is None or not issubclass(type(array), numpy.ndarray):
            return NotImplemented
        if type(array) is numpy.ma.MaskedArray:
            return _masked, (array.data, numpy.ma.getmask(array), array._fill_value, array.hardmask)
        if type(array) in (numpy.memmap, numpy.recarray):  # Pickle keeps only their types.
            return numpy.ndarray.view, (array.view(numpy.ndarray), type(array))
        if type(array) is not numpy.ndarray:
            return NotImplemented
        if 0 in array.strides and not array.flags.forc:  # A copy would expand a broadcast.
            once = tuple(slice(None if stride else 1) for stride in array.strides)
            if array[once].shape != array.shape:
                return _broadcast, (array[once], array.shape)
        if array.dtype.hasobject:
            return NotImplemented
        if array.dtype.kind in "mM":  # Times have no buffer.
            return numpy.ndarray.view, (array.view(numpy.int64), array.dtype)
        if array.itemsize and _has_times(array.dtype):
            return numpy.ndarray.view, (array.view(f"V{array.itemsize}"), array.dtype)
        if not array.flags.forc:
            return array.copy().__reduce_ex__(5)
        if array.flags.writeable:
            return NotImplemented
        rebuild, arguments, *rest = array.__reduce_ex__(5)
        return rebuild, tuple(map(self._as_if_writable, arguments)), *rest

    def _as_if_writable(self, argument: Any) -> Any:
        """Pickle would mark a read-only buffer as such for good, even if loaded as writable."""
        if not isinstance(argument, pickle.PickleBuffer):
            return argument
        stand_in = pickle.PickleBuffer(bytearray())
        self._stood_in_for[stand_in] = argument
        return stand_in


def _has_times(dtype: Any) -> bool:
    return dtype.kind in "mM" or any(_has_times(dtype[name].base) for name in dtype.names or ())


def _broadcast(once: Any, shape: tuple[int, ...]) -> Any:
    import numpy

    array = numpy.broadcast_to(once, shape)
    return array.copy() if _is_loading_writable.get() else array


def _masked(data: Any, mask: Any, fill_value: Any, is_hard: bool) -> Any:
    import numpy

    fill_value = None if fill_value is None else fill_value.copy()  # NumPy sets it in place.
    return numpy.ma.MaskedArray(data, mask, fill_value=fill_value, hard_mask=is_hard)


def to_parts(value: object) -> list["Buffer"]:
    """The buffers that, one after another, are the value's object. Its own are not copied."""
    stream: list[Any] = []
    pickler = _Pickler(stream.append)  # It is handed large bytes as they are.
    pickler.dump(value)
    return join_sections([stream, *([_bytes_of(buffer)] for buffer in pickler.buffers)])


def _bytes_of(buffer: pickle.PickleBuffer) -> memoryview:
    """Python 3.11's collector crashes on a cycle that holds both a memoryview and an export of it.

    An error's traceback can put the parts in a cycle. The collector cannot see through isolate().
    """
    raw = buffer.raw()
    return _native.isolate(raw) if isinstance(raw.obj, memoryview) else raw


def join_sections(sections: list[list[Any]]) -> list["Buffer"]:
    """Adds the header and the padding. Each section is a list of flat buffers of bytes."""
    lengths = [sum(map(len, section)) for section in sections]
    header = _HEADER.pack(_MAGIC, len(lengths)) + struct.pack(f"<{len(lengths)}Q", *lengths)
    parts: list[Buffer] = [header]
    end = len(header)
    for section, length in zip(sections, lengths, strict=True):
        padding = -end % _ALIGNMENT
        parts += [bytes(padding), *section]
        end += padding + length
    return parts


def dumps(value: object) -> bytes:
    """The value's object as bytes, for `put_many` and `scatter`. Store.put_value needs no copy."""
    return b"".join(to_parts(value))


# `writable`, here and in get_value and get_values, serves code that insists on writable arrays,
# without a copy of the whole value (the gain was not measured). Off because each such value takes a
# mapping, and each written page takes private memory. Turn it on if a library refuses read-only
# arrays. See journal/bugs/client-writable-values.md.
def loads(view: "Buffer", *, writable: bool = False) -> Any:
    """The value in a view. Its arrays use the view's memory, and keep it pinned.

    They are read-only, unless `writable`: then pages are shared until they are written, and nobody
    else sees what is written.

    WARNING: this unpickles, so it runs whatever code the object's maker chose.
    """
    data = memoryview(view)
    if writable and data.readonly:
        whole = isinstance(data.obj, _native.Pin) and len(data) == len(memoryview(data.obj))
        data = _native.copy_on_write(data) if whole else memoryview(bytearray(data))
    stream, *buffers = sections_of(data)
    token = _is_loading_writable.set(writable)
    try:
        # A class may rebuild itself from a buffer's `obj`, which for a slice is the whole object.
        return pickle.loads(stream, buffers=map(_native.isolate, buffers))
    finally:
        _is_loading_writable.reset(token)


def sections_of(data: memoryview) -> list[memoryview]:
    """What join_sections was given: for a value, the pickle and then its buffers."""
    try:
        magic, count = _HEADER.unpack_from(data)
        lengths = struct.unpack_from(f"<{count}Q", data, _HEADER.size) if magic == _MAGIC else ()
    except struct.error:
        lengths = ()
    sections = []
    end = _HEADER.size + 8 * len(lengths)
    for length in lengths:
        start = end + -end % _ALIGNMENT
        end = start + length
        sections.append(data[start:end])
    if not sections or end != len(data):
        raise InvalidArgument(
            f"these {len(data)} bytes are not a Python value: read them with get(), "
            "or write them with put_value()"
        )
    return sections
