"""Makes a ref or a handle raise when a task uses it as a value, and it was not read for that task.

No search of the arguments can find every ref, since an iterator may make one later and a native
container may hide one. So the ref itself objects. It is *known* to a task, and behaves as usual, if
the task made it or was given it under `unread`. An iterator that the task was given runs on the
task's thread, so beside one that no proxy checks, a new ref may not be the task's own.
"""

import contextlib
import contextvars
import functools
import math
import sys
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator
from types import BuiltinMethodType, FrameType, FunctionType, MethodType
from typing import Any

from plasmid import _native
from plasmid.jobs import Job
from plasmid.nesting import data_of, may_hold_data
from plasmid.values import loading

# These pass a user's code on to built-in functions, so what they use is the task's use.
_RUNNERS = ("plasmid.tasks", "plasmid.iterators")


class Guarded:
    """For a Python class that stands for a value as a Ref does."""

    def __init__(self) -> None:
        self._origin = _native.origin()

    def __eq__(self, other: object) -> bool:
        check(self, other)
        return self is other

    def __hash__(self) -> int:
        check(self)
        return object.__hash__(self)

    def __bool__(self) -> bool:
        check(self)
        return True

    def __repr__(self) -> str:
        check(self)
        return object.__repr__(self)

    def __getattr__(self, name: str) -> Any:
        check(self)
        return object.__getattribute__(self, name)

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        check(self)
        return type(self)


class _Guard:
    """One run of a task."""

    def __init__(self, unread: list[Any]) -> None:
        self.threads = [threading.current_thread()]
        self.threads += filter(None, (each() for each in _helpers.copy().values()))
        self.thread_id, self.greenlet = threading.get_native_id(), _current_greenlet()
        self.has_ended = False
        self.misuse: str | None = None  # A library may have caught its TypeError.
        self.is_lenient = False
        self.own_until = math.inf
        self.given: dict[int, Any] = {}
        self.may_be_given_more = False  # By an iterator, a queue or a future.
        seen: dict[int, Any] = {}
        for each in unread:
            if (kind := type(each)) is _native.Ref or issubclass(kind, Guarded):
                self.given[id(each)] = each
            elif kind not in _SCALARS and id(each) not in seen:
                seen[id(each)] = each
                self.may_be_given_more |= _brings_items(kind)
                unread += _held_by(each)
        self.began = _native.begin_guard(check, loading.current)

    def note_read(self, classes: list[type]) -> None:
        """If no other argument can hide a ref, any that turns up may have come under `unread`."""
        self.is_lenient = self.may_be_given_more and _TRANSPARENT.issuperset(classes)

    def raise_misuse(self) -> None:
        if self.misuse:
            raise TypeError(self.misuse)

    def is_on_this_stack(self) -> bool:
        """For code with a context of its own. Other greenlets of its thread may be the driver's."""
        if self.thread_id != threading.get_native_id():
            return False
        each = _current_greenlet()
        while each is not None and each is not self.greenlet:
            spawner = getattr(each, "spawning_greenlet", None)  # gevent's parent is its hub.
            each = (spawner and spawner()) or each.parent
        return each is self.greenlet

    def knows(self, ref: Any, other: Any) -> bool:
        if self.is_lenient or id(ref) in self.given:
            return True
        if type(other) is type(ref):  # As when a cache compares an earlier task's key.
            return self._has_made(ref) or self.knows(other, None)
        return other is None and self._has_made(ref)

    def _has_made(self, ref: Any) -> bool:
        made_at, maker = ref._origin
        return self.began <= made_at < self.own_until and (
            maker == threading.get_native_id() or any(maker == at.native_id for at in self.threads)
        )


def _current_greenlet() -> Any:
    module = sys.modules.get("greenlet")
    return module.getcurrent() if hasattr(module, "getcurrent") and module else None


def _brings_items(kind: type) -> bool:
    """Whether it is an iterator, a queue, a pipe, a future or a manager's proxy."""
    if any(hasattr(kind, name) for name in ("__next__", "__anext__", "__await__")):
        return True
    is_ours = str(kind.__module__).partition(".")[0] == "plasmid"
    names = ("get_nowait", "empty", "recv", "result", "ready", "_callmethod")
    return not (is_ours or may_hold_data(kind)) and any(hasattr(kind, name) for name in names)


