"""The worker of the scenarios that are not the main job: it puts, moves and checks objects."""

import time
from collections import Counter
from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

import plasmid
from plasmid_bench.cluster import Cluster
from plasmid_bench.noise import WORD, Noise
from plasmid_bench.report import BenchError
from plasmid_bench.workers import Worker, ask_all, sleep_until


class Item(NamedTuple):
    """An object, and where in the noise its bytes came from."""

    ref: plasmid.Ref
    position: int


class Fetch(NamedTuple):
    """How a timed fetch ended."""

    outcomes: Counter[str]  # The objects, by "ok" or the name of their error.
    seconds: float


class Holder:
    """Workers that share `noise` can check each other's objects."""

    def __init__(self, store: plasmid.Store, *, noise: Noise, node: int) -> None:
        self._store = store
        self._noise = noise
        self._position = node << 48  # Each node has a stretch of the noise to itself.
        self._pushes: list[plasmid.Push] = []
        self._items: Sequence[Item] = []
        self._learned: list[plasmid.Ref] = []
        self._results: Sequence[memoryview | plasmid.Error] = []
        self._seconds_making_bytes = self._seconds_saving = 0.0

    def put(self, sizes: Sequence[int], node: str | None = None) -> list[Item]:
        """Saves new objects here, or on the given node."""
        return self.spread(sizes, [node or self._store.node])

    def spread(self, sizes: Sequence[int], nodes: Sequence[str], copies: int = 1) -> list[Item]:
        """Saves new objects on the nodes in turn."""
        start = time.monotonic()
        positions = []
        for size in sizes:
            positions.append(self._position)
            self._position += -(-size // WORD) * WORD
        buffers = list(map(self._noise.read, positions, sizes))
        homes = [nodes[i % len(nodes)] for i in range(len(sizes))]
        self._seconds_making_bytes = time.monotonic() - start
        refs = self._store.scatter(buffers, homes, copies=copies)
        self._seconds_saving = time.monotonic() - start - self._seconds_making_bytes
        return list(map(Item, refs, positions))

    def seconds_saving(self) -> float:
        """The part of the last call to save objects that was the store's."""
        return self._seconds_saving

    def seconds_making_bytes(self) -> float:
        """The part of the last call to save objects that was not the store's."""
        return self._seconds_making_bytes

    def start_pushes(self, pushes: Sequence[tuple[Sequence[Item], str]]) -> None:
        """Pushes each list of objects to its node, and returns once this node has queued all."""
        self._pushes = [self._store.push([i.ref for i in items], node) for items, node in pushes]
        self._store.stats()  # A node answers a worker's calls in order.

    def finish_pushes(self) -> None:
        """Waits for the last call's pushes."""
        for push in self._pushes:
            push.wait()

    def fetch(self, items: Sequence[Item]) -> float:
        """Brings the objects to this node, and returns the seconds that it took."""
        self.learn(items)
        return self.fetch_learned(0)

    def learn(self, items: Sequence[Item]) -> None:
        """Keeps refs for fetch_learned()."""
        self._items = items
        self._learned = [item.ref for item in items]

    def fetch_learned(self, start: float) -> float:
        """Like fetch(), at `start`."""
        sleep_until(start)
        began = time.monotonic()
        _views = self._store.get_many(self._learned)
        return time.monotonic() - began

    def timed_fetch(self, start: float) -> Fetch:
        """Fetches what was learned at `start`, and keeps the views for check_results()."""
        sleep_until(start)
        try:
            self._results = self._store.get_many(self._learned)
        except plasmid.Error as error:
            self._results = error.results or [error] * len(self._learned)
        seconds = time.monotonic() - start
        kinds = ("ok" if isinstance(r, memoryview) else type(r).__name__ for r in self._results)
        return Fetch(Counter(kinds), seconds)

    def retry_until(self, end: float) -> Fetch:
        """Repeats timed_fetch() until `end`, and adds up the outcomes."""
        start, outcomes = time.monotonic(), Counter()
        while time.monotonic() < end:
            outcomes += self.timed_fetch(start).outcomes
        return Fetch(outcomes, time.monotonic() - start)

    def check_results(self) -> None:
        """Raises unless every view that the last timed fetch gave is what was put."""
        for (ref, position), view in zip(self._items, self._results, strict=True):
            if isinstance(view, memoryview) and not self._noise.matches(view, position, ref.size):
                raise BenchError(f"{ref} is not what was put")

    def watch_order(self, items: Sequence[Item]) -> tuple[int, int]:
        """Watches pushed objects appear. Returns how often it looked, and saw one out of turn.

        A look asks for a later object first and the oldest missing one second, so that an arrival
        between the two questions cannot pass for a fault.
        """
        looks = overtakes = oldest = 0
        while oldest < len(items) - 1:
            later = min(oldest + 1 + looks % 16, len(items) - 1)
            later_is_here = self._store.contains(items[later].ref)
            if self._store.contains(items[oldest].ref):
                oldest += 1
            else:
                overtakes += later_is_here
                looks += 1
        return looks, overtakes

    def check(self, items: Sequence[Item]) -> None:
        """Raises unless the objects are on this node already, and are what was put."""
        for ref, position in items:
            if not self._store.contains(ref):
                raise BenchError(f"{ref} has not arrived")
            if not self._noise.matches(self._store.get(ref), position, ref.size):
                raise BenchError(f"{ref} is not what was put")

    def stats(self) -> dict[str, int]:
        """This node's own counters."""
        return self._store.stats()


def finish_fetches(
    readers: Sequence[Worker], fetches: Sequence[Fetch], *, may_fail: bool
) -> Counter[str]:
    """Checks all that the readers' timed fetches gave them, and adds up the outcomes."""
    ask_all(readers, "check_results")
    outcomes = sum((fetch.outcomes for fetch in fetches), Counter())
    if not may_fail and outcomes.keys() != {"ok"}:
        raise BenchError(f"reads failed without a fault: {describe_outcomes(outcomes)}")
    return outcomes


def describe_outcomes(outcomes: Counter[str]) -> str:
    """Such as "3,900 ok, 100 ObjectLost"."""
    return ", ".join(f"{count:,} {outcome}" for outcome, count in outcomes.most_common())


def start_holders(cluster: Cluster, nodes: Sequence[int] | None = None) -> list[Worker]:
    """Starts a Holder on each of the nodes, by default on all, and waits until they are ready."""
    noise = Noise()
    workers = [
        cluster.start_worker(node, partial(Holder, noise=noise, node=node))
        for node in nodes or range(len(cluster.names))
    ]
    cluster.wait_for_workers()
    return workers
