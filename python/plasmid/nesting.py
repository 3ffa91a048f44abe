"""Finds the refs or handles inside an argument, and makes the same argument with others for them.

Containers may share parts or form cycles, so each is visited once, and without recursion.
"""

import collections
import copy
import functools
import gc
import sys
import types
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Generic, TypeVar

T = TypeVar("T")

_PLAIN = (int, float, str, bytes)
_DICTS = (dict, collections.defaultdict, collections.OrderedDict, collections.Counter)
_CODE = (type, types.ModuleType, types.FunctionType, types.MethodType, types.BuiltinFunctionType)
# What a pool, a logger or a future refers to is not data that a task was given.
_MACHINERY = {*sys.stdlib_module_names, "distributed", "parsl", "plasmid", "proxystore", "ray"}
_MACHINERY -= {"argparse", "builtins", "collections", "_collections", "itertools", "types"}


class Nested(Generic[T]):
    """The instances of `kind` in a value's lists, tuples, named tuples and dicts."""

    def __init__(self, value: Any, kind: type[T]) -> None:
        self.found: list[T] = []
        self._root = [value]
        self._places: list[tuple[Any, Any]] = []  # For each one found, its container and its key.
        self._holders: dict[int, list[Any]] = {id(self._root): []}
        unvisited = [self._root]
        while unvisited:
            for key, item in _items(container := unvisited.pop()):
                if type(item) is kind:
                    self.found.append(item)
                    self._places.append((container, key))
                elif _can_rebuild(item):
                    if id(item) not in self._holders:
                        unvisited.append(item)
                    self._holders.setdefault(id(item), []).append(container)

    def replaced_by(self, others: Iterable[Any]) -> Any:
        """With one of `others` for each that was found. Containers that had none are not copied."""
        new = {(id(at), key): other for (at, key), other in zip(self._places, others, strict=True)}
        changed = self._containers_that_lead_to_one()
        made = {id(old): copy.copy(old) for old in changed.values() if not isinstance(old, tuple)}

        def new_item(container: Any, key: Any, old: Any) -> Any:
            return new.get((id(container), key), made.get(id(old), old))

        # A tuple cannot be filled in later, so it waits for those inside it.
        tuples = [old for old in changed.values() if id(old) not in made]
        while tuples:
            if id(old := tuples.pop()) in made:
                continue
            if inner := [item for item in old if id(item) in changed and id(item) not in made]:
                tuples += [old, *inner]
            else:
                made[id(old)] = tuple.__new__(type(old), [new_item(old, *at) for at in _items(old)])
        for old in changed.values():
            for key, item in () if isinstance(old, tuple) else _items(old):
                made[id(old)][key] = new_item(old, key, item)
        return made.get(id(self._root), self._root)[0]

    def _containers_that_lead_to_one(self) -> dict[int, Any]:
        leading: dict[int, Any] = {}
        unvisited = [container for container, _ in self._places]
        while unvisited:
            if id(container := unvisited.pop()) not in leading:
                leading[id(container)] = container
                unvisited += self._holders[id(container)]
        return leading


def find_in(value: Any, kind: type[T]) -> list[T]:
    return Nested(value, kind).found


def replace_in(value: Any, kind: type[T], replacement: Callable[[T], Any]) -> Any:
    nested = Nested(value, kind)
    return nested.replaced_by([replacement(each) for each in nested.found])


def refuse_hidden(value: Any, kinds: tuple[type, ...], advice: str) -> list[type]:
    """Raises if one of `kinds` is where Nested does not look. It would be taken for its value.

    Returns the classes that it has met.
    """
    seen: dict[tuple[int, bool], Any] = {}
    met: dict[int, type] = {}
    unvisited: list[tuple[Any, str]] = [([value], "")]
    while unvisited:
        holder, place = unvisited.pop()
        if place or not _can_rebuild(holder):
            groups = [(data_of(holder), place or f"a {type(holder).__name__}")]
        elif isinstance(holder, dict):
            groups = [(list(holder.values()), ""), (list(holder), "the keys of a dict")]
        else:
            groups = [(holder, "")]
        for items, where in groups:
            for item in items:
                kind: type = type(item)
                met[id(kind)] = kind
                if issubclass(kind, type):
                    met[id(item)] = item
                if where and kind in kinds:
                    raise TypeError(f"a {kind.__name__} in {where} cannot be read; {advice}")
                if may_hold_data(kind) and (id(item), bool(where)) not in seen:
                    seen[id(item), bool(where)] = item
                    unvisited.append((item, where))
    return list(met.values())


def _can_rebuild(value: Any) -> bool:
    """This goes by type(), since isinstance() would make a lazy proxy load its target."""
    kind = type(value)
    if kind is list or kind is tuple or kind in _DICTS:
        return True
    is_named = issubclass(kind, tuple) and hasattr(kind, "_make")
    return is_named and not getattr(value, "__dict__", None)


def _items(container: Any) -> Iterator[tuple[Any, Any]]:
    """Of a dict's copy, since tasks on other threads may be changing it."""
    return (
        iter(dict.copy(container).items()) if isinstance(container, dict) else enumerate(container)
    )


def may_hold_data(kind: type) -> bool:
    if kind in _PLAIN or issubclass(kind, (*_CODE, types.FrameType)):
        return False
    return kind is functools.partial or str(kind.__module__).partition(".")[0] not in _MACHINERY


def data_of(holder: Any) -> Iterable[Any]:
    """It runs none of the holder's code, and takes nothing from an iterator."""
    numpy, polars, kind = sys.modules.get("numpy"), sys.modules.get("polars"), type(holder)
    data = gc.get_referents(holder)  # The collector does not see into arrays or columns.
    # Another thread may still be importing either library.
    if issubclass(kind, (getattr(numpy, "ndarray", ()), getattr(numpy, "void", ()))) and numpy:
        array = numpy.asarray(holder)
        data += array.ravel().tolist() if array.dtype.hasobject else []
    elif issubclass(kind, getattr(polars, "DataFrame", ())):
        data += holder.get_columns()
    elif issubclass(kind, getattr(polars, "Series", ())) and polars:
        data += holder.to_list() if holder.dtype == polars.Object else []
    return data
