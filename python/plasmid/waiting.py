"""How a task of plasmid.aio waits for one call, with its timeout and its cancellation."""

import asyncio
import contextlib
import threading
import weakref
from collections.abc import AsyncIterator, Callable, Sized
from functools import partial
from typing import Any, TypeVar

from plasmid import Scope, Store, _native
from plasmid.background import Job, Listener, Pool, PutJob, Resumer, Watch
from plasmid.errors import Error, InvalidArgument, Timeout

T = TypeVar("T")


@contextlib.asynccontextmanager
async def time_limit(timeout: float | None, store: Store) -> AsyncIterator[None]:
    if timeout is not None and not timeout >= 0:
        raise InvalidArgument(f"timeout is {timeout}: give zero or more seconds, or None")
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


class StartPut(partial):
    """A call that gives a PausablePut, and stands for what that gives in the end."""


class Waiting:
    """The two ways to wait for a call: for the node's answer, or for a thread."""

    def __init__(self, store: Store) -> None:
        # Apart, so that a quick call need not wait while large objects are copied.
        self.writers, self.askers = Pool("plasmid-write"), Pool("plasmid-ask")
        self.runners = Pool("plasmid-run")  # The program's own calls, which may take any time.
        # A cancelled write may be waiting for these, so they queue behind nothing.
        self._cleaners = Pool("plasmid-undo", in_turns=False)
        self._resumer = Resumer(self.writers)
        self._store = store
        self._process = _native.this_process()
        self._watch = Watch(store, [self.writers, self.askers, self.runners])
        self._listener: Listener | None = None
        self._interrupted: weakref.WeakSet[object] = weakref.WeakSet()

    async def until(self, attempt: Callable[[], T], timeout: float | None, request: object) -> T:
        """Returns attempt() once it no longer raises Timeout.

        A request rings only the ticket of its last attempt, so all who wait for it share a number.
        """
        listener, number = self._listen(), id(request)
        ticket = _native.Ticket(listener.bell, number)
        with contextlib.suppress(Timeout):
            async with time_limit(timeout, self._store):
                while True:
                    with contextlib.suppress(Timeout):
                        return ticket.run(attempt)
                    with listener.expect(number) as waiter:
                        if error := await self._watch.wait(waiter):
                            raise copy_of(error)
        ticket.mute()  # The watch misses short waits, so the request counts its node's silence.
        return ticket.run(attempt)

    async def until_next(
        self, attempt: Callable[[], T], timeout: float | None, request: object
    ) -> T:
        """As until(), for a request that outlasts a cancelled wait.

        Such a wait cannot make a last attempt, whose result would be lost. So the next one does.
        """
        if request in self._interrupted:
            self._interrupted.remove(request)
            ticket = _native.Ticket(self._listen().bell, id(request))
            ticket.mute()
            with contextlib.suppress(Timeout):
                return ticket.run(attempt)
        try:
            return await self.until(attempt, timeout, request)
        except asyncio.CancelledError:
            self._interrupted.add(request)
            raise

    def wake(self, request: object) -> None:
        """Has all who wait for the request make another attempt."""
        self._listen().wake(id(request))

    def start(
        self,
        pool: Pool,
        call: Callable[[], Any],
        scope: Scope | None = None,
        undo: Callable[[Any], None] | None = None,
        *,
        detached: bool = False,
    ) -> Job:
        """What the call puts goes to `scope`, unless this task has entered a later one."""
        if _native.this_process() != self._process:
            self._store.stats()  # Raises. A forked child has neither the connection nor threads.
        # Or a loop on a daemon thread could keep a program that has ended from ever exiting.
        is_daemon = threading.current_thread().daemon and not threading.main_thread().is_alive()
        pool.is_daemon = self._cleaners.is_daemon = is_daemon
        scope = self._store._innermost_scope(scope)
        if isinstance(call, StartPut):
            job: Job = PutJob(call, scope, undo, self._cleaners, self._resumer)
        else:  # No request has the number 0.
            job = Job(call, _native.Ticket(self._listen().bell, 0, scope), undo, self._cleaners)
        try:
            if detached:
                job.undo_before_close(self._store)
            pool.submit(job.run, job.ticket)
        except BaseException:
            job.give_up()
            raise
        return job

    async def finish(self, job: Job) -> Any:
        """Returns what the job gives."""
        await self.until_ended(job)
        return job.take()

    async def until_ended(self, job: Job, inputs: object = None) -> None:
        """An error has `results` for the `inputs`, if the job has many."""
        while not job.has_ended:
            error = await self._watch.wait(job.waiter)
            if error and not job.has_ended and not job.watches_node:
                raise for_each_of(inputs, copy_of(error))
            job.waiter = asyncio.get_running_loop().create_future()

    def _listen(self) -> Listener:
        if not self._listener or self._listener.loop is not asyncio.get_running_loop():
            self._listener = Listener()
        return self._listener
