"""A ProxyStore connector, and so a way in for Parsl and whatever else takes proxies.

store = proxystore.store.Store("lab", plasmid.proxystore.Connector())
"""

import contextlib
import errno
import os
import threading
import uuid
import weakref
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple, Self

import plasmid
from plasmid import Ref

if TYPE_CHECKING:
    from typing_extensions import Buffer

__all__ = ["Connector", "Key"]

DEFAULT_DIRECTORY = "~/.cache/plasmid/proxystore"
_LINK = "ref"  # In the directory of a key that has been set: a link whose text is the ref.
# Only the message tells an owner that has ended from one that is silent, and may come back.
_PROVEN_END = "it has closed its connection or exited"
_PROVEN_LOSS = "it no longer has a copy"


class Key(NamedTuple):
    """A ref as text; or, from new_key(), the name of the directory that will hold one."""

    ref: str = ""
    file: str = ""


class Connector:
    """Keeps ProxyStore's objects in Plasmid. Each process that gets a proxy uses its own node.

    - `socket`: this process's node. The default is that of plasmid.connect.
    - `default_socket`: the node of a process that has no $PLASMID_SOCKET. It travels with proxies.
    - `copies`: on how many nodes each object is kept.
    - `detached`: objects last until they are evicted or lost. If false, they also end
      when this connector is closed or its process ends.
    - `directory`: for `Store.future` alone, one that all the processes see. A ref holds its
      object's checksum, so a key that is made first needs a place in which to find the ref later.
    """

    def __init__(
        self,
        socket: str | os.PathLike[str] | None = None,
        *,
        default_socket: str | None = None,
        copies: int = 1,
        detached: bool = True,
        directory: str | os.PathLike[str] = DEFAULT_DIRECTORY,
    ) -> None:
        self._socket = socket or os.environ.get("PLASMID_SOCKET") or default_socket
        self._default_socket = default_socket or (self._socket and os.path.abspath(self._socket))
        self._options: dict[str, Any] = {"copies": copies, "detached": detached}
        self._directory = Path(directory).expanduser().absolute()
        self._lock = threading.Lock()
        self._store = plasmid.connect(self._socket, reconnect=False)  # See _connected.
        _connectors.add(self)

    def __repr__(self) -> str:
        return f"<plasmid.proxystore.Connector on {self._store.node}>"

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends the connection. Detached objects stay."""
        self._store.close()

    def config(self) -> dict[str, Any]:
        """What a process on any node needs to make a connector like this one."""
        places = {"default_socket": self._default_socket, "directory": str(self._directory)}
        return places | self._options

    @classmethod
    def from_config(cls, config: dict[str, Any]) -> Self:
        """Connects with what config() gave."""
        return cls(**config)

    def put(self, obj: "Buffer") -> Key:
        """Saves an object, and returns its key."""
        return Key(str(self._connected().put(obj, **self._options)))

    def put_batch(self, objs: Sequence["Buffer"]) -> list[Key]:
        """Saves all the objects or none, and returns their keys."""
        store = self._connected()
        try:
            return [Key(str(ref)) for ref in store.put_many(objs, **self._options)]
        except plasmid.Error as error:
            saved = [ref for ref in error.results or () if isinstance(ref, Ref)]
            if isinstance(error, plasmid.NodeUnreachable):
                store._start_free(saved)  # To wait for a silent node would take a second timeout.
            else:
                store.free(saved)
            raise

    def get(self, key: Key) -> memoryview | None:
        """The object, in place; or None if it is evicted or not set. Other failures raise."""
        return self.get_batch([key])[0]

    def get_batch(self, keys: Sequence[Key]) -> list[memoryview | None]:
        """Like get(), but fetches all at once."""
        refs = list(map(self._ref, keys))
        store = self._connected()
        try:
            results: list[Any] = store.get_many(filter(None, refs))
        except plasmid.Error as error:
            if error.results is None:
                raise
            results, error.results = error.results, None
        if not all(isinstance(each, plasmid.Error) for each in results):
            results += _doubts_of(store)
        got = iter(_none_if_freed(results))
        return [next(got) if ref else None for ref in refs]

    def exists(self, key: Key) -> bool:
        """Asks where the object is held. Raises if a silent node leaves that open.

        A key from new_key() exists from set() to evict(), even if its object is lost: its future
        is done, and the result is an error.
        """
        ref = self._ref(key)
        if key.file:
            return ref is not None
        store = self._connected()
        try:
            if ref is not None and not store.locations(ref):
                store.get(ref)  # Its error tells a holder that is silent from one that has no copy.
            if ref is not None and (doubts := _doubts_of(store)):
                raise doubts.pop()
            return ref is not None
        except (plasmid.ObjectFreed, plasmid.ObjectCorrupt):
            return False
        except (plasmid.OwnerDied, plasmid.ObjectLost) as error:
            if _PROVEN_END in str(error) or _PROVEN_LOSS in str(error):
                return False
            raise

    def evict(self, key: Key) -> None:
        """Frees the object, or does nothing. Other nodes' copies go within their --timeout."""
        if not key.file:
            store = self._connected()
            if ref := self._ref(key):
                store.free(ref)
            if doubts := _doubts_of(store):
                raise doubts.pop()
            return None
        # Once the directory has moved, the key can be neither set nor read.
        evicted = self._place(key).with_suffix(".evicted")
        with contextlib.suppress(FileNotFoundError):
            self._place(key).rename(evicted)
        while True:
            if ref := _ref_in(evicted):
                self._free(ref)
                (evicted / _LINK).unlink(missing_ok=True)
            try:
                return evicted.rmdir()
            except FileNotFoundError:
                return None
            except OSError as error:  # A set() that was under way may have got in.
                if error.errno != errno.ENOTEMPTY or not _ref_in(evicted):
                    raise

    def new_key(self, obj: "Buffer | None" = None) -> Key:
        """A key for an object that any process can set() later."""
        key = Key(file=uuid.uuid4().hex)
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._place(key).mkdir()
        return key

    def set(self, key: Key, obj: "Buffer") -> None:
        """Saves the object of a key from new_key(), once."""
        if key.file and self._place(key).exists() and not self._ref(key):
            ref = Ref.parse(self.put(obj).ref)
            try:
                # One step that fails if the key is set or evicted, on a network filesystem too.
                (self._place(key) / _LINK).symlink_to(str(ref))
                return
            except OSError as error:
                if self._ref(key) == ref:  # The server's first reply was lost.
                    return
                self._free(ref)
                if error.errno not in (errno.EEXIST, errno.ENOENT, errno.ESTALE):
                    raise
        raise plasmid.InvalidArgument(
            f"{key} is not waiting to be set: it is set or evicted already, or this process "
            f"does not see the same {self._directory} as the one that called new_key()"
        )

    def _place(self, key: Key) -> Path:
        return self._directory / uuid.UUID(key.file).hex

    def _ref(self, key: Key) -> Ref | None:
        if key.file:
            return _ref_in(self._place(key))
        return Ref.parse(key.ref) if key.ref else None

    def _free(self, ref: Ref | None) -> None:
        if ref:
            self._connected().free(ref)

    def _connected(self) -> plasmid.Store:
        """Connects anew in a forked child, and if the node has ended since the last call."""
        if (store := self._store)._has_ended():
            # Not under the lock, or threads would wait for a silent node one after another.
            spare = plasmid.connect(self._socket, reconnect=False)
            with self._lock:
                if self._store is store:
                    self._store, spare = spare, store
            spare.close()
        return self._store


