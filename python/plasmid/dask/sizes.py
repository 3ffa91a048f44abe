"""The size of an instance that Dask takes for a few bytes, because it does not know its class.

Plain Dask never looks inside such a result. So this must not run its code, take long or raise.
"""

import collections
import ctypes
import itertools
import sys
from typing import Any

from dask.sizeof import sizeof

_MOST_VISITS = 1000
_SAMPLES = 32  # Of each container.
_CONTAINERS = (dict, list, tuple, set, frozenset)

# An instance's own dictionary. Its `__dict__` may be code, which in a proxy fetches the target.
_dict_at = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.c_void_p, ctypes.c_void_p)(
    ("PyObject_GenericGetDict", ctypes.pythonapi)
)


def size_of_attributes(value: object) -> int:
    """An estimate, from a sample of what is nearest. What is shared is counted once."""
    if not type(value).__dictoffset__:
        return 0
    try:
        return _walk(_dict_at(id(value), None))
    except Exception:
        return 0


def _walk(root: object) -> int:
    total = 0.0
    seen: dict[int, object] = {}
    queue = collections.deque([(root, 1.0)])  # Each with the number of items that it stands for.
    while queue and len(seen) < _MOST_VISITS:
        item, weight = queue.popleft()
        if id(item) in seen:
            continue
        seen[id(item)] = item
        # isinstance() would ask a proxy for its target's class.
        kind: Any = next((each for each in _CONTAINERS if issubclass(type(item), each)), None)
        if kind is None:
            total += weight * _size_of_leaf(item)
            continue
        total += weight * kind.__sizeof__(item)
        members = dict.values(item) if kind is dict else kind.__iter__(item)  # type: ignore[arg-type]
        sample = list(itertools.islice(members, _SAMPLES))
        queue.extend((member, weight * kind.__len__(item) / len(sample)) for member in sample)
    return int(total)


def _size_of_leaf(item: Any) -> int:
    pandas = sys.modules.get("pandas")
    if pandas and issubclass(type(item), pandas.DataFrame):  # Dask would walk columns of objects.
        return int(item.memory_usage().sum())
    if pandas and issubclass(type(item), (pandas.Series, pandas.Index)):
        return int(item.memory_usage())
    return sizeof(item)
