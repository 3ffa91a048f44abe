"""Runs a command in this process's stead: it gets our signals, and never outlives us.

A process that is killed can tell nobody. So a guard stands between the two. The kernel tells it of
our death, and it ends all that the command has started, which would otherwise hold memory that the
node has counted as free.
"""

import contextlib
import ctypes
import os
import resource
import signal
import sys
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

PR_SET_PDEATHSIG, PR_SET_CHILD_SUBREAPER = 1, 36
ORPHANED = signal.SIGRTMAX
CANNOT_RUN, NOT_FOUND = 126, 127  # As in a shell.
# A terminal stops our whole group, and we must stop with it.
WATCHED = signal.valid_signals() - {signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU}


def supervise(command: list[str], environment: dict[bytes, bytes]) -> int:
    """Returns the exit status, or minus the signal that ended it. Signals stay blocked."""
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, WATCHED)
    runner = os.getpid()
    is_session_leader = os.getsid(0) == runner

    def execute() -> int:
        for number in (signal.SIGPIPE, signal.SIGXFSZ):  # Python ignores them.
            signal.signal(number, signal.SIG_DFL)
        if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
            signal.signal(signal.SIGINT, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        try:
            os.execvpe(command[0], command, environment)
        except OSError as error:
            print(f"plasmid run: cannot run {command[0]}: {error.strerror}", file=sys.stderr)
            return NOT_FOUND if isinstance(error, FileNotFoundError) else CANNOT_RUN

    def guard() -> int:
        _prctl(PR_SET_CHILD_SUBREAPER, 1)
        child = _fork(execute, signal.SIGKILL)
        return _wait(child, lambda info: info.si_pid == runner, parent=runner)

    # What a terminal sends reaches the command by itself, but for a hang-up of the leader.
    def is_ours_alone(info: signal.struct_siginfo) -> bool:
        return info.si_code <= 0 or (info.si_signo == signal.SIGHUP and is_session_leader)

    return _wait(_fork(guard, ORPHANED), is_ours_alone)


def exit_as(status: int) -> NoReturn:
    """Ends this process as supervise() says that the command ended."""
    if status < 0:
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        if -status != signal.SIGKILL:
            signal.signal(-status, signal.SIG_DFL)
            signal.pthread_sigmask(signal.SIG_UNBLOCK, [-status])
        os.kill(os.getpid(), -status)
    os._exit(status if status >= 0 else 128 - status)


def _fork(body: Callable[[], int], when_orphaned: int) -> int:
    parent = os.getpid()
    if child := os.fork():
        return child
    try:
        _prctl(PR_SET_PDEATHSIG, when_orphaned)
        if os.getppid() == parent:
            exit_as(body())
    finally:
        os._exit(CANNOT_RUN)


def _wait(
    child: int, passes_on: Callable[[signal.struct_siginfo], bool], parent: int | None = None
) -> int:
    while True:
        info = signal.sigwaitinfo(WATCHED)
        # That signal comes as soon as one thread has died, while the parent is still the same.
        if parent is not None and (info.si_signo == ORPHANED or os.getppid() != parent):
            _kill_descendants()
            return -signal.SIGKILL
        if info.si_signo != signal.SIGCHLD:
            if passes_on(info):
                os.kill(child, info.si_signo)
            continue
        while (ended := os.waitpid(-1, os.WNOHANG))[0] != 0:
            if ended[0] == child:
                return os.waitstatus_to_exitcode(ended[1])


def _kill_descendants() -> None:
    """The children of each that dies become this process's."""
    while children := _children():
        for child in children:
            os.kill(child, signal.SIGKILL)
            os.waitpid(child, 0)


def _children() -> list[int]:
    children = []
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            parent = Path("/proc", pid, "stat").read_bytes().rpartition(b")")[2].split()[1]
            if int(parent) == os.getpid():
                children.append(int(pid))
    return children


def _prctl(option: int, value: int) -> None:
    ctypes.CDLL(None).prctl(option, *map(ctypes.c_ulong, (value, 0, 0, 0)))
