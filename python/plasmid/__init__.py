"""Plasmid, a distributed shared-memory object store.

>>> with plasmid.LocalCluster(nodes=2) as cluster:
...     ref = cluster.connect(0).put(b"GATTACA")
...     bytes(cluster.connect(1).get(ref))
b'GATTACA'
"""

# A thousand workers may import this at once, so it loads only what a worker needs.
import importlib
import os
import sys
from typing import TYPE_CHECKING

# A container's first process never gets a signal that it neither handles nor blocks. These two are
# kept for the native program, which `python -m plasmid node` becomes.
if os.getpid() == 1 and sys.argv[:2] == ["-m", "node"] and "plasmid" in sys.orig_argv:
    import signal

    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM, signal.SIGINT})

from plasmid import layout
from plasmid._native import Dataset, Draft, Push, Ref, Scope, Stream, __version__
from plasmid.errors import (
    Cancelled,
    ClusterError,
    Error,
    InvalidArgument,
    JobEnded,
    KeyExists,
    NodeUnreachable,
    ObjectCorrupt,
    ObjectFreed,
    ObjectLost,
    OwnerDied,
    StoreFull,
    SystemFailure,
    Timeout,
)
from plasmid.jobs import Job
from plasmid.shuffles import Partition, Shuffle
from plasmid.store import Store

if TYPE_CHECKING:
    from plasmid import aio, datasets, tasks
    from plasmid import arrow as arrow
    from plasmid.cluster import LocalCluster as LocalCluster
    from plasmid.driver import Driver, Handle
    from plasmid.tasks import task

__all__ = [
    "Cancelled",
    "ClusterError",
    "Dataset",
    "Draft",
    "Driver",
    "Error",
    "Handle",
    "InvalidArgument",
    "Job",
    "JobEnded",
    "KeyExists",
    "LocalCluster",
    "NodeUnreachable",
    "ObjectCorrupt",
    "ObjectFreed",
    "ObjectLost",
    "OwnerDied",
    "Partition",
    "Push",
    "Ref",
    "Scope",
    "Shuffle",
    "Store",
    "StoreFull",
    "Stream",
    "SystemFailure",
    "Timeout",
    "__version__",
    "aio",
    "connect",
    "datasets",
    "task",
    "tasks",
]

_LOADED_LATE = {"LocalCluster": "cluster", "Driver": "driver", "Handle": "driver", "task": "tasks"}


def connect(
    socket_path: str | os.PathLike | None = None,
    timeout: float | None = None,
    *,
    reconnect: bool = True,
) -> Store:
    """Connects to a node on this machine, by the path of its --socket.

    The default is $PLASMID_SOCKET, or else the first node of the cluster of `plasmid up`.
    A silent node gives NodeUnreachable within its --timeout. One that may be busy gets 10 s.
    After the node's restart the next call connects again, unless `reconnect` is false.
    """
    path = layout.default_socket() if socket_path is None else os.fsdecode(socket_path)
    return Store(path, timeout, reconnect=reconnect)


if not TYPE_CHECKING:  # Or a checker would accept any name.

    def __getattr__(name):
        if name in _LOADED_LATE:
            return getattr(importlib.import_module(f"plasmid.{_LOADED_LATE[name]}"), name)
        if name in ("aio", "arrow", "datasets", "tasks"):
            return importlib.import_module(f"plasmid.{name}")
        raise AttributeError(f"module 'plasmid' has no attribute {name!r}")


def __dir__() -> list[str]:
    return __all__
