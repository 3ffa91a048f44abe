"""The streams and pushes that an AsyncStore gives. Import them from plasmid.aio."""

from collections.abc import Callable
from typing import Self

import plasmid
from plasmid import Push, Ref
from plasmid.waiting import Listener


class AsyncStream:
    """From AsyncStore.stream. A step raises the error of an object, and the rest can follow."""

    def __init__(
        self, stream: plasmid.Stream, listen: Callable[[], Listener], timeout: float | None
    ) -> None:
        self._stream = stream
        self._listen = listen
        self._timeout = timeout

    def __repr__(self) -> str:
        return repr(self._stream).replace("plasmid.Stream", "plasmid.aio.AsyncStream", 1)

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> tuple[Ref, memoryview]:
        item = await self._listen().until_next(
            lambda: next(self._stream, None), self._timeout, self
        )
        if item is None:
            raise StopAsyncIteration
        return item

    async def aclose(self) -> None:
        """Gives up the rest, as dropping the stream does."""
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
