"""Iterators among a task's arguments. A ref that one makes later would be taken for its value.

One that is itself an argument is given through a proxy, which checks each item. Any other cannot be
replaced, and is left to plasmid.ref_guard.
"""

import copy
import itertools
import sys
from collections.abc import Iterator
from types import GeneratorType
from typing import Any, Self, SupportsIndex

from plasmid import ref_guard
from plasmid._native import Ref
from plasmid.driver import Handle
from plasmid.nesting import data_of, may_hold_data, refuse_hidden

_LAZY = (GeneratorType, enumerate, filter, map, zip, type(iter(int, 0)))
# Their items come from code. Other built-in iterators only pass on what they hold.
_MAKERS: set[type] = {GeneratorType, map, type(iter(int, 0))}
_MAKERS |= {itertools.accumulate, itertools.groupby, itertools.starmap}
_ADVICE = "use a list, a tuple or a dict's values, or name the parameter in `unread`"


class _Walks:
    """Keeps walks from the items of one iterator out of what those share, such as an index.

    To remember all that was met would keep every item alive. So only one long walk is kept, for
    twice as long each time, and of the rest only what is met again.
    """

    LONG, MOST_SHARED = 256, 4096

    def __init__(self) -> None:
        self._met: dict[int, Any] = {}
        self._kept: dict[int, Any] = {}
        self._shared: dict[int, Any] = {}
        self._steps, self._patience, self._waited = 0, 1, 0

    def begin(self) -> None:
        if self._steps > self.LONG:
            self._waited += 1
            if self._waited >= self._patience:
                self._kept, self._patience, self._waited = self._met, 2 * self._patience, 0
            # One reference is the dict's, and the other is the call's.
            self._shared = {
                key: self._shared[key]
                for key in list(self._shared)[-self.MOST_SHARED :]
                if sys.getrefcount(self._shared[key]) > 2
            }
        self._met, self._steps = {}, 0

    def is_new(self, item: Any) -> bool:
        self._steps += 1
        if type(item) in (int, float, str, bytes) or id(item) in self._met:
            return False
        if id(item) in self._kept and id(item) not in self._shared:
            self._shared[id(item)] = item
            self._patience, self._waited = max(1, self._patience // 2), self._patience
        self._met[id(item)] = item
        return id(item) not in self._shared or (self._steps <= 8 and _is_small(item))


def _is_small(item: Any) -> bool:
    """An iterator may fill one list anew for each of its items."""
    return type(item) in (list, dict) and len(item) <= 16


def refuse_unreadable(value: Any) -> list[type]:
    return refuse_hidden(value, (Handle, Ref), _ADVICE)


def _is_lazy(argument: Any) -> bool:
    kind = type(argument)
    is_from_pool = kind.__module__ == "multiprocessing.pool" and hasattr(kind, "__next__")
    return kind in _LAZY or kind.__module__ == "itertools" or is_from_pool


def _computes_items(kind: type) -> bool:
    is_plain = kind.__module__ in ("builtins", "itertools", "_collections", "_io", "_csv")
    return kind in _MAKERS or (hasattr(kind, "__next__") and not is_plain)


def checked(argument: Any) -> Any:
    if not _is_lazy(argument):
        return argument
    may_make_refs = any(
        kind in _MAKERS or kind.__module__ not in ("builtins", "itertools")
        for kind in refuse_unreadable(argument)
    )
    return _CheckedItems(argument) if may_make_refs else argument


def note_unchecked(arguments: list[Any], classes: list[type]) -> None:
    """For a task's arguments, and the classes that are in them."""
    if any(map(_computes_items, classes)):
        others = [
            each for each in arguments if type(each) is not _CheckedItems and not _is_lazy(each)
        ]
        if any(map(_computes_items, refuse_unreadable(others))):
            ref_guard.doubt_new_refs()


class _CheckedItems:
    """A proxy of an iterator whose items cannot be seen beforehand. Only type() and `is` tell."""

    def __init__(self, items: Iterator[Any]) -> None:
        self._items = items
        self._walks = _Walks()

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "_items"), name)

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        return type(self._items)

    def __copy__(self) -> "_CheckedItems":
        return _CheckedItems(copy.copy(self._items))

    def __reduce_ex__(self, protocol: SupportsIndex) -> tuple[Any, ...]:
        return iter, (self._items,)

    def __eq__(self, other: object) -> bool:
        return self._items == other

    def __hash__(self) -> int:
        return hash(self._items)

    def __repr__(self) -> str:
        return repr(self._items)

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Any:
        item = next(self._items)
        self._walks.begin()
        unvisited = [item]
        for each in filter(self._walks.is_new, unvisited):
            if (kind := type(each)) in (Handle, Ref):
                raise TypeError(f"a {kind.__name__} from an iterator cannot be read; {_ADVICE}")
            if _computes_items(kind):
                ref_guard.doubt_new_refs()
            unvisited += data_of(each) if may_hold_data(kind) else ()
        return item
