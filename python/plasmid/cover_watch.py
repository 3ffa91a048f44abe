"""Ends the programs under a cover once a master copy changes.

They would fail the check at their end anyway, and one that waits for the change would never get
there. The files are polled, since a file server tells its clients of no change.
"""

import contextlib
import functools
import os
import select
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator

from plasmid import _native, threads
from plasmid.errors import Error

FIRST_PAUSE_SECONDS, LONGEST_PAUSE_SECONDS = 1, 60
PAUSES_PER_LOOK = 50  # A look at many files takes long, and loads their server.
GRACE_SECONDS = 5  # Between SIGTERM and SIGKILL.

# The covers that a thread keeps for a child, and their processes, by the lock of its looks.
_kept: dict[threading.Lock, tuple[_native.Cover, int]] = {}


def _close_kept() -> None:
    """Nobody will look any more, so the children must see the master copies."""
    for looking, (cover, process) in _kept.copy().items():
        if process == os.getpid() and looking.acquire(timeout=LONGEST_PAUSE_SECONDS):
            cover.close()
            looking.release()


threads.after_exit_functions.append(_close_kept)


@contextlib.contextmanager
def watching(
    cover: _native.Cover, also_signal: Callable[[int], object] | None = None
) -> Iterator[None]:
    """Watches during the block. `also_signal` gets each signal that the programs get."""
    is_over, has_stopped = threading.Event(), threading.Event()

    def watch() -> None:
        try:
            _watch(cover, is_over.wait, also_signal)
        finally:
            has_stopped.set()

    threads.start(watch, "plasmid-cover", daemon=True)
    try:
        yield
    finally:
        is_over.set()
    has_stopped.wait()


@contextlib.contextmanager
def watching_child(cover: _native.Cover, child: subprocess.Popen) -> Iterator[None]:
    """As watching(), for a child that may have been left outside the cover."""

    def ends_within(seconds: float) -> bool:
        with contextlib.suppress(subprocess.TimeoutExpired):
            child.wait(seconds)
        return child.returncode is not None

    with watching(cover, functools.partial(_signal_if_outside, cover, child.pid, ends_within)):
        yield


def watch_while_running(cover: _native.Cover, child: int) -> None:
    """It also keeps the cover from being collected for that long."""
    try:
        pidfd = _native.pidfd_open(child)
    except ProcessLookupError:
        return
    has_ended = select.poll()
    has_ended.register(pidfd, select.POLLIN)

    looking = threading.Lock()
    _kept[looking] = cover, os.getpid()

    def ends_within(seconds: float) -> bool:
        looking.release()
        try:
            return bool(has_ended.poll(seconds * 1000))
        finally:
            looking.acquire()

    def watch() -> None:
        signal_child = functools.partial(_signal_if_outside, cover, child, ends_within)
        try:
            with looking:
                _watch(cover, ends_within, signal_child)
        finally:
            del _kept[looking]
            os.close(pidfd)

    threads.start(watch, "plasmid-cover", daemon=True)


def _signal_if_outside(
    cover: _native.Cover, child: int, ends_within: Callable[[float], bool], number: int
) -> None:
    if child not in cover.processes():
        with contextlib.suppress(ProcessLookupError, PermissionError):
            if not ends_within(GRACE_SECONDS * (number == signal.SIGKILL)):
                os.kill(child, number)


def _watch(
    cover: _native.Cover,
    ends_within: Callable[[float], object],
    also_signal: Callable[[int], object] | None,
) -> None:
    began = time.monotonic()
    pause = 0.0
    while not ends_within(max(pause, FIRST_PAUSE_SECONDS)):
        before = time.monotonic()
        try:
            cover.refresh()
        except Error:
            with contextlib.suppress(Error):  # It has been closed.
                _end_programs(cover, also_signal)
            return
        by_age = min((before - began) / 4, LONGEST_PAUSE_SECONDS)
        pause = max(by_age, PAUSES_PER_LOOK * (time.monotonic() - before))


def _end_programs(cover: _native.Cover, also_signal: Callable[[int], object] | None) -> None:
    for number in (signal.SIGTERM, signal.SIGKILL):
        running = to_tell = cover.processes()
        if also_signal:
            also_signal(number)
        give_up = time.monotonic() + GRACE_SECONDS
        while running and time.monotonic() < give_up:
            for process in to_tell:
                with contextlib.suppress(ProcessLookupError, PermissionError):
                    os.kill(process, number)
            time.sleep(0.02)
            running = cover.processes()
            to_tell = running if number == signal.SIGKILL else []  # New ones may be cleaning up.
