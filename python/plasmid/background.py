"""How plasmid.aio waits: for a bell, on threads that make blocking calls, and watching the node."""

import asyncio
import collections
import contextlib
import contextvars
import functools
import itertools
import select
import sys
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

from plasmid import _native, threads
from plasmid.errors import Error, NodeUnreachable, SystemFailure
from plasmid.store import Store, Undoing

_THREADS = 8
_MOST_THREADS = 4096
_MOST_PAUSED = 65_536  # The node keeps only so many of one worker's requests.
_WATCH_SECONDS = 0.05
_SECONDS_BETWEEN_LOOKS = 0.001
_PATIENCE_SECONDS = 0.02  # A put waits this long for the node before it gives up its thread.

Waiter = asyncio.Future[Error | None]
_Work = tuple[Callable[[], None], _native.Ticket | None]


def wake(waiter: Waiter, error: Error | None = None) -> None:
    """From any thread."""
    with contextlib.suppress(RuntimeError):  # Its loop is closed.
        loop = waiter.get_loop()
        loop.call_soon_threadsafe(lambda: None if waiter.done() else waiter.set_result(error))


def _closed() -> Error:
    return NodeUnreachable("the connection was closed during the call")


class Listener:
    """The tasks of one event loop that wait for the node's answers."""

    def __init__(self) -> None:
        self.loop = asyncio.get_running_loop()
        self.bell = _native.Bell()
        self._waiters: dict[int, set[Waiter]] = {}

    @contextlib.contextmanager
    def expect(self, number: int) -> Iterator[Waiter]:
        """Gives a future that is set when a ticket with this number rings."""
        if not self._waiters:
            self.loop.add_reader(self.bell, self._wake_all_rung)
        waiter = self.loop.create_future()
        self._waiters.setdefault(number, set()).add(waiter)
        try:
            yield waiter
        finally:
            self._waiters[number].remove(waiter)
            if not self._waiters[number]:
                del self._waiters[number]
            if not self._waiters:
                self.loop.remove_reader(self.bell)

    def wake(self, number: int) -> None:
        for waiter in list(self._waiters.get(number, ())):
            if not waiter.done():
                waiter.set_result(None)

    def _wake_all_rung(self) -> None:
        for number in self.bell.take():
            self.wake(number)


class Pool:
    """Runs calls in order, a few at a time. It grows while calls wait, so that they block no other.

    A thread ends soon after its last call. The process does not exit while a call is running,
    unless `is_daemon` was set before it began.
    """

    def __init__(self, name: str, *, in_turns: bool = True) -> None:
        self.is_daemon = False
        self._name = name
        # Entered by itself: a signal handler that raises in Condition.__enter__ leaves it locked.
        self._lock = threading.RLock()
        self._changed = threading.Condition(self._lock)
        self._queued: collections.deque[_Work] = collections.deque()
        self._running: dict[int, _native.Ticket | None] = {}  # For each busy thread.
        self._threads = 0
        self._most = _THREADS if in_turns else _MOST_THREADS

    def submit(
        self, call: Callable[[], None], ticket: _native.Ticket | None = None, *, first: bool = False
    ) -> None:
        """Raises SystemFailure if there is no thread, and none can be started."""
        threads.check_can_run()  # The exit may have ended a thread that held the lock.
        with self._lock:
            self._add_threads(len(self._queued) + 1)
            (self._queued.appendleft if first else self._queued.append)((call, ticket))
            self._changed.notify()

    def resize(self) -> None:
        """To be called at intervals. A call counts as waiting if the store took most of one.

        Time in Python code does not count: more threads would only pickle more values at once.
        """
        with self._lock:
            tickets = filter(None, self._running.values())
            waiting = sum(ticket.seconds_blocked() > 0.8 * _WATCH_SECONDS for ticket in tickets)
            self._most = min(_THREADS + 3 * waiting, _MOST_THREADS)
            self._add_threads(len(self._queued))

    def _add_threads(self, queued: int) -> None:
        while self._threads < min(len(self._running) + queued, self._most):
            try:
                threads.start(self._work, self._name, daemon=self.is_daemon)
            except SystemFailure:
                if self._threads == 0:
                    raise
                return
            self._threads += 1

    def _add_thread(self) -> bool:
        with contextlib.suppress(SystemFailure):
            threads.start(self._work, self._name, daemon=self.is_daemon)
            self._threads += 1
            return True
        return False

    def _work(self) -> None:
        while self._run_next():
            pass

    def _run_next(self) -> bool:
        with self._lock:
            has_work = self._changed.wait_for(lambda: self._queued, _WATCH_SECONDS)
            is_replaced = threading.current_thread().daemon != self.is_daemon and self._add_thread()
            if is_replaced or not has_work or self._threads > self._most:
                self._threads -= 1
                self._changed.notify()
                return False
            call, self._running[threading.get_ident()] = self._queued.popleft()
        call()
        with self._lock:
            del self._running[threading.get_ident()]
        return True


