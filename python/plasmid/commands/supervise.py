"""Runs a command in this process's stead: it gets our signals, and never outlives us.

A process that is killed can tell nobody. So a guard stands between the two. The kernel tells it of
our death, and it ends all that the command has started, which would otherwise hold memory that the
node has counted as free. The guard has a session of its own, so it is spared when our whole group
is killed. The command stays in our group, and so does a witness, which tells whether a signal was
sent to all of that.
"""

import contextlib
import ctypes
import errno
import os
import resource
import select
import shutil
import signal
import socket
import sys
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from typing import Any, NoReturn

from plasmid import _native
from plasmid.errors import escaped

PR_SET_PDEATHSIG, PR_SET_CHILD_SUBREAPER = 1, 36
ORPHANED = signal.SIGRTMAX
OUR_FAILURE = 125  # As in env and timeout, so that it is not taken for the command's.
CANNOT_RUN, NOT_FOUND = 126, 127  # As in a shell.
# A terminal stops our whole group with these, and we must stop with it.
WATCHED = signal.valid_signals() - {signal.SIGTTIN, signal.SIGTTOU}
# These end no process unless it has asked for that.
HARMLESS = {signal.SIGCHLD, signal.SIGCONT, signal.SIGTSTP, signal.SIGURG, signal.SIGWINCH}
# These print their progress and go on. Any other program may stop early, with status 0.
ASKS_FOR_PROGRESS = {("dd", signal.SIGUSR1), ("xz", signal.SIGUSR1)}
# In this, the native program lists the signals that its caller ignored and Python ignores anyway.
IGNORED_SIGNALS = "_PLASMID_IGNORED_SIGNALS"
QUIET_SECONDS = 5  # A longer wait for the command's descendants is explained.
WITNESS_SECONDS = 2


def supervise(
    command: list[str],
    environment: list[bytes],
    *,
    waits_for_all: bool,
    harmless: Collection[int],
    after_all: Callable[[], None] | None,
) -> tuple[int, bool]:
    """Returns the exit status, or minus the signal that ended it. Signals stay blocked.

    With `waits_for_all`, a command has succeeded only if no fatal signal came meanwhile, and once
    all that it started has ended too. With `after_all`, the guard stays for as long as anything
    that the command has left running, with this process's locks, and then calls that. The second
    result says whether it has stayed.
    """
    ignored = os.environ.get(IGNORED_SIGNALS, "").split()
    actions: dict[int, Any] = {
        number: signal.SIG_IGN if f"{number:d}" in ignored else signal.SIG_DFL
        for number in (signal.SIGPIPE, signal.SIGXFSZ)
    }
    actions[signal.SIGCHLD] = signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, WATCHED)
    _prctl(PR_SET_CHILD_SUBREAPER, 1)  # So that what the command leaves running can be found.
    runner = os.getpid()
    (hears_pid, tells_pid), (gate, opens_gate) = os.pipe(), os.pipe()

    def execute() -> int:
        os.close(tells_pid)
        if not os.read(gate, 1):
            return CANNOT_RUN
        return _execute(command, environment, actions, mask)

    def guard() -> int:
        os.close(opens_gate)
        _prctl(PR_SET_CHILD_SUBREAPER, 1)
        child = _fork(execute, signal.SIGKILL)
        os.setsid()
        os.write(tells_pid, b"%d" % child)
        status = _guard(child, runner, waits_for_all)
        if after_all and _has_children():
            _stay_for_descendants(lambda: _report(runner, tells_pid, status))
            after_all()
        return status

    with contextlib.ExitStack() as descriptors:
        for descriptor in (hears_pid, gate, opens_gate):
            descriptors.callback(os.close, descriptor)
        guard_pid = _fork(guard, ORPHANED)
        os.close(tells_pid)
        if not (pid := os.read(hears_pid, 32)):
            return _wait_for(guard_pid), False
        descriptors.callback(os.close, pidfd := _native.pidfd_open(int(pid)))
        relay = _Relay(guard_pid, hears_pid, int(pid), pidfd)
        descriptors.callback(relay.close)
        os.write(opens_gate, b"\n")
        return relay.run(waits_for_all, harmless), relay.reported is not None


