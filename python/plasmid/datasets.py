"""Files and directories that tools open by path, kept in each node's store from job to job.

>>> with plasmid.datasets.cover(store, "/refs/hg38") as cover:  # Read once for the whole cluster.
...     cover.run(["bwa", "mem", "/refs/hg38/genome.fa", "reads.fq"], check=True)

>>> with plasmid.datasets.open(store, "/refs/hg38") as index, index.open("genome.fa") as file:
...     file.readline()

>>> name = plasmid.datasets.put(store, "calls/", copies=3)  # For data with no master copy.
>>> plasmid.datasets.free(store, name)
"""

import os
import pwd
import subprocess
import warnings
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, Self

from plasmid import _native
from plasmid._native import Dataset, Store
from plasmid.closed_files import why_no_user_namespace
from plasmid.cover_watch import watch_while_running, watching_child
from plasmid.errors import InvalidArgument, results_as
from plasmid.scripts import why_not_to_mount

__all__ = ["Cover", "cover", "free", "is_name", "ls", "open", "put"]

_Paths = str | os.PathLike | Iterable[str | os.PathLike]


def open(
    store: Store, source: str | os.PathLike, timeout: float | None = None, *, verify: bool = True
) -> Dataset:
    """Brings a dataset to this node, and keeps it there until the result is closed.

    `source` is a name from put(), or else the path of a file or a directory that this process can
    read. Every file is checked for changes, and is read only if no node has the dataset.
    The result's open() reads from the node's memory, and its `path` does not.

    A copy that is already on this node is hashed first, and replaced if it is damaged. With
    verify=False it is not.
    """
    return _native.open_dataset(store, os.fspath(source), timeout, verify)


class Cover:
    """Runs programs that find datasets in the node's memory under ordinary names. See cover()."""

    def __init__(self, native: _native.Cover, may_mount: bool = True) -> None:
        self._native, self._may_mount = native, may_mount

    @property
    def paths(self) -> list[Path]:
        """What each source is called under the cover. A put's name works nowhere else."""
        return [Path(path) for path in self._native.paths]

    def run(self, args: Any, **options: Any) -> subprocess.CompletedProcess:
        """As subprocess.run, under the cover. Whatever the program's status, check() follows."""
        args = list(args) if isinstance(args, Iterator) else args
        options = self._entering(args, options)
        try:
            done = self._run_watched(args, options)
        except subprocess.SubprocessError:
            self.check()
            raise
        self.check()
        return done

    def _run_watched(self, args: Any, options: dict[str, Any]) -> subprocess.CompletedProcess:
        """subprocess.run would not say which process it has started."""
        sent, timeout = options.pop("input", None), options.pop("timeout", None)
        must_succeed = options.pop("check", False)
        piped = ["stdout", "stderr"] if options.pop("capture_output", False) else []
        for stream in piped + ["stdin"] * (sent is not None):
            if options.get(stream) is not None:
                raise ValueError(f"{stream} is already taken by `input` or `capture_output`")
            options[stream] = subprocess.PIPE
        with subprocess.Popen(args, **options) as child:
            try:
                with watching_child(self._native, child):
                    outputs = child.communicate(sent, timeout)
            finally:
                child.kill()  # It does nothing to one that has ended.
        done = subprocess.CompletedProcess(args, child.returncode, *outputs)
        if must_succeed:
            done.check_returncode()
        return done

    def popen(self, args: Any, **options: Any) -> subprocess.Popen:
        """As subprocess.Popen, under the cover. Call check() once the program has ended."""
        args = list(args) if isinstance(args, Iterator) else args
        process = subprocess.Popen(args, **self._entering(args, options))
        watch_while_running(self._native, process.pid)
        return process

    def _entering(self, args: Any, options: dict[str, Any]) -> dict[str, Any]:
        """subprocess changes the user and the directory before the child can enter."""
        paths, cwd, then = self.paths, options.get("cwd"), options.get("preexec_fn")
        if options.get("user") is not None:
            raise InvalidArgument("a cover is its maker's: change the user inside, as with setpriv")
        self._native.refresh()
        place = Path(os.fsdecode(cwd or "."))
        texts = [" ".join(map(os.fsdecode, _listed(args)))] if self._may_mount else []
        if why := why_not_to_mount(texts) or why_no_user_namespace(texts, paths, str(place)):
            warnings.warn(f"it reads the master copies, since {why}", RuntimeWarning, stacklevel=3)
            for path in paths:
                self._native.copy_out(path)  # A mounted put is nowhere else.
            return options
        is_in_put = any(map(place.is_relative_to, paths)) and not place.exists()

        def enter() -> None:
            self._native.enter()
            if is_in_put:
                os.chdir(place)
            if then is not None:
                then()

        return options | {"preexec_fn": enter, "cwd": None if is_in_put else cwd}

    def check(self) -> None:
        """Raises if a covered master copy has changed, or the files that programs were given.

        Programs that are running at such a change are ended soon after it.
        """
        self._native.check()

    def close(self) -> None:
        """Lets the node evict the files. Programs that still run then see the master copies."""
        self._native.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *args: object) -> None:
        self.close()


def cover(
    store: Store,
    sources: _Paths,
    timeout: float | None = None,
    *,
    writable: _Paths = (),
    mount: bool = True,
) -> Cover:
    """Brings a dataset, or a list of them, to this node for other programs to read.

    In a mount namespace that only those programs enter, the node's copy of each file is mounted
    read-only over the master copy. `writable` names what they will write among the sources.
    Whatever cannot be mounted is read from disk, with a RuntimeWarning.

    Unless this process is root's, that takes a user namespace, where set-uid programs have no
    privileges. With mount=False they read the master copies, and real copies of puts.
    """
    native = _native.make_cover(store, _listed(sources), _listed(writable), mount, timeout)
    made = Cover(native, mount and bool(native.paths))
    for note in native.notes:
        warnings.warn(note, RuntimeWarning, stacklevel=2)
    return made


def put(
    store: Store,
    path: str | os.PathLike,
    timeout: float | None = None,
    *,
    copies: int | None = None,
    label: str = "",
) -> str:
    """Saves a file or a directory on `copies` nodes, and returns a name that works on any node.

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


def _listed(paths: _Paths) -> list[str | os.PathLike]:
    return [paths] if isinstance(paths, str | bytes | os.PathLike) else list(paths)


def _user_name(uid: int) -> str:
    try:
        return pwd.getpwuid(uid).pw_name
    except KeyError:
        return str(uid)
