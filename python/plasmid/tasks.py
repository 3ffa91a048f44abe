"""`plasmid.task`: a plain function that takes refs and gives refs, under any task runtime."""

import contextlib
import functools
import inspect
import operator
import os
import threading
import time
from collections.abc import Callable, Iterable
from typing import TYPE_CHECKING, Any, TypeVar, overload

from plasmid import _native, layout, values
from plasmid._native import Ref
from plasmid.errors import Error, NodeUnreachable
from plasmid.jobs import Job
from plasmid.store import Store

if TYPE_CHECKING:
    from typing_extensions import Buffer

__all__ = ["connection", "task"]

T = TypeVar("T")
Task = Callable[..., Any]

# One call saves many results of up to this size.
_MOST_BATCHED_BYTES = 1 << 20
_BATCH_BYTES = 32 << 20
_MOST_SECONDS_TO_RESTART = 30

# By process, since a forked child can use neither its parent's connection nor its lock.
_connections: dict[tuple[int, str], Store] = {}
_locks: dict[int, threading.Lock] = {}


def connection() -> Store:
    """The connection that this process's tasks share. Ask for it anew in each task."""
    return _connected(doubted=_connected())


def _connected(doubted: Store | None = None) -> Store:
    process = _native.this_process()
    key = process, os.environ.get("PLASMID_SOCKET", "")
    with _locks.setdefault(process, threading.Lock()):
        store = _connections.get(key)
        if store is None or store._has_ended() or (store is doubted and not _answers(store)):
            store = _connections[key] = _connect(had_node=store is not None)
        return store


def _connect(had_node: bool) -> Store:
    """Waits for a node that has run here. It may restart, or its machine may be about to go: a
    runtime runs a task again if its worker dies, but not if it raises.
    """
    path, give_up = layout.default_socket(), time.monotonic() + _MOST_SECONDS_TO_RESTART
    while True:
        try:
            return Store(path)
        except NodeUnreachable:
            had_node = had_node or os.path.exists(path)
            if not had_node or time.monotonic() > give_up:
                raise
        time.sleep(0.1)


def _answers(store: Store) -> bool:
    try:
        store.stats()
    except NodeUnreachable:
        return False
    return True


def _on_node(call: Callable[[Store], T]) -> T:
    """A connection may learn that its node has restarted only in the middle of a call."""
    store = _connected()
    try:
        return call(store)
    except NodeUnreachable:
        if (fresh := _connected(doubted=store)) is store:
            raise
    return call(fresh)


def replace_in(
    value: Any, kind: type[T], replacement: Callable[[T], Any], around: tuple[int, ...] = ()
) -> Any:
    """Looks into plain lists, tuples and dicts. One that has no instance is returned as it is."""
    if isinstance(value, kind):
        return replacement(value)
    if type(value) not in (list, tuple, dict) or id(value) in around:
        return value
    around = (*around, id(value))
    old = value.values() if isinstance(value, dict) else value
    new = [replace_in(each, kind, replacement, around) for each in old]
    if all(map(operator.is_, old, new)):
        return value
    return dict(zip(value, new, strict=True)) if isinstance(value, dict) else type(value)(new)


def find_in(value: Any, kind: type[T]) -> list[T]:
    """The instances that replace_in would replace."""
    found: list[T] = []
    replace_in(value, kind, found.append)
    return found


def read_in(store: Store, value: Any, *, writable: bool = False) -> Any:
    """Replaces each ref by its value. All are fetched in one call."""
    loaded = iter(store.get_values(find_in(value, Ref), writable=writable))
    return replace_in(value, Ref, lambda _: next(loaded))


