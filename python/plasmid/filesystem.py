"""fsspec's plasmid://JOB/KEY. A key is a file, and the slashes in keys make the directories."""

import contextlib
import errno
import os
import shutil
import sys
import warnings
from collections.abc import Callable, Iterable, Iterator
from typing import Any, TypeVar

from fsspec.callbacks import DEFAULT_CALLBACK, Callback
from fsspec.spec import AbstractBufferedFile, AbstractFileSystem

import plasmid
from plasmid import Job, Ref, Store, _native, layout

_T = TypeVar("_T")
_Info = dict[str, Any]
_COPY_BYTES = 8 << 20


class _FileExists(plasmid.KeyExists, FileExistsError):
    pass


def _no_such(path: str) -> FileNotFoundError:
    return FileNotFoundError(errno.ENOENT, "No such job or key", f"plasmid://{path}")


def _entry(name: str, ref: Ref | None = None) -> _Info:
    if ref is None:
        return {"name": name, "size": 0, "type": "directory"}
    return {"name": name, "size": ref.size, "type": "file", "id": ref.id}


def _range(ref: Ref, start: int | None, end: int | None) -> tuple[Ref, int, int]:
    first, last, _ = slice(start, end).indices(ref.size)
    return ref, first, max(0, last - first)


class PlasmidFileSystem(AbstractFileSystem):
    """`socket` is as for plasmid.connect.

    Writing other bytes to a key raises FileExistsError, unless `overwrite` lets a new object take
    the key, in one step.
    Only a key that is absent raises FileNotFoundError, which Zarr takes for an empty chunk.
    """

    protocol = "plasmid"

    def __init__(self, socket: str | None = None, overwrite: bool = False, **options: Any) -> None:
        super().__init__(**options)
        self._socket, self._overwrite = socket, overwrite
        self._connection: tuple[str, Store] | None = None
        self._jobs: dict[str, Job] = {}

    @property
    def store(self) -> Store:
        """It connects anew after a fork or a node's restart."""
        path, known = self._socket or layout.default_socket(), self._connection
        if known is None or known[0] != path or known[1]._has_ended():
            self._connection = known = path, plasmid.connect(path)
        return known[1]

    def _in_job(self, path: str, call: Callable[[Job, str], _T]) -> _T:
        """A label may have passed to a new job. If none has it, one that was used has ended."""
        name, _, key = path.partition("/")
        ended: plasmid.Error | None = None
        if name in self._jobs:
            try:
                return call(self._jobs[name], key)
            except plasmid.JobEnded as error:
                ended = error
        try:
            self._jobs[name] = Job(*_native.find_job(self.store, name))
        except plasmid.InvalidArgument:
            if any(job.label == name for job in self.store.jobs()):
                raise
            raise ended or _no_such(path) from None
        return call(self._jobs[name], key)

    def _ref(self, path: str) -> Ref:
        def look(job: Job, key: str) -> Ref:
            with contextlib.suppress(plasmid.Timeout):
                if key:
                    return self.store.lookup(job, key, timeout=0)
            raise _no_such(path)

        return self._in_job(path, look)

    def _under(self, path: str) -> dict[str, Ref]:
        """By their whole paths. Raises unless `path` is a directory."""
        name, _, key = path.partition("/")
        found = self._in_job(path, lambda job, key: self.store.keys(job, key and f"{key}/"))
        if key and not found:
            raise _no_such(path)
        return {f"{name}/{key}": ref for key, ref in found.items()}

    def info(self, path: str, **options: Any) -> _Info:
        path = self._strip_protocol(path)
        try:
            return _entry(path, self._ref(path) if path else None)
        except FileNotFoundError:
            self._under(path) if "/" in path else self._in_job(path, lambda job, key: None)
            return _entry(path)

    # Those of fsspec take any failure for a no.
    def _type(self, path: str) -> str | None:
        with contextlib.suppress(FileNotFoundError):
            return self.info(path)["type"]
        return None

    def exists(self, path: str, **options: Any) -> bool:
        return self._type(path) is not None

    def isfile(self, path: str) -> bool:
        return self._type(path) == "file"

    def isdir(self, path: str) -> bool:
        return self._type(path) == "directory"

    def _entries(self, path: str, depth: int | None) -> dict[str, _Info]:
        """Down to that depth, from one listing. A file has only itself."""
        if not path:
            return {job.id: _entry(job.id) for job in self.store.jobs()}
        try:
            under = self._under(path)
        except FileNotFoundError:
            return {path: _entry(path, self._ref(path))}
        entries: dict[str, _Info] = {}
        for name, ref in under.items():
            steps = name[len(path) + 1 :].split("/")
            for count in range(1, min(len(steps), depth or len(steps)) + 1):
                own = "/".join([path, *steps[:count]])
                if steps[count - 1] and own not in entries:
                    entries[own] = _entry(own, ref if own == name else None)
        return entries

    def ls(self, path: str, detail: bool = True, **options: Any) -> list[Any]:
        entries = self._entries(self._strip_protocol(path), 1)
        return [entries[name] if detail else name for name in sorted(entries)]

    def find(
        self,
        path: str,
        maxdepth: int | None = None,
        withdirs: bool = False,
        detail: bool = False,
        **options: Any,
    ) -> Any:
        if maxdepth is not None and maxdepth < 1:
            raise ValueError("maxdepth must be at least 1")
        path, entries = self._strip_protocol(path), {}
        with contextlib.suppress(FileNotFoundError):
            entries = {path: _entry(path)} | self._entries(path, maxdepth)
        names = sorted(name for name, it in entries.items() if withdirs or it["type"] == "file")
        return {name: entries[name] for name in names} if detail else names

    def cat_file(
        self, path: str, start: int | None = None, end: int | None = None, **options: Any
    ) -> bytes:
        ref = self._ref(path := self._strip_protocol(path))
        while True:
            try:
                return self._read(ref, start, end)
            except plasmid.ObjectFreed:  # It may have been overwritten.
                if ref == (ref := self._ref(path)):
                    raise

    def _read(self, ref: Ref, start: int | None, end: int | None) -> bytes:
        with self.store.get_ranges([_range(ref, start, end)])[0] as view:
            return bytes(view)

    def get_file(
        self, rpath: str, lpath: Any, callback: Callback = DEFAULT_CALLBACK, **options: Any
    ) -> None:
        super().get_file(rpath, lpath, callback, **{"block_size": _COPY_BYTES} | options)

    def _write(self, path: str, put: Callable[[Job, str | None], Ref], mode: str | None) -> None:
        """With "create", even the same bytes are refused, unless two such calls race."""

        def write(job: Job, key: str) -> None:
            try:
                put(job, key)
            except plasmid.KeyExists as error:
                if mode == "create" or not (mode == "overwrite" or self._overwrite):
                    refusal = _FileExists(f"{error}, or give overwrite=True")
                    refusal.ref = error.ref
                    raise refusal from None
                # If another writer has come between, this is as if it had come just after.
                _native.replace_key(self.store, job, key, error.ref, put(job, None))

        path = self._strip_protocol(path)
        if mode == "create" and self.isfile(path):
            raise FileExistsError(errno.EEXIST, "The key exists", f"plasmid://{path}")
        self._in_job(path, write)

    def _write_parts(self, path: str, parts: list[Any], mode: str | None) -> None:
        self._write(path, lambda job, key: self.store.put_joined(parts, job=job, key=key), mode)

    def pipe_file(self, path: str, value: Any, mode: str | None = None, **options: Any) -> None:
        self._write_parts(path, [value], mode)

    def put_file(
        self,
        lpath: str,
        rpath: str,
        callback: Callback = DEFAULT_CALLBACK,
        mode: str | None = None,
        **options: Any,
    ) -> None:
        def put(job: Job, key: str | None) -> Ref:
            return _native.put_files(self.store, job, None if key is None else [key], [lpath], 1)[0]

        if not os.path.isdir(lpath):
            callback.set_size(size := os.path.getsize(lpath))
            self._write(rpath, put, mode)
            callback.relative_update(size)

    def cp_file(self, path1: str, path2: str, **options: Any) -> None:
        if self.isdir(path1):
            return
        path1, path2 = map(self._strip_protocol, (path1, path2))
        ref = self._ref(path1)
        with contextlib.suppress(FileNotFoundError):
            if self._ref(path2) == ref:  # A move would then remove it.
                raise shutil.SameFileError(f"{path1} and {path2} are the same key")
        with self.store.get(ref) as view:
            self.pipe_file(path2, view)

    def rm_file(self, path: str) -> None:
        self.store.free(self._ref(self._strip_protocol(path)))

    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None) -> None:
        """It never ends a job."""
        self.store.free(list(self._refs(self.expand_path(path, recursive, maxdepth), recursive)))

    def _refs(self, paths: Iterable[str], skips_directories: bool) -> Iterator[Ref]:
        for path in paths:
            try:
                yield self._ref(path)
            except FileNotFoundError:
                if not self.isdir(path):
                    raise
                if not skips_directories:
                    raise IsADirectoryError(errno.EISDIR, "Keys are under it", path) from None

    def _open(self, path: str, mode: str = "rb", **options: Any) -> "PlasmidFile":
        if mode not in ("rb", "wb", "xb"):
            raise NotImplementedError(f"a key's bytes never change, so it has no mode {mode!r}")
        if mode == "xb" and self.isfile(path):
            raise FileExistsError(errno.EEXIST, "The key exists", f"plasmid://{path}")
        self._in_job(path, lambda job, key: None)
        return PlasmidFile(self, path, mode, self._ref(path) if mode == "rb" else None, **options)


