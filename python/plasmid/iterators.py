"""Iterators among a task's arguments. A ref that one makes later would be taken for its value.

One that is itself an argument is given through a proxy, which checks each item. Any other cannot be
replaced, so it is refused if its code could come by a ref.
"""

import copy
import gc
import itertools
import sys
from collections.abc import Iterable, Iterator
from types import CodeType, FunctionType, GeneratorType, MethodType, ModuleType
from typing import Any, Self, SupportsIndex

from plasmid._native import Ref
from plasmid.driver import Handle
from plasmid.nesting import data_of, may_hold_data, refuse_hidden

_LAZY = (GeneratorType, enumerate, filter, map, zip, type(iter(int, 0)))
# Their items come from code. Other built-in iterators only pass on what they hold.
_MAKERS: set[type] = {GeneratorType, map, type(iter(int, 0))}
_MAKERS |= {itertools.accumulate, itertools.groupby, itertools.starmap}
_ADVICE = "use a list, a tuple or a dict's values, or name the parameter in `unread`"
# A ref, or what gives one: by package, the ends of their classes' names.
_SOURCES = {
    "plasmid": ("Driver", "Handle", "Ref", "Store", "_Runner"),
    "multiprocessing": ("Iterator", "Queue", "Result"),
    "queue": ("Queue",),
    "_queue": ("Queue",),
    "ray": ("ObjectRef",),
} | dict.fromkeys(["concurrent", "distributed", "parsl"], ("Future",))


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


def refuse_unreadable(value: Any, arguments: Iterable[Any]) -> list[type]:
    """As refuse_hidden, with the iterators in `value`, but for `arguments` that checked() takes."""
    met: list[Iterator[Any]] = []
    classes = refuse_hidden(value, (Handle, Ref), _ADVICE, met)
    proxied: list[Iterator[Any]] = []
    if met:
        refuse_hidden(list(filter(_is_lazy, arguments)), (), "", proxied)
        refuse_hidden([each for each in met if type(each) is _CheckedItems], (), "", proxied)
    spared = set(map(id, proxied))
    _refuse_sources([each for each in met if id(each) not in spared], _Walks())
    return classes


def _refuse_sources(iterators: list[Any], walks: _Walks) -> None:
    if iterators and (source := _source_of_refs(iterators, walks)):
        raise TypeError(
            f"an iterator that uses a {source} may give refs, which cannot be read; {_ADVICE}"
        )


def _source_of_refs(iterators: list[Any], walks: _Walks) -> str:
    """Follows their data, and the globals that their code names, but into no other library."""
    walks.begin()
    unvisited: list[tuple[Any, str]] = [(iterators, "")]
    while unvisited:
        item, home = unvisited.pop()
        if not walks.is_new(item):
            continue
        if (kind := type(item)).__name__.endswith(_SOURCES.get(_package_of(kind), ())):
            return kind.__name__
        leads: list[Any] = []
        if kind is FunctionType:
            home = home or _package_of(item)
            leads = [item.__closure__, item.__defaults__, item.__kwdefaults__]
            leads += _globals_named_by(item) if _is_callers_code(item, home) else []
        elif issubclass(kind, type):
            leads = [*vars(item).values(), *item.__bases__] if _is_callers_code(item, home) else []
        elif kind is MethodType or _package_of(kind) in ("functools", "nanobind"):
            leads = gc.get_referents(item)
        elif issubclass(kind, type(len)):
            leads = [item.__self__]
        elif may_hold_data(kind):
            leads = [kind, *data_of(item)]
        unvisited += ((lead, home) for lead in leads)
    return ""


def _package_of(code: Any) -> str:
    return str(code.__module__).partition(".")[0]


def _is_callers_code(code: Any, home: str) -> bool:
    if (package := _package_of(code)) in sys.stdlib_module_names:
        return False
    file = getattr(sys.modules.get(code.__module__), "__file__", None)
    return package == home or "-packages/" not in str(file)


def _globals_named_by(function: FunctionType) -> list[Any]:
    codes = [function.__code__]
    for code in codes:
        codes += (each for each in code.co_consts if type(each) is CodeType)
    names = {name for code in codes for name in code.co_names}
    found = [function.__globals__.get(name) for name in names]
    modules = [each for each in found if type(each) is ModuleType]
    return found + [vars(module).get(name) for module in modules for name in names]


def _is_lazy(argument: Any) -> bool:
    kind = type(argument)
    is_from_pool = kind.__module__ == "multiprocessing.pool" and hasattr(kind, "__next__")
    return kind in _LAZY or kind.__module__ == "itertools" or is_from_pool


def checked(argument: Any) -> Any:
    if not _is_lazy(argument):
        return argument
    may_make_refs = any(
        kind in _MAKERS or kind.__module__ not in ("builtins", "itertools")
        for kind in refuse_hidden(argument, (Handle, Ref), _ADVICE)
    )
    return _CheckedItems(argument) if may_make_refs else argument


class _CheckedItems:
    """A proxy of an iterator whose items cannot be seen beforehand. Only type() and `is` tell."""

    def __init__(self, items: Iterator[Any]) -> None:
        self._items = items
        self._walks = _Walks(), _Walks()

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
        met: list[Iterator[Any]] = []
        (walks := self._walks[0]).begin()
        unvisited = [item]
        for each in filter(walks.is_new, unvisited):
            if (kind := type(each)) in (Handle, Ref):
                raise TypeError(f"a {kind.__name__} from an iterator cannot be read; {_ADVICE}")
            met += [each] if hasattr(kind, "__next__") else []
            unvisited += data_of(each) if may_hold_data(kind) else ()
        _refuse_sources(met, self._walks[1])
        return item
