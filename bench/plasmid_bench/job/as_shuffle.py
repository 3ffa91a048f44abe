"""The main job's arguments as the pieces of a shuffle, with a partition for each task.

The sizes, the producers, the tasks and the stores are the main job's. But no refs travel, and the
shuffle chooses where the bytes wait. It is made before the clock, as the job is.
"""

import time
from functools import partial
from typing import Any

import numpy as np

import plasmid
from plasmid_bench.job.roles import Driver, Task, make_arguments
from plasmid_bench.job.workload import DRIVER, Job, Profile, Workload
from plasmid_bench.workers import Worker, sleep_until


def _partition_of(profile: Profile, worker: int) -> int:
    """A shuffle deals its partitions out to the nodes in turn."""
    node, place = divmod(worker, profile.workers)
    return place * len(profile.tasks) + node - profile.tasks.start


class _Driver(Driver):
    def __init__(
        self, store: plasmid.Store, *, job: Job, profile: Profile, names: list[str]
    ) -> None:
        super().__init__(store, job=job, copies=profile.job_copies)
        self._shuffle = store.shuffle(
            self._options["job"],
            "arguments",
            producers=len(profile.producers) * profile.workers,
            partitions=len(profile.tasks) * profile.workers,
            nodes=[names[node] for node in profile.tasks],
        )

    def job(self) -> Any:
        return self._shuffle


class _Producer:
    def __init__(self, store: plasmid.Store, *, job: Job, profile: Profile, worker: int) -> None:
        self._store = store
        self._number = worker - profile.producers.start * profile.workers
        own = slice(*np.searchsorted(job.writer, [worker, worker + 1]).tolist())
        partitions = [_partition_of(profile, task) for task in job.reader[own].tolist()]
        self._pieces = list(
            zip(partitions, make_arguments(job, own) if partitions else [], strict=True)
        )

    def learn_job(self, shuffle: plasmid.Shuffle) -> None:
        self._shuffle = shuffle

    def run(self, start: float) -> dict[str, float]:
        sleep_until(start)
        self._store.write_shuffle(self._shuffle, self._number, self._pieces)
        return {"scatters_done": time.monotonic() - start}


class _Task(Task):
    def __init__(self, store: plasmid.Store, *, profile: Profile, worker: int, **rest: Any) -> None:
        rest |= {"mailbox": None, "eager": False}
        super().__init__(store, worker=worker, **rest)
        self._partition = _partition_of(profile, worker)

    def learn_job(self, shuffle: plasmid.Shuffle) -> None:
        self._shuffle = shuffle

    def _gather(self, start: float) -> dict[str, float]:
        sleep_until(start)
        pieces = self._store.read_shuffle(self._shuffle, self._partition)
        self._arguments = [view for _, view in pieces]
        done = time.monotonic()
        self._numbers = self._expected[: len(self._arguments)].tolist()  # Only this order is right.
        return {"gathers_done": done}


def start_workers(
    cluster: Any, workload: Workload, job: Job
) -> tuple[Worker, list[Worker], list[Worker]]:
    """Forks one job's driver, producers and tasks."""
    profile, delays = workload.profile, workload.start_delays.tolist()

    def start(role: type, node: int, **arguments: object) -> Worker:
        return cluster.start_worker(node, partial(role, job=job, profile=profile, **arguments))

    producers, tasks = profile.workers_on(profile.producers), profile.workers_on(profile.tasks)
    return (
        start(_Driver, DRIVER, names=cluster.names),
        [start(_Producer, w // profile.workers, worker=w) for w in producers],
        [start(_Task, (n := w // profile.workers), worker=w, delay=delays[n]) for w in tasks],
    )
