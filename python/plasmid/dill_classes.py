"""Keeps the identity of a script's classes under Parsl, whose Dill makes a new one at each load.

A class carries a token as an attribute, so that it is in Parsl's pickles as well as in ours. Two
classes among a task's arguments are one if their tokens agree, or else all that they hold.
"""

import contextlib
import contextvars
import importlib
import io
import sys
import uuid
import weakref
from collections.abc import Callable, Iterable, Iterator
from types import FunctionType
from typing import Any

_MARK = "__plasmid_token__"
_INCIDENTAL = {_MARK, "__dict__", "__weakref__", "__slotnames__", "_abc_impl"}
_IMMUTABLE_TYPE = 1 << 8  # A flag that no class of a script's has.
_tokens: weakref.WeakKeyDictionary[type, str] = weakref.WeakKeyDictionary()
# Only those that were first marked here. Another process's may have changed by its next load.
_by_token: weakref.WeakValueDictionary[str, type] = weakref.WeakValueDictionary()


class _Call:
    """The classes among the arguments that one task is reading."""

    def __init__(self, given: Iterable[type]) -> None:
        self._unexamined = sent_among(given)
        self._by_contents: dict[object, type] = {}
        self.by_token = {vars(it)[_MARK]: it for it in self._unexamined if _MARK in vars(it)}

    def add(self, kind: type, token: str) -> type:
        while self._unexamined:
            given = self._unexamined.pop()
            self._by_contents[_contents(given)] = given
        self.by_token[token] = self._by_contents.setdefault(_contents(kind), kind)
        return self.by_token[token]


_call: contextvars.ContextVar[_Call] = contextvars.ContextVar("plasmid_classes")


@contextlib.contextmanager
def sharing(given: Iterable[type]) -> Iterator[None]:
    """Has all the arguments of a call use one class for each of the script's."""
    before = _call.set(_Call(given))
    try:
        yield
    finally:
        _call.reset(before)


def named(module: str, name: str) -> object:
    found: object = sys.modules.get(module)
    for part in name.split("."):
        found = getattr(found, part, None)
    return found


def is_importable(code: Any) -> bool:
    module = code.__module__
    if module in ("builtins", "__main__"):
        return module == "builtins"
    return named(module, code.__qualname__) is code


def sent_among(kinds: Iterable[type]) -> list[type]:
    """Those of them and of their bases that travel by value."""
    return [base for kind in kinds for base in kind.__mro__ if not is_importable(base)]


def sent_bases(kind: type) -> tuple[type, ...]:
    return tuple(base for base in sent_among([kind]) if base is not kind)


def mark(kind: type) -> str:
    """Returns its token. A class that was made from another's attributes has that one's mark."""
    if kind not in _tokens:
        if (token := vars(kind).get(_MARK)) and token not in _by_token:
            _tokens[kind] = token
        else:
            _by_token[_tokens.setdefault(kind, uuid.uuid4().hex)] = kind
    token = _tokens[kind]
    is_protocol = vars(kind).get("_is_protocol")  # It would demand the attribute of its instances.
    if vars(kind).get(_MARK) != token and not is_protocol:
        with contextlib.suppress(TypeError):
            type.__setattr__(kind, _MARK, token)
    return token


def find(token: str, bases: tuple[type, ...]) -> type | None:
    call, own = _call.get(None), _by_token.get(token)
    if call and token in call.by_token:
        return call.by_token[token]
    if own is None or sent_bases(own) != bases:  # It may have an earlier task's copies of them.
        return None
    return call.add(own, token) if call else own


def dumps(kind: type) -> bytes:
    """Without its sent_bases(), which other classes may share."""
    mark(kind)
    places = {id(base): place for place, base in enumerate(sent_bases(kind))}
    return _dumps(kind, lambda part: places.get(id(part)))


def loads(data: bytes, token: str, bases: tuple[type, ...]) -> type:
    methods = {"persistent_load": lambda _, place: bases[place]}
    unpickler = type("Unpickler", (importlib.import_module("dill").Unpickler,), methods)
    kind = unpickler(io.BytesIO(data)).load()
    if call := _call.get(None):
        kind = call.add(kind, token)
    _tokens.setdefault(kind, vars(kind).get(_MARK, token))
    return kind


def _dumps(value: object, stand_in: Callable[[object], object]) -> bytes:
    # Dill knows its own picklers by their module.
    methods = {"persistent_id": lambda _, part: stand_in(part), "__module__": "dill"}
    pickler = type("Pickler", (importlib.import_module("dill").Pickler,), methods)
    pickler(file := io.BytesIO()).dump(value)
    return file.getvalue()


def _contents(kind: type) -> object:
    """Equal only for classes with the same bases, attributes and code."""
    texts: dict[object, object] = {}
    met: dict[int, tuple[int, object]] = {id(kind): (0, kind)}  # They may refer to each other.

    def stand_in(part: Any) -> object:
        if type(part) in (str, bytes):  # A pickle shows whether equal ones are one object.
            return texts.setdefault((type(part), part), part)
        if id(part) in met:
            return met[id(part)][0]
        is_class = issubclass(type(part), type) and not part.__flags__ & _IMMUTABLE_TYPE
        if not (is_class or type(part) is FunctionType) or is_importable(part):
            return None
        met[id(part)] = len(met), part
        if is_class:
            return part.__name__, type(part), part.__bases__, _held_by(part)
        # In a spawned worker, Dill would copy all of its globals, in any order.
        used = [part.__globals__.get(name) for name in part.__code__.co_names]
        cells = [cell.cell_contents for cell in part.__closure__ or ()]
        return part.__code__, part.__defaults__, part.__kwdefaults__, vars(part), used, cells

    try:
        return kind.__name__, tuple(map(id, kind.__bases__)), _dumps(_held_by(kind), stand_in)
    except Exception:
        return id(kind)


def _held_by(kind: type) -> list[tuple[str, object]]:
    return sorted(item for item in vars(kind).items() if item[0] not in _INCIDENTAL)
