"""Starts threads, but never across the interpreter's exit.

Before Python 3.11.6, a thread that has been created but has yet to run crashes an exiting process.
And a thread that is created later never runs, so that Thread.start() waits for ever.
"""

import atexit
import os
import sys
import threading
import time
from collections.abc import Callable

from plasmid.errors import SystemFailure

_MOST_SECONDS_TO_START = 10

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
