"""The main job's workers, made to record every call and to go on after a failure.

As a task runtime would, each tries a failed call once more, on a new connection if its node has
restarted. An object is named by its argument's number, or by INDEX.
"""

import contextlib
import itertools
import os
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np

import plasmid
from plasmid_bench.faults import stalls
from plasmid_bench.faults.record import Recorder
from plasmid_bench.job.workload import Job
from plasmid_bench.mailbox import FOR_PLASMID, Envelope, Mailbox
from plasmid_bench.workers import sleep_until

INDEX = -1

# An argument that could not be saved is mailed without a ref.
ENVELOPE = Envelope(FOR_PLASMID.letter, lambda data: plasmid.Ref.from_bytes(data) if data else None)

_STALL_SAMPLES_IN_A_TIMEOUT = 10

now = time.monotonic


@dataclass
class Shared:
    """What all workers of a round are given."""

    job: Job
    index: bytes  # One copy for all, since making it anew for each check takes minutes of CPU.
    names: Sequence[str]
    sockets: Sequence[str]
    pids: Sequence[int]  # Of the nodes, in shared memory. One changes when its node has restarted.
    timeout: float
    records: Path


class Member:
    """What every worker does: connect, record, and clean up."""

    def __init__(self, store: plasmid.Store, *, shared: Shared, node: int) -> None:
        self._shared, self._job, self._node = shared, shared.job, node
        self._recorder, self._calls = Recorder(shared.records, f"worker-{node}"), itertools.count()
        self._connections, self._pid = [(store, now())], shared.pids[node]
        self._connecting = threading.Lock()
        self._owned: dict[int, plasmid.Ref] = {}
        watch = (
            lambda: [os.getpid(), shared.pids[node]],
            lambda start, end: self._note_stall(end - start),
            shared.timeout / _STALL_SAMPLES_IN_A_TIMEOUT,
        )
        threading.Thread(target=stalls.watch, args=watch, daemon=True).start()

    def run(self, start: float) -> None:
        """Does this worker's part of the job, while nodes fail."""

    def audit(self) -> None:
        """Checks what it can once every fault has ended."""

    def finish(self) -> None:
        """Half of the workers free their objects and stay. The others close."""
        if self._node % 2:
            for store, _ in self._connections:
                store.close()
        elif self._owned:
            with self._call("free", list(self._owned)) as (store, _):
                store.free(list(self._owned.values()))

    def _note_stall(self, seconds: float) -> None:
        self._recorder.write("stall", node=self._node, start=now() - seconds, end=now())

    def _connection(self) -> tuple[plasmid.Store, float]:
        """The newest one, and when it began."""
        with self._connecting, contextlib.suppress(plasmid.Error):
            if (pid := self._shared.pids[self._node]) != self._pid:
                began = now()
                self._connections.append((plasmid.connect(self._shared.sockets[self._node]), began))
                self._pid = pid
        return self._connections[-1]

    def _wait_for_own_node(self) -> None:
        while True:
            with contextlib.suppress(plasmid.Error):
                self._connection()[0].stats()
                return
            time.sleep(0.05)

    @contextlib.contextmanager
    def _call(self, op: str, objects: list[int], **facts: object) -> Iterator[tuple]:
        """Records a call, and swallows what it raises. The body may add to the result."""
        (store, connected), result = self._connection(), {"errors": {}, "messages": {}}
        call = {"id": f"{self._node}#{next(self._calls)}", "op": op, "node": self._node}
        self._recorder.write(
            "call", **call, **facts, objects=objects, connected=connected, start=now()
        )
        try:
            yield store, result
        except Exception as error:
            _note_errors(result, objects, [error] * len(objects))
        self._recorder.write("call", **call, **{"end": now(), **result})


def _each(function: Callable[[], list], objects: list[int], result: dict) -> dict[int, object]:
    """The values of those objects for which a call succeeded."""
    try:
        values = function()
    except plasmid.Error as error:
        if error.results is None:
            raise
        values = error.results
    result["end"] = now()
    _note_errors(result, objects, values)
    return {n: v for n, v in zip(objects, values, strict=True) if not isinstance(v, Exception)}


def _note_errors(result: dict, objects: list[int], values: list) -> None:
    for number, value in zip(objects, values, strict=True):
        if isinstance(value, Exception):
            result["errors"].setdefault(type(value).__name__, []).append(number)
            result["messages"][number] = str(value)[:300]


class Driver(Member):
    """Seals the index, and owns it."""

    def index(self) -> plasmid.Ref | None:
        """Called before any fault."""
        with self._call("put", [INDEX], homes=[self._node], copies=1) as (store, _):
            with store.create(self._job.index_bytes) as draft:
                draft.buffer[:] = self._shared.index
            self._owned[INDEX] = draft.ref
        return self._owned.get(INDEX)