def _save_each(results: Iterable[Any], job: Job) -> list[Ref]:
    """A generator's results are saved as they come. If one fails, none stays."""
    refs: list[Ref] = []
    batch: list[list[Buffer]] = []
    # A generator may overwrite one result's memory to make the next.
    must_copy = type(results) not in (list, tuple)

    def save_batch() -> None:
        if batch:
            refs.extend(_on_node(lambda store: _put_all(store, batch, job)))
            batch.clear()

    try:
        batched = 0
        for result in results:
            parts = values.to_parts(result)
            size = sum(memoryview(part).nbytes for part in parts)
            if size > _MOST_BATCHED_BYTES or batched > _BATCH_BYTES:
                save_batch()
                batched = 0
            if size > _MOST_BATCHED_BYTES:
                refs.append(_on_node(functools.partial(Store.put_joined, parts=parts, job=job)))
            else:
                batch.append([b"".join(parts)] if must_copy else parts)
                batched += size
        save_batch()
    except BaseException:
        with contextlib.suppress(Error):
            _connected().free(refs)
        raise
    return refs


def _put_all(store: Store, objects: list[list["Buffer"]], job: Job) -> list[Ref]:
    try:
        return store._put_many_joined(objects, job)
    except Error as error:
        with contextlib.suppress(Error):
            store.free(find_in(error.results, Ref))
        raise


def _with_job(signature: inspect.Signature) -> inspect.Signature:
    """Ray and Parsl check a call against the signature."""
    if "job" in signature.parameters:
        return signature
    job = inspect.Parameter("job", inspect.Parameter.KEYWORD_ONLY)
    parameters = sorted([*signature.parameters.values(), job], key=lambda each: each.kind)
    return signature.replace(parameters=parameters)


class _Runner:
    """All that a task does. It is no closure, so that cloudpickle sends none of this module."""

    def __init__(self, function: Task, split: bool, unread: Iterable[str], writable: bool) -> None:
        if inspect.iscoroutinefunction(function) or inspect.isasyncgenfunction(function):
            raise TypeError("a task is a plain function; call asyncio.run() inside it")
        if inspect.isgeneratorfunction(function) and not split:
            raise TypeError("a task that yields its results needs split=True")
        self.function, self.split, self.writable = function, split, writable
        self.signature = inspect.signature(function)
        self.unread = {unread} if isinstance(unread, str) else set(unread)
        if unknown := self.unread - set(self.signature.parameters):
            raise TypeError(f"`unread` names {min(unknown)!r}, which is not a parameter")

    def __call__(self, arguments: tuple[Any, ...], keywords: dict[str, Any]) -> Any:
        job = None if "job" in self.signature.parameters else keywords.pop("job", None)
        call = self.signature.bind(*arguments, **keywords)
        if not isinstance(job := call.arguments.get("job", job), Job):
            raise TypeError("a task needs job=, from store.job(), which its results will belong to")
        given = {name: each for name, each in call.arguments.items() if name not in self.unread}
        if find_in(given, Ref):
            read = functools.partial(read_in, value=given, writable=self.writable)
            call.arguments.update(_on_node(read))
        result = self.function(*call.args, **call.kwargs)
        del call  # Its views would keep room from the result.
        if self.split:
            return _save_each(result, job)
        return _on_node(lambda store: store.put_value(result, job=job))


@overload
def task(
    function: Task, /, *, split: bool = ..., unread: Iterable[str] = ..., writable: bool = ...
) -> Task: ...
@overload
def task(
    *, split: bool = ..., unread: Iterable[str] = ..., writable: bool = ...
) -> Callable[[Task], Task]: ...


# values.loads says what `writable` gains, why it is off and when to turn it on.
def task(
    function: Task | None = None,
    /,
    *,
    split: bool = False,
    unread: Iterable[str] = (),
    writable: bool = False,
) -> Any:
    """Makes a function take refs in place of values, and return a ref to its result.

    Call it with `job=`, to which the result then belongs. A function that has a parameter of that
    name is given the job too. Refs are also read inside lists, tuples and dicts, but not in the
    parameters that `unread` names. With `split`, the function returns or yields several results,
    and the task returns a list of refs.

    WARNING: reading an argument unpickles it, which runs whatever code its maker chose.
    """
    if function is None:
        return functools.partial(task, split=split, unread=unread, writable=writable)
    run = _Runner(function, split, unread, writable)

    @functools.wraps(function)
    def by_ref(*arguments: Any, **keywords: Any) -> Any:
        return run(arguments, keywords)

    vars(by_ref)["__signature__"] = _with_job(run.signature)
    return by_ref
