"""A Dask worker's connection to its node. It moves serialized results, and its calls block.

Dask can always fall back on its own sockets and its own disk. So nothing here waits long for room
or for a silent node, and a failure is None instead of an error.
"""

import contextlib
import logging
import os
import queue
import threading
import time
import weakref
from collections.abc import Callable, Iterator, Sequence
from typing import TYPE_CHECKING, NamedTuple, TypeVar

import plasmid
from plasmid import Ref, _native

if TYPE_CHECKING:
    from typing_extensions import Buffer

logger = logging.getLogger("distributed.worker.plasmid")

_CONNECT_SECONDS = 30
_WATCH_SECONDS = 0.5
_PATIENCE_SECONDS = 3  # For room, or for the node to answer.
_BACKOFF_SECONDS = 10  # How long the store is left alone after patience has run out.
_PROMPT_SECONDS = 0.5  # An origin that fails later than this may be on a silent node.
_AVOID_SECONDS = 60  # For how long replicas are then read instead of that node's origins.
_SLOWEST_PUT = 100e6  # In bytes a second. A put's timeout covers its copying too.
_MOST_MAPPINGS = 16_384  # At Linux's limit of 65,530, malloc would fail in the user's tasks.

K = TypeVar("K")


class Offer(NamedTuple):
    """Where one object of a worker's snapshot of a result can be read.

    `origin` is the object that the snapshots on all workers were adopted from. Readers try it
    first, so that they form one swarm and those on one node share one copy.
    """

    origin: Ref
    own: Ref


class Piece:
    """One object of a snapshot, which this worker owns. It is freed when this is dropped."""

    def __init__(self, store: plasmid.Store, offer: Offer, free: Callable[[Ref], None]) -> None:
        self.store = store
        self.offer = offer
        self._free = free

    def __del__(self) -> None:
        self._free(self.offer.own)


Snapshot = list[Piece]  # A serialized result.
Fetched = tuple[Piece, memoryview]  # The second is a mapping of the first's bytes.


