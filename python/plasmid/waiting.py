"""How the tasks of one event loop wait for a store's calls: on one completion queue."""

import asyncio
import contextlib
import contextvars
import threading
import weakref
from collections.abc import AsyncIterator, Callable, Sized
from concurrent.futures import Future
from typing import Any, TypeVar

from plasmid import Scope, Store, _native, ref_guard, threads
from plasmid.errors import Cancelled, Error, InvalidArgument, Timeout

T = TypeVar("T")
_Waiter = asyncio.Future[Error | None]

_WATCH_SECONDS = 0.05
_MOST_PICKLING = 8


def time_limit(timeout: float | None, store: Store) -> contextlib.AbstractAsyncContextManager[None]:
    if timeout is not None and not timeout >= 0:
        raise InvalidArgument(f"timeout is {timeout}: give zero or more seconds, or None")
    return contextlib.nullcontext() if timeout is None else _time_limit(timeout, store)


@contextlib.asynccontextmanager
async def _time_limit(timeout: float, store: Store) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(timeout) as limit:
            yield
    except TimeoutError:
        if not limit.expired():  # It is the call's own, such as a drain's that says what is stuck.
            raise
        raise Timeout(f"the timeout passed while waiting on {store.node}") from None


def copy_of(error: Error) -> Error:
    """To raise an error that the frame can reach makes a cycle, which pins the callers' views."""
    return type(error)(*error.args)


def for_each_of(inputs: object, error: Error) -> Error:
    if isinstance(inputs, Sized):
        error.results = [copy_of(error)] * len(inputs)
    return error


