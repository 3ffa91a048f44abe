"""The worker. It serializes a result only when plain Dask would, and with Dask's own serializers.

Results stay in Dask's `data`, as the objects that their tasks returned. When another worker asks
for a large one, its holder puts a snapshot in the store and answers with refs. The reader
deserializes a mapping of that, and hands Dask an ordinary value. So the store never has the only
copy of anything, and whatever it fails to deliver is then asked for in Dask's own way.
"""

import asyncio
import contextlib
import functools
import math
import os
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar

import dask.config
import distributed
import psutil
from dask.typing import Key
from dask.utils import parse_bytes
from distributed import worker_state_machine as events
from distributed.comm.utils import from_frames, to_frames
from distributed.metrics import monotonic, time
from distributed.protocol import to_serialize
from distributed.spill import SpillBuffer
from distributed.utils import ensure_memoryview
from distributed.worker import WORKER_ANY_RUNNING

from plasmid import Ref, _native
from plasmid.dask.connection import Connection, Fetched, Offer, Snapshot, logger
from plasmid.dask.frames import from_mappings, to_objects
from plasmid.dask.sizes import size_of_attributes
from plasmid.dask.spilling import spill_to_store

if TYPE_CHECKING:
    from typing_extensions import Buffer

DEFAULT_THRESHOLD = "512KiB"

_MOST_THREADS = 1024  # They start on demand, and Dask limits the transfers under way.
_CONTEXT = {"compression": None, "pickle-protocol": 5}  # Compressed arrays could not be mapped.

T = TypeVar("T")
_Checksums = list[list[int]]


class _Replica(NamedTuple):
    value: object
    snapshot: Snapshot
    checksums: _Checksums


@dataclass
class _Kept:
    snapshot: Snapshot
    checksums: _Checksums
    compared_at: float = -math.inf  # When its result was last seen to have these bytes.


def _checksums_of(objects: Iterable[Iterable["Buffer"]]) -> _Checksums:
    return list(map(_native.checksums, objects))


def _values_of(fetched: dict[Key, _Replica], keys: set[Key]) -> dict[Key, object]:
    return {key: replica.value for key, replica in fetched.items() if key in keys}


class _Snapshots(distributed.WorkerPlugin):
    """The snapshots of a worker's results. Each lasts until Dask drops its result or spills it."""

    def __init__(self) -> None:
        self.by_key: dict[Key, _Kept] = {}
        self._watched: dict[object, set[Key]] = {}

    def transition(self, key: Key, start: str, finish: str, **kwargs: Any) -> None:
        self.by_key.pop(key, None)
        if finish == "released":
            self.drop(key)

    def drop(self, key: Key) -> None:
        self.by_key.pop(key, None)
        for keys in self._watched.values():
            keys.discard(key)

    @contextlib.contextmanager
    def watch(self, keys: Collection[Key]) -> Iterator[set[Key]]:
        """The keys that have not been dropped since. One that has may now name another value."""
        self._watched[token := object()] = unchanged = set(keys)
        try:
            yield unchanged
        finally:
            del self._watched[token]