def _held_by(holder: Any) -> Iterable[Any]:
    kind = type(holder)
    if kind is FunctionType:
        return [holder.__closure__, holder.__defaults__, holder.__kwdefaults__]
    if kind in (MethodType, BuiltinMethodType):
        return [holder.__self__]
    return data_of(holder) if may_hold_data(kind) else ()


_SCALARS = {int, float, str, bytes, bool, type(None)}
_TRANSPARENT = {*_SCALARS, list, tuple, dict, _native.Ref, Job}
_current: contextvars.ContextVar[_Guard | None] = contextvars.ContextVar("task", default=None)
_running: set[_Guard] = set()
# The threads that tasks have started, by id(). Those of a pool may go on to serve other tasks.
_helpers: dict[int, weakref.ref[threading.Thread]] = {}


@contextlib.contextmanager
def guarding(unread: list[Any]) -> Iterator[_Guard]:
    _follow_threads()
    guard = _Guard(unread)
    _running.add(guard)
    token = _current.set(guard)
    try:
        yield guard
    finally:
        _current.reset(token)
        guard.has_ended = True
        _running.remove(guard)
        _native.end_guard()


def serve_current_task() -> None:
    """For a thread of Plasmid's own that runs the program's code, in its caller's context."""
    if (guard := _current.get()) is not None and threading.current_thread() not in guard.threads:
        guard.threads.append(threading.current_thread())


def make_known(refs: list[Any]) -> None:
    """The running task has asked for them as refs."""
    for guard in _guards_of_this_thread():
        guard.given.update((id(ref), ref) for ref in refs)


def doubt_new_refs() -> None:
    """The running task has been given an iterator that may make some."""
    for guard in _guards_of_this_thread():
        guard.own_until = min(guard.own_until, _native.begin_guard(check, loading.current))
        _native.end_guard()


def check(ref: Any, other: Any = None) -> None:
    """For each use of a ref or a handle. `other` is what it is compared with."""
    if not (guards := _guards_of_this_thread()) or any(each.knows(ref, other) for each in guards):
        return
    if not _is_for_plasmid(sys._getframe()):
        misuse = (
            f"this {type(ref).__name__} cannot be read, and a task has used it as a value; give it "
            "to the task in a list, a tuple or a dict's values, or name its parameter in `unread`"
        )
        starters = getattr(threading.current_thread(), "_plasmid_tasks", ())
        for guard in [each for each in guards if each.began in starters] or guards:
            guard.misuse = misuse
        raise TypeError(misuse)


def _guards_of_this_thread() -> list[_Guard]:
    if (guard := _current.get()) is not None and not guard.has_ended:
        return [guard]
    if _running and id(threading.current_thread()) in _helpers:
        return list(_running)
    return [guard for guard in list(_running) if guard.is_on_this_stack()]


def _is_for_plasmid(frame: FrameType | None) -> bool:
    """The standard library acts for whoever has called it."""
    while frame is not None:
        module = str(frame.f_globals.get("__name__"))
        package = module.partition(".")[0]
        if package == "plasmid" and module != __name__:
            return module not in _RUNNERS
        if package not in sys.stdlib_module_names and module != __name__:
            return False
        frame = frame.f_back
    return False


@functools.cache
def _follow_threads() -> None:
    """Python has no other way to tell which thread has started which."""
    start: Callable[[threading.Thread], None] = threading.Thread.start

    @functools.wraps(start)
    def start_and_follow(self: threading.Thread) -> None:
        if (guards := _guards_of_this_thread()) and not _is_for_plasmid(sys._getframe(1)):
            vars(self)["_plasmid_tasks"] = {guard.began for guard in guards}
            _helpers[id(self)] = weakref.ref(self, functools.partial(_helpers.pop, id(self)))
            for guard in list(_running):
                guard.threads.append(self)
        start(self)

    threading.Thread.start = start_and_follow  # type: ignore[method-assign]
