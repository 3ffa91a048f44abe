"""One run of the main job while machines vanish. All its objects are saved before the clock."""

import os
import signal
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

import numpy as np

import plasmid
from plasmid_bench.cluster import Cluster, store_for
from plasmid_bench.job.roles import make_arguments
from plasmid_bench.job.workload import Job, Profile
from plasmid_bench.network import Network
from plasmid_bench.report import BenchError, progress
from plasmid_bench.workers import Worker, answers, ask_all, sleep_until, start_together

STRIKE_SECONDS = 0.5
_LARGEST_BATCH = 4000
_ERRORS_SHOWN = 10


@dataclass(frozen=True)
class WaveProfile(Profile):
    """The driver has no node of its own."""

    @property
    def tasks(self) -> range:
        """The nodes whose workers each run a task."""
        return range(self.nodes * 5 // 6)

    @property
    def rack_count(self) -> int:
        """Node i stands in rack i % rack_count."""
        return self.racks.count if self.racks else 1


@dataclass(frozen=True)
class Wave:
    """How the machines go."""

    copies: int
    notice_seconds: float  # Zero: a rack falls silent.
    late_seconds: float  # When the second half of the arguments is read.
    is_slow: bool = False  # Instead, one task node's link drops to a hundredth of its rate.
    takes_catalog: bool = False  # The machine of the leading catalog goes too.

    @property
    def is_silent(self) -> bool:
        """Whether a rack falls silent."""
        return not self.notice_seconds and not self.is_slow

    def victims(self, profile: WaveProfile, random: np.random.Generator) -> list[int]:
        """The first is a task node, which gets the driver. Another is a producer."""
        if self.is_slow:
            return [int(random.choice(profile.tasks))]
        producer = int(random.choice(profile.producers))
        if not self.notice_seconds:
            return list(range(producer % profile.rack_count, profile.nodes, profile.rack_count))
        chosen = [int(random.choice(profile.tasks)), producer]
        others = [node for node in random.permutation(profile.nodes).tolist() if node not in chosen]
        return chosen + others[: max(0, profile.nodes // 10 - len(chosen))]


class Driver:
    """Makes the job and the index."""

    def __init__(self, store: plasmid.Store, *, data: Job) -> None:
        self._store, self._data = store, data

    def save(self, copies: int) -> tuple["plasmid.Job", plasmid.Ref]:
        """Returns once the index has its copies."""
        job = self._store.job("wave", copies=copies, detached=True)
        with self._store.create(self._data.index_bytes, job=job) as draft:
            self._data.index_noise.fill(draft.buffer, 0)
        return job, draft.ref

    def close(self) -> None:
        """Lets a draining node exit."""
        self._store.close()


class Producer:
    """Saves its arguments before the clock."""

    def __init__(self, store: plasmid.Store, *, data: Job, worker: int) -> None:
        self._store, self._data = store, data
        self._first, self._end = np.searchsorted(data.writer, [worker, worker + 1]).tolist()

    def save(self, job: "plasmid.Job", names: Sequence[str]) -> list[plasmid.Ref]:
        """Returns the refs in the order of the arguments."""
        refs = []
        for begin in range(self._first, self._end, _LARGEST_BATCH):
            call = slice(begin, min(begin + _LARGEST_BATCH, self._end))
            nodes = [names[holder] for holder in self._data.holder[call].tolist()]
            refs += self._store.scatter(make_arguments(self._data, call), nodes, job=job)
        return refs


class Task:
    """Keeps a view or an error for each object."""

    def __init__(self, store: plasmid.Store, *, data: Job) -> None:
        self._store, self._data = store, data
        self._thread = ThreadPoolExecutor(1)
        self._results: dict[int, memoryview | plasmid.Error] = {}

    def learn(self, index: plasmid.Ref, arguments: list[tuple[int, plasmid.Ref]]) -> None:
        """Takes the refs, each argument's with its number."""
        self._index_ref = index
        self._halves = [dict(arguments[0::2]), dict(arguments[1::2])]

    def begin(self, start: float) -> None:
        """Fetches the index from that moment on, in the background."""
        self._index = self._thread.submit(self._get, [self._index_ref], start)

    def read(self, moment: float) -> float:
        """Reads a half from that moment on. Gives the time when it held those and the index."""
        half = self._halves.pop(0)
        results, ended = self._get(list(half.values()), moment)
        self._results |= zip(half, results, strict=True)
        return max(ended, self._index.result()[1])

    def check(self) -> tuple[int, str]:
        """Compares all that it holds with what was put. Counts the errors, and gives the first."""
        data, (index,) = self._data, self._index.result()[0]
        held = [(index, data.index_noise, 0, data.index_bytes)] + [
            (result, data.argument_noise, int(data.position[number]), int(data.size[number]))
            for number, result in self._results.items()
        ]
        for result, noise, position, size in held:
            if isinstance(result, memoryview) and not noise.matches(result, position, size):
                raise BenchError("an object is not what was put")
        errors = [result for result, *_ in held if not isinstance(result, memoryview)]
        return len(errors), f"on {self._store.node}, {errors[0]!r}" if errors else ""

    def _get(self, refs: list[plasmid.Ref], moment: float) -> tuple[list, float]:
        sleep_until(moment)
        try:
            results = self._store.get_many(refs)
        except plasmid.Error as error:
            results = error.results or [error] * len(refs)
        return results, time.monotonic()


def measure(
    network: Network,
    profile: WaveProfile,
    node_options: Sequence[str],
    wave: Wave,
    seed: Sequence[int],
    *,
    calm: bool,
) -> dict[str, float]:
    """A calm run has the same workload as the other of its seed, and times the same tasks."""
    random = np.random.default_rng(seed)
    data = Job(profile, random, np.random.SeedSequence())
    victims = wave.victims(profile, random)
    with Cluster(network, [store_size(profile, data)] * profile.nodes, node_options) as cluster:
        tasks = _prepare(cluster, profile, data, wave.copies, victims[0])
        survivors = [task for w, task in tasks.items() if w // profile.workers not in victims]
        start = start_together(list(tasks.values()), "begin")
        answers(survivors)
        sleep_until(start + STRIKE_SECONDS)
        if not calm and not wave.notice_seconds:
            network.cut_rack(victims[0] % profile.rack_count)
        noticed = victims if wave.notice_seconds and not calm else []
        for node in noticed:
            os.kill(cluster.pids[node], signal.SIGTERM)
        for task in tasks.values():
            task.tell("read", 0)
        for node in noticed:
            sleep_until(start + STRIKE_SECONDS + wave.notice_seconds)
            network.cut(node)
            cluster.nodes[node].kill()
        waits = np.array(answers(survivors)) - start
        late = max(start + wave.late_seconds, time.monotonic() + 0.1)
        late_waits = np.array(ask_all(survivors, "read", late)) - late
        errors = ask_all(survivors, "check")
    network.heal_all()
    return figures_of(waits.tolist(), late_waits.tolist(), errors)


def store_size(profile: WaveProfile, data: Job) -> int:
    """Fits a node's own arguments, its part of all the copies, and as much again for repairs."""
    return store_for(data.index_bytes + int(data.size.sum()) * 8 // profile.nodes)


def figures_of(
    waits: Sequence[float], late_waits: Sequence[float], errors: Sequence[tuple[int, str]]
) -> dict[str, float]:
    """Each argument has an entry for every surviving task."""
    failed = [first for count, first in errors if count]
    for first in failed[:_ERRORS_SHOWN]:
        progress(f"  a task failed {first}")
    return {
        "wait_seconds": max(waits),
        "wait_p50_seconds": float(np.median(waits)),
        "late_seconds": max(late_waits),
        "late_p50_seconds": float(np.median(late_waits)),
        "surviving_tasks": len(waits),
        "failed_tasks": len(failed),
        "unread_objects": sum(count for count, _ in errors),
    }


def _prepare(
    cluster: Cluster, profile: WaveProfile, data: Job, copies: int, driver_node: int
) -> dict[int, Worker]:
    """Saves all the objects, and returns the tasks, which have their refs."""
    driver = cluster.start_worker(driver_node, partial(Driver, data=data))
    producers = [
        cluster.start_worker(w // profile.workers, partial(Producer, data=data, worker=w))
        for w in profile.workers_on(profile.producers)
    ]
    tasks = {
        w: cluster.start_worker(w // profile.workers, partial(Task, data=data))
        for w in profile.workers_on(profile.tasks)
    }
    cluster.wait_for_workers()
    job, index = driver.ask("save", copies)
    refs = [ref for part in ask_all(producers, "save", job, cluster.names) for ref in part]
    for w, task in tasks.items():
        task.ask("learn", index, [(n, refs[n]) for n in np.flatnonzero(data.reader == w).tolist()])
    return tasks
