"""Keeps out of the pickle the arrays that NumPy would put in, so that they are read in place.

Stored values name the functions that rebuild them, so those must keep their names and arguments.
"""

import copyreg
from typing import Any

import numpy

from plasmid.values import loading

_PICKLING = ("__reduce__", "__reduce_ex__", "__setstate__")


def reduce(array: Any) -> Any:
    kind = type(array)
    if not issubclass(kind, numpy.ndarray):
        return NotImplemented
    if kind is numpy.ndarray:
        return _reduce_plain(array)
    if kind in copyreg.dispatch_table:
        return NotImplemented
    if kind is numpy.ma.MaskedArray:
        return masked, (array.data, numpy.ma.getmask(array), array._fill_value, array.hardmask)
    if all(getattr(kind, name) is getattr(numpy.ndarray, name) for name in _PICKLING):
        plain = numpy.ndarray.view(array, numpy.ndarray)
        return NotImplemented if plain.dtype.hasobject else (of_subclass, (plain, kind))
    return NotImplemented


def _reduce_plain(array: Any) -> Any:
    if 0 in array.strides and not array.flags.forc:  # A copy would expand a broadcast.
        once = tuple(slice(None if stride else 1) for stride in array.strides)
        if array[once].shape != array.shape:
            return broadcast, (array[once], array.shape)
    if array.dtype.hasobject:
        return NotImplemented
    if array.itemsize and not _has_buffer(array):
        return numpy.ndarray.view, (array.view(f"V{array.itemsize}"), array.dtype)
    return (array if array.flags.forc else array.copy()).__reduce_ex__(5)


def _has_buffer(array: Any) -> bool:
    """Times have none, nor do the types of other packages, such as bfloat16."""
    try:
        return memoryview(array) is not None
    except (ValueError, BufferError):
        return False


def of_subclass(plain: Any, kind: type[Any]) -> Any:
    """As in pickle, `__array_finalize__` is given None, and `__new__` is not called."""
    if not plain.flags.forc:
        return plain.view(kind)
    return numpy.ndarray.__new__(kind, plain.shape, plain.dtype, plain, 0, plain.strides)


def broadcast(once: Any, shape: tuple[int, ...]) -> Any:
    array = numpy.broadcast_to(once, shape)
    return array.copy() if loading.current.get().is_writable else array


def masked(data: Any, mask: Any, fill_value: Any, is_hard: bool) -> Any:
    fill_value = None if fill_value is None else fill_value.copy()  # NumPy sets it in place.
    return numpy.ma.MaskedArray(data, mask, fill_value=fill_value, hard_mask=is_hard)