def run_undoably(body: Callable[[], int]) -> int:
    """Runs `body` in a process where any fatal signal to this one, even SIGKILL, is an exception.

    That is a KeyboardInterrupt, which is raised only once, so that `body` can undo its work in
    peace. Returns as supervise() does, and must follow it, since that blocks the signals.
    """
    fatal = _fatal_signals() | {ORPHANED}
    caught = []

    def interrupt(number: int, _frame: object) -> None:
        caught.append(number)
        if len(caught) == 1:
            raise KeyboardInterrupt

    def undoable() -> int:
        os.setpgid(0, 0)
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTTOU])  # It may write to the terminal.
        for number in fatal:
            signal.signal(number, interrupt)
        try:
            signal.pthread_sigmask(signal.SIG_UNBLOCK, fatal)
            status = body()
            caught.append(0)  # From here on, no signal raises.
        except KeyboardInterrupt:
            return -caught[0]
        return status

    if early := signal.sigtimedwait(fatal, 0):
        return -early.si_signo
    child = _fork(undoable, ORPHANED)
    passed_on = []
    while _is_running(child):
        if (number := signal.sigwait(fatal | {signal.SIGCHLD})) != signal.SIGCHLD:
            os.kill(child, number)
            passed_on.append(number)
    if passed_on:  # It may have come too late for this body, but must stop the next.
        signal.raise_signal(passed_on[0])
    return _wait_for(child)


@contextlib.contextmanager
def signals_as_interrupts() -> Iterator[None]:
    """In the block, SIGTERM and SIGHUP raise as Ctrl-C does. They end the process after it."""
    caught = []

    def interrupt(number: int, _frame: object) -> None:
        caught.append(number)
        if len(caught) == 1:  # `timeout` sends its signal twice.
            raise KeyboardInterrupt

    fatal = _fatal_signals() & {signal.SIGTERM, signal.SIGHUP}
    before = {number: signal.signal(number, interrupt) for number in fatal}
    try:
        yield
    finally:
        if caught:
            exit_as(-caught[0])
        for number, handler in before.items():
            signal.signal(number, handler)


def exit_as(status: int) -> NoReturn:
    """Ends this process as supervise() says that the command ended."""
    if status < 0:
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        if -status != signal.SIGKILL:
            signal.signal(-status, signal.SIG_DFL)
            signal.pthread_sigmask(signal.SIG_UNBLOCK, [-status])
        os.kill(os.getpid(), -status)
    os._exit(status if status >= 0 else 128 - status)


def complain(text: str) -> int:
    with contextlib.suppress(OSError):  # The terminal may have hung up.
        print(f"plasmid run: {escaped(text)}", file=sys.stderr, flush=True)
    return OUR_FAILURE


def processes() -> list[int]:
    return [int(name) for name in os.listdir("/proc") if name.isdigit()]


def parent_of(process: int) -> int:
    """Zero if it has none that can be seen."""
    try:
        return int(Path(f"/proc/{process}/stat").read_bytes().rpartition(b")")[2].split()[1])
    except OSError:
        return 0


def program_of(process: int) -> str:
    """Its last name. Empty if the process has gone."""
    try:
        return os.fsdecode(Path(f"/proc/{process}/comm").read_bytes()).removesuffix("\n")
    except OSError:
        return ""


def _fatal_signals() -> set[int]:
    catchable = WATCHED - HARMLESS - {signal.SIGKILL, signal.SIGSTOP}
    faults = {signal.SIGSEGV, signal.SIGBUS, signal.SIGFPE, signal.SIGILL}  # They would only recur.
    return {each for each in catchable - faults if signal.getsignal(each) != signal.SIG_IGN}


def _execute(
    command: list[str],
    environment: list[bytes],
    actions: dict[int, Any],
    mask: set,
) -> int:
    for number, action in actions.items():
        signal.signal(number, action)
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_SETMASK, mask)
    try:
        if not command[0]:  # As from an unset variable.
            raise FileNotFoundError(errno.ENOENT, "the command's name is empty")
        _become(list(map(os.fsencode, command)), environment)
    except OSError as error:
        complain(f"cannot run {command[0]}: {error.strerror}")
        return NOT_FOUND if isinstance(error, FileNotFoundError) else CANNOT_RUN