class Watch:
    """Only a blocked call notices that its node is silent, so one is made for all who wait."""

    def __init__(self, store: Store, pools: list[Pool]) -> None:
        self._store = store
        self._pools = pools
        self._lock = threading.RLock()  # A finalizer may end a wait at any moment.
        self._waiters: set[Waiter] = set()
        self._is_running = False

    async def wait(self, waiter: Waiter) -> Error | None:
        """Waits until `waiter` is woken. If the node's failure woke it, gives the error."""
        with self._lock:
            if not self._is_running:
                threads.start(self._run, "plasmid-watch", daemon=True)
                self._is_running = True
            self._waiters.add(waiter)
        try:
            return await waiter
        finally:
            self._waiters.discard(waiter)

    def _run(self) -> None:
        while True:
            time.sleep(_WATCH_SECONDS)
            with self._lock:
                self._waiters -= {w for w in self._waiters.copy() if w.get_loop().is_closed()}
                self._is_running = bool(self._waiters)
                if not self._is_running:
                    return
            try:
                self._store.stats()
            except Error as error:
                for waiter in self._waiters.copy():
                    wake(waiter, type(error)(*error.args))
            else:
                for pool in self._pools:
                    pool.resize()


class Job:
    """One blocking call. What it makes is either taken by the task that asked, or undone."""

    def __init__(
        self,
        call: Callable[[], Any],
        ticket: _native.Ticket,
        undo: Callable[[Any], None] | None,
        cleaners: Pool,
    ) -> None:
        self.waiter: Waiter = asyncio.get_running_loop().create_future()
        self.has_ended = False
        self._call: Callable[[], Any] | None = call
        self._context = contextvars.copy_context()
        self.ticket = ticket
        self._undo = undo
        self._cleaners = cleaners
        self._process = _native.this_process()
        self._asked_at = time.monotonic()
        self._lock = threading.RLock()
        self._is_prompt = False
        self._claims: dict[None, Callable[..., Any]] = {}  # See _claim().
        self._caller: int | None = None  # The thread that is in the store's call.
        self._is_cut_off = False  # By close(). It makes no further call.
        self._made: Any = None
        self._error: BaseException | None = None
        self._store: Store | None = None  # If that must undo it before it closes.

    def undo_before_close(self, store: Store) -> None:
        """For a call whose objects would outlast the connection, and so the means to free them.

        It must precede run(). Then either close() sees the job, or the job sees close().
        """
        self._store = store
        store._before_close.add(self._cut_off)
        if store._is_undoing:
            self._cut_off()

    def _claim(self, claimant: Callable[..., Any]) -> bool:
        """Whether that method is the first to decide on the result. It is one atomic step."""
        return self._claims.setdefault(None, claimant) is claimant

    @property
    def _is_claimed(self) -> bool:
        return bool(self._claims)

    @property
    def watches_node(self) -> bool:
        """Whether it began at once, and so will notice in time if the node is silent."""
        return self._is_prompt

    @property
    def holds_buffers(self) -> bool | None:
        """Whether the caller's buffers cannot be closed or resized. None if not yet known."""
        return False

    def run(self) -> None:
        if self._begin():
            self._go_on()

    def _begin(self) -> bool:
        """A frame of its own, so that the call's arguments are let go before the task is woken."""
        with self._lock:
            call, self._call = self._call, None
        if call is None:
            return False
        self._is_prompt = time.monotonic() < self._asked_at + _WATCH_SECONDS
        self._attempt(call)
        del call  # An error's traceback leads here.
        return True

    def _go_on(self) -> None:
        self._end()

    def _attempt(self, call: Callable[[], Any]) -> None:
        try:
            self._caller = threading.get_ident()
            if self._is_cut_off:
                raise _closed()
            self._made = self._context.run(self.ticket.run, call)
        except BaseException as error:
            self._made, self._error = getattr(error, "results", None), error
        finally:
            self._caller = None
        del call

    def _end(self) -> None:
        with self._lock:
            self.has_ended, is_given_up = True, self._is_claimed
        wake(self.waiter)
        if is_given_up:
            self._clean_up()

    def take(self) -> Any:
        """Returns or raises what the call did. It must have ended."""
        if not self._claim(Job.take):
            raise _closed()
        try:
            if self._error:
                raise self._error
            return self._made
        finally:
            self._forget()

    async def until_buffers_are_free(self) -> None:
        """After give_up(). It waits only briefly while the program's own code may be running."""
        is_first = True
        while (holds := self.holds_buffers) or (holds is None and is_first):
            self.waiter, is_first = asyncio.get_running_loop().create_future(), False
            if not self.has_ended:
                await asyncio.wait([self.waiter], timeout=_WATCH_SECONDS)

    def give_up(self) -> None:
        """Stops the call and undoes it, in the background. It does nothing after take()."""
        with self._lock:
            if self._is_claimed or not self._claim(Job.give_up):
                return
            had_ended, never_ran, self._call = self.has_ended, self._call is not None, None
            self.has_ended = had_ended or never_ran
        self.ticket.cancel()
        if never_ran:
            self._forget()
            wake(self.waiter)
        elif had_ended:
            try:
                self._cleaners.submit(self._clean_up)
            except SystemFailure:
                self._clean_up()

    def _cut_off(self) -> Undoing:
        """For close(), which may be a signal handler's and have interrupted any other method.

        So this and wait() take no lock, and leave nothing to another thread.
        """
        self._claim(Job._cut_off)
        self._is_cut_off = True
        self.ticket.cancel()
        return self

    def wait(self) -> None:
        """After _cut_off(): starts to free what the job has made. The store's close finishes it."""
        while self._caller not in (None, threading.get_ident()) and not sys.is_finalizing():
            time.sleep(_SECONDS_BETWEEN_LOOKS)
        made = self._made
        if self._store and self._claims[None] is not Job.take:
            results = made if isinstance(made, list) else [made]
            self._store._start_free([each for each in results if isinstance(each, _native.Ref)])

    def _clean_up(self) -> None:
        try:
            if self._undo and self._made:
                with contextlib.suppress(Error):  # Its node has gone, and the objects with it.
                    self._undo(self._made)
        finally:
            self._forget()

    def _forget(self) -> None:
        self._made = self._error = None
        if self._store:
            self._store._before_close.discard(self._cut_off)


