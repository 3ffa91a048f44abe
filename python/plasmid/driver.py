"""The driver's side of tasks: handles to their results, which are freed with the last handle."""

import contextlib
import types
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from typing import Any, NoReturn

from plasmid import dill_classes, runtimes, values
from plasmid._native import Ref
from plasmid.claims import Claim, Claims
from plasmid.jobs import Job
from plasmid.nesting import Nested, find_in, refuse_hidden, replace_in
from plasmid.ref_guard import Guarded, make_known
from plasmid.store import Store

__all__ = ["Driver", "Handle"]


class Handle(Guarded):
    """A task's result, ready or not. It is freed once nobody has this, and no task needs it.

    To iterate over the handle of a task with `split` waits for it, and gives a handle to each part.
    """

    def __init__(self, driver: "Driver", claim: Claim, launched: object = None) -> None:
        super().__init__()
        self._driver, self._claim = driver, claim
        self._launched = launched  # The runtime's own future.
        self._parts: list[Handle] | None = None
        weakref.finalize(self, driver._claims.dropped.put, claim).atexit = False

    def result(self, timeout: float | None = None) -> Any:
        """Waits for the task, and returns its ref or its list of refs, or raises its error.

        Nothing tells how long a ref is used, so the objects then stay until they are freed or their
        job ends.
        """
        refs = self._refs(timeout)
        self._driver._claims.keep(self._claim.refs or ())
        return refs

    def keep(self) -> Any:
        """As result(), but the objects stay even if the wait is interrupted."""
        self._claim.keeps = True
        return self._refs()

    def wait(self, timeout: float | None = None) -> None:
        """As result(), but it gives no ref, and so keeps nothing."""
        if (error := self._claim.outcome.exception(timeout)) is not None:
            raise _copy_of(error)

    def _refs(self, timeout: float | None = None) -> Any:
        self.wait(timeout)
        self._driver._claims.count(self._claim)
        make_known(find_in(refs := self._claim.outcome.result(), Ref))
        return _unshared(refs)

    def __iter__(self) -> Iterator["Handle"]:
        if self._parts is None:
            if not isinstance(refs := self._refs(), list):
                raise TypeError(
                    "this task has one result; give plasmid.task split=True for several"
                )
            self._parts = list(map(self._driver.hold, refs))
        return iter(self._parts)

    def __reduce__(self) -> NoReturn:
        raise TypeError("a handle stays with its driver; give it to a task through Driver.submit")


class Driver:
    """Starts tasks on any runtime, and frees each result as soon as nothing can use it."""

    def __init__(self, store: Store, job: Job) -> None:
        if not isinstance(store, Store) or not isinstance(job, Job):
            raise TypeError("expected a store, and a job from store.job()")
        self.store, self.job = store, job
        self._claims = Claims(store)
        weakref.finalize(self, self._claims.dropped.put, None).atexit = False

    # `everywhere` saved the example pipeline about 40 ms of 1.7 s. Off because it takes room on
    # nodes that may never read the value. Turn it on for an index. See journal/tasks.md.
    def put(self, value: object, *, everywhere: bool = False) -> Handle:
        """Saves a value in the job. With `everywhere`, it also starts on its way to every node."""
        parts = values.to_parts(value, runtimes.reduce_code)
        handle = self.hold(ref := self.store.put_joined(parts, job=self.job))
        for node in self.store.nodes() if everywhere else ():
            self.store.push(ref, node)
        return handle

    def hold(self, refs: Ref | list[Ref]) -> Handle:
        """A handle to objects that exist already. They are freed with their last handle."""
        refuse_hidden(refs, (Ref,), "give a ref, or a list of them")
        outcome: Future[Any] = Future()
        outcome.set_result(_unshared(refs))
        self._claims.count(claim := Claim(outcome))
        return Handle(self, claim)

    def get(self, handles: Any) -> Any:
        """Waits for a handle, or for lists, tuples and dicts of them, and returns the values."""
        if isinstance(handles, Iterator):
            raise TypeError(f"a {type(handles).__name__} cannot be read; make it a list")
        refuse_hidden(handles, (Handle, Ref), "use a list, a tuple or a dict's values")
        refs = Nested(replace_in(handles, Handle, Handle._refs), Ref)
        return refs.replaced_by(self.store.get_values(refs.found))

    def submit(self, launch: Callable[..., Any], /, *arguments: Any, **keywords: Any) -> Any:
        """Calls `launch(*arguments, job=job, **keywords)`, with refs in place of handles.

        `launch` starts a plasmid.task and returns a future, as `pool.submit`, a Parsl app and Ray's
        `remote` do. The result is a handle, or a list of them for a list of futures. Ray and Parsl
        wait for an argument that is the handle of one of their own tasks. For any other handle,
        this call waits.
        """
        runtime = runtimes.of_launch(launch)

        def promise_of(given: Any) -> Any:
            if type(given) is Handle and runtime and runtime == runtimes.of_future(given._launched):
                return given._launched
            return given

        needed = find_in((arguments, keywords), Handle)
        self._claims.keep(find_in((arguments, keywords), Ref))  # The caller has those itself.
        named = {name: promise_of(each) for name, each in keywords.items()}
        listed, named = replace_in([list(map(promise_of, arguments)), named], Handle, Handle._refs)
        if runtime == "parsl":
            for kind in dill_classes.sent_among(refuse_hidden([listed, named], (), "")):
                dill_classes.mark(kind)
        job = runtimes.UnrepeatedJob(*self.job.__reduce__()[1])
        launched = launch(*listed, job=job, **named)
        if isinstance(launched, list):
            return [self._follow(each, needed) for each in launched]
        return self._follow(launched, needed)

    def _follow(self, launched: Any, needed: list[Handle]) -> Handle:
        is_rays = runtimes.of_future(launched) == "ray"
        outcome = launched.future() if is_rays else launched
        if not isinstance(outcome, Future):
            raise TypeError(f"expected the call to return a future, not {type(launched).__name__}")
        claim = Claim(outcome)
        claim.keeps = runtimes.is_remembered(launched)
        claims = self._claims
        in_use: list[Any] = [claim, launched, *needed]

        def finish(_: object) -> None:
            claims.count(in_use[0])  # First, since the result may be one of the arguments.
            in_use.clear()

        outcome.add_done_callback(finish)
        return Handle(self, claim, launched)


def _unshared(refs: Any) -> Any:
    """The caller may change its list, and that must not change a handle."""
    return list(refs) if type(refs) is list else refs


def _copy_of(error: BaseException) -> BaseException:
    """To raise the error that a future keeps makes a cycle, which has all the callers' handles.

    copy.copy would call `__init__` with `args`, which many classes do not take.
    """
    kind = type(error)
    built_in: Any = next(base for base in kind.__mro__ if base.__module__ == "builtins")
    try:
        copy = built_in.__new__(kind, *error.args)
    except (TypeError, ValueError):
        return error
    vars(copy).update(vars(error))
    fields = [each for base in reversed(kind.__mro__[:-1]) for each in vars(base).values()]
    shared = [vars(BaseException)[name] for name in ("args", "__cause__", "__context__")]
    for field in shared + [each for each in fields if type(each) is types.MemberDescriptorType]:
        with contextlib.suppress(AttributeError):  # It is empty, or read-only.
            if (value := field.__get__(error)) is not None:
                field.__set__(copy, value)
    return copy.with_traceback(error.__traceback__)
