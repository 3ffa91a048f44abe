"""How the frames of a serialized result are divided among objects.

Plain Dask reads each array of a result into memory of its own. So a task may keep one of them
without keeping the others, and a class may rebuild itself from a buffer's exporter.
"""

from collections.abc import Iterable
from typing import TYPE_CHECKING

from plasmid import _native, values

if TYPE_CHECKING:
    from typing_extensions import Buffer

_MOST_BESIDE = 1 / 16  # Of a large frame: the small ones that may share its object.


def to_objects(frames: Iterable[memoryview], threshold: int) -> list[list["Buffer"]]:
    """The parts of each object. No two frames of `threshold` bytes or more share one."""
    groups: list[list[memoryview]] = [[]]
    for frame in frames:
        is_large = len(frame) >= threshold
        if is_large and sum(map(len, groups[-1])) > _MOST_BESIDE * len(frame):
            groups.append([])
        groups[-1].append(frame)
        if is_large:
            groups.append([])
    return [values.join_sections([[frame] for frame in group]) for group in groups if group]


def from_mappings(mappings: Iterable[memoryview], threshold: int) -> list[memoryview]:
    """The frames again. Small ones are copied, so that they keep no object in the store."""
    return [
        _native.isolate(frame) if len(frame) >= threshold else memoryview(bytearray(frame))
        for mapping in mappings
        for frame in values.sections_of(mapping)
    ]