class PlasmidFile(AbstractBufferedFile):
    """A reader stays with the object that it opened. A writer's bytes wait in its own memory."""

    DEFAULT_BLOCK_SIZE = 64 << 10  # A read moves at most this much more than it was asked for.

    def __init__(
        self, fs: PlasmidFileSystem, path: str, mode: str, ref: Ref | None, **options: Any
    ) -> None:
        self._ref, self._handled = ref, sys.exception()
        self._parts: list[bytes] | None = []
        super().__init__(fs, path, mode, **options | {"size": ref.size if ref else None})

    def _fetch_range(self, start: int, end: int) -> bytes:
        return self.fs._read(self._ref, start, end)

    def _upload_chunk(self, final: bool = False) -> bool:
        if self._parts is not None:
            self._parts.append(self.buffer.getvalue())
        # fsspec and pandas close a file in the same way after an error. Half a file would be there
        # for good, and whoever waits for its key would read it.
        error = sys.exception()
        is_success = isinstance(error, SystemExit) and not error.code
        if final and error not in (None, self._handled) and not is_success:
            self.discard()
            why = f"{self.path} was closed by {type(error).__name__}, and is not saved"
            if isinstance(error, GeneratorExit):  # Which its caller would never see.
                raise OSError(why)
            warnings.warn(why, stacklevel=2)
        if final and self.autocommit:
            self.commit()
        return True

    def commit(self) -> None:
        parts, self._parts = self._parts, None
        if parts is not None:
            self.fs._write_parts(self.path, parts, "create" if self.mode == "xb" else None)

    def discard(self) -> None:
        self._parts = None