class Connection:
    """Safe across threads. A thread of its own frees objects, and reconnects after a restart."""

    def __init__(self, socket: str | os.PathLike[str] | None) -> None:
        self._socket = socket
        # A node may come back without encryption, so no call may reach it before _reconnect has.
        self._store = plasmid.connect(socket, _CONNECT_SECONDS, reconnect=False)
        self._encrypts = bool(self._store.stats(_CONNECT_SECONDS)["encrypts"])
        self._must_encrypt = False
        self._backoff_until = 0.0
        self._avoided_until: dict[str, float] = {}  # By node.
        self._mappings: weakref.WeakSet[object] = weakref.WeakSet()
        # The garbage collector may add to this anywhere, which only a SimpleQueue allows.
        self._unfreed: queue.SimpleQueue[Ref] = queue.SimpleQueue()
        self._closed = threading.Event()
        threading.Thread(target=self._tend, name="plasmid", daemon=True).start()

    def close(self) -> None:
        """Ends this worker's objects. Results that are mapped stay valid."""
        self._closed.set()
        self._store.close()

    def require_encryption(self) -> None:
        """Leaves the node unused from now on, for as long as it does not encrypt."""
        self._must_encrypt = True
        self._warn_if_unfit()

    def _warn_if_unfit(self) -> None:
        if self._must_encrypt and not self._encrypts:
            logger.warning(
                "Dask uses TLS, and node %s does not encrypt: going on as a plain worker. "
                "Start the nodes with --encrypt",
                self._store.node,
            )

    def is_usable(self) -> bool:
        if self._must_encrypt and not self._encrypts:
            return False
        return time.monotonic() >= self._backoff_until and self.spare_mappings() > 0

    def spare_mappings(self) -> int:
        """Each object that is fetched or spilled takes one."""
        return max(0, _MOST_MAPPINGS - len(self._mappings))

    def has_room(self, size: int, share: float = 15 / 16) -> bool:
        """Whether what cannot be evicted would still be within `share` of the store.

        The default leaves room for checksums, for small holes and for other workers' puts.
        """
        if not self.is_usable():
            return False
        with self._attempt():
            stats = self._store.stats(_PATIENCE_SECONDS)
            taken = stats["store_used_bytes"] - stats["store_evictable_bytes"]
            return taken + size <= share * stats["store_capacity_bytes"]
        return False

    def owns(self, piece: Piece) -> bool:
        """False for those that ended with an earlier life of the node."""
        return piece.store is self._store

    def put(self, parts: Sequence["Buffer"]) -> Piece | None:
        store = self._store
        size = sum(memoryview(part).nbytes for part in parts)
        with self._attempt():
            ref = store.put_joined(parts, timeout=_PATIENCE_SECONDS + size / _SLOWEST_PUT)
            return Piece(store, Offer(ref, ref), self._unfreed.put)
        return None

    def put_all(self, objects: Sequence[Sequence["Buffer"]]) -> Snapshot | None:
        pieces = []
        for parts in objects:
            if not (piece := self.put(parts)):
                return None
            pieces.append(piece)
        return pieces

    def put_and_map(self, parts: Sequence["Buffer"]) -> memoryview | None:
        """Copies bytes into the store, where only the mapping that is returned keeps them."""
        if piece := self.put(parts):
            with self._attempt():
                return self._map(self._store.get(piece.offer.own, _PATIENCE_SECONDS))
        return None

    def fetch(self, offers: dict[K, Offer]) -> dict[K, Fetched]:
        """Takes copies of another worker's snapshots. Those that cannot be had are left out."""
        fetched: dict = {}
        with self._attempt():
            here = {key: self._first_here(offer) for key, offer in offers.items()}
            missing = sum(offers[key].own.size for key, ref in here.items() if not ref)
            if missing and not self.has_room(missing):
                return {}
            first = {key: ref or self._best_source(offers[key]) for key, ref in here.items()}
            began = time.monotonic()
            fetched |= self._take({key: Offer(offers[key].origin, first[key]) for key in offers})
            # The owners of these have dropped them, have died or are silent.
            failed = {key: ref for key, ref in first.items() if key not in fetched}
            now = time.monotonic()
            for ref in failed.values() if now - began >= _PROMPT_SECONDS else ():
                self._avoided_until[ref._owner_node] = now + _AVOID_SECONDS
            was_slow = now - began >= _PATIENCE_SECONDS
            silent = {ref._owner_node for ref in failed.values() if was_slow}
            replicas = {key: offers[key].own for key in failed if offers[key].own != failed[key]}
            fetched |= self._take(
                {
                    key: Offer(own, own)
                    for key, own in replicas.items()
                    if own._owner_node not in silent
                }
            )
            if len(fetched) < len(offers) and time.monotonic() - began >= _PATIENCE_SECONDS:
                self._back_off()  # Or each later batch would wait for the same node.
        return fetched

    def _best_source(self, offer: Offer) -> Ref:
        is_avoided = time.monotonic() < self._avoided_until.get(offer.origin._owner_node, 0)
        return offer.own if is_avoided else offer.origin

    def _take(self, offers: dict[K, Offer]) -> Iterator[tuple[K, Fetched]]:
        """Reads each offer's `own`, all in one get, so that a silent node costs one timeout."""
        views = self._get_each([offer.own for offer in offers.values()]) if offers else []
        for (key, (origin, own)), view in zip(offers.items(), views, strict=True):
            if view is not None and self.spare_mappings():  # Other fetches may have taken them.
                yield key, (self._adopt(own, origin), self._map(view))

    def _first_here(self, offer: Offer) -> Ref | None:
        refs = dict.fromkeys(offer)
        return next((ref for ref in refs if self._store.contains(ref, _PATIENCE_SECONDS)), None)

    def _get_each(self, refs: Sequence[Ref]) -> Sequence[memoryview | None]:
        """Waits for as long as a transfer takes, but not for room."""
        store = self._store
        pending = store._start_get(refs)
        while True:
            try:
                return pending.wait(_PATIENCE_SECONDS)
            except plasmid.Timeout:
                is_crowded = store.stats(_PATIENCE_SECONDS)["waiting_for_room"]
                if is_crowded and not all(map(store.arrived_bytes, refs)):
                    raise
            except plasmid.Error as error:
                if error.results is None:
                    raise
                logger.debug("Not all snapshots could be fetched: %r", error)
                return [got if isinstance(got, memoryview) else None for got in error.results]

    def _adopt(self, ref: Ref, origin: Ref) -> Piece:
        store = self._store
        own = store.adopt(ref, _PATIENCE_SECONDS)
        return Piece(store, Offer(origin, own), self._unfreed.put)

    def _map(self, view: memoryview) -> memoryview:
        """Copy-on-write, since tasks may write to their inputs. It outlives even the node."""
        mapping = _native.copy_on_write(view)
        self._mappings.add(mapping.obj)
        return mapping

    @contextlib.contextmanager
    def _attempt(self) -> Iterator[None]:
        """Swallows the store's errors, and backs off after those that take time to meet."""
        try:
            yield
        except plasmid.Error as error:
            logger.debug("Leaving this to Dask: %r", error)
            if isinstance(error, plasmid.Timeout | plasmid.NodeUnreachable):
                self._back_off()

    def _back_off(self) -> None:
        self._backoff_until = time.monotonic() + _BACKOFF_SECONDS

    def _tend(self) -> None:
        refs: list[Ref] = []
        while not self._closed.is_set():
            refs += self._take_unfreed()
            with self._attempt():
                if refs:
                    self._store.free(refs, _PATIENCE_SECONDS)
                    refs.clear()
                else:
                    self._store.stats(_PATIENCE_SECONDS)
                continue
            if self._store._has_ended():
                refs.clear()
                self._reconnect()
        self._store.close()

    def _take_unfreed(self) -> list[Ref]:
        taken = []
        with contextlib.suppress(queue.Empty):
            taken.append(self._unfreed.get(timeout=_WATCH_SECONDS))
            while True:
                taken.append(self._unfreed.get_nowait())
        return taken

    def _reconnect(self) -> None:
        if not self._closed.is_set():
            logger.warning("Node %s has ended: going on as a plain worker", self._store.node)
        self._store.close()
        self._encrypts = False  # It may come back with other options.
        while not self._closed.wait(_WATCH_SECONDS):
            self._store.close()
            with contextlib.suppress(plasmid.Error):
                self._store = plasmid.connect(self._socket, _PATIENCE_SECONDS, reconnect=False)
                self._encrypts = bool(self._store.stats(_PATIENCE_SECONDS)["encrypts"])
                self._backoff_until = 0
                logger.warning("Node %s is back", self._store.node)
                self._warn_if_unfit()
                return
