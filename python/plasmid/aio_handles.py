"""The streams and pushes that an AsyncStore gives. Import them from plasmid.aio."""

from collections.abc import Callable
from typing import TYPE_CHECKING, Self

import plasmid
from plasmid import Push, Ref
from plasmid.waiting import Listener, time_limit

if TYPE_CHECKING:
    from plasmid.aio import AsyncStore


class AsyncStream:
    """From AsyncStore.stream. A step raises the error of an object, and the rest can follow."""

    def __init__(
        self, store: "AsyncStore", start: Callable[[], plasmid.Stream], timeout: float | None
    ) -> None:
        self._store, self._listen, self._timeout = store, store._listen, timeout
        # If the store must connect again, the first step waits for that.
        self._start = start if store.store._has_ended() else None
        self._stream = None if self._start else start()

    def __repr__(self) -> str:
        shown = repr(self._stream) if self._stream else "<plasmid.Stream>"
        return shown.replace("plasmid.Stream", "plasmid.aio.AsyncStream", 1)

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> tuple[Ref, memoryview]:
        if self._start:
            async with time_limit(self._timeout, self._store.store):
                await self._store._reconnect()
        if self._start:  # Unless another step has begun it meanwhile, or it was closed.
            self._stream, self._start = self._start(), None
        item = await self._listen().until_next(
            lambda: next(self._stream or iter(()), None), self._timeout, self
        )
        if item is None:
            raise StopAsyncIteration
        return item

    async def aclose(self) -> None:
        """Gives up the rest, as dropping the stream does."""
        self._start = None
        if self._stream:
            self._stream.close()
        self._listen().wake(id(self))


class AsyncPush:
    """A push in progress, from AsyncStore.push."""

    def __init__(self, push: Push, listen: Callable[[], Listener]) -> None:
        self._push = push
        self._listen = listen

    def __repr__(self) -> str:
        return repr(self._push).replace("plasmid.Push", "plasmid.aio.AsyncPush", 1)

    async def wait(self, timeout: float | None = None) -> None:
        """Returns once every object has arrived. If this is cancelled, the push goes on."""
        await self._listen().until_next(lambda: self._push.wait(0), timeout, self)

    def cancel(self) -> None:
        """Stops what has not arrived. wait() then raises Cancelled, unless everything had."""
        self._push.cancel()
