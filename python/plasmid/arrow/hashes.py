"""The numbers that choose a row's partition. They stay the same in every release."""

import numpy as np
import pyarrow as pa

from plasmid import _native
from plasmid.errors import InvalidArgument

_NULL = np.uint64(0x9E3779B97F4A7C15)
_PRIME = 2**31 - 1
_NANOSECONDS = {"day": 86_400 * 10**9, "s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}


def hashes_of(batch: pa.RecordBatch, names: list[str]) -> np.ndarray:
    hashes = np.zeros(len(batch), np.uint64)
    for name in names:
        hashes += _numbers_of(batch[name], name)
        _mix(hashes)
    return hashes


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
