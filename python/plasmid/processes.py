"""Stops processes, also from a later command, and never mistakes a reused pid for one."""

import contextlib
import os
import select
import signal
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from plasmid import _native

STOP_SECONDS = 30


class Process(NamedTuple):
    pid: int
    birth: str  # Which boot, and when in it. No later process with this pid has the same.

    @classmethod
    def of(cls, pid: int) -> "Process":
        boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        start_time = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[19]
        return cls(pid, f"{boot}/{int(start_time)}")

    def send(self, number: int) -> None:
        with self._open() as pidfd, contextlib.suppress(ProcessLookupError):
            if pidfd is not None:
                _native.pidfd_send_signal(pidfd, number)

    def has_ended(self, within: float | None = 0) -> bool:
        with self._open() as pidfd:
            if pidfd is None:
                return True
            poller = select.poll()
            poller.register(pidfd, select.POLLIN)
            return bool(poller.poll(None if within is None else within * 1000))

    @contextlib.contextmanager
    def _open(self) -> Iterator[int | None]:
        """A pidfd, or None if the process is gone. Checked after opening, so it cannot go stale."""
        with contextlib.ExitStack() as cleanup:
            try:
                pidfd = _native.pidfd_open(self.pid)
                cleanup.callback(os.close, pidfd)
                is_same = Process.of(self.pid) == self
            except OSError:  # No such process, or the pid is now a thread's.
                is_same = False
            yield pidfd if is_same else None


def stop(processes: Sequence[Process]) -> None:
    """Asks all to stop at once, frozen ones too, and kills those that take too long."""
    for process in processes:
        # In this order: a SIGCONT that meets a process as it exits hangs LeakSanitizer.
        process.send(signal.SIGCONT)
        process.send(signal.SIGINT)
    deadline = time.monotonic() + STOP_SECONDS
    for process in processes:
        if not process.has_ended(within=max(0, deadline - time.monotonic())):
            process.send(signal.SIGKILL)
            process.has_ended(within=None)
