"""Stores the columns of Polars as Arrow arrays, which are read in place. That needs PyArrow.

Stored values name the functions that rebuild them, so those must keep their names and arguments.
"""

import pickle
from typing import Any

import polars as pl

try:
    from plasmid.values import tables

    _HAS_ARROW = tables.IS_SUPPORTED and hasattr(pl, "CompatLevel")
except ImportError:
    _HAS_ARROW = False

# Version 1 cannot load some nested columns that it has given to Arrow.
_LOADS_NESTED = int(pl.__version__.partition(".")[0]) >= 2

# Arrow has no integers of 128 bits, and Polars gives categories new codes as it loads them.
_SAME_IN_ARROW = (
    *(pl.Int8, pl.Int16, pl.Int32, pl.Int64, pl.UInt8, pl.UInt16, pl.UInt32, pl.UInt64),
    *(pl.Boolean, pl.String, pl.Binary, pl.Decimal, pl.Null),
)


def reduce(value: Any) -> Any:
    if type(value) is pl.DataFrame and value.width:
        return frame, (value.get_columns(),)
    if type(value) is not pl.Series:
        return NotImplemented
    if _HAS_ARROW and len(value) and _is_same_in_arrow(value.dtype):
        return _reduce_series(value)
    # In a buffer of its own, so that a reader of other columns does not fetch it.
    return pickled_series, (value.name, pickle.PickleBuffer(pickle.dumps(value, 5)))


def frame(columns: list[Any]) -> Any:
    """From a list, Polars would invent a name for a column whose name is empty."""
    return pl.DataFrame({column.name: column for column in columns})


def pickled_series(name: str, pickled: memoryview) -> Any:
    return pickle.loads(pickled).alias(name)


def _reduce_series(column: Any) -> Any:
    newest = pl.CompatLevel.newest()  # Any other copies the strings.
    chunks = [chunk.to_arrow(compat_level=newest) for chunk in column.alias("").get_chunks()]
    is_descending = column.flags["SORTED_DESC"] or (False if column.flags["SORTED_ASC"] else None)
    return series, (column.name, chunks, is_descending)


def _is_same_in_arrow(dtype: Any) -> bool:
    if dtype.is_nested() and not _LOADS_NESTED:
        return False
    if isinstance(dtype, pl.Struct):
        if any("\0" in one.name for one in dtype.fields):  # Names reach Arrow as C strings.
            return False
        return bool(dtype.fields) and all(_is_same_in_arrow(one.dtype) for one in dtype.fields)
    if isinstance(dtype, pl.List | pl.Array):
        return _is_same_in_arrow(dtype.inner)
    return dtype.is_float() or dtype.is_temporal() or isinstance(dtype, _SAME_IN_ARROW)


def series(name: str, chunks: list[Any], is_descending: bool | None) -> Any:
    """`is_descending` is None unless it is known to be sorted."""
    whole = pl.concat([pl.Series(name, chunk) for chunk in chunks], rechunk=False)
    return whole if is_descending is None else whole.set_sorted(descending=is_descending)
