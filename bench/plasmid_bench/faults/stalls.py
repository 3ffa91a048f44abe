"""Measures the pauses that nobody planned: a busy machine that does not run our processes.

The kernel's own count of time spent waiting for a core is used, and not a node's response time,
so a node that blocks or spins by its own fault has no excuse.
"""

import contextlib
import os
import time
from collections.abc import Callable, Iterable
from typing import NoReturn

from plasmid_bench.faults.plan import now

_PERIOD = 0.05
_LEAST = 0.01


def watch(
    pids: Callable[[], Iterable[int]],
    report: Callable[[float, float], None],
    period: float = _PERIOD,
) -> NoReturn:
    """Reports from when to when some thread of the processes was kept from running."""
    before: dict[str, float] = {}
    while True:
        due = now() + period
        time.sleep(period)
        overslept = now() - due  # This also sees a pause of the whole machine.
        waits = _waits(pids())
        stall = max([overslept, *(wait - before.get(task, 0) for task, wait in waits.items())])
        before = waits
        if stall >= _LEAST:
            report(now() - stall, now())


def _waits(pids: Iterable[int]) -> dict[str, float]:
    """For each thread, the seconds of its life in which it could have run and did not."""
    waits = {}
    for pid in pids:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for task in os.listdir(f"/proc/{pid}/task"):
                with open(f"/proc/{pid}/task/{task}/schedstat", "rb", buffering=0) as file:
                    waits[task] = int(file.read(100).split()[1]) / 1e9
    return waits
