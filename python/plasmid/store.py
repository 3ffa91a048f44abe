"""The calls of a Store that are written in Python. The rest are in python/bindings/store.cc."""

import threading
from collections.abc import Callable, Iterable
from typing import Any, Protocol

from plasmid import _native, values
from plasmid._native import Ref
from plasmid.errors import InvalidArgument


class Undoing(Protocol):
    """A call that close() has stopped, and whose objects would outlast the connection."""

    def wait(self) -> object:
        """Returns once the connection can be closed without leaving any of them."""


class Store(_native.Store):
    __doc__ = _native.Store.__doc__
    __module__ = "plasmid"

    def __init__(self, socket_path: str, timeout: float | None = None) -> None:
        try:
            str(socket_path).encode()
        except UnicodeEncodeError:
            raise InvalidArgument(f"the socket's path is not UTF-8: {socket_path!r}") from None
        self._before_close: set[Callable[[], Undoing]] = set()
        self._is_undoing = False  # A call that joins `_before_close` now may be missed.
        # One for each process, since a forked child's copy may be held for ever.
        self._closing: dict[int, threading.RLock] = {}
        super().__init__(socket_path, timeout)

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends this owner and its objects. Views stay valid."""
        # One at a time, or this could end the connection while another caller's undo needs it.
        with self._closing.setdefault(_native.this_process(), threading.RLock()):
            try:
                self._is_undoing = True
                # Once nothing can be freed, a call that has succeeded must give its refs.
                undos = () if self._has_ended() else self._before_close.copy()
                for undone in [undo() for undo in undos]:
                    undone.wait()
            finally:
                super().close()
                self._is_undoing = False

    def put_value(
        self,
        value: object,
        timeout: float | None = None,
        *,
        copies: int = 1,
        detached: bool = False,
    ) -> Ref:
        """Puts anything that pickles. The bytes of its arrays go straight into the store.

        What pickle loses is lost here too, such as an attribute that was set on a data frame.
        """
        parts = values.to_parts(value)
        return self.put_joined(parts, copies=copies, detached=detached, timeout=timeout)

    # values.loads says what `writable` gains, why it is off and when to turn it on.
    def get_value(
        self, ref: Ref, timeout: float | None = None, *, writable: bool = False, verify: bool = True
    ) -> Any:
        """Returns what put_value was given. NumPy and Arrow data stay in the store, pinned.

        They are read-only, unless `writable`: then pages are shared until they are written, and
        nobody else sees what is written.

        WARNING: this unpickles, so it runs whatever code the object's maker chose.
        """
        return values.loads(self.get(ref, timeout, verify=verify), writable=writable)

    def get_values(
        self,
        refs: Iterable[Ref],
        timeout: float | None = None,
        *,
        writable: bool = False,
        verify: bool = True,
    ) -> list[Any]:
        """Like get_value, but fetches all at once, and fails as get_many does."""
        views = self.get_many(refs, timeout, verify=verify)
        return [values.loads(view, writable=writable) for view in views]
