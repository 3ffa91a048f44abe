"""A bystander that reads small objects one by one, to show what other work makes it wait."""

import multiprocessing
import time
from collections.abc import Sequence
from functools import partial
from multiprocessing.synchronize import Event
from typing import Self

import plasmid
from plasmid_bench.cluster import Cluster
from plasmid_bench.workers import answers, ask_each

OBJECTS = 20_000  # For each reader at a time.
SIZE = 1000

_PAUSE_SECONDS = 0.002


class _Role:
    def __init__(self, store: plasmid.Store, *, stop: Event) -> None:
        self._store = store
        self._stop = stop
        self._holders: Sequence[str] = []
        self._refs: list[plasmid.Ref] = []
        self._unread: list[plasmid.Ref] = []

    def prepare(self, holders: Sequence[str]) -> None:
        """Places objects on other nodes, which also opens the connections."""
        nodes = [holders[i % len(holders)] for i in range(OBJECTS)]
        self._holders = holders
        self._refs = self._store.scatter([bytes(SIZE)] * OBJECTS, nodes)
        self._unread = list(self._refs)

    def read(self) -> list[float]:
        """The seconds that each get took."""
        waits = []
        while not (waits and self._stop.is_set()):
            if not self._unread:
                self._store.free(self._refs)
                self.prepare(self._holders)
            start = time.monotonic()
            self._store.get(self._unread.pop())
            waits.append(time.monotonic() - start)
            time.sleep(_PAUSE_SECONDS)
        return waits


class Probers:
    """Each of `readers` gets objects from the other `holders` for the length of a `with` block."""

    def __init__(self, cluster: Cluster, readers: Sequence[int], holders: Sequence[int]) -> None:
        self.waits: list[float] = []  # Of the last block.
        self._stop = multiprocessing.Event()
        role = partial(_Role, stop=self._stop)
        self._workers = [cluster.start_worker(node, role) for node in readers]
        cluster.wait_for_workers()
        others = [[cluster.names[h] for h in holders if h != reader] for reader in readers]
        ask_each(dict(zip(self._workers, others, strict=True)), "prepare")

    def __enter__(self) -> Self:
        self._stop.clear()
        for worker in self._workers:
            worker.tell("read")
        return self

    def __exit__(self, error_type: object, *_: object) -> None:
        self._stop.set()
        if error_type is None:
            self.waits = [wait for waits in answers(self._workers) for wait in waits]