class Producer(Member):
    """Scatters half of its arguments with one copy and half with two, at the same time."""

    def __init__(self, store: plasmid.Store, *, mailboxes: Mapping[int, Mailbox], **rest) -> None:
        super().__init__(store, **rest)
        job, self._mailboxes = self._job, mailboxes
        self._buffers = {
            n: job.argument_noise.read(int(job.position[n]), int(job.size[n]))
            for n in np.flatnonzero(job.producer == self._node).tolist()
        }

    def run(self, start: float) -> None:
        sleep_until(start)
        with ThreadPoolExecutor(2) as threads:
            list(threads.map(self._produce, (1, 2)))

    def _produce(self, copies: int) -> None:
        if failed := self._scatter(list(self._buffers)[copies - 1 :: 2], copies):
            self._wait_for_own_node()
            self._mail(dict.fromkeys(self._scatter(failed, copies), b""))

    def _scatter(self, numbers: list[int], copies: int) -> list[int]:
        """Mails the refs, and returns the arguments that failed."""
        homes, refs = self._job.holder[numbers].tolist(), {}
        buffers = [self._buffers[number] for number in numbers]
        nodes = [self._shared.names[home] for home in homes]
        with self._call("scatter", numbers, homes=homes, copies=copies) as (store, result):
            refs = _each(lambda: store.scatter(buffers, nodes, copies=copies), numbers, result)
        self._owned |= refs
        if copies > 1 and refs:
            self._locate(refs)
        self._mail(refs)
        return [number for number in numbers if number not in refs]

    def _locate(self, refs: Mapping[int, plasmid.Ref]) -> None:
        """Comes before anyone has the refs, so that no reader's cache passes for a second copy."""
        number_of = {name: number for number, name in enumerate(self._shared.names)}
        with self._call("locations", list(refs)) as (store, result):
            result["holders"] = [[number_of[n] for n in store.locations(r)] for r in refs.values()]

    def _mail(self, refs: Mapping[int, plasmid.Ref | bytes]) -> None:
        letters = defaultdict(list)
        for number, ref in refs.items():
            letters[int(self._job.task[number])].append((number, ref))
        for task, some in letters.items():
            self._mailboxes[task].send(some)


class Task(Member):
    """Fetches the index on one thread while it gathers its arguments on another."""

    def __init__(self, store: plasmid.Store, *, mailbox: Mailbox, **rest) -> None:
        super().__init__(store, **rest)
        self._mailbox = mailbox
        self._refs: dict[int, plasmid.Ref] = {}
        self._views: dict[int, memoryview] = {}

    def learn_index(self, ref: plasmid.Ref) -> None:
        self._refs[INDEX] = ref

    def run(self, start: float) -> None:
        sleep_until(start)
        with ThreadPoolExecutor(1) as thread:
            index = thread.submit(lambda: self._get_again(self._get([INDEX])))
            self._gather()
            index.result()

    def audit(self) -> None:
        """Looks at its views again, which must outlast any fault, and then asks for everything."""
        changed = [number for number, view in self._views.items() if not self._right(number, view)]
        self._recorder.write("views", node=self._node, count=len(self._views), changed=changed)
        self._get([INDEX])
        self._get([number for number in self._refs if number != INDEX])

    def finish(self) -> None:
        self._views.clear()
        super().finish()

    def _gather(self) -> None:
        """Two tasks in three ask for refs as they come. The third waits until it has them all."""
        missing, failed = int((self._job.task == self._node).sum()), []
        while missing:
            numbers, refs = self._mailbox.receive(1 if self._node % 3 else missing, missing)
            missing -= len(numbers)
            saved = {n: ref for n, ref in zip(numbers, refs, strict=True) if ref is not None}
            self._refs |= saved
            failed += self._get(list(saved))
        self._get_again(failed)

    def _get_again(self, numbers: list[int]) -> None:
        if numbers:
            self._wait_for_own_node()
            self._get(numbers)

    def _get(self, numbers: list[int]) -> list[int]:
        """Compares every byte at once, keeps the views, and returns the objects that failed."""
        refs, views, lone = [self._refs[number] for number in numbers], {}, numbers == [INDEX]
        if refs:
            with self._call("get" if lone else "get_many", numbers) as (store, result):
                function = (lambda: [store.get(*refs)]) if lone else lambda: store.get_many(refs)
                views = _each(function, numbers, result)
                result["wrong"] = [n for n, view in views.items() if not self._right(n, view)]
        self._views |= views
        return [number for number in numbers if number not in views]

    def _right(self, number: int, view: memoryview) -> bool:
        job = self._job
        if number == INDEX:
            return len(view) == job.index_bytes and self._shared.index.startswith(view)
        return job.argument_noise.matches(view, int(job.position[number]), int(job.size[number]))