def _become(command: list[bytes], environment: list[bytes]) -> NoReturn:
    """As a shell does. Python runs no script that lacks `#!`, and C takes any binary for one."""
    arrays = [(ctypes.c_char_p * (len(words) + 1))(*words) for words in (command, environment)]
    libc = ctypes.CDLL(None, use_errno=True)
    if program := shutil.which(command[0]):
        libc.execve(program, *arrays)
        if ctypes.get_errno() == errno.ENOEXEC:
            with open(program, "rb") as file:
                if b"\0" in file.readline(128):
                    raise OSError(errno.ENOEXEC, os.strerror(errno.ENOEXEC))
    libc.execvpe(command[0], *arrays)
    raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def _fork(body: Callable[[], int], when_orphaned: int) -> int:
    parent = os.getpid()
    if child := os.fork():
        return child
    try:
        _prctl(PR_SET_PDEATHSIG, when_orphaned)
        if os.getppid() == parent:
            exit_as(body())
    except Exception as error:
        sys.excepthook(type(error), error, error.__traceback__)
    finally:
        os._exit(CANNOT_RUN)


def _wait_for(child: int) -> int:
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])


def _is_running(child: int) -> bool:
    return os.waitid(os.P_PID, child, os.WEXITED | os.WNOHANG | os.WNOWAIT) is None


class _Relay:
    """Passes on signals until the guard ends, or reports that the command has."""

    def __init__(self, guard: int, reports: int, command: int, pidfd: int) -> None:
        self._guard, self._reports, self._command, self._pidfd = guard, reports, command, pidfd
        self.reported: int | None = None
        self._line, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            self._witness = _fork(lambda: _witness(theirs), signal.SIGKILL)

    def close(self) -> None:
        os.kill(self._witness, signal.SIGKILL)
        _wait_for(self._witness)
        self._line.close()

    def run(self, waits_for_all: bool, harmless: Collection[int]) -> int:
        """A signal that finds only the command's descendants ends them."""
        cut_short_by = 0
        while not self._has_report() and _is_running(self._guard):
            info = signal.sigwaitinfo(WATCHED)
            if info.si_signo == signal.SIGCHLD:
                continue
            is_fatal = waits_for_all and info.si_signo in _fatal_signals().difference(harmless)
            if not _is_readable(self._pidfd):
                is_fatal &= (program_of(self._command), info.si_signo) not in ASKS_FOR_PROGRESS
                with contextlib.suppress(ProcessLookupError, PermissionError):
                    self._pass_on(info)
                if is_fatal and not cut_short_by:
                    cut_short_by = info.si_signo
                    complain(
                        f"no output will be saved, since signal {cut_short_by} may cut it short"
                    )
            elif is_fatal:
                os.kill(self._guard, ORPHANED)
                _is_readable(self._reports, None)
                status = self._status()
                return -info.si_signo if status in (0, -signal.SIGKILL) else status
            if info.si_signo == signal.SIGTSTP:
                _stop_until_continued(None if _is_readable(self._pidfd) else self._command)
        return self._status() or -cut_short_by

    def _has_report(self) -> bool:
        if _is_readable(self._reports) and (report := os.read(self._reports, 32)):
            self.reported = int(report)
        return self.reported is not None

    def _status(self) -> int:
        self._has_report()
        return _wait_for(self._guard) if self.reported is None else self.reported

    def _pass_on(self, info: signal.struct_siginfo) -> None:
        """A terminal signals our whole group, but for a hang-up, which only a leader gets."""
        is_from_terminal = info.si_code > 0
        is_leaders_hang_up = info.si_signo == signal.SIGHUP and os.getsid(0) == os.getpid()
        is_to_group = not is_leaders_hang_up if is_from_terminal else self._was_to_group(info)
        group = os.getpgid(self._command)
        if group == self._command and is_from_terminal:
            os.killpg(group, info.si_signo)
        elif not is_to_group or group != os.getpgrp():
            _native.pidfd_send_signal(self._pidfd, info.si_signo)

    def _was_to_group(self, info: signal.struct_siginfo) -> bool:
        """In doubt it was not, since a lost signal is worse than a second one.

        The kernel signals a group's youngest first. A kill by name or by parent reaches the witness
        too, but not before the guard, which is older and is in no group of ours.
        """
        with contextlib.suppress(OSError):
            self._line.send(b"%d" % info.si_signo)
            if not _is_readable(self._line.fileno(), WITNESS_SECONDS):
                self._line.close()  # A late answer would be taken for the next.
            elif self._line.recv(32) == b"%d" % info.si_pid:
                return not _is_pending(self._guard, info.si_signo)
        return False


