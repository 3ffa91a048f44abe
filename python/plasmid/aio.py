"""The waiting calls of a Store, for asyncio.

Any number of calls wait without a thread, on one completion queue of the C++ client. Those that
copy or hash take turns on its few threads.
"""

import asyncio
import contextlib
import json
import os
import sys
from collections.abc import AsyncIterator, Callable, Coroutine, Generator, Iterable, Sized
from concurrent.futures import Future
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self, TypeVar

import plasmid
from plasmid import Draft, Job, Ref, Scope, Store, datasets, values
from plasmid._native import Dataset, Queue
from plasmid.aio_handles import AsyncPush, AsyncStream
from plasmid.errors import Error, NodeUnreachable
from plasmid.jobs import label_text, quota_bytes, to_jobs
from plasmid.shuffles import AsyncPartition, AsyncShuffles
from plasmid.values.columns import read as read_columns
from plasmid.waiting import Listener, copy_of, for_each_of, time_limit

if TYPE_CHECKING:
    from typing_extensions import Buffer

__all__ = ["AsyncPartition", "AsyncPush", "AsyncStore", "AsyncStream", "NewJob", "connect"]

T = TypeVar("T")
Pending = Coroutine[Any, Any, T]
Range = tuple[Ref, int, int | None]


async def connect(
    socket_path: str | os.PathLike[str] | None = None,
    timeout: float | None = None,
    *,
    reconnect: bool = True,
) -> "AsyncStore":
    """As plasmid.connect."""
    made: Future[Store] = Future()

    def run() -> Store:
        made.set_result(plasmid.connect(socket_path, timeout, reconnect=reconnect))
        return made.result()

    try:
        return AsyncStore(await asyncio.to_thread(run))
    except asyncio.CancelledError:
        # The thread goes on, and this error's traceback may keep its Store for a long time.
        made.add_done_callback(lambda _: made.result().close())
        raise


