"""Files and directories that tools open by path, kept in each node's store from job to job.

>>> with plasmid.datasets.snapshot("/refs/hg38") as index:  # Read once for the whole cluster.
...     subprocess.run(["bowtie2", "--mm", "-x", index / "genome", "-U", "reads.fq"], check=True)

>>> with plasmid.datasets.open(store, "/refs/hg38") as index, index.open("genome.fa") as file:
...     file.readline()

>>> name = plasmid.datasets.put(store, "calls/", copies=3)  # For data with no master copy.
>>> plasmid.datasets.free(store, name)
"""

import contextlib
import os
import pwd
import warnings
from pathlib import Path
from typing import Any, NoReturn

import plasmid
from plasmid import _native
from plasmid._native import Dataset, Store
from plasmid.errors import escaped, results_as

__all__ = ["Snapshot", "free", "is_name", "ls", "open", "put", "snapshot"]


def open(
    store: Store, source: str | os.PathLike, timeout: float | None = None, *, verify: bool = True
) -> Dataset:
    """Brings a dataset to this node, and keeps it there until the result is closed.

    `source` is a name from put(), or else a path, s3:// or plasmid:// that this process can read.
    Every file is checked for changes, and is read only if no node has the dataset.
    The result's open() reads from the node's memory, and its `path` does not.

    A copy that is already on this node is hashed first, and replaced if it is damaged. With
    verify=False it is not.
    """
    return _native.open_dataset(store, os.fspath(source), timeout, verify)


class Snapshot:
    """From snapshot(). In a `with`, it gives its `path`, and is checked and closed at the end."""

    def __init__(self, native: _native.Snapshot, own_store: Store | None = None) -> None:
        self._native, self._own_store = native, own_store

    @property
    def path(self) -> Path:
        """A directory that any program can read until close(). For a put of one file, that file."""
        return Path(self._native.path)

    def check(self) -> None:
        """Raises if the source has changed, or if anything could have changed the files."""
        self._native.check()

    def close(self) -> None:
        """Lets the node evict the files. End the programs that use them first."""
        self._native.close()
        if self._own_store is not None:
            self._own_store.close()

    def __fspath__(self) -> str:
        return self._native.path

    def __enter__(self) -> Path:
        return self.path

    def __exit__(self, kind: type[BaseException] | None, *exception: object) -> None:
        try:
            if kind is None or issubclass(kind, Exception):  # A change may have been its cause.
                self.check()
        finally:
            self.close()


def snapshot(
    store: Store | str | os.PathLike | None = None,
    source: str | os.PathLike | None = None,
    timeout: float | None = None,
) -> Snapshot:
    """A temporary, read-only `cp -RLp` of a directory or a put, which all jobs on a node share.

    `source` may also be the text s3://BUCKET/PREFIX or plasmid://JOB/PREFIX.
    Call it as snapshot(store, source), or as snapshot(source) for the node of plasmid.connect().
    A caller that cannot have the node's copy gets the directory itself, or a private copy of any
    other source, with a RuntimeWarning.
    """
    if source is None and isinstance(store, str | os.PathLike):
        store, source = None, store
    if source is None or isinstance(store, str | os.PathLike):
        raise TypeError("call it as snapshot(source), or as snapshot(store, source)")
    with contextlib.ExitStack() as undo:
        used = store if store is not None else undo.enter_context(plasmid.connect())
        native = _native.take_snapshot(used, source, timeout)
        undo.callback(native.close)
        if native.note:
            warnings.warn(escaped(native.note), RuntimeWarning, stacklevel=2)
        undo.pop_all()
    return Snapshot(native, used if store is None else None)


def __getattr__(name: str) -> NoReturn:
    gone = ": use `with plasmid.datasets.snapshot(source) as path:`" * (name.lower() == "cover")
    raise AttributeError(f"module {__name__!r} has no attribute {name!r}{gone}")


def put(
    store: Store,
    path: str | os.PathLike,
    timeout: float | None = None,
    *,
    copies: int | None = None,
    label: str = "",
) -> str:
    """Saves a file or a directory on `copies` nodes, and returns a name that works on any node.

    `path` may also be the text s3://BUCKET/KEY.
    `copies` defaults to 2, or to 1 until there is a second node.

    The dataset lasts until it is freed, or its last copy is lost. Links are followed. `label` is
    for listings, which otherwise show the path.
    """
    return _native.put_datasets(store, [os.fspath(path)], copies, os.fsencode(label), timeout)[0]


def free(store: Store, name: str, timeout: float | None = None) -> None:
    """Removes every copy of a dataset that was put. Whoever has it open keeps its files.

    Raises NodeUnreachable if no other node answers, even if all have stopped. This node goes on
    telling them.
    """
    _native.free_dataset(store, name, timeout)


def ls(store: Store, timeout: float | None = None) -> list[dict[str, Any]]:
    """The cluster's datasets, the most recently used first.

    Each has a `name` and a `label` if it was put, and otherwise a `path`. `copies` counts the nodes
    in `primaries` and `cached`. The other keys are `size`, `user`, `wanted_copies`, and
    `idle_seconds`, which is the time since its last use on any node.

    It raises as Store.refs does, if a dataset that was put is or may be lost.
    """
    with results_as(_to_datasets):
        return _to_datasets(_native.list_datasets(store, timeout))


def _to_datasets(rows: list) -> list[dict[str, Any]]:
    listed = [
        {
            "name": name or None,
            "label": os.fsdecode(label) if name else None,
            "path": None if name else os.fsdecode(label),
            "size": size,
            "user": _user_name(user),
            "copies": len(primaries) + len(cached),
            "wanted_copies": wanted,
            "primaries": sorted(primaries),
            "cached": sorted(cached),
            "idle_seconds": idle,
        }
        for name, label, size, user, wanted, primaries, cached, idle in rows
    ]
    return sorted(listed, key=lambda dataset: dataset["idle_seconds"])


def is_name(text: str | os.PathLike) -> bool:
    """Is this a name that put() gives, rather than a path?"""
    return _native.is_dataset_name(text)


def _user_name(uid: int) -> str:
    try:
        return pwd.getpwuid(uid).pw_name
    except KeyError:
        return str(uid)