def _witness(line: socket.socket) -> int:
    """Says who has sent it the signal that it is asked about."""
    while number := line.recv(32):
        info = signal.sigtimedwait([int(number)], 0)
        line.send(b"%d" % (info.si_pid if info else -1))
    return 0


def _is_pending(process: int, number: int) -> bool:
    pending = Path(f"/proc/{process}/status").read_bytes().partition(b"\nShdPnd:")[2].split()[0]
    return bool(int(pending, 16) >> (number - 1) & 1)


def _is_readable(descriptor: int, seconds: int | None = 0) -> bool:
    ready = select.poll()
    ready.register(descriptor, select.POLLIN)
    return bool(ready.poll(seconds and seconds * 1000))


def _stop_until_continued(command: int | None) -> None:
    """A group of the command's own has no parent in its session, and so ignores SIGTSTP."""

    def signal_its_group(number: int) -> None:
        if command is not None:
            with contextlib.suppress(ProcessLookupError, PermissionError):
                os.killpg(command, number)

    signal_its_group(signal.SIGSTOP)
    signal.raise_signal(signal.SIGTSTP)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTSTP])
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTSTP])
    signal_its_group(signal.SIGCONT)


def _guard(command: int, runner: int, waits_for_all: bool) -> int:
    """The command's orphans become this process's children, so it sees them all end."""
    awaited = [signal.SIGCHLD, ORPHANED]
    status, is_explained = None, False
    info: signal.struct_siginfo | None
    while True:
        if status is None or is_explained:
            info = signal.sigwaitinfo(awaited)
        elif (info := signal.sigtimedwait(awaited, QUIET_SECONDS)) is None:
            is_explained = True
            _explain_wait()
            continue
        # That signal comes as soon as one thread has died, while the parent is still the same.
        if info.si_signo == ORPHANED or os.getppid() != runner:
            _kill_descendants()
            return -signal.SIGKILL
        try:
            while (ended := os.waitpid(-1, os.WNOHANG))[0] != 0:
                if ended[0] == command:
                    status = os.waitstatus_to_exitcode(ended[1])
                    if status != 0 or not waits_for_all:
                        return status
        except ChildProcessError:
            return 0


def _has_children() -> bool:
    try:
        while os.waitpid(-1, os.WNOHANG)[0] != 0:
            pass
    except ChildProcessError:
        return False
    return True


def _report(runner: int, pipe: int, status: int) -> None:
    with contextlib.suppress(OSError):
        os.write(pipe, b"%d" % status)
        os.kill(runner, signal.SIGCHLD)


def _stay_for_descendants(report: Callable[[], None]) -> None:
    """It keeps nothing that the caller gave it, such as a pipe whose end is awaited."""
    os.chdir("/")
    for number in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            if os.get_inheritable(number):
                os.close(number)
    report()
    with contextlib.suppress(ChildProcessError):
        while True:
            os.wait()
    os.closerange(0, resource.getrlimit(resource.RLIMIT_NOFILE)[0])


def _explain_wait() -> None:
    running = ", ".join(map(str, _children()))
    complain(
        "the command has ended, but its outputs are saved only once all that it started has ended "
        f"too. Still running: pid {running}"
    )


def _kill_descendants() -> None:
    """The children of each that dies become this process's. Those of `sudo` cannot be killed."""
    beyond_reach: set[int] = set()
    while children := set(_children()) - beyond_reach:
        for child in children:
            try:
                os.kill(child, signal.SIGKILL)
            except PermissionError:
                beyond_reach.add(child)
        for child in children - beyond_reach:
            os.waitpid(child, 0)


def _children() -> list[int]:
    return [process for process in processes() if parent_of(process) == os.getpid()]


def _prctl(option: int, value: int) -> None:
    ctypes.CDLL(None).prctl(option, *map(ctypes.c_ulong, (value, 0, 0, 0)))
