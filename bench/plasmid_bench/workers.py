"""Worker processes that run methods on the benchmark's word.

They are forked from the benchmark, which starts a thousand of them in seconds and lets them
inherit the workload instead of being sent it.
"""

import contextlib
import ctypes
import gc
import multiprocessing
import os
import selectors
import signal
import time
import traceback
from collections.abc import Callable, Mapping, Sequence
from multiprocessing.connection import Connection
from typing import Any

import plasmid
from plasmid_bench.report import BenchError

_PR_SET_PDEATHSIG = 1
_libc = ctypes.CDLL(None)

Role = Callable[[plasmid.Store], object]


class Worker:
    """A process that connects to a node, builds `role(store)`, and runs that object's methods.

    Its first answer says that the role is built.
    """

    def __init__(
        self, name: str, node: str, role: Role, connect: Callable = plasmid.connect
    ) -> None:
        self._name = name
        self.connection, theirs = multiprocessing.Pipe()
        parent = os.getpid()
        self.pid = os.fork()
        if self.pid == 0:
            try:
                follow(parent)
                _serve(theirs, lambda: role(connect(node)))
            finally:
                os._exit(1)
        theirs.close()

    def tell(self, method: str, *arguments: object) -> None:
        """Starts a method without waiting for its answer."""
        with contextlib.suppress(ConnectionError):  # answer() says why it is gone.
            self.connection.send((method, arguments))

    def answer(self) -> Any:
        """Waits for what the method returns."""
        try:
            value, failure = self.connection.recv()
        except (EOFError, ConnectionError):
            raise BenchError(f"{self._name} died") from None
        if failure:
            raise BenchError(f"{self._name} failed:\n{failure}")
        return value

    def ask(self, method: str, *arguments: object) -> Any:
        """Runs a method and returns its answer."""
        self.tell(method, *arguments)
        return self.answer()

    def kill(self) -> None:
        """Starts to end the process; wait() must follow."""
        os.kill(self.pid, signal.SIGKILL)

    def wait(self) -> None:
        """Waits for the killed process to be gone."""
        os.waitpid(self.pid, 0)
        self.connection.close()


def follow(parent: int) -> None:
    """Ties this process's end to the benchmark's, and leaves Ctrl-C to the benchmark."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    _libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent:
        os._exit(1)


def _serve(connection: Connection, build_role: Callable[[], object]) -> None:
    gc.freeze()  # A collection would copy every inherited page that it visits.
    try:
        role = build_role()
        gc.freeze()
        connection.send((None, None))
        while True:
            method, arguments = connection.recv()
            connection.send((getattr(role, method)(*arguments), None))
    except Exception:
        connection.send((None, traceback.format_exc()))
        signal.pause()  # Exiting would fail others with OwnerDied, and hide the first cause.


def answers(workers: Sequence[Worker]) -> list[Any]:
    """Every worker's next answer, in order. Raises as soon as any of them fails."""
    values = {}
    with selectors.DefaultSelector() as selector:
        for worker in workers:
            selector.register(worker.connection, selectors.EVENT_READ, worker)
        while len(values) < len(workers):
            for key, _ in selector.select():
                selector.unregister(key.fileobj)
                values[key.data] = key.data.answer()
    return [values[worker] for worker in workers]


def ask_all(workers: Sequence[Worker], method: str, *arguments: object) -> list[Any]:
    """Runs a method on all the workers at once, and returns their answers."""
    for worker in workers:
        worker.tell(method, *arguments)
    return answers(workers)


def ask_each(arguments: Mapping[Worker, object], method: str) -> list[Any]:
    """Like ask_all(), but every worker has an argument of its own."""
    for worker, argument in arguments.items():
        worker.tell(method, argument)
    return answers(list(arguments))


def start_together(workers: Sequence[Worker], method: str, *arguments: object) -> float:
    """Starts `method(start, *arguments)` on all the workers, and returns `start` when it comes.

    Each must sleep_until(start), so that none is ahead for having been told first.
    """
    start = time.monotonic() + 0.1 + 0.0003 * len(workers)
    for worker in workers:
        worker.tell(method, start, *arguments)
    sleep_until(start)
    return start


def sleep_until(moment: float) -> None:
    """Sleeps until a time of the monotonic clock, which all processes of a machine share."""
    time.sleep(max(0.0, moment - time.monotonic()))