class AsyncStore(AsyncShuffles):
    """A Store for one event loop at a time. Each call does what the Store's of that name does.

    Any call can be cancelled. A read then gives up its pins, and a write leaves no object
    but those that have got their keys. A timeout is a cancellation that raises Timeout. `store` is
    the same connection, for blocking use.
    """

    def __init__(self, store: Store) -> None:
        self.store = store
        self._listener: Listener | None = None

    def __repr__(self) -> str:
        return repr(self.store).replace("plasmid.Store", "plasmid.aio.AsyncStore", 1)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.close()

    @property
    def node(self) -> str:
        """'HOST:PORT', the name that others use for this node."""
        return self.store.node

    def nodes(self, *, all: bool = False) -> list[str]:
        """The members that are up. With `all`, also those that are down or draining."""
        return self.store.nodes(0, all=all)

    def close(self) -> None:
        """Ends this owner and its objects, and fails the calls that wait.

        It waits only for end_job, and to free what unfinished calls made with `detached` or `job`.
        """
        self.store.close()

    async def get(
        self,
        ref: Ref,
        timeout: float | None = None,
        *,
        verify: bool = True,
        offset: int = 0,
        length: int | None = None,
    ) -> memoryview:
        """Returns a read-only view of the object or of a range, fetching that if need be."""
        try:
            if offset != 0 or length is not None:
                return (await self.get_ranges([(ref, offset, length)], timeout, verify=verify))[0]
            return (await self.get_many([ref], timeout, verify=verify))[0]
        except Error as error:
            raise copy_of(error.results[0] if error.results else error) from None

    async def get_many(
        self, refs: Iterable[Ref], timeout: float | None = None, *, verify: bool = True
    ) -> list[memoryview]:
        """Gets all the objects at once, and returns their views in order."""
        refs = list(refs)
        pending = []
        try:
            async with time_limit(timeout, self.store):
                await self._reconnect()
                pending.append(self.store._start_get(refs, verify))
                return await self._listen().until(lambda: pending[0].wait(0), None, pending)
        except NodeUnreachable as error:
            if error.results is None:
                for_each_of(refs, error)
            raise
        finally:
            pending.clear()  # Or an error's traceback would keep the request alive.

    async def get_ranges(
        self, ranges: Iterable[Range], timeout: float | None = None, *, verify: bool = True
    ) -> list[memoryview]:
        """Gets each (ref, offset, length) at once, and returns their views in order."""
        return await self._ask(timeout, Queue.get_ranges, ranges, verify)

    # values.loads says what `writable` gains, why it is off and when to turn it on.
    async def get_value(
        self,
        ref: Ref,
        timeout: float | None = None,
        *,
        writable: bool = False,
        verify: bool = True,
        columns: Iterable[str] | None = None,
    ) -> Any:
        """Returns what put_value was given. WARNING: this unpickles, as Store.get_value does."""
        if columns is None or not isinstance(ref, Ref):
            return values.loads(await self.get(ref, timeout, verify=verify), writable=writable)
        reading = read_columns(ref.size, columns, writable=writable)
        async with time_limit(timeout, self.store):
            try:
                ranges = next(reading)
                while True:
                    wanted = [(ref, *each) for each in ranges]
                    ranges = reading.send(await self.get_ranges(wanted, verify=verify))
            except StopIteration as end:
                return end.value

    async def get_values(
        self,
        refs: Iterable[Ref],
        timeout: float | None = None,
        *,
        writable: bool = False,
        verify: bool = True,
    ) -> list[Any]:
        """Like get_value, but fetches all at once."""
        views = await self.get_many(refs, timeout, verify=verify)
        return [values.loads(view, writable=writable) for view in views]

    def stream(
        self, refs: Iterable[Ref], timeout: float | None = None, *, verify: bool = True
    ) -> "AsyncStream":
        """`async for ref, view in store.stream(refs)`: as they arrive, in bounded memory."""
        start = partial(self.store.stream, list(refs), timeout=0, verify=verify)
        return AsyncStream(self, start, timeout)

    async def push(self, refs: Ref | Iterable[Ref], node: str) -> "AsyncPush":
        """Starts to copy one object or many to `node`. The AsyncPush tells when they are there."""
        return AsyncPush(await self._ask(None, Queue.push, refs, node), self._listen)

    def put(self, buffer: "Buffer", timeout: float | None = None, **options: Any) -> Pending[Ref]:
        """Copies a buffer into the store. The options are `copies`, `detached`, `job`, `key`."""
        return self._write(partial(Queue.put_joined, parts=[buffer], **options), timeout)

    def put_many(
        self, buffers: Iterable["Buffer"], timeout: float | None = None, **options: Any
    ) -> Pending[list[Ref]]:
        """Puts each buffer, and returns their refs."""
        return self._write(partial(Queue.put_many, buffers=buffers, **options), timeout, buffers)

    def put_joined(
        self, parts: Iterable["Buffer"], timeout: float | None = None, **options: Any
    ) -> Pending[Ref]:
        """The same as put(b''.join(parts)), without making that copy."""
        return self._write(partial(Queue.put_joined, parts=parts, **options), timeout)

    def put_value(
        self, value: object, timeout: float | None = None, **options: Any
    ) -> Pending[Ref]:
        """Puts anything that pickles. It must not change until this returns."""
        return self._put_value(value, self.store._innermost_scope(), timeout, options)

    def scatter(
        self,
        buffers: Iterable["Buffer"],
        nodes: Iterable[str],
        timeout: float | None = None,
        **options: Any,
    ) -> Pending[list[Ref]]:
        """Places buffers[i] on nodes[i], and returns their refs once all are saved there."""
        return self._write(
            partial(Queue.scatter, buffers=buffers, nodes=nodes, **options), timeout, buffers
        )

    @contextlib.asynccontextmanager
    async def create(
        self, size: int, timeout: float | None = None, **options: Any
    ) -> AsyncIterator[Draft]:
        """`async with store.create(size) as draft`: sealed on leaving, dropped on an exception."""
        draft = await self._write(partial(Queue.create, size=size, **options), timeout)
        try:
            yield draft
            if draft._is_open:
                scope = self.store._innermost_scope()
                await self._make(partial(Queue.seal, draft=draft), scope, None, _lasts(options))
        finally:
            draft.discard()

    @contextlib.asynccontextmanager
    async def scope(self) -> AsyncIterator[Scope]:
        """`async with store.scope():` frees what this task puts inside it, unless detached."""
        scope = self.store.scope().__enter__()
        has_failed = True
        try:
            yield scope
            has_failed = False
        finally:
            # The objects are freed even if this task is cancelled meanwhile. Only the end of the
            # connection fails that, and they end with it.
            with contextlib.suppress(Error):
                await self.free(scope._leave(has_failed))

    async def open(
        self, source: str | os.PathLike, timeout: float | None = None, *, verify: bool = True
    ) -> Dataset:
        """As plasmid.datasets.open: brings a dataset to this node, until the result is closed."""
        call = partial(datasets.open, self.store, source, verify=verify)
        return await self._run(call, None, timeout)

    @contextlib.asynccontextmanager
    async def snapshot(
        self, source: str | os.PathLike, timeout: float | None = None
    ) -> AsyncIterator[Path]:
        """`async with store.snapshot(source) as path:` is as plasmid.datasets.snapshot."""
        taken = await self._run(partial(datasets.snapshot, self.store, source), None, timeout)
        try:
            yield taken.path
        finally:
            await asyncio.to_thread(taken.__exit__, *sys.exc_info())

    def adopt(
        self, ref: Ref, timeout: float | None = None, *, job: Job | None = None
    ) -> Pending[Ref]:
        """Returns a new ref, this worker's or the job's, to the same bytes on this node."""
        return self._write(partial(Queue.adopt, ref=ref, job=job), timeout)

    def job(self, label: str, timeout: float | None = None, **options: Any) -> "NewJob":
        """`async with store.job(label) as job`, which ends it on leaving, or `await` it.

        The options are `copies`, `quota` and `detached`.
        """
        return NewJob(self, self._job(label, timeout, **options))

    async def jobs(self, timeout: float | None = None) -> list[Job]:
        """The cluster's jobs, by label."""
        return to_jobs(await self._ask(timeout, Queue.jobs))

    async def refs(self, job: Job, timeout: float | None = None) -> list[Ref]:
        """All that the job has saved. It raises as Store.refs does."""
        return await self._ask(timeout, Queue.refs, job)

    async def lookup(self, job: Job, key: str, timeout: float | None = None) -> Ref:
        """Waits until the job has this key, and returns its ref. `timeout=0` only looks."""
        return await self._ask(timeout or None, Queue.lookup, job, key, timeout == 0)

    async def keys(
        self, job: Job, prefix: str = "", timeout: float | None = None
    ) -> dict[str, Ref]:
        """The job's keys that begin with `prefix`, sorted."""
        return await self._ask(timeout, Queue.keys, job, prefix)

    async def save(
        self,
        job: Job,
        url: str | os.PathLike,
        timeout: float | None = None,
        *,
        part: tuple[int, int] = (0, 1),
    ) -> bool:
        """Writes the job's objects, keys and shuffles to a directory, or under s3://."""
        return await self._run(partial(self.store.save, job, url, part=part), None, timeout)

    async def load(
        self,
        url: str | os.PathLike,
        timeout: float | None = None,
        *,
        part: tuple[int, int] = (0, 1),
    ) -> Job:
        """Makes a detached job from a save."""
        load = partial(self.store.load, url, part=part)
        async with time_limit(timeout, self.store):
            return await self._listen().on_a_thread(load, undo=self._end if part[1] == 1 else None)

    def _end(self, job: Job) -> None:
        with contextlib.suppress(Error):
            self.store.end_job(job, timeout=0)

    async def end_job(self, job: Job, timeout: float | None = None) -> None:
        """Frees all the job's objects. If this is cancelled, the job ends all the same."""
        time_limit(timeout, self.store)  # A bad one must not end the job.
        listener = self._listen()
        try:
            await listener.finish_regardless(listener.queue.end_job(job), timeout)
        except asyncio.CancelledError:
            # The queue may not have sent it yet, and ends with this store or its event loop.
            self._end(job)
            raise

    async def free(self, refs: Ref | Iterable[Ref], timeout: float | None = None) -> None:
        """Ends one object or many, whoever owns them."""
        async with time_limit(timeout, self.store):
            await self._reconnect()
            pending = [self.store._start_free(refs)]
            try:
                await self._listen().until(lambda: pending[0].wait(0), None, pending)
            finally:
                pending.clear()  # As in get_many.

    async def contains(self, ref: Ref, timeout: float | None = None) -> bool:
        """Is the object whole on this node now? Fetches nothing."""
        return await self._ask(timeout, Queue.contains, ref)

    async def locations(self, ref: Ref, timeout: float | None = None) -> list[str]:
        """The nodes that the object's owner has recorded as holding it."""
        try:
            return (await self.locations_many([ref], timeout))[0]
        except Error as error:
            raise copy_of(error.results[0] if error.results else error) from None

    async def locations_many(
        self, refs: Iterable[Ref], timeout: float | None = None
    ) -> list[list[str]]:
        """A list of nodes for each ref."""
        return await self._ask(timeout, Queue.locations_many, refs)

    async def stats(self, timeout: float | None = None) -> dict[str, int]:
        """This node's counters, by name."""
        return await self._ask(timeout, Queue.stats)

    async def arrived_bytes(self, ref: Ref, timeout: float | None = None) -> int:
        """How much of the object is on this node."""
        return await self._ask(timeout, Queue.arrived_bytes, ref)

    async def overview(self, node: str = "", timeout: float | None = None) -> dict[str, Any]:
        """What `plasmid status` shows, of the cluster or of one node."""
        return json.loads(await self._ask(timeout, Queue.overview, node))

    async def remove_node(
        self, node: str, timeout: float | None = None, *, force: bool = False
    ) -> None:
        """Declares a member gone for good. Unless forced, it is refused if that node answers."""
        await self._ask(timeout, Queue.remove_node, node, force=force)

    async def stop_node(self, timeout: float | None = None, *, all: bool = False) -> None:
        """Has this node drain and stop. With `all`, discards the cluster's data and stops all."""
        await self._ask(timeout, Queue.stop_node, all=all)

    async def owned_here(self, timeout: float | None = None) -> list[dict[str, Any]]:
        """The objects that would die with this node, by owner."""
        return await self._ask(timeout, Queue.owned_here)

    async def drain(self, timeout: float | None = None, **options: Any) -> None:
        """Has this node's primaries saved on others. The options are `force` and `patience`."""
        await self._ask(timeout, Queue.drain, **options)

    async def resume(self, timeout: float | None = None) -> None:
        """Puts a drained node back in service."""
        await self._ask(timeout, Queue.resume)

    def run(self, call: Callable[[], T], timeout: float | None = None) -> Pending[T]:
        """Makes any other blocking call on a new thread, cancellably, such as datasets.ls."""
        return self._run(call, self.store._innermost_scope(), timeout)

    def _listen(self) -> Listener:
        listener = self._listener
        if not listener or listener.loop is not asyncio.get_running_loop():
            listener = self._listener = Listener(self.store)
        return listener

    async def _reconnect(self) -> None:
        """Or a call that begins on the loop's thread would wait there for a node that starts."""
        if self.store._has_ended():
            await self.stats()

    async def _ask(
        self, timeout: float | None, start: Callable[..., int], /, *arguments: Any, **options: Any
    ) -> Any:
        async with time_limit(timeout, self.store):
            listener = self._listen()
            return await listener.finish(start(listener.queue, *arguments, **options))

    async def _run(self, call: Callable[[], T], scope: Scope | None, timeout: float | None) -> T:
        async with time_limit(timeout, self.store):
            return await self._listen().on_a_thread(call, scope)

    async def _job(
        self,
        label: str,
        timeout: float | None,
        *,
        copies: int | None = None,
        quota: int | str | None = None,
        detached: bool = False,
    ) -> Job:
        arguments = label_text(label), copies, quota_bytes(quota), detached
        return Job(*await self._ask(timeout, Queue.job, *arguments), _store=self.store)

    async def _put_value(
        self, value: object, scope: Scope | None, timeout: float | None, options: dict[str, Any]
    ) -> Ref:
        listener = self._listen()
        async with time_limit(timeout, self.store):
            async with listener.pickling:
                parts = await listener.on_a_thread(
                    partial(values.to_parts, value, for_later=True), scope
                )
            try:
                start = partial(Queue.put_joined, parts=parts, **options)
                return await self._make(start, scope, None, _lasts(options))
            finally:
                parts.clear()  # They may be views of the caller's buffers.

    def _write(
        self, start: partial[int], timeout: float | None, inputs: object = None
    ) -> Pending[Any]:
        # The scope is noted at the call, since gather and wait_for await it in another task.
        scope = self.store._innermost_scope()
        places = range(len(inputs)) if isinstance(inputs, Sized) else None
        return self._make(start, scope, timeout, _lasts(start.keywords), places)

    async def _make(
        self,
        start: Callable[[Queue], int],
        scope: Scope | None,
        timeout: float | None,
        lasts: bool,
        inputs: object = None,
    ) -> Any:
        async with time_limit(timeout, self.store):
            listener = self._listen()
            try:
                number = start(listener.queue)
            finally:
                del start  # Or an error's traceback would keep the caller's buffers.
            return await listener.finish(number, None if lasts else scope, inputs)


def _lasts(options: dict[str, Any]) -> bool:
    """Whether a write's objects outlast their maker, and so its scopes."""
    return bool(options.get("detached") or options.get("job"))


class NewJob:
    """From AsyncStore.job: await it, or use it in `async with`."""

    def __init__(self, store: AsyncStore, making: Pending[Job]) -> None:
        self._store = store
        self._making = making

    def __await__(self) -> Generator[Any, None, Job]:
        return self._making.__await__()

    async def __aenter__(self) -> Job:
        self._job = await self._making
        return self._job

    async def __aexit__(self, kind: object, *exception: object) -> None:
        with contextlib.suppress(Error) if kind else contextlib.nullcontext():
            if self._store.store._has_ended():  # As in Job.__exit__.
                await asyncio.to_thread(self._store.store._end_job_anew, self._job)
            else:
                await self._store.end_job(self._job)
