"""`plasmid.task`: a plain function that takes refs and gives refs, under any task runtime."""

import contextlib
import functools
import inspect
import threading
import time
from collections.abc import Callable, Iterable
from types import FunctionType
from typing import Any, TypeVar, overload

from plasmid import _native, dill_classes, layout, ref_guard, runtimes, values
from plasmid._native import Ref
from plasmid.driver import Handle
from plasmid.errors import Error, NodeUnreachable
from plasmid.iterators import checked, note_unchecked, refuse_unreadable
from plasmid.jobs import Job
from plasmid.nesting import Nested, find_in, refuse_hidden
from plasmid.store import Store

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

    def answering(store: Store) -> Store:
        store.stats()  # A connection may learn only from a call that its node has restarted.
        return store

    return _on_node(answering)


def _on_node(call: Callable[[Store], T], *, is_patient: bool = True) -> T:
    """Tries again while a node is away. It may restart or resume, or its machine may be about to
    go: a runtime runs a task again if its worker dies, but not if it raises.
    """
    path, give_up = layout.default_socket(), None
    while True:
        try:
            return call(_connected(path))
        except NodeUnreachable:
            give_up = give_up or time.monotonic() + _MOST_SECONDS_TO_RESTART
            if not is_patient or time.monotonic() > give_up:
                raise
        time.sleep(0.1)


def _connected(path: str) -> Store:
    process = _native.this_process()
    old = _connections.get((process, path))
    if old is not None and not old._has_ended():
        return old
    new = Store(path)  # Without the lock, or threads would wait for a silent node in turn.
    with _locks.setdefault(process, threading.Lock()):
        if _connections.get((process, path)) is old:
            _connections[process, path] = new
        return _connections[process, path]


def _save_each(results: Iterable[Any], job: Job, check: Callable[[], None]) -> list[Ref]:
    """A generator's results are saved as they come. If one fails, none stays."""
    refs: list[Ref] = []
    batch: list[bytes] = []

    def save_batch() -> None:
        if batch:
            refs.extend(_on_node(lambda store: _put_all(store, batch, job)))
            batch.clear()

    try:
        batched = 0
        for result in results:
            parts = values.to_parts(result, runtimes.reduce_code)
            size = sum(memoryview(part).nbytes for part in parts)
            if size > _MOST_BATCHED_BYTES or batched > _BATCH_BYTES:
                save_batch()
                batched = 0
            if size > _MOST_BATCHED_BYTES:
                refs.append(_on_node(functools.partial(Store.put_joined, parts=parts, job=job)))
            else:
                batch.append(b"".join(parts))  # The next result may use the same memory.
                batched += size
        check()
        earlier = refs.copy()
        save_batch()
        if earlier:  # A node may have crashed since they were saved, with their only copies.
            firsts = [(ref, 0, 1) for ref in earlier]
            _on_node(lambda store: store.get_ranges(firsts, verify=False))
    except BaseException as error:
        has_waited = isinstance(error, NodeUnreachable)
        with contextlib.suppress(Error):
            if refs:
                _on_node(lambda store: store.free(refs), is_patient=not has_waited)
        raise
    return refs


def _put_all(store: Store, objects: list[bytes], job: Job) -> list[Ref]:
    try:
        return store.put_many(objects, job=job)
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
        self._plain_defaults: set[str] = set()  # Each is searched once, since it may be large.
        if unknown := self.unread - set(self.signature.parameters):
            raise TypeError(f"`unread` names {min(unknown)!r}, which is not a parameter")

    def __call__(self, arguments: tuple[Any, ...], keywords: dict[str, Any]) -> Any:
        job = None if "job" in self.signature.parameters else keywords.pop("job", None)
        call = self.signature.bind(*arguments, **keywords)
        if not isinstance(job := call.arguments.get("job", job), Job):
            raise TypeError("a task needs job=, from store.job(), which its results will belong to")
        with ref_guard.guarding(self._unread_in(call.arguments)) as guard:
            guard.note_read(self._read(call.arguments))
            result = self.function(*call.args, **call.kwargs)
            del call  # Its views would keep room from the result.
            if self.split:
                return _save_each(result, job, guard.raise_misuse)
            parts = values.to_parts(result, runtimes.reduce_code)
            guard.raise_misuse()
            return _on_node(lambda store: store.put_joined(parts, job=job))

    def _unread_in(self, arguments: dict[str, Any]) -> list[Any]:
        given = {
            name: arguments.get(name, self.signature.parameters[name].default)
            for name in self.unread
        }
        return [each for each in given.values() if each is not inspect.Parameter.empty]

    def _read(self, arguments: dict[str, Any]) -> list[type]:
        """Replaces each ref by its value, all in one call. Returns the classes that it has met."""
        given = {name: each for name, each in arguments.items() if name not in self.unread}
        bound = self.function if isinstance(self.function, functools.partial) else None
        if find_in([given, bound and (bound.args, bound.keywords)], Handle):
            raise TypeError("a task takes a handle only through Driver.submit")
        if bound:
            named = [each for name, each in bound.keywords.items() if name not in self.unread]
            if find_in([bound.args, named], Ref):
                raise TypeError("a Ref in a task's own partial cannot be read; give it to the task")
            note_unchecked([[bound.args, named]], refuse_unreadable([bound.args, named]))
        self._refuse_defaults(self.signature.parameters.keys() - arguments.keys() - self.unread)
        classes = refuse_unreadable(given)
        if (refs := Nested(given, Ref)).found:
            with dill_classes.sharing(classes):
                read = _on_node(lambda store: store.get_values(refs.found, writable=self.writable))
            arguments.update(refs.replaced_by(read))
        arguments.update(self._map({name: arguments[name] for name in given}, checked))
        each_one: list[Any] = []
        self._map(given, each_one.append)
        note_unchecked(each_one, classes)
        return classes

    def _refuse_defaults(self, names: set[str]) -> None:
        for name in names - self._plain_defaults:
            default = self.signature.parameters[name].default
            advice = f"give {name!r} to the task, or name it in `unread`"
            if any(find_in(default, kind) for kind in (Handle, Ref)):
                raise TypeError(f"a ref in a parameter's default cannot be read; {advice}")
            refuse_hidden(default, (Handle, Ref), advice)
            self._plain_defaults.add(name)

    def _map(self, arguments: dict[str, Any], change: Callable[[Any], Any]) -> dict[str, Any]:
        changed: dict[str, Any] = {}
        for name, given in arguments.items():
            match self.signature.parameters[name].kind:
                case inspect.Parameter.VAR_POSITIONAL:
                    changed[name] = tuple(map(change, given))
                case inspect.Parameter.VAR_KEYWORD:
                    changed[name] = {key: change(each) for key, each in given.items()}
                case _:
                    changed[name] = change(given)
        return changed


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

    def by_ref(*arguments: Any, **keywords: Any) -> Any:
        return run(arguments, keywords)

    # It has no globals, which dill would send with it, since it claims to be of another module.
    bare = FunctionType(by_ref.__code__, {}, closure=by_ref.__closure__)
    functools.update_wrapper(bare, function)
    vars(bare)["__signature__"] = _with_job(run.signature)
    return bare