class Worker(distributed.Worker):
    """A Dask worker that sends large results through the store, and spills them to it.

    `plasmid_socket` is its node's --socket; the default is that of plasmid.connect. Results smaller
    than Dask's setting `plasmid.threshold` are left to Dask. So is everything, if Dask uses TLS and
    the node does not encrypt.
    """

    def __init__(
        self, *args: Any, plasmid_socket: str | os.PathLike[str] | None = None, **kwargs: Any
    ) -> None:
        self._threshold = parse_bytes(dask.config.get("plasmid.threshold", DEFAULT_THRESHOLD))
        self._connection = Connection(plasmid_socket)
        self._store_threads = ThreadPoolExecutor(_MOST_THREADS, "plasmid")
        self._serializing = asyncio.Lock()
        try:
            super().__init__(*args, **kwargs)
        except BaseException:
            self._connection.close()
            raise
        self.plugins["plasmid-snapshots"] = self._snapshots = snapshots = _Snapshots()
        self.handlers["plasmid_offer"] = self._offer
        if isinstance(self.data, SpillBuffer):
            self.data.fast_to_slow_callbacks.append(lambda key, _: snapshots.drop(key))
            spill_to_store(self.data, self._connection, self._threshold)

    async def listen(self, *args: Any, **kwargs: Any) -> None:
        """Only here is the protocol settled, and no result has come yet."""
        await super().listen(*args, **kwargs)
        addresses = (self.scheduler.address, self.listeners[-1].listen_address)
        uses_tls = any(address.startswith(("tls://", "wss://")) for address in addresses)
        if uses_tls or self.security.require_encryption:
            self._connection.require_encryption()

    async def close(self, *args: Any, **kwargs: Any) -> Any:
        try:
            return await super().close(*args, **kwargs)
        finally:
            self._connection.close()
            self._store_threads.shutdown(wait=False)

    # Readers go by the size that the scheduler tells them, so it must show which results are large.

    async def execute(self, key: Key, *, stimulus_id: str) -> events.StateMachineEvent:
        event = await super().execute(key, stimulus_id=stimulus_id)
        if isinstance(event, events.ExecuteSuccessEvent) and key not in self.state.actors:
            event.nbytes = self._size(event.value, event.nbytes)
        return event

    def update_data(
        self, data: dict[Key, object], stimulus_id: str | None = None
    ) -> dict[str, Any]:
        reply = super().update_data(data, stimulus_id)
        sizes = {key: self._size(data[key], size) for key, size in reply["nbytes"].items()}
        return reply | {"nbytes": sizes}

    def _size(self, value: object, estimate: int) -> int:
        """Dask takes an instance of a class that it does not know for a few bytes."""
        size = estimate if estimate >= self._threshold else size_of_attributes(value)
        return size if size >= self._threshold else estimate

    # Results that other workers ask for.

    async def _offer(self, keys: Collection[Key]) -> dict[Key, list[list[bytes]]]:
        asked_at = monotonic()
        for key in keys:
            await self._snapshot(key, asked_at)
        # Looked up only now, since a key may have got another value while later ones were made.
        snapshots = {key: self._live_snapshot(key) for key in keys if self._connection.is_usable()}
        return {
            key: [list(map(bytes, piece.offer)) for piece in kept.snapshot]
            for key, kept in snapshots.items()
            if kept and kept.compared_at >= asked_at
        }

    async def _snapshot(self, key: Key, asked_at: float) -> None:
        """Tasks may change a result in place, so its snapshot is compared with it for each reader.

        Those who ask together share one comparison.
        """
        if not self._connection.is_usable():
            return
        # One at a time: serializing may copy a result, and may first read it back from disk.
        async with self._serializing:
            if (old := self._live_snapshot(key)) and old.compared_at >= asked_at:
                return
            with self._snapshots.watch([key]) as unchanged:
                try:
                    made = await self._make_snapshot(key, old)
                except Exception as error:  # Dask's own transfer then meets it, and reports it.
                    logger.debug("%r cannot go through the store: %r", key, error)
                    made = None
            if made and unchanged:
                self._snapshots.by_key[key] = made
            elif unchanged:
                self._snapshots.by_key.pop(key, None)

    def _live_snapshot(self, key: Key) -> _Kept | None:
        kept = self._snapshots.by_key.get(key)
        return kept if kept and all(map(self._connection.owns, kept.snapshot)) else None

    async def _make_snapshot(self, key: Key, old: _Kept | None) -> _Kept | None:
        if key not in self.data:
            return None
        began, value = monotonic(), self.data[key]
        size = self._size(value, self.state.tasks[key].get_nbytes())
        has_room = functools.partial(self._in_thread, self._connection.has_room, size)
        if not old and (size < self._threshold or not await has_room()):
            return None
        # Not in shards, which Dask could join without a copy only if they had one exporter.
        frames = await to_frames(
            [to_serialize(value)], on_error="raise", context=_CONTEXT, frame_split_size=sys.maxsize
        )
        objects = to_objects(map(ensure_memoryview, frames), self._threshold)
        checksums = await self._in_thread(_checksums_of, objects)
        if old and old.checksums == checksums:
            return _Kept(old.snapshot, checksums, began)
        if old and not await has_room():
            return None
        snapshot = await self._in_thread(self._connection.put_all, objects)
        if snapshot and checksums == await self._in_thread(_checksums_of, objects):
            return _Kept(snapshot, checksums, began)
        return None  # If a task is changing it, the snapshot's bytes are unknown.

    # Results that come from other workers.

    async def gather_dep(
        self, worker: str, to_gather: Collection[Key], total_nbytes: int, *, stimulus_id: str
    ) -> events.StateMachineEvent:
        large = [key for key in to_gather if self.state.tasks[key].get_nbytes() >= self._threshold]
        if not large or self.status not in WORKER_ANY_RUNNING:
            return await super().gather_dep(
                worker, to_gather, total_nbytes, stimulus_id=stimulus_id
            )
        with self._snapshots.watch(large) as unchanged:
            start = time()
            try:
                fetched = await self._fetch(worker, large)
            except OSError:
                return events.GatherDepNetworkFailureEvent(
                    worker=worker, total_nbytes=total_nbytes, stimulus_id=stimulus_id
                )
            if data := _values_of(fetched, unchanged):
                cause = self._get_cause(data)
                self._update_metrics_received_data(start, time(), data, cause, worker)
            event: events.StateMachineEvent = events.GatherDepSuccessEvent(
                worker=worker, total_nbytes=total_nbytes, data={}, stimulus_id=stimulus_id
            )
            if rest := [key for key in to_gather if key not in data]:
                event = await super().gather_dep(
                    worker, rest, total_nbytes, stimulus_id=stimulus_id
                )
        if isinstance(event, events.GatherDepSuccessEvent) and (task := asyncio.current_task()):
            event.data |= _values_of(fetched, unchanged)
            # Dask takes in the event from an earlier callback of the same task.
            task.add_done_callback(lambda _: self._keep_snapshots(fetched))
        return event

    async def gather(self, who_has: dict[Key, list[str]]) -> dict[Key, object]:
        """What `replicate`, `rebalance` and a scatter's `broadcast` ask of a worker."""
        wanted = defaultdict(list)
        for key, workers in who_has.items():
            if workers and key not in self.data:
                wanted[workers[0]].append(key)

        async def take(worker: str) -> None:
            with contextlib.suppress(OSError), self._snapshots.watch(wanted[worker]) as unchanged:
                fetched = await self._fetch(worker, wanted[worker])
                self.update_data(_values_of(fetched, unchanged))
                self._keep_snapshots(fetched)

        await asyncio.gather(*map(take, wanted))
        return await super().gather(who_has)

    def _keep_snapshots(self, fetched: dict[Key, _Replica]) -> None:
        """Of those values that Dask has taken, and has not spilled at once."""
        held = self.data.fast if isinstance(self.data, SpillBuffer) else self.data
        for key, replica in fetched.items():
            if key in held and held[key] is replica.value:
                self._snapshots.by_key[key] = _Kept(replica.snapshot, replica.checksums)

    async def _fetch(self, worker: str, keys: list[Key]) -> dict[Key, _Replica]:
        """Those that can be had through the store. Raises OSError if the worker is unreachable."""
        # Dask serializes nothing within a process, and snapshots use only its default serializers.
        is_special = worker.startswith("inproc:") or self.rpc.serializers or self.rpc.deserializers
        if is_special or not self._connection.is_usable():
            return {}
        replicas = {}
        try:
            offers = await self._ask_for_offers(worker, keys[: self._connection.spare_mappings()])
            fetched = await self._in_thread(self._connection.fetch, offers) if offers else {}
            for key, count in Counter(key for key, _ in offers).items():
                if all((key, index) in fetched for index in range(count)):
                    pieces = [fetched[key, index] for index in range(count)]
                    replicas[key] = await self._load(pieces)
        except OSError:
            raise
        except Exception as error:  # Dask's own transfer then meets it, and reports it.
            logger.debug("Not all results came from %s through the store: %r", worker, error)
        return replicas

    async def _load(self, pieces: list[Fetched]) -> _Replica:
        mappings = [mapping for _, mapping in pieces]
        frames = await self._in_thread(from_mappings, mappings, self._threshold)
        checksums = await self._in_thread(_checksums_of, to_objects(frames, self._threshold))
        [value] = await from_frames(frames)
        for mapping in mappings:
            _native.drop_unwritten(mapping)  # Or what was copied out would count twice.
        return _Replica(value, [piece for piece, _ in pieces], checksums)

    async def _ask_for_offers(self, worker: str, keys: list[Key]) -> dict[tuple[Key, int], Offer]:
        """An offer for each object of each snapshot."""
        answer = await self.rpc(worker).plasmid_offer(keys=keys) or {}  # A plain worker says None.
        return {
            (key, index): Offer(*map(Ref, refs))
            for key, pieces in answer.items()
            for index, refs in enumerate(pieces)
        }

    async def _in_thread(self, call: Callable[..., T], *arguments: object) -> T:
        loop = asyncio.get_running_loop()
        return await loop.run_in_executor(self._store_threads, call, *arguments)


class Nanny(distributed.Nanny):
    """Runs a Worker in a process of its own: `LocalCluster(worker_class=plasmid.dask.Nanny)`.

    Unlike Dask's own nanny, it does not kill a worker for pages that are shared: the node has paid
    for the store's, and killing the worker would not free them.
    """

    def __init__(self, *args: Any, worker_class: type = Worker, **kwargs: Any) -> None:
        kwargs["worker_class"] = worker_class
        super().__init__(*args, **kwargs)
        if monitor := self.periodic_callbacks.get("memory_monitor"):
            monitor.callback = self._check_private_memory

    def _check_private_memory(self) -> None:
        manager = self.memory_manager
        if self.pid is None or not manager.memory_limit:
            return
        with contextlib.suppress(psutil.Error):  # The worker has just ended.
            memory = psutil.Process(self.pid).memory_info()
            if (
                memory.rss - memory.shared
                > manager.memory_terminate_fraction * manager.memory_limit
            ):
                manager.memory_monitor(self)
