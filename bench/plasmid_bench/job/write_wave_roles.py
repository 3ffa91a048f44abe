"""The workload and the workers of a wave during writes. They use the public API alone."""

import time
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import ClassVar

import numpy as np

import plasmid
from plasmid_bench.job.roles import make_arguments
from plasmid_bench.job.workload import Job, Profile
from plasmid_bench.mailbox import Inbox, Mailbox, Outbox
from plasmid_bench.noise import WORD
from plasmid_bench.report import BenchError, progress
from plasmid_bench.workers import sleep_until

_CALLS = 10  # Of each producer, if they are not longer than this:
_LARGEST_BATCH = 4000
_GATHERS = 4  # Of each task.
_MOST_TRIES = 5
_CAUSES_KEPT = 3  # Of one call.
_RESULTS = 100
_RESULTS_OVER_INDEX = 1 / 30


class UnevenJob(Job):
    """One argument in a hundred is ten times as large, and some homes get far more than others.

    Every task also reads a tenth more arguments, which it draws from all by Zipf's law.
    """

    def __init__(
        self, profile: Profile, random: np.random.Generator, key: int | None = None
    ) -> None:
        super().__init__(profile, random, np.random.SeedSequence(key))
        count = len(self.size)
        self.size = self.size * np.where(random.random(count) < 0.01, 10, 1)
        padded = -(-self.size // WORD) * WORD
        self.position = np.cumsum(padded) - padded
        weights = random.lognormal(0, 0.5, profile.nodes)
        self.holder = random.choice(profile.nodes, count, p=weights / weights.sum())
        popularity = 1 / (1 + random.permutation(count))
        popular = random.choice(count, count // 10, p=popularity / popularity.sum())
        self._workers = profile.nodes * profile.workers
        numbers = np.concatenate([np.arange(count), popular])
        readers = np.concatenate([self.reader, self.reader[: len(popular)]])
        reads = np.unique(numbers * self._workers + readers)
        self._read, self._read_by = np.divmod(reads, self._workers)
        self._first_read = np.searchsorted(self._read, np.arange(count + 1))

    def readers(self, number: int) -> list[int]:
        """The tasks that read this argument."""
        return self._read_by[self._first_read[number] : self._first_read[number + 1]].tolist()

    def letters_for(self, victims: Sequence[int]) -> np.ndarray:
        """For each worker, how many refs the producers on other nodes than these will mail it."""
        is_mailed = ~np.isin(self.producer[self._read], victims)
        return np.bincount(self._read_by[is_mailed], minlength=self._workers)


@dataclass
class Calls:
    """What one worker's calls of one kind took."""

    says_errors: ClassVar[bool] = False  # At once, in case the run never ends.
    seconds: list[float] = field(default_factory=list)
    errors: list[str] = field(default_factory=list)  # One for each call that failed.
    failed_objects: int = 0
    ended: float = 0

    def note(self, error: str) -> None:
        """Keeps a call's error."""
        self.errors.append(error)
        if self.says_errors:
            progress(f"  a call failed {error}")

    def make(self, call: Callable[[], list], count: int, node: str) -> list:
        """Gives a result or an error for each of the call's objects."""
        began = time.monotonic()
        try:
            results = call()
        except plasmid.Error as error:
            results = error.results or [error] * count
            took = time.monotonic() - began
            causes = Counter(repr(each) for each in results if isinstance(each, plasmid.Error))
            said = "; ".join(f"{n} of {cause}" for cause, n in causes.most_common(_CAUSES_KEPT))
            self.note(f"on {node} after {took:.1f} s, {error!r}: {said}")
            self.failed_objects += sum(isinstance(each, plasmid.Error) for each in results)
        self.ended = time.monotonic()
        self.seconds.append(self.ended - began)
        return results


class Producer:
    """Scatters on the clock, and mails each call's refs. It puts again what has failed.

    A producer whose machine goes has no mailboxes: its refs are read after the wave.
    """

    def __init__(
        self,
        store: plasmid.Store,
        *,
        data: UnevenJob,
        worker: int,
        mailboxes: Mapping[int, Mailbox | Outbox] | None,
    ) -> None:
        self._store, self._data, self._mailboxes = store, data, mailboxes
        first, end = np.searchsorted(data.writer, [worker, worker + 1]).tolist()
        batch = min(max(1, -(-(end - first) // _CALLS)), _LARGEST_BATCH)
        calls = [slice(begin, min(begin + batch, end)) for begin in range(first, end, batch)]
        self._batches = [(call, make_arguments(data, call)) for call in calls]
        self._saved: list[tuple[float, int, str, plasmid.Ref]] = []

    def run(
        self, start: float, job: "plasmid.Job", names: Sequence[str], heirs: Mapping[str, str]
    ) -> Calls:
        """Once a newcomer is listed, it gets every other argument of the node that it replaces."""
        sleep_until(start)
        calls = Calls()
        for call, buffers in self._batches:
            listed = self._listed(calls) if heirs else set()
            todo = {}
            for number, holder in enumerate(self._data.holder[call].tolist(), call.start):
                heir = heirs.get(names[holder])
                name = heir if heir in listed and number % 2 else names[holder]
                todo[number] = (buffers[number - call.start], name)
            for _ in range(_MOST_TRIES):
                if todo := self._scatter(todo, job, calls):
                    if self._mailboxes is None:
                        return calls
                else:
                    break
            else:
                raise BenchError(f"a scatter keeps failing {calls.errors[-1]}")
        return calls

    def saved(self, until: float) -> list[tuple[int, str, plasmid.Ref]]:
        """Each argument that was saved by then, with its number and the node that was named."""
        return [(number, name, ref) for at, number, name, ref in self._saved if at < until]

    def close(self) -> None:
        """Lets a draining node exit."""
        self._store.close()

    def _listed(self, calls: Calls) -> set[str]:
        try:
            return set(self._store.nodes())
        except plasmid.Error as error:
            calls.note(f"on {self._store.node}, {error!r}")
            return set()

    def _scatter(self, todo: dict[int, tuple], job: "plasmid.Job", calls: Calls) -> dict:
        buffers, nodes = zip(*todo.values(), strict=True)
        store = self._store
        refs = calls.make(lambda: store.scatter(buffers, nodes, job=job), len(todo), store.node)
        mail, failed = defaultdict(list), {}
        for (number, (buffer, name)), ref in zip(todo.items(), refs, strict=True):
            if isinstance(ref, plasmid.Error):
                failed[number] = (buffer, store.node)
                continue
            self._saved.append((calls.ended, number, name, ref))
            for reader in self._data.readers(number):
                mail[reader].append((number, ref))
        for reader, mailbox in (self._mailboxes or {}).items():
            if reader in mail:
                mailbox.send(mail[reader])
        return failed


class Task:
    """Fetches the index on one thread, and gathers its arguments on another as their refs come."""

    def __init__(
        self, store: plasmid.Store, *, data: UnevenJob, mailbox: Mailbox | Inbox, expected: int
    ) -> None:
        self._store, self._data = store, data
        self._mailbox, self._expected = mailbox, expected
        self._thread = ThreadPoolExecutor(1)
        self._index: memoryview | plasmid.Error | None = None
        self._held: list[tuple[int, memoryview | plasmid.Error]] = []

    def run(self, start: float, index: plasmid.Ref) -> tuple[Calls, Calls]:
        """Returns the gathers, and the get of the index."""
        sleep_until(start)
        store, gathers, of_index = self._store, Calls(ended=start), Calls()
        future = self._thread.submit(of_index.make, lambda: store.get_many([index]), 1, store.node)
        while missing := self._expected - len(self._held):
            least = min(missing, -(-self._expected // _GATHERS))
            self._gather(*self._mailbox.receive(least, missing), gathers)
        (self._index,) = future.result()
        return gathers, of_index

    def read(self, moment: float, arguments: Sequence[tuple[int, plasmid.Ref]]) -> Calls:
        """Gathers further arguments, each given with its number."""
        sleep_until(moment)
        calls = Calls()
        self._gather([number for number, _ in arguments], [ref for _, ref in arguments], calls)
        return calls

    def put_results(self, moment: float, job: "plasmid.Job") -> Calls:
        """Saves results on its own node."""
        total = round(self._data.index_bytes * _RESULTS_OVER_INDEX)
        noise, size = self._data.index_noise, max(1, total // _RESULTS // WORD) * WORD
        buffers = [noise.read(size * n, size) for n in range(_RESULTS)]
        sleep_until(moment)
        calls = Calls()
        calls.make(lambda: self._store.put_many(buffers, job=job), _RESULTS, self._store.node)
        return calls

    def check(self) -> None:
        """Compares all that it holds with what was put."""
        data = self._data
        held = [(self._index, data.index_noise, 0, data.index_bytes)] + [
            (view, data.argument_noise, int(data.position[number]), int(data.size[number]))
            for number, view in self._held
        ]
        for view, noise, position, size in held:
            if isinstance(view, memoryview) and not noise.matches(view, position, size):
                raise BenchError("an object is not what was put")

    def close(self) -> None:
        """Lets a draining node exit."""
        self._index, self._held = None, []
        self._store.close()

    def _gather(self, numbers: list[int], refs: list[plasmid.Ref], calls: Calls) -> None:
        views = calls.make(lambda: self._store.get_many(refs), len(refs), self._store.node)
        self._held += zip(numbers, views, strict=True)