class Resumer:
    """Gives puts that have paused a thread again when they can go on, even if the loop is busy."""

    def __init__(self, pool: Pool) -> None:
        self.bell = _native.Bell()
        self.numbers = itertools.count()
        self._pool = pool
        self._lock = threading.Lock()
        self._jobs: dict[int, PutJob] = {}
        self.slow: set[int] = set()  # Those that have outlasted a patience of more than zero.
        self._is_running = False

    def patience(self) -> float:
        """Once many puts are slow, to wait for each would hold up the rest."""
        return _PATIENCE_SECONDS if len(self.slow) < _THREADS else 0

    def add(self, number: int, job: "PutJob") -> bool:
        """From now on, each ring of that number resumes the job. If false, it must not pause."""
        with self._lock, contextlib.suppress(SystemFailure):
            if len(self._jobs) < _MOST_PAUSED:
                if not self._is_running:
                    threads.start(self._run, "plasmid-resume", daemon=True)
                    self._is_running = True
                self._jobs[number] = job
        return number in self._jobs

    def remove(self, number: int) -> None:
        self._jobs.pop(number, None)
        self.slow.discard(number)

    def _run(self) -> None:
        poller = select.poll()
        poller.register(self.bell, select.POLLIN)
        while True:
            poller.poll(1000 * _WATCH_SECONDS)
            for job in filter(None, map(self._jobs.get, self.bell.take())):
                job.resume(self._pool)
            with self._lock:
                self._is_running = bool(self._jobs)
                if not self._is_running:
                    return


class PutJob(Job):
    """A job whose call gives a PausablePut, which it then takes to its end."""

    def __init__(
        self,
        call: Callable[[], Any],
        scope: _native.Scope | None,
        undo: Callable[[Any], None] | None,
        cleaners: Pool,
        resumer: Resumer,
    ) -> None:
        self._resumer, self._number = resumer, next(resumer.numbers)
        super().__init__(call, _native.Ticket(resumer.bell, self._number, scope), undo, cleaners)
        self._put: Any = None
        self._is_registered = False
        self._may_pause = True
        self._is_paused = False
        self._has_rung = False  # Since the last attempt to pause.

    def resume(self, pool: Pool) -> None:
        """From any thread, at any time."""
        with self._lock:
            was_paused, self._is_paused = self._is_paused, False
            self._has_rung = not was_paused
        if was_paused:
            try:
                # Ahead of new puts, which would otherwise all be pickled and given room first.
                pool.submit(self._go_on, self.ticket, first=True)
            except SystemFailure:
                self._go_on()

    def give_up(self) -> None:
        super().give_up()
        self.resume(self._cleaners)

    @property
    def holds_buffers(self) -> bool | None:
        put = self._put
        if self.has_ended or _native.this_process() != self._process:
            return False
        return None if put is None else put.holds_buffers

    def _begin(self) -> bool:
        has_begun = super()._begin()
        if has_begun and not self._error:
            self._put, self._made = self._made, None
        return has_begun

    def _go_on(self) -> None:
        while not self._error:
            may_pause = self._may_pause and not self._is_claimed
            patience = self._resumer.patience() if may_pause else None
            self._attempt(functools.partial(self._put.advance, patience))
            if self._error or self._made is not None:
                break
            if patience:
                self._resumer.slow.add(self._number)
            if self._pause():
                return
        self._resumer.remove(self._number)
        self._put = None
        self._end()

    def _pause(self) -> bool:
        self._is_prompt = False
        if not self._is_registered:  # It may have missed a ring, and so must look again.
            self._is_registered = True
            self._may_pause = self._resumer.add(self._number, self)
            return False
        with self._lock:
            self._is_paused = is_paused = not (self._has_rung or self._is_claimed)
            self._has_rung = False
        return is_paused
