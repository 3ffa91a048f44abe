"""Moves Dask's results into the store and out of it. Everything here blocks."""

import contextlib
import logging
import time
import weakref
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

import cloudpickle

import plasmid
from plasmid import Ref, values

logger = logging.getLogger("distributed.worker.plasmid")

UNLOADED: Any = object()

_RETRY_SECONDS = 0.05

T = TypeVar("T")


class Stored:
    """A result that this worker owns in the store. Its object is freed when this is dropped.

    `origin` is the ref that its copies on all workers were adopted from. If they all ask for that
    one, they form one swarm, and those on one node share one copy.
    """

    def __init__(self, connection: "Connection", ref: Ref, origin: Ref) -> None:
        self.connection = connection
        self.ref = ref
        self.origin = origin
        self.value = UNLOADED
        self.used = True  # Since the last sweep.
        self.free = weakref.finalize(self, connection.free_soon, ref)
        self.free.atexit = False


class _Pickler(cloudpickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        reduced = values.reduce_array(value)
        return super().reducer_override(value) if reduced is NotImplemented else reduced


class Connection:
    """One connection to the node. Whatever the store cannot do is left for Dask to do.

    Values are loaded copy-on-write, since code that runs on Dask expects writable arrays. A silent
    node is waited for, for `patience` seconds, since scattered data cannot be computed again.
    """

    def __init__(
        self, store: plasmid.Store, free_soon: Callable[[Ref], None], patience: float
    ) -> None:
        self.store = store
        self.free_soon = free_soon
        self._patience = patience
        self._is_silent = False

    def check_node(self) -> None:
        """Raises if the node has ended, or has been silent for too long."""
        self._patiently(self.store.stats)

    def free(self, refs: Sequence[Ref]) -> None:
        with contextlib.suppress(plasmid.Error):  # They end with the connection.
            self._patiently(lambda: self.store.free(refs))

    def save(self, value: object) -> Stored | None:
        """None if the value does not survive pickling, or the store cannot take it."""
        try:
            parts = values.to_parts(value, _Pickler)
            if not self._has_room(sum(memoryview(part).nbytes for part in parts)):
                return None
            ref = self.store.put_joined(parts)
            stored = Stored(self, ref, ref)
            # Only arrays gain from being loaded again at once: their private memory goes.
            has_arrays = any(isinstance(part, memoryview) for part in parts)
            stored.value = self.store.get_value(ref, writable=True) if has_arrays else value
        except Exception as error:
            logger.debug("A result stays out of the store: %r", error)
            return None
        return stored

    def fetch(self, offers: Sequence[tuple[Ref, Ref]]) -> list[Stored | None]:
        """Takes copies of another worker's results, each offered as (origin, its own ref)."""
        with contextlib.suppress(plasmid.Error):
            here = [self._first_here(offer) for offer in offers]
            missing = sum(offer[0].size for offer, ref in zip(offers, here, strict=True) if not ref)
            if self._has_room(missing):
                first = [ref or origin for (origin, _), ref in zip(offers, here, strict=True)]
                return list(map(self._adopt, offers, first, self._get_each(first)))
        return [None] * len(offers)

    def load(self, refs: Sequence[Ref]) -> list[Any]:
        """The values, with UNLOADED for those that are lost."""
        try:
            if self.fit_together(refs):
                return self.store.get_values(refs, writable=True)
        except plasmid.Error as error:
            logger.debug("Loading results one by one: %r", error)
        return list(map(self._load_privately, refs))

    def _load_privately(self, ref: Ref) -> Any:
        try:
            with self._patiently(lambda: self.store.get(ref)) as view:
                return values.loads(bytearray(view))
        except plasmid.StoreFull:
            raise  # It is safe on disk.
        except plasmid.Error as error:
            logger.warning("A result is lost to this worker: %s", error)
            return UNLOADED

    def _patiently(self, call: Callable[[], T]) -> T:
        deadline = time.monotonic() + self._patience
        while True:
            try:
                result = call()
            except (plasmid.NodeUnreachable, plasmid.OwnerDied):
                self._is_silent = True
                if time.monotonic() > deadline:
                    raise
                with contextlib.suppress(plasmid.Timeout):
                    self.store.stats(timeout=0)  # Raises if the connection has ended.
                time.sleep(_RETRY_SECONDS)
            else:
                self._is_silent = False
                return result

    def _first_here(self, refs: Sequence[Ref]) -> Ref | None:
        return next(filter(self.store.contains, dict.fromkeys(refs)), None)

    def _get_each(self, refs: Sequence[Ref]) -> list[memoryview | plasmid.Error]:
        try:
            return list(self.store.get_many(refs))
        except plasmid.Error as error:
            return error.results or [error] * len(refs)

    def _adopt(self, offer: tuple[Ref, Ref], tried: Ref, got: object) -> Stored | None:
        origin, own = offer
        if isinstance(got, plasmid.Error):
            if tried == own:
                return None
            origin = tried = own  # Its first holder has dropped it, or has died.
        try:
            stored = Stored(self, self.store.adopt(tried), origin)
        except plasmid.Error as error:
            logger.debug("A result cannot come through the store: %r", error)
            return None
        stored.value = self.store.get_value(stored.ref, writable=True)
        return stored

    # Asking is quick, whereas a call that does not fit would wait for --full-timeout.
    def _has_room(self, size: int) -> bool:
        if self._is_silent:
            return False
        stats = self.store.stats()
        return size <= _free_bytes(stats) + stats["spill_limit_bytes"] - stats["spilled_bytes"]

    def fit_together(self, refs: Sequence[Ref]) -> bool:
        """Whether all of them can be viewed at once."""
        stats = self.store.stats()
        size = sum(ref.size for ref in refs)
        return not stats["spilled_bytes"] or size <= stats["store_capacity_bytes"] * 3 // 4


def _free_bytes(stats: dict[str, int]) -> int:
    capacity = stats["store_capacity_bytes"]
    spare = capacity // 16  # For checksums, and for holes that are too small.
    return capacity - spare - stats["store_used_bytes"] + stats["store_evictable_bytes"]
