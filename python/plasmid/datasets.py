"""Files and directories that tools open by path, kept in each node's store from job to job.

>>> with plasmid.datasets.open(store, "/refs/hg38") as index:  # Read once for the whole cluster.
...     subprocess.run(["bwa", "mem", index.path / "genome.fa", "reads.fq"])

>>> name = plasmid.datasets.put(store, "calls/", copies=3)  # For data with no master copy.
>>> plasmid.datasets.free(store, name)
"""

import os
import pwd
from typing import Any

from plasmid import _native
from plasmid._native import Dataset, Store

__all__ = ["free", "is_name", "ls", "open", "put"]


def open(
    store: Store, source: str | os.PathLike, timeout: float | None = None, *, verify: bool = True
) -> Dataset:
    """Brings a dataset to this node, and keeps it there until the result is closed.

    `source` is a name from put(), or else the path of a file or a directory that this process can
    read. Every file is checked for changes, and is read only if no node has the dataset.

    A copy that is already on this node is hashed first, and replaced if it is damaged. With
    verify=False it is not.
    """
    return _native.open_dataset(store, os.fspath(source), timeout, verify)


def put(
    store: Store,
    path: str | os.PathLike,
    timeout: float | None = None,
    *,
    copies: int = 1,
    label: str = "",
) -> str:
    """Saves a file or a directory on `copies` nodes, and returns a name that works on any node.

    The dataset lasts until it is freed, or its last copy is lost. Links are followed. `label` is
    for listings, which otherwise show the path.
    """
    return _native.put_dataset(store, os.fspath(path), copies, os.fsencode(label), timeout)


def free(store: Store, name: str, timeout: float | None = None) -> None:
    """Removes every copy of a dataset that was put. Whoever has it open keeps its files.

    Raises NodeUnreachable if no other node answers, even if all have stopped, and StoreFull if
    one has missed the free and others lack the heap to remember that. This node goes on telling
    them.
    """
    _native.free_dataset(store, name, timeout)


def ls(store: Store, timeout: float | None = None) -> list[dict[str, Any]]:
    """The datasets on all the nodes that answer, the most recently used first.

    Each has a `name` and a `label` if it was put, and otherwise a `path`. `copies` counts the nodes
    in `primaries` and `cached`. The other keys are `size`, `user`, `wanted_copies`, and
    `idle_seconds`, which is the time since its last use on any node.
    """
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
        for name, label, size, user, wanted, primaries, cached, idle in _native.list_datasets(
            store, timeout
        )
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
