"""The main job on paper: who puts what where, and what that alone asks of each link."""

from dataclasses import dataclass

import numpy as np

from plasmid_bench import wire
from plasmid_bench.noise import WORD, Noise
from plasmid_bench.racks import Racks

DRIVER = 0  # The node that seals the index.

_SMALLEST_ARGUMENT = 1000
_SLOW_LINK_SHARE = 0.25
_STAGGER_WIRE_LIMITS = 2


@dataclass(frozen=True)
class Profile:
    """The size and shape of a benchmark of the main job."""

    nodes: int
    rate: float  # Bits a second, each way. 0 is uncapped, or not known.
    index_bytes: int
    arguments_per_task: float
    largest_argument: int = 200_000
    workers: int = 1  # On each node, for each job. Worker w is on node w // workers.
    connection_rate: float = 0  # The cap on one TCP connection, if the links are capped.
    jobs: int = 1  # They share the index's bytes and the arguments out among them.
    job_copies: int | None = None  # If set, objects are put with `job=`, and have these copies.
    slow_links: float = 0
    stagger: bool = False
    racks: Racks | None = None
    fault: str | None = None  # What befalls the victims in a faulty run.

    @property
    def tasks(self) -> range:
        """The nodes whose workers each run a task."""
        return range(1, 1 + self.nodes * 5 // 6)

    @property
    def producers(self) -> range:
        """The nodes that scatter arguments."""
        return range(self.tasks.stop, self.nodes)

    def workers_on(self, nodes: range) -> range:
        """The numbers of these nodes' workers."""
        return range(nodes.start * self.workers, nodes.stop * self.workers)

    @property
    def slow_tasks(self) -> list[int]:
        """The tasks on slow links: the same in every run, and spread evenly."""
        count = int(np.ceil(round(self.slow_links * len(self.tasks), 6)))
        return [self.tasks[(2 * i + 1) * len(self.tasks) // (2 * count)] for i in range(count)]

    @property
    def victims(self) -> list[int]:
        """The nodes that the fault hits. They only relay the index, in the clean run too."""
        if self.fault is None:
            return []
        if self.fault.endswith("-rack"):
            return list(self.racks.victims(self.nodes))
        return [self.tasks[len(self.tasks) // 2]]

    @property
    def healthy_tasks(self) -> list[int]:
        """The tasks whose waits count."""
        return sorted({*self.tasks} - {*self.slow_tasks, *self.victims})

    @property
    def link_rates(self) -> list[float]:
        """Each node's rate."""
        slow = set(self.slow_tasks)
        return [self.rate * (_SLOW_LINK_SHARE if n in slow else 1) for n in range(self.nodes)]


FEWEST_NODES = 7  # With fewer, none is left to be a producer.

PROFILES = {
    "demo": Profile(12, 0, 100_000_000, 1000),
    "rack": Profile(18, 10e9, 3_000_000_000, 4000),
    "wide": Profile(600, 100e6, 96_000_000, 128),
    "swarm": Profile(1000, 100e6, 48_000_000, 64),
    "crumbs": Profile(600, 0, 0, 4000, largest_argument=20_000),
    "dense": Profile(7, 25e9, 3_000_000_000, 500, workers=32, connection_rate=5e9),
    "cohort": Profile(100, 0, 0, 4000, largest_argument=2000, workers=8),
    "larkspur": Profile(600, 0, 3_000_000_000, 4000),
}


class Job:
    """One job's data. Each array has an entry for every argument, and a producer's are adjacent.

    `writer` and `reader` are workers. `producer` and `task` are their nodes.
    """

    def __init__(
        self, profile: Profile, random: np.random.Generator, key: np.random.SeedSequence
    ) -> None:
        tasks, producers = profile.workers_on(profile.tasks), profile.workers_on(profile.producers)
        count = round(profile.arguments_per_task * len(tasks) / profile.jobs)
        spread = profile.largest_argument / _SMALLEST_ARGUMENT
        self.size = (_SMALLEST_ARGUMENT * spread ** random.random(count)).astype(np.int64)
        writer = producers.start + np.arange(count) * len(producers) // max(count, 1)
        self.holder = random.integers(profile.nodes, size=count)
        reader = random.integers(tasks.start, tasks.stop, size=count)
        path = np.stack([writer // profile.workers, self.holder, reader // profile.workers])
        spared = ~np.isin(path, profile.victims).any(axis=0)
        self.size, (self.producer, self.holder, self.task) = self.size[spared], path[:, spared]
        self.writer, self.reader = writer[spared], reader[spared]
        padded = -(-self.size // WORD) * WORD
        self.position = np.cumsum(padded) - padded
        self.argument_noise, self.index_noise = map(Noise, key.spawn(2))
        self.index_bytes = profile.index_bytes // profile.jobs


class Workload:
    """All the jobs of one run. The seed fixes sizes and places, and only a key fixes the bytes."""

    def __init__(
        self, profile: Profile, seed: int, run: int, *, warm: bool, key: int | None = None
    ) -> None:
        random = np.random.default_rng([seed, run])
        self.profile = profile
        self.warm = warm
        keys = np.random.SeedSequence(key).spawn(profile.jobs)
        self.jobs = [Job(profile, random, job_key) for job_key in keys]

        self._size, self._producer, self._holder, self._task = (
            np.concatenate([getattr(job, column) for job in self.jobs])
            for column in ("size", "producer", "holder", "task")
        )
        self._index_bytes = sum(job.index_bytes for job in self.jobs)
        self.moving_index_bytes = 0 if warm else self._index_bytes
        self._is_task = np.isin(np.arange(profile.nodes), profile.tasks)

        self.start_delays = np.zeros(profile.nodes)
        if profile.stagger:
            latest = _STAGGER_WIRE_LIMITS * self.wire_limit()
            self.start_delays = random.uniform(0, latest, profile.nodes)

    def demands(self) -> list[wire.Demand]:
        """The scatters, the gathers and the broadcast, whose copies are made before the clock."""
        further_copies = (self.profile.job_copies or 1) - 1
        index, tasks = np.array([self.moving_index_bytes]), np.array([self.profile.tasks])
        return [
            wire.Demand(self._size, self._producer, self._holder[:, None]),
            wire.Demand(self._size, self._holder, self._task[:, None], further_copies),
            wire.Demand(index, np.array([DRIVER]), tasks),
        ]

    def wire_limit(self) -> float:
        """Seconds that the busiest link needs at the full rate. Only for capped links."""
        return wire.limit(self.demands(), self.profile.nodes, self.profile.rate, self.profile.racks)

    def fault_seconds(self) -> float:
        """When the fault strikes: a third of the way through a broadcast at the full rate."""
        return self._index_bytes * 8 / self.profile.rate / 3

    def task_bytes(self) -> np.ndarray:
        """For each node, what its tasks must be given on the clock. They share one index."""
        return self._by_node(self._task, self._size) + self._is_task * self.moving_index_bytes

    def produced_bytes(self) -> np.ndarray:
        """For each node, what it scatters."""
        return self._by_node(self._producer, self._size)

    def needed_bytes(self) -> np.ndarray:
        """For each node, what its driver or its tasks hold when the clock stops."""
        needed = self._by_node(self._task, self._size)
        needed[: self.profile.tasks.stop] += self._index_bytes
        return needed

    def scattered_bytes(self) -> np.ndarray:
        """For each node, the arguments whose home it is."""
        return self._by_node(self._holder, self._size)

    def stored_bytes(self) -> np.ndarray:
        """For each node, what its store holds when the clock stops."""
        return self.scattered_bytes() + self.needed_bytes()

    def _by_node(self, nodes: np.ndarray, sizes: np.ndarray) -> np.ndarray:
        return np.bincount(nodes, sizes, self.profile.nodes).astype(np.int64)
