"""The driver's side of tasks: handles to their results, which are freed with the last handle."""

import contextlib
import queue
import threading
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from typing import Any, NoReturn

from plasmid import threads
from plasmid._native import Ref
from plasmid.errors import Error
from plasmid.jobs import Job
from plasmid.store import Store
from plasmid.tasks import find_in, read_in, replace_in

__all__ = ["Driver", "Handle"]


class Handle:
    """A task's result, ready or not. It is freed once nobody has this, and no task needs it.

    To iterate over the handle of a task with `split` waits for it, and gives a handle to each part.
    """

    def __init__(self, driver: "Driver", outcome: Future[Any], promise: object = None) -> None:
        self._driver, self._outcome = driver, outcome
        self._promise = promise  # What the runtime takes in place of a result that is not ready.
        self._parts: list[Handle] | None = None
        self._splitting = threading.Lock()
        self._on_drop = weakref.finalize(self, driver._dropped.put, outcome)
        self._on_drop.atexit = False

    def result(self, timeout: float | None = None) -> Any:
        """Waits for the task, and returns its ref or its list of refs, or raises its error.

        The refs are good only while this handle lives, unless it is kept.
        """
        return self._outcome.result(timeout)

    def keep(self) -> Any:
        """As result(), but the objects then stay until they are freed or their job ends."""
        self._on_drop.detach()
        for part in self._parts or ():
            part.keep()
        return self.result()

    def __iter__(self) -> Iterator["Handle"]:
        if not isinstance(refs := self.result(), list):
            raise TypeError("this task has one result; give plasmid.task split=True for several")
        with self._splitting:
            if self._parts is None:
                self._parts = list(map(self._driver.hold, refs))
                if self._on_drop.detach() is None:
                    self.keep()
        return iter(self._parts)

    def __reduce__(self) -> NoReturn:
        raise TypeError("a handle stays with its driver; give it to a task through Driver.submit")


class Driver:
    """Starts tasks on any runtime, and frees each result as soon as nothing can use it."""

    def __init__(self, store: Store, job: Job) -> None:
        if not isinstance(store, Store) or not isinstance(job, Job):
            raise TypeError("expected a store, and a job from store.job()")
        self.store, self.job = store, job
        self._dropped: queue.SimpleQueue[Future[Any] | None] = queue.SimpleQueue()
        dropped = self._dropped  # The thread must not keep `self` alive.
        threads.start(lambda: _free_dropped(store, dropped), "plasmid-handles", daemon=True)
        weakref.finalize(self, dropped.put, None).atexit = False

    # `everywhere` saved the example pipeline about 40 ms of 1.7 s. Off because it takes room on
    # nodes that may never read the value. Turn it on for an index. See journal/tasks.md.
    def put(self, value: object, *, everywhere: bool = False) -> Handle:
        """Saves a value in the job. With `everywhere`, it also starts on its way to every node."""
        handle = self.hold(self.store.put_value(value, job=self.job))
        for node in self.store.nodes() if everywhere else ():
            self.store.push(handle.result(), node)
        return handle

    def hold(self, refs: Ref | list[Ref]) -> Handle:
        """A handle to objects that exist already. They are freed when it is dropped."""
        outcome: Future[Any] = Future()
        outcome.set_result(refs)
        return Handle(self, outcome)

    def get(self, handles: Any) -> Any:
        """Waits for a handle, or for lists, tuples and dicts of them, and returns the values."""
        return read_in(self.store, replace_in(handles, Handle, Handle.result))

    def submit(self, launch: Callable[..., Any], /, *arguments: Any, **keywords: Any) -> Any:
        """Calls `launch(*arguments, job=job, **keywords)`, with refs in place of handles.

        `launch` starts a plasmid.task and returns a future, as `pool.submit`, a Parsl app and Ray's
        `remote` do. The result is a handle, or a list of them for a list of futures. Ray and Parsl
        wait for an argument that is itself a handle. For any other handle, this call waits.
        """
        needed = find_in((arguments, keywords), Handle)
        named = {name: _for_runtime(each) for name, each in keywords.items()}
        launched = launch(*map(_for_runtime, arguments), job=self.job, **named)
        if isinstance(launched, list):
            return [self._follow(each, needed) for each in launched]
        return self._follow(launched, needed)

    def _follow(self, launched: Any, needed: list[Handle]) -> Handle:
        is_rays = not isinstance(launched, Future) and hasattr(launched, "future")
        outcome = launched.future() if is_rays else launched
        if not isinstance(outcome, Future):
            raise TypeError(f"expected the call to return a future, not {type(launched).__name__}")
        in_use = [launched if is_rays else None, *needed]
        outcome.add_done_callback(lambda _: in_use.clear())
        is_parsls = "task_record" in vars(outcome)
        return Handle(self, outcome, launched if is_rays or is_parsls else None)


def _for_runtime(argument: Any) -> Any:
    if isinstance(argument, Handle) and argument._promise is not None:
        return argument._promise
    return replace_in(argument, Handle, Handle.result)


def _free_dropped(store: Store, dropped: queue.SimpleQueue[Any]) -> None:
    """Ends once the driver has gone, which is told by None, and the last task has finished."""
    unfinished: set[Future[Any]] = set()
    has_driver = True
    while has_driver or unfinished or not dropped.empty():
        refs: list[Ref] = []
        for outcome in [dropped.get() for _ in range(max(1, dropped.qsize()))]:
            if outcome is None:
                has_driver = False
            elif not outcome.done():
                unfinished.add(outcome)
                outcome.add_done_callback(dropped.put)
            else:
                unfinished.discard(outcome)
                if not outcome.cancelled() and outcome.exception() is None:
                    refs += find_in(outcome.result(), Ref)
        with contextlib.suppress(Error):  # The job's end frees what this could not.
            store.free(refs)
