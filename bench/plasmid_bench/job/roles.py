"""The three kinds of worker in the main job. They use the public API alone.

Constructors do all that may happen before the clock. `run` is on the clock, and returns when
each of its phases ended, in seconds from the worker's own start.
"""

import time
from collections import defaultdict
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

import plasmid
from plasmid_bench.job.workload import Job
from plasmid_bench.mailbox import Inbox, Mailbox, Outbox
from plasmid_bench.report import BenchError
from plasmid_bench.workers import sleep_until


class _Role:
    _store: plasmid.Store
    _call_seconds: Sequence[float] = ()

    def call_seconds(self) -> Sequence[float]:
        """How long each scatter or gather took."""
        return self._call_seconds

    def primary_bytes(self) -> int:
        """What this worker's node holds that is not cache."""
        return self._store.stats()["store_primary_bytes"]


class Driver(_Role):
    """Seals the index, and stays alive as its owner. With `copies`, a Plasmid job owns it."""

    def __init__(self, store: plasmid.Store, *, job: Job, copies: int | None = None) -> None:
        self._store = store
        self._options: dict[str, Any] = {"job": store.job("bench", copies=copies)} if copies else {}
        self._index = None
        if job.index_bytes:
            with store.create(job.index_bytes, **self._options) as draft:
                job.index_noise.fill(draft.buffer, 0)
            self._index = draft.ref
        self._holders = store.locations(self._index) if copies and self._index else []

    def first_holders(self) -> list[str]:
        """The nodes that had a job's index before the clock."""
        return self._holders

    def index(self) -> plasmid.Ref | None:
        """The index's ref, if the job has an index."""
        return self._index

    def job(self) -> "plasmid.Job | None":
        """The Plasmid job, if there is one."""
        return self._options.get("job")


class Producer(_Role):
    """Scatters its arguments a batch at a time, and mails each batch's refs to their tasks."""

    def __init__(
        self,
        store: plasmid.Store,
        *,
        job: Job,
        worker: int,
        names: Sequence[str],
        mailboxes: Mapping[int, Mailbox | Outbox],
        batch: int,
    ) -> None:
        self._store = store
        self._options: dict[str, Any] = {}
        self._calls = []
        first, end = np.searchsorted(job.writer, [worker, worker + 1]).tolist()
        for begin in range(first, end, batch):
            call = slice(begin, min(begin + batch, end))
            nodes = [names[holder] for holder in job.holder[call].tolist()]
            mail = defaultdict(list)
            for place, task in enumerate(job.reader[call].tolist()):
                mail[mailboxes[task]].append(place)
            self._calls.append((begin, make_arguments(job, call), nodes, mail))

    def learn_job(self, job: "plasmid.Job | str | None") -> None:
        """Is given the driver's job before the clock, or from another host its id."""
        if isinstance(job, str):
            (job,) = (each for each in self._store.jobs() if each.id == job)
        self._options = {"job": job} if job else {}

    def run(self, start: float) -> dict[str, float]:
        """Returns when every argument is saved and its ref is sent."""
        sleep_until(start)
        scattered = time.monotonic()
        self._call_seconds = seconds = []
        for begin, buffers, nodes, mail in self._calls:
            began = time.monotonic()
            refs = self._store.scatter(buffers, nodes, **self._options)
            scattered = time.monotonic()
            seconds.append(scattered - began)
            for mailbox, places in mail.items():
                mailbox.send([(begin + place, refs[place]) for place in places])
        return {"scatters_done": scattered - start}


def make_arguments(job: Job, which: slice) -> list[memoryview]:
    """The bytes of these arguments."""
    positions, sizes = job.position[which].tolist(), job.size[which].tolist()
    base = positions[0]
    data = job.argument_noise.read(base, positions[-1] + sizes[-1] - base)
    return [data[at - base : at - base + size] for at, size in zip(positions, sizes, strict=True)]


class Task(_Role):
    """Fetches the index on one thread while it gathers its arguments on another."""

    def __init__(
        self,
        store: plasmid.Store,
        *,
        job: Job,
        worker: int,
        mailbox: Mailbox | Inbox,
        delay: float,
        eager: bool,
    ) -> None:
        self._store = store
        self._job = job
        self._mailbox = mailbox
        self._delay = delay
        self._eager = eager
        self._expected = np.flatnonzero(job.reader == worker)
        self._index_thread = ThreadPoolExecutor(1)
        self._index_ref: plasmid.Ref | None = None
        self._index = memoryview(b"")
        self._numbers: list[int] = []
        self._arguments: list[memoryview] = []

    def learn_index(self, ref: plasmid.Ref | None, warm: bool) -> None:
        """Is given the index's ref before the clock. For a warm run, fetches it already."""
        self._index_ref = ref
        if ref is not None and warm:
            self._index = self._store.get(ref)

    def run(self, start: float) -> dict[str, float]:
        """Returns when the task holds the index and all its arguments."""
        start += self._delay
        index = self._index_thread.submit(self._fetch_index, start)
        ended = self._gather(start) | index.result()
        return {phase: moment - start for phase, moment in ended.items()}

    def _fetch_index(self, start: float) -> dict[str, float]:
        if self._index_ref is None:
            return {}
        sleep_until(start)
        self._index = self._store.get(self._index_ref)
        return {"index_held": time.monotonic()}

    def _gather(self, start: float) -> dict[str, float]:
        sleep_until(start)
        received = time.monotonic()
        self._call_seconds = seconds = []
        while missing := len(self._expected) - len(self._numbers):
            numbers, refs = self._mailbox.receive(1 if self._eager else missing, missing)
            received = time.monotonic()
            self._numbers += numbers
            self._arguments += self._store.get_many(refs)
            seconds.append(time.monotonic() - received)
        return {"refs_received": received, "gathers_done": time.monotonic()}

    def check(self) -> int:
        """Compares all that the task holds with what was put. Returns the bytes compared."""
        job = self._job
        if not job.index_noise.matches(self._index, 0, job.index_bytes):
            raise BenchError("the index is not what was put")
        if sorted(self._numbers) != self._expected.tolist():
            raise BenchError("the task was not given its own arguments")
        for number, view in zip(self._numbers, self._arguments, strict=True):
            position, size = int(job.position[number]), int(job.size[number])
            if not job.argument_noise.matches(view, position, size):
                raise BenchError(f"argument {number} is not what was put")
        return len(self._index) + sum(map(len, self._arguments))
