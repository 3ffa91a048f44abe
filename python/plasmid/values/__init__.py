"""Python values as objects: a pickle, and after it the buffers that it left out (protocol 5).

    magic, count, `count` lengths | the pickle | a buffer | a buffer ...

Each section starts on a multiple of 64 bytes, as objects do, so that arrays can be used in place.

WARNING: loading a value unpickles it, which runs whatever code its maker chose. Load only from
refs that come from someone you trust. The checksum guards against damage, not against malice.
"""

import copyreg
import functools
import importlib
import pickle
import struct
import sys
import types
from collections.abc import Callable
from typing import TYPE_CHECKING, Any, TypeVar

from plasmid import _native
from plasmid.errors import InvalidArgument
from plasmid.values import loading

if TYPE_CHECKING:
    from typing_extensions import Buffer

__all__ = ["dumps", "loads", "register"]

_MAGIC = b"\x89value1\n"
_HEADER = struct.Struct("<8sQ")
_ALIGNMENT = 64

T = TypeVar("T")
_Reduce = Callable[[Any], Any]

# For each library, the module here that reduces its types. It is imported when one is first met.
_MODULES = {"numpy": "arrays", "pyarrow": "tables", "polars": "frames", "torch": "tensors"}
_KNOWN_LIBRARIES = {*sys.stdlib_module_names, *_MODULES, "pandas", "plasmid"}
_PICKLING = {"__reduce__", "__reduce_ex__", "__getstate__", "__getnewargs__", "__getnewargs_ex__"}
_registered: dict[type, _Reduce] = {}


def register(kind: type[T], reduce: Callable[[T], Any]) -> None:
    """Has values of exactly this type stored as `reduce` says. Other uses of pickle do not change.

    `reduce(value)` returns what `__reduce__` would, such as `(rebuild, arguments)`, or else
    NotImplemented. Arrays, tables, tensors and PickleBuffers in that are read in place. A reader
    need not register the type, but must be able to import `rebuild`.
    """
    if not isinstance(kind, type) or not callable(reduce):
        raise TypeError("expected a class, and a function that reduces its instances")
    _registered[kind] = reduce


@functools.lru_cache(maxsize=1024)
def _built_in_reduce(kind: type) -> _Reduce | None:
    for base in kind.__mro__:
        if name := _MODULES.get(str(base.__module__).partition(".")[0]):
            return importlib.import_module(f"plasmid.values.{name}").reduce
    return None


@functools.lru_cache(maxsize=1024)
def _has_own_pickling(kind: type) -> bool:
    """Whether to pickle one runs code that is not known to leave all buffers as they are."""
    bases = [base for base in kind.__mro__ if not _is_known(base)]
    # Those of a named tuple or a dataclass are in the user's class, but are not the user's code.
    methods = [vars(base)[name] for base in bases for name in _PICKLING & vars(base).keys()]
    return any(base in copyreg.dispatch_table for base in bases) or not all(
        type(method) is types.FunctionType and _is_known(method) for method in methods
    )


def _is_known(code: object) -> bool:
    return str(getattr(code, "__module__", None)).partition(".")[0] in _KNOWN_LIBRARIES


class _Pickler(pickle.Pickler):
    """Keeps large buffers out of the pickle, so that they are read in place."""

    def __init__(self, reduce_code: _Reduce | None) -> None:
        self.stream: list[Any] = []  # It is handed large bytes and bytearrays as they are.
        self.buffers: list[Buffer] = []
        self._reduce_code = reduce_code
        self._stood_in_for: dict[pickle.PickleBuffer, pickle.PickleBuffer] = {}
        self._safe: tuple[int, int] | None = None  # How much of the two lists needs no copy.
        buffers, stood_in_for = self.buffers, self._stood_in_for  # `self` would make a cycle.
        super().__init__(
            types.SimpleNamespace(write=self.stream.append),
            5,
            buffer_callback=lambda buffer: buffers.append(stood_in_for.get(buffer, buffer)),
        )

    def reducer_override(self, value: Any) -> Any:
        kind: type = type(value)
        if kind in _registered or _has_own_pickling(kind):
            self._copy_lent_buffers()
        reduce = _registered.get(kind) or _built_in_reduce(kind)
        if reduce is None and issubclass(kind, type | types.FunctionType):
            reduce = self._reduce_code
        reduced = reduce(value) if reduce else NotImplemented
        match reduced:
            case tuple((rebuild, tuple(arguments), *rest)):
                return rebuild, tuple(map(self._as_if_writable, arguments)), *rest
        return reduced

    def _copy_lent_buffers(self) -> None:
        """An object that pickles itself may refill the buffer that the one before it gave."""
        ends = len(self.stream), len(self.buffers)
        lists: tuple[list[Any], ...] = self.stream, self.buffers
        for parts, start in zip(lists, self._safe or ends, strict=True):
            for index in range(start, len(parts)):
                if type(parts[index]) is not bytes:
                    parts[index] = bytes(_bytes_of(parts[index]))
        self._safe = ends

    def _as_if_writable(self, argument: Any) -> Any:
        """Pickle would mark a read-only buffer as such for good, even if loaded as writable."""
        if not isinstance(argument, pickle.PickleBuffer):
            return argument
        stand_in = pickle.PickleBuffer(bytearray())
        self._stood_in_for[stand_in] = argument
        return stand_in


