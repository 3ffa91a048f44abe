"""The worker: where results enter and leave Dask's state machine, they pass through a Connection.

Each worker owns every stored result that Dask thinks it has, so Dask's bookkeeping stays true: a
replica outlives its source, and what dies with a worker is what Dask expects to.
"""

import asyncio
import contextlib
import math
import os
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import dask.config
import distributed
from dask.typing import Key
from dask.utils import parse_bytes, parse_timedelta
from distributed import worker_state_machine as events
from distributed.metrics import time
from distributed.sizeof import safe_sizeof
from distributed.worker import WORKER_ANY_RUNNING

import plasmid
from plasmid import Ref
from plasmid.dask.connection import UNLOADED, Connection, Stored, logger
from plasmid.dask.results import Results

DEFAULT_THRESHOLD = "512KiB"

_SWEEP_SECONDS = 0.5
_CONNECT_SECONDS = 30
_MOST_THREADS = 1024  # They start on demand, and Dask limits tasks and transfers.

T = TypeVar("T")


class Worker(distributed.Worker):
    """A Dask worker whose large results are held in the store, and moved by it.

    `plasmid_socket` is its node's --socket; the default is that of plasmid.connect. Results smaller
    than Dask's setting `plasmid.threshold` are left to Dask.
    """

    def __init__(
        self, *args: Any, plasmid_socket: str | os.PathLike[str] | None = None, **kwargs: Any
    ) -> None:
        self._socket = plasmid_socket
        self._threshold = parse_bytes(dask.config.get("plasmid.threshold", DEFAULT_THRESHOLD))
        self._connection = self._connect()
        self._store_threads = ThreadPoolExecutor(_MOST_THREADS, "plasmid")
        self._unfreed: list[Ref] = []
        self._tending: asyncio.Task[None] | None = None
        super().__init__(*args, **kwargs)
        self._results = Results(self.data, self._load_now)
        self.memory_manager.data = self.state.data = self._results
        self.handlers["plasmid_offer"] = self._offer
        self.handlers["update_data"] = self._receive_scattered
        self.monitor.get_process_memory = self._private_memory  # type: ignore[method-assign]

    async def start_unsafe(self) -> Any:
        self._tending = asyncio.create_task(self._tend())
        return await super().start_unsafe()

    async def close(self, *args: Any, **kwargs: Any) -> str | None:
        try:
            return await super().close(*args, **kwargs)
        finally:
            if self._tending:
                self._tending.cancel()
            for key in list(self._results.stored):
                del self._results[key]
            self._connection.store.close()
            self._store_threads.shutdown(wait=False)

    # Results that are made here.

    async def execute(self, key: Key, *, stimulus_id: str) -> events.StateMachineEvent:
        task = self.state.tasks[key]
        try:
            if self._results.stored:
                await self._load([needed.key for needed in task.dependencies])
        except Exception as error:
            return events.ExecuteFailureEvent.from_exception(
                error, key=key, run_id=task.run_id, stimulus_id=stimulus_id
            )
        if any(needed.state != "memory" for needed in task.dependencies):
            return events.RescheduleEvent(key=key, stimulus_id=stimulus_id)
        event = await super().execute(key, stimulus_id=stimulus_id)
        if isinstance(event, events.ExecuteSuccessEvent) and key not in self.state.actors:
            event.nbytes = _size_with_attributes(event.value, event.nbytes)
            if event.nbytes >= self._threshold:
                stored = await self._in_thread(self._connection.save, event.value)
                event.value = self._results.expect(key, stored) if stored else event.value
        return event

    async def _receive_scattered(
        self, data: dict[Key, object], stimulus_id: str | None = None
    ) -> dict[str, Any]:
        sizes = {key: _size_with_attributes(v, safe_sizeof(v)) for key, v in data.items()}
        if large := [k for k in data if sizes[k] >= self._threshold and k not in self._results]:
            saved = await self._in_thread(
                lambda: [self._connection.save(data[key]) for key in large]
            )
            data |= self._expect(zip(large, saved, strict=True))
        return self.update_data(data, stimulus_id) | {"nbytes": sizes}

    def _expect(self, arrived: Iterable[tuple[Key, Stored | None]]) -> dict[Key, object]:
        return {key: self._results.expect(key, stored) for key, stored in arrived if stored}

    # Results that come from other workers.

    async def gather_dep(
        self, worker: str, to_gather: Collection[Key], total_nbytes: int, *, stimulus_id: str
    ) -> events.StateMachineEvent:
        large = [key for key in to_gather if self.state.tasks[key].get_nbytes() >= self._threshold]
        if not large or self.status not in WORKER_ANY_RUNNING:
            return await super().gather_dep(
                worker, to_gather, total_nbytes, stimulus_id=stimulus_id
            )
        start = time()
        try:
            fetched = await self._fetch(worker, large)
        except OSError:
            return events.GatherDepNetworkFailureEvent(
                worker=worker, total_nbytes=total_nbytes, stimulus_id=stimulus_id
            )
        if fetched:
            data = {key: stored.value for key, stored in fetched.items()}
            self._update_metrics_received_data(start, time(), data, self._get_cause(data), worker)
        event: events.StateMachineEvent = events.GatherDepSuccessEvent(
            worker=worker, total_nbytes=total_nbytes, data={}, stimulus_id=stimulus_id
        )
        if rest := [key for key in to_gather if key not in fetched]:
            event = await super().gather_dep(worker, rest, total_nbytes, stimulus_id=stimulus_id)
        if isinstance(event, events.GatherDepSuccessEvent):
            event.data |= self._expect(fetched.items())
        return event

    async def gather(self, who_has: dict[Key, list[str]]) -> dict[Key, object]:
        """What `replicate`, `rebalance` and a scatter's `broadcast` ask of a worker."""
        wanted = defaultdict(list)
        for key, workers in who_has.items():
            if workers and key not in self.data:
                wanted[workers[0]].append(key)

        async def take(worker: str) -> None:
            with contextlib.suppress(OSError):
                fetched = await self._fetch(worker, wanted[worker])
                self.update_data(self._expect(fetched.items()))

        await asyncio.gather(*map(take, wanted))
        return await super().gather(who_has)

    async def _fetch(self, worker: str, keys: list[Key]) -> dict[Key, Stored]:
        """Those that can be had through the store. Raises OSError if the worker is unreachable."""
        try:
            offers = await self.rpc(worker).plasmid_offer(keys=keys)
            refs = [(Ref(origin), Ref(own)) for origin, own in offers.values()]
            fetched = await self._in_thread(self._connection.fetch, refs)
        except OSError:
            raise
        except Exception as error:  # Dask's own transfer then meets it, and reports it.
            logger.debug("No results from %s through the store: %r", worker, error)
            return {}
        return {key: stored for key, stored in zip(offers, fetched, strict=True) if stored}

    # Results that leave.

    def _offer(self, keys: Collection[Key]) -> dict[Key, tuple[bytes, bytes]]:
        found = {key: self._results.stored.get(key) for key in keys}
        return {key: (bytes(one.origin), bytes(one.ref)) for key, one in found.items() if one}

    async def get_data(self, comm: Any, keys: Collection[Any], *args: Any, **kwargs: Any) -> Any:
        """Serves clients, and workers that the store cannot serve."""
        await self._load(keys)
        return await super().get_data(comm, keys, *args, **kwargs)

    async def _load(self, keys: Collection[Key]) -> None:
        """Has those that are stored ready until the next `await`, and forgets the lost ones."""
        stored = self._results.stored
        await self._make_room_for([stored[key] for key in keys if key in stored])
        wanted = {key: (one, one.value) for key in keys if (one := stored.get(key))}
        idle = {
            key: one
            for key, (one, value) in wanted.items()
            if value is UNLOADED and one.connection is self._connection
        }
        if idle:
            loaded = await self._in_thread(
                self._connection.load, [one.ref for one in idle.values()]
            )
            wanted |= zip(idle, zip(idle.values(), loaded, strict=True), strict=True)
        lost = []
        for key, (one, value) in wanted.items():
            if stored.get(key) is not one:
                continue  # Dask dropped it meanwhile.
            if value is UNLOADED:
                lost.append(key)
            else:
                self._results.keep_loaded(one, value)
        self._forget(lost)

    async def _make_room_for(self, wanted: list[Stored]) -> None:
        """If they cannot all be in the store at once, the loaded ones must not pin its room."""
        ours = [one for one in wanted if one.connection is self._connection]
        if all(one.value is not UNLOADED for one in ours):
            return
        with contextlib.suppress(plasmid.Error):  # Loading meets it too, and deals with it.
            if not await self._in_thread(self._connection.fit_together, [one.ref for one in ours]):
                for one in ours:
                    self._results.unload(one)

    def _load_now(self, ref: Ref) -> Any:
        return self._connection.store.get_value(ref, writable=True)

    def _free_soon(self, ref: Ref) -> None:
        """From any thread, since the garbage collector calls it."""
        self._unfreed.append(ref)
        with contextlib.suppress(RuntimeError):  # The worker has closed, and its objects ended.
            self.loop.add_callback(self._free)

    async def _free(self) -> None:
        if refs := [self._unfreed.pop() for _ in range(len(self._unfreed))]:
            with contextlib.suppress(RuntimeError):
                await self._in_thread(self._connection.free, refs)

    # The node.

    def _connect(self) -> Connection:
        # A silent node gets as long as the scheduler gives a silent worker.
        patience = parse_timedelta(dask.config.get("distributed.scheduler.worker-ttl")) or math.inf
        return Connection(
            plasmid.connect(self._socket, _CONNECT_SECONDS), self._free_soon, patience
        )

    async def _tend(self) -> None:
        watching = asyncio.create_task(self._watch_node())
        try:
            while True:
                await asyncio.sleep(_SWEEP_SECONDS)
                self._results.sweep()
        finally:
            watching.cancel()

    async def _watch_node(self) -> None:
        """Without its node this is a plain Dask worker, until the node is back."""
        while True:
            try:
                await asyncio.sleep(_SWEEP_SECONDS)
                await self._in_thread(self._connection.check_node)
            except plasmid.Error as error:
                logger.warning("Going on without the store, and the results in it: %s", error)
                self._connection.store.close()
                self._forget(list(self._results.stored))
                await self._reconnect()

    async def _reconnect(self) -> None:
        while True:
            with contextlib.suppress(plasmid.Error):
                self._connection = await self._in_thread(self._connect)
                logger.warning("The store is back: %s", self._connection.store.node)
                return
            await asyncio.sleep(_SWEEP_SECONDS)

    def _forget(self, keys: list[Key]) -> None:
        """Tells the scheduler that these are gone, and hands back the tasks that need them."""
        if not keys:
            return
        stimulus_id = f"plasmid-lost-{time()}"
        dependents = {task for key in keys for task in self.state.tasks[key].dependents}
        queued = [t.key for t in dependents if t.state in ("waiting", "ready", "constrained")]
        self.handle_stimulus(
            events.FreeKeysEvent(keys=queued, stimulus_id=stimulus_id),
            events.FreeKeysEvent(keys=keys, stimulus_id=stimulus_id),
        )
        for key in queued:
            self.batched_send(events.RescheduleMsg(key=key, stimulus_id=stimulus_id).to_dict())

    def _private_memory(self) -> int:
        """The store's pages are the node's to account for, and pausing would not free them."""
        memory = self.monitor.proc.memory_info()
        return memory.rss - memory.shared

    async def _in_thread(self, call: Callable[..., T], *arguments: object) -> T:
        loop = asyncio.get_running_loop()
        return await loop.run_in_executor(self._store_threads, call, *arguments)


class Nanny(distributed.Nanny):
    """Runs a Worker in a process of its own: `LocalCluster(worker_class=plasmid.dask.Nanny)`."""

    def __init__(self, *args: Any, worker_class: type = Worker, **kwargs: Any) -> None:
        super().__init__(*args, worker_class=worker_class, **kwargs)


def _size_with_attributes(value: object, size: int) -> int:
    """Dask takes an instance of a class that it does not know for a few bytes."""
    attributes = getattr(value, "__dict__", None)
    return max(size, safe_sizeof(attributes)) if type(attributes) is dict and attributes else size