class Listener:
    """Wakes the tasks of one event loop as the queue reports their numbers."""

    def __init__(self, store: Store) -> None:
        self.loop = asyncio.get_running_loop()
        self.queue = _native.Queue(store)
        self.pickling = asyncio.Semaphore(_MOST_PICKLING)
        self._store = store
        self._waiters: dict[int, set[_Waiter]] = {}
        # Only a call in the queue notices that its node is silent. `_probe` is one, made for these.
        self._watched: set[_Waiter] = set()
        self._probe: int | None = None
        self._is_listening = False
        self._interrupted: weakref.WeakSet[object] = weakref.WeakSet()

    async def finish(self, number: int, scope: Scope | None = None, inputs: object = None) -> Any:
        """What a call in the queue gives. Its objects go to `scope`, or are undone."""
        try:
            await self._report_of(number)
            # After its first error, gather lets the other writes run on, unclaimed.
            if scope and scope._has_failed:
                raise for_each_of(inputs, Cancelled("an exception has ended the call's scope"))
            return self.queue.finish(number, scope)
        except asyncio.CancelledError:
            while not self.queue.give_up(number):  # It has the caller's buffers until its end.
                with contextlib.suppress(asyncio.CancelledError):
                    await self._report_of(number)
                    break
            raise
        finally:
            self.queue.give_up(number)

    async def finish_regardless(self, number: int, timeout: float | None) -> None:
        """The same for a call that goes on if its task is cancelled."""
        try:
            async with time_limit(timeout, self._store):
                await self._report_of(number)
            self.queue.finish(number, None)
        finally:
            self.queue.leave(number)

    async def until(self, attempt: Callable[[], T], timeout: float | None, request: object) -> T:
        """Returns attempt() once it no longer raises Timeout.

        A request reports only the number of its last attempt, so all who wait for it share one.
        """
        limit = time_limit(timeout, self._store)
        ticket = _native.Ticket(self.queue, id(request))
        try:
            return ticket.run(attempt)  # Most steps of a stream end here, and set no timer.
        except Timeout:
            pass
        with contextlib.suppress(Timeout):
            async with limit:
                while True:
                    if error := await self._report_of(id(request), is_watched=True):
                        raise copy_of(error)
                    with contextlib.suppress(Timeout):
                        return ticket.run(attempt)
        ticket.mute()  # The probe misses short waits, so the request counts its node's silence.
        return ticket.run(attempt)

    async def until_next(
        self, attempt: Callable[[], T], timeout: float | None, request: object
    ) -> T:
        """As until(), for a request that outlasts a cancelled wait.

        Such a wait cannot make a last attempt, whose result would be lost. So the next one does.
        """
        if request in self._interrupted:
            self._interrupted.remove(request)
            ticket = _native.Ticket(self.queue, id(request))
            ticket.mute()
            with contextlib.suppress(Timeout):
                return ticket.run(attempt)
        try:
            return await self.until(attempt, timeout, request)
        except asyncio.CancelledError:
            self._interrupted.add(request)
            raise

    async def on_a_thread(
        self,
        call: Callable[[], T],
        scope: Scope | None = None,
        undo: Callable[[T], None] | None = None,
    ) -> T:
        """For the program's own code, and for reading files. A cancellation ends its waits.

        If the call succeeds all the same, `undo` gets its result, on any thread.
        """
        ticket, context = _native.Ticket(self.queue, 0, scope), contextvars.copy_context()
        outcome: Future[T] = Future()

        def work(outcome: Future[T] = outcome) -> None:
            if outcome.set_running_or_notify_cancel():
                try:
                    context.run(ref_guard.serve_current_task)
                    outcome.set_result(context.run(ticket.run, call))
                except BaseException as error:
                    outcome.set_exception(error)

        def undo_if_made(done: Future[T]) -> None:
            if undo is not None and not done.cancelled() and done.exception() is None:
                undo(done.result())

        # Or a loop on a daemon thread could keep a program that has ended from ever exiting.
        is_daemon = threading.current_thread().daemon and not threading.main_thread().is_alive()
        try:
            threads.submit(work, daemon=is_daemon)
            return await asyncio.wrap_future(outcome)
        except asyncio.CancelledError:
            outcome.add_done_callback(undo_if_made)
            raise
        finally:
            ticket.cancel()
            outcome.cancel()
            del outcome, work  # Or an error's traceback would keep what the call has made.

    def wake(self, number: int) -> None:
        for waiter in list(self._waiters.get(number, ())):
            if not waiter.done():
                waiter.set_result(None)

    async def _report_of(self, number: int, *, is_watched: bool = False) -> Error | None:
        """A wait that is watched also ends if the node fails, and then gives the error."""
        if not self._is_listening:
            self.loop.add_reader(self.queue, self._take_reports)
            self.loop.call_later(_WATCH_SECONDS, self._watch)
            self._is_listening = True
        waiter = self.loop.create_future()
        waiters = self._waiters.setdefault(number, set())
        try:
            waiters.add(waiter)
            if is_watched:
                if self._probe is not None:  # It may have failed long ago, while the loop stood.
                    self._take_reports()
                self._watched.add(waiter)
            return await waiter
        finally:
            self._watched.discard(waiter)
            waiters.discard(waiter)
            if not waiters:
                self._waiters.pop(number, None)

    def _take_reports(self) -> None:
        for number in self.queue.take():
            if number == self._probe:
                self._probe = None
                self._fail_watched_unless(self.queue.finish, number, None)
            self.wake(number)

    def _watch(self) -> None:
        if self._watched and self._probe is None:
            self._probe = self._fail_watched_unless(self.queue.stats)
        elif not self._watched and self._probe is not None:
            self.queue.give_up(self._probe)
            self._probe = None
        if self._waiters:
            self.loop.call_later(_WATCH_SECONDS, self._watch)
        else:
            self._is_listening = False
            self.loop.remove_reader(self.queue)

    def _fail_watched_unless(self, step: Callable[..., T], *arguments: object) -> T | None:
        try:
            return step(*arguments)
        except Error as error:
            for waiter in list(self._watched):
                if not waiter.done():
                    waiter.set_result(copy_of(error))
            return None