_connectors: weakref.WeakSet[Connector] = weakref.WeakSet()


def _replace_locks() -> None:
    for connector in _connectors:
        connector._lock = threading.Lock()  # A thread that the child lacks may have held it.


os.register_at_fork(after_in_child=_replace_locks)


def _ref_in(directory: Path) -> Ref | None:
    """Opening the directory makes an NFS client ask the server, and not trust an earlier miss."""
    try:
        descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
        try:
            return Ref.parse(os.readlink(_LINK, dir_fd=descriptor))
        finally:
            os.close(descriptor)
    except OSError as error:
        if error.errno in (errno.ENOENT, errno.ESTALE):
            return None
        raise


def _doubts_of(store: plasmid.Store) -> list[plasmid.Error]:
    """A node that is cut off still serves its copies, though it would miss their eviction."""
    try:
        if not store.stats()["out_of_touch"]:
            return []
    except plasmid.Error as error:
        return [error]
    return [
        plasmid.NodeUnreachable(
            f"{store.node} reaches neither the catalog nor all members, so an eviction may go "
            "unheard; try again"
        )
    ]


def _none_if_freed(results: list[Any]) -> list[memoryview | None]:
    """Raises any other failure, with nothing in its traceback that keeps the views pinned."""
    results[:] = [None if isinstance(got, plasmid.ObjectFreed) else got for got in results]
    if failure := next((got for got in results if isinstance(got, plasmid.Error)), None):
        results.clear()
        raise type(failure)(*failure.args) from None
    return results
