"""Counts who can still use each of a driver's results, and frees those that nobody can."""

import contextlib
import queue
import threading
import weakref
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import Future
from typing import Any

from plasmid import _native, threads
from plasmid._native import Ref
from plasmid.errors import Error
from plasmid.nesting import find_in
from plasmid.store import Store

_RETRY_SECONDS = 1

# By process, since a forked child can use neither its parent's drivers nor their lock.
_shared: dict[int, tuple[threading.RLock, weakref.WeakSet["Claims"]]] = {}


class Claim:
    """One handle's claim on the refs that a task gives."""

    def __init__(self, outcome: Future[Any]) -> None:
        self.outcome = outcome
        self.keeps = False
        self.refs: list[Ref] | None = None  # Once they are counted.


class Claims:
    """Those of one driver. It frees nothing that another driver of this process claims or keeps."""

    def __init__(self, store: Store) -> None:
        # Finalizers write here, since they can take no lock. None says that the driver has gone.
        self.dropped: queue.SimpleQueue[Claim | None] = queue.SimpleQueue()
        self._store = store
        self._counts: Counter[Ref] = Counter()
        self._kept: set[Ref] = set()
        self._unfreed: list[Ref] = []  # While the node is away.
        process = _native.this_process()
        self._lock, self._all = _shared.setdefault(process, (threading.RLock(), weakref.WeakSet()))
        with self._lock:
            self._all.add(self)
        threads.start(self._free_dropped, "plasmid-handles", daemon=True)

    def keep(self, refs: Iterable[Ref]) -> None:
        with self._lock:
            self._kept.update(refs)

    def count(self, claim: Claim) -> list[Ref]:
        """Whoever sees first that the task is done calls this. A second call counts nothing."""
        outcome = claim.outcome
        with self._lock:
            if claim.refs is None:
                has_failed = outcome.cancelled() or outcome.exception() is not None
                claim.refs = [] if has_failed else find_in(outcome.result(), Ref)
                self._counts.update(claim.refs)
            if claim.keeps:
                self.keep(claim.refs)
            return claim.refs

    def _release(self, claim: Claim) -> list[Ref]:
        """Gives the refs that nobody can use any more."""
        with self._lock:
            for ref in (refs := self.count(claim)):
                self._counts[ref] -= 1
                if not self._counts[ref]:
                    del self._counts[ref]
            for claims in self._all:
                refs = [
                    ref for ref in refs if ref not in claims._counts and ref not in claims._kept
                ]
            return refs

    def _free_dropped(self) -> None:
        """Ends once the driver has gone, and the last task has finished."""
        unfinished: set[Claim] = set()
        has_driver = True
        while has_driver or unfinished or not self.dropped.empty():
            has_driver &= self._free_some(unfinished)

    def _free_some(self, unfinished: set[Claim]) -> bool:
        """False if the driver has gone."""
        claims: list[Claim | None] = []
        with contextlib.suppress(queue.Empty):
            claims.append(self.dropped.get(timeout=_RETRY_SECONDS if self._unfreed else None))
        claims += [self.dropped.get() for _ in range(self.dropped.qsize())]
        refs, self._unfreed = self._unfreed, []
        for claim in filter(None, claims):
            if claim.outcome.done():
                unfinished.discard(claim)
                refs += self._release(claim)
            else:
                unfinished.add(claim)
                self._drop_when_done(claim)
        try:
            self._store.free(refs)
        except Error:  # Unless the node restarts, the job's end frees what this could not.
            self._unfreed = refs if self._store._has_ended() else []
        return None not in claims

    def _drop_when_done(self, claim: Claim) -> None:
        once = [claim]  # A future keeps its callbacks, which would make a cycle.
        claim.outcome.add_done_callback(lambda _: self.dropped.put(once.pop()))
