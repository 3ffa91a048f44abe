"""Starts threads, but never across the interpreter's exit.

Before Python 3.11.6, a thread that has been created but has yet to run crashes an exiting process.
And a thread that is created later never runs, so that Thread.start() waits for ever.
"""

import atexit
import collections
import contextlib
import os
import sys
import threading
import time
from collections.abc import Callable

from plasmid.errors import SystemFailure

_MOST_SECONDS_TO_START = 10
_MOST_IDLE_SECONDS = 0.05

after_exit_functions: list[Callable[[], None]] = []  # Daemon threads still run then.
_starting: set[threading.Thread] = set()
_exit_is_next = threading.Event()
os.register_at_fork(after_in_child=_starting.clear)


class _AfterExitFunctions:
    """atexit lets go of its arguments after its last call. Those calls may still need threads."""

    def __del__(self) -> None:
        if threading.main_thread().is_alive():  # multiprocessing clears atexit in a new child.
            return
        _exit_is_next.set()
        give_up = time.monotonic() + _MOST_SECONDS_TO_START
        while _starting and time.monotonic() < give_up:
            time.sleep(0.001)
        for call in after_exit_functions:
            call()


atexit.register(lambda _: None, _AfterExitFunctions())


def check_can_run() -> None:
    """Raises SystemFailure in the finalizers of an exit, when no other thread runs any more."""
    if sys.is_finalizing():
        raise SystemFailure("cannot use a thread: the interpreter is exiting")


def start(work: Callable[[], None], name: str, *, daemon: bool) -> None:
    """Raises SystemFailure if it cannot. A daemon thread that is about to be ended stops here."""
    check_can_run()
    _starting.add(thread := threading.Thread(target=work, name=name, daemon=daemon))
    try:
        if not (_exit_is_next.is_set() and threading.current_thread().daemon):
            return thread.start()
    except RuntimeError as error:
        raise SystemFailure(f"cannot start a thread: {error}") from None
    finally:
        _starting.discard(thread)
    threading.Event().wait()


class _Crew:
    """Gives each piece of work a thread at once. To start one takes 0.7 ms, so they linger."""

    def __init__(self) -> None:
        self._work: collections.deque[Callable[[], None]] = collections.deque()
        self._idle: list[threading.Lock] = []

    def submit(self, work: Callable[[], None], daemon: bool) -> None:
        check_can_run()
        self._work.append(work)
        with contextlib.suppress(IndexError):
            return self._idle.pop().release()
        start(self._serve, "plasmid-run", daemon=daemon)

    def _serve(self) -> None:
        while True:
            with contextlib.suppress(IndexError):
                self._work.popleft()()
                continue
            # A bell serves one rest, since it may be rung just after that rest has ended.
            (bell := threading.Lock()).acquire()
            self._idle.append(bell)
            if not bell.acquire(timeout=_MOST_IDLE_SECONDS):
                with contextlib.suppress(ValueError):  # It has just been called on.
                    return self._idle.remove(bell)


_crews: dict[bool, _Crew] = collections.defaultdict(_Crew)
os.register_at_fork(after_in_child=_crews.clear)


def submit(work: Callable[[], None], *, daemon: bool) -> None:
    """As start(), but on a thread that has just finished other work, if there is one."""
    _crews[daemon].submit(work, daemon)