if not TYPE_CHECKING:  # Or a checker would accept any name.

    def __getattr__(name):
        if name in ("_broadcast", "_masked"):  # As the values of version 1 name them.
            return getattr(importlib.import_module("plasmid.values.arrays"), name[1:])
        raise AttributeError(f"module 'plasmid.values' has no attribute {name!r}")


def to_parts(
    value: object, reduce_code: _Reduce | None = None, *, for_later: bool = False
) -> list["Buffer"]:
    """The buffers that, one after another, are the value's object. Its own are not copied.

    `reduce_code` is asked about classes and functions, which pickle itself only names. Parts that
    are `for_later` stay good while this thread pickles other values.
    """
    pickler = _Pickler(reduce_code)
    pickler.dump(value)
    if for_later and pickler._safe:
        pickler._copy_lent_buffers()
    return join_sections([pickler.stream, *([_bytes_of(buffer)] for buffer in pickler.buffers)])


def _bytes_of(buffer: "Buffer") -> memoryview:
    """Python 3.11's collector crashes on a cycle that holds both a memoryview and an export of it.

    An error's traceback can put the parts in a cycle. The collector cannot see through isolate().
    """
    raw = pickle.PickleBuffer(buffer).raw()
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
        data = _native.copy_on_write(data) if _is_object(data) else memoryview(bytearray(data))
    stream, *sections = sections_of(data)
    if sections:  # SciPy and others write to an array without a look at its flag.
        _, *sections = sections_of(_native.shield(data))
    # A class may rebuild itself from a buffer's `obj`, which for a slice is the whole object.
    buffers = list(map(_native.isolate, sections))
    own_pages: dict[int, memoryview] = {}

    def to_writable(buffer: memoryview) -> memoryview:
        if not buffer.readonly:
            return buffer
        if len(buffer) <= loading.MOST_COPIED_BYTES or not _is_object(data):
            return memoryview(bytearray(buffer))
        if not own_pages:
            _, *mapped = sections_of(_native.copy_on_write(data))
            own_pages.update(zip(map(id, buffers), mapped, strict=True))
        return own_pages[id(buffer)]

    token = loading.current.set(loading.Load(writable, to_writable))
    try:
        return pickle.loads(stream, buffers=buffers)
    finally:
        loading.current.reset(token)


def _is_object(data: memoryview) -> bool:
    return isinstance(data.obj, _native.Pin) and len(data) == len(memoryview(data.obj))


def sections_of(data: memoryview) -> list[memoryview]:
    """What join_sections was given: for a value, the pickle and then its buffers."""
    return [data[start : start + length] for start, length in places_of(data, len(data))]


def header_bytes(head: memoryview, size: int) -> int:
    """How much places_of() needs of an object of `size` bytes that begins with `head`."""
    magic, count = _HEADER.unpack_from(head) if len(head) >= _HEADER.size else (None, 0)
    if magic != _MAGIC or not 0 < 8 * count <= size - _HEADER.size:
        raise _not_a_value(size)
    return _HEADER.size + 8 * count


def places_of(head: memoryview, size: int) -> list[tuple[int, int]]:
    """The offset and the length of each of that object's sections."""
    end = header_bytes(head, size)
    places = []
    for length in struct.unpack_from(f"<{(end - _HEADER.size) // 8}Q", head, _HEADER.size):
        start = end + -end % _ALIGNMENT
        end = start + length
        places.append((start, length))
    if end != size:
        raise _not_a_value(size)
    return places


def _not_a_value(size: int) -> InvalidArgument:
    return InvalidArgument(
        f"these {size} bytes are not a Python value: read them with get(), "
        "or write them with put_value()"
    )
