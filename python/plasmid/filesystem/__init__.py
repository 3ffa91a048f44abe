"""fsspec's plasmid://JOB/KEY. A key is a file, and the slashes in keys make the directories."""

import contextlib
import dataclasses
import errno
import functools
import os
import shutil
import threading
from collections.abc import Callable, Iterable, Iterator
from glob import has_magic
from typing import Any, Concatenate, ParamSpec, TypeVar

from fsspec.callbacks import DEFAULT_CALLBACK, Callback
from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.spec import AbstractFileSystem

import plasmid
from plasmid import Job, Ref, Store, _native, layout
from plasmid.filesystem import uploads
from plasmid.filesystem.files import Compressor, PlasmidFile, Reader, Writer
from plasmid.filesystem.uploads import Place, Upload

__all__ = ["PlasmidFile", "PlasmidFileSystem"]

_P = ParamSpec("_P")
_T = TypeVar("_T")
_Info = dict[str, Any]
_COPY_BYTES = 8 << 20


class _FileExists(plasmid.KeyExists, FileExistsError):
    pass


def _no_such(path: str) -> FileNotFoundError:
    return FileNotFoundError(errno.ENOENT, "No such key", f"plasmid://{path}")


def _entry(name: str, ref: Ref | None = None) -> _Info:
    if ref is None:
        return {"name": name, "size": 0, "type": "directory"}
    return {"name": name, "size": ref.size, "type": "file", "id": ref.id}


def _range(ref: Ref, start: int | None, end: int | None) -> tuple[Ref, int, int]:
    first, last, _ = slice(start, end).indices(ref.size)
    return ref, first, max(0, last - first)


@dataclasses.dataclass
class _Move:
    sources: set[Place]
    copied: list[Ref] = dataclasses.field(default_factory=list)
    copies: dict[Place, Ref] = dataclasses.field(default_factory=dict)


@dataclasses.dataclass
class _Call:
    """What the names of one call have meant. Its later steps never go on with a namesake."""

    jobs: dict[str, Job] = dataclasses.field(default_factory=dict)
    read: dict[str, Ref] = dataclasses.field(default_factory=dict)
    move: _Move | None = None


class _Thread(threading.local):
    call: _Call | None = None


def _one_call(method: Callable[Concatenate[Any, _P], _T]) -> Callable[Concatenate[Any, _P], _T]:
    @functools.wraps(method)
    def call(fs: Any, /, *arguments: _P.args, **options: _P.kwargs) -> _T:
        if fs._thread.call is not None:
            return method(fs, *arguments, **options)
        uploads.raise_for_dropped()  # Not in a later step, whose errors fsspec may pass over.
        with fs._within(_Call()):
            return method(fs, *arguments, **options)

    return call


class PlasmidFileSystem(AbstractFileSystem):
    """`socket` is as for plasmid.connect.

    Writing other bytes to a key raises FileExistsError, unless `overwrite` lets a new object take
    the key, in one step.
    Only a key that is absent raises FileNotFoundError, which Zarr takes for an empty chunk. A job
    that is absent raises JobEnded, except when `exists` or `info` is given just its name.
    """

    protocol = "plasmid"

    def __init__(self, socket: str | None = None, overwrite: bool = False, **options: Any) -> None:
        super().__init__(**options)
        self._socket, self._overwrite = socket, overwrite
        self._connection: tuple[str, Store] | None = None
        self._jobs_by_id: dict[str, Job] = {}  # A label may pass to another job at any time.
        self._thread = _Thread()

    @property
    def store(self) -> Store:
        """It connects anew after a fork or a node's restart."""
        path, known = self._socket or layout.default_socket(), self._connection
        if known is None or known[0] != path or known[1]._has_ended():
            self._connection = known = path, plasmid.connect(path)
        return known[1]

    # Names

    @contextlib.contextmanager
    def _within(self, call: _Call) -> Iterator[None]:
        outer, self._thread.call = self._thread.call, call
        try:
            yield
        finally:
            self._thread.call = outer

    @property
    def _call(self) -> _Call:
        return self._thread.call or _Call()

    def _place(self, path: str, is_written: bool = False) -> Place:
        name, _, key = path.partition("/")
        jobs = self._call.jobs
        if name not in jobs:
            jobs[name] = self._jobs_by_id.get(name) or self._find_job(name)
        if is_written:
            uploads.forget_dropped((jobs[name], key))
        if self._thread.call is None:
            uploads.raise_for_dropped()
        return jobs[name], key

    def _find_job(self, name: str) -> Job:
        try:
            job = Job(*_native.find_job(self.store, name))
        except plasmid.InvalidArgument as error:
            if any(job.label == name for job in self.store.jobs()):
                raise
            raise plasmid.JobEnded(str(error)) from None
        return self._jobs_by_id.setdefault(name, job) if job.id == name else job

    def _find(self, job: Job, key: str) -> Ref | None:
        with contextlib.suppress(plasmid.Timeout):
            return self.store.lookup(job, key, timeout=0) if key else None
        return None

    def _ref(self, path: str) -> Ref:
        if (ref := self._find(*self._place(path))) is None:
            raise _no_such(path)
        return ref

    def _under(self, path: str) -> dict[str, Ref]:
        """By their whole paths. A key that ends with a slash stands for an empty directory."""
        job, key = self._place(path)
        found = self.store.keys(job, key and f"{key}/")
        return {f"{path.partition('/')[0]}/{key}": ref for key, ref in found.items()}

    # Listings

    @_one_call
    def info(self, path: str, **options: Any) -> _Info:
        path = self._strip_protocol(path)
        if "/" not in path:
            try:
                if path and path not in self._call.jobs:
                    self._call.jobs[path] = self._find_job(path)
            except plasmid.JobEnded:
                raise FileNotFoundError(errno.ENOENT, "No such job", f"plasmid://{path}") from None
            return _entry(path)
        if (ref := self._find(*self._place(path))) is None and not self._under(path):
            raise _no_such(path)
        return _entry(path, ref)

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

    def _entries(self, path: str, depth: int | None) -> list[_Info] | None:
        """Those under a directory, down to that depth. A name may be a file and a directory."""
        if not path:
            jobs = {job.id: job for job in self.store.jobs()}
            self._call.jobs |= jobs
            entries = list(map(_entry, jobs))
            for name in jobs if depth != 1 else ():
                with contextlib.suppress(plasmid.JobEnded):
                    entries += self._entries(name, depth and depth - 1) or []
            return entries
        if not (under := self._under(path)) and "/" in path:
            return None
        files, directories = [], set()
        for name, ref in under.items():
            steps = name[len(path) + 1 :].split("/")
            is_hidden = not steps[-1] and ref.size > 0 and len(steps) <= (depth or len(steps)) + 1
            if is_hidden or (depth == 1 and not steps[0] and len(steps) > 1):
                raise plasmid.InvalidArgument(f"no path can lead to the key {name!r}: free it")
            for count in range(1, min(len(steps), depth or len(steps)) + 1):
                if steps[count - 1] and count == len(steps):
                    files.append(_entry(name, ref))
                elif steps[count - 1]:
                    directories.add("/".join([path, *steps[:count]]))
        return [*map(_entry, directories), *files]

    @_one_call
    def ls(self, path: str, detail: bool = True, **options: Any) -> list[Any]:
        if (entries := self._entries(path := self._strip_protocol(path), 1)) is None:
            entries = [_entry(path, self._ref(path))]
        entries.sort(key=lambda entry: entry["name"])
        return entries if detail else sorted({entry["name"] for entry in entries})

    @_one_call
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
        under = self._entries(path := self._strip_protocol(path), maxdepth)
        entries = [_entry(path)] * bool(path and under is not None) + (under or [])
        if "/" in path and (ref := self._find(*self._place(path))):
            entries.append(_entry(path, ref))
        found = {it["name"]: it for it in entries if withdirs or it["type"] == "file"}
        return dict(sorted(found.items())) if detail else sorted(found)

    @_one_call
    def glob(self, path: str, maxdepth: int | None = None, **options: Any) -> Any:
        name = self._strip_protocol(path).partition("/")[0]
        if has_magic(name) and name.strip("*"):
            raise ValueError(f"jobs are listed by id, so only * can match them, and not {name!r}")
        return super().glob(path, maxdepth, **options)

    def walk(self, *arguments: Any, **options: Any) -> Iterator[Any]:
        if self._thread.call is None:
            uploads.raise_for_dropped()
        call, steps = self._call, super().walk(*arguments, **options)
        while True:
            with self._within(call):
                step = next(steps, None)
            if step is None:
                return
            yield step

    # Reading

    @_one_call
    def cat_file(
        self, path: str, start: int | None = None, end: int | None = None, **options: Any
    ) -> bytes:
        read = self._call.read
        if (path := self._strip_protocol(path)) in read:
            return self._read(read[path], start, end)
        ref = self._ref(path)
        while True:
            try:
                data = self._read(ref, start, end)
                read[path] = ref
                return data
            except plasmid.ObjectFreed:  # It may have been overwritten.
                if ref == (ref := self._ref(path)):
                    raise

    def _read(self, ref: Ref, start: int | None, end: int | None) -> bytes:
        with self.store.get_ranges([_range(ref, start, end)])[0] as view:
            return bytes(view)

    @_one_call
    def get_file(
        self, rpath: str, lpath: Any = None, callback: Callback = DEFAULT_CALLBACK, **options: Any
    ) -> None:
        super().get_file(rpath, lpath, callback, **{"block_size": _COPY_BYTES} | options)

    # Writing

    def _write(self, place: Place, put: Callable[[str | None], Ref], mode: str | None) -> Ref:
        """With "create", even the same bytes are refused, unless two such calls race."""
        if mode == "create":
            self._refuse_existing(place)
        try:
            ref = put(place[1])
        except plasmid.KeyExists as error:
            if mode == "create" or not (mode == "overwrite" or self._overwrite):
                refusal = _FileExists(f"{error}, or give overwrite=True")
                refusal.ref = error.ref
                raise refusal from None
            # If another writer has come between, this is as if it had come just after.
            _native.replace_key(self.store, *place, error.ref, ref := put(None))
        uploads.note_saved(place)
        return ref

    def _refuse_existing(self, place: Place) -> None:
        if self._find(*place):
            url = f"plasmid://{place[0].id}/{place[1]}"
            raise FileExistsError(errno.EEXIST, "The key exists", url)

    def _write_parts(self, place: Place, parts: list[Any], mode: str | None) -> Ref:
        def put(key: str | None) -> Ref:
            return self.store.put_joined(parts, job=place[0], key=key)

        return self._write(place, put, mode)

    def pipe_file(self, path: str, value: Any, mode: str | None = None, **options: Any) -> None:
        path = self._strip_protocol(path)
        if self._intrans:
            with self.open(path, "wb", _how=mode) as file:
                file.write(value)
        else:
            self._write_parts(self._place(path, is_written=True), [value], mode)

    def put_file(
        self,
        lpath: str,
        rpath: str,
        callback: Callback = DEFAULT_CALLBACK,
        mode: str | None = None,
        **options: Any,
    ) -> None:
        def put(key: str | None) -> Ref:
            keys = None if key is None else [key]
            return _native.put_files(self.store, place[0], keys, [lpath], 1)[0]

        place = self._place(self._strip_protocol(rpath), is_written=True)
        if not os.path.isdir(lpath):
            callback.set_size(size := os.path.getsize(lpath))
            self._write(place, put, mode)
            callback.relative_update(size)

    @_one_call
    def cp_file(self, path1: str, path2: str, **options: Any) -> None:
        path1, path2 = map(self._strip_protocol, (path1, path2))
        (job, key), target = self._place(path1), self._place(path2, is_written=True)
        if ref := self._find(job, key):
            self._copy(ref, (job, key), target)
        elif not self.isdir(path1):
            raise _no_such(path1)
        elif target[1] and (ref := self._find(job, f"{key}/")):
            self._copy(ref, (job, f"{key}/"), (target[0], f"{target[1]}/"))

    def _copy(self, ref: Ref, source: Place, target: Place) -> None:
        move = self._call.move
        if source == target:
            raise shutil.SameFileError(f"the source and the target are the same key, {target[1]!r}")
        if move and (target in move.sources or target in move.copies):
            raise shutil.SameFileError(f"the move would replace one of its own, {target[1]!r}")
        with self.store.get(ref) as view:
            copy = self._write_parts(target, [view], None)
        if move:
            move.copied.append(ref)
            move.copies[target] = copy

    # Removing

    @_one_call
    def mv(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        """It frees only the objects that it has copied, once it has copied all."""
        if isinstance(path1, list) and isinstance(path2, list):
            pairs = [it for it in zip(path1, path2, strict=True) if not self._are_same(*it)]
            if not pairs:
                return
            path1, path2 = map(list, zip(*pairs, strict=True))
        elif not isinstance(path1, list) and not isinstance(path2, list):
            if self._are_same(path1, path2):
                return
            (job, key), (other, inner) = map(self._place, self._strip_protocol([path1, path2]))
            if job == other and inner.startswith(key and f"{key}/"):
                raise ValueError(f"Cannot move {path1!r} into itself, to {path2!r}")
        paths = self._expand_to_remove(path1, recursive, maxdepth)
        if not recursive:
            self._files(paths)
        self._call.move = move = _Move(set(map(self._place, paths)))
        try:
            self.copy(path1, path2, recursive=recursive, maxdepth=maxdepth, on_error="raise")
        finally:
            self._call.move = None
        # A node may have crashed since the first was saved.
        self.store.get_ranges([_range(ref, 0, 1) for ref in move.copies.values()], verify=False)
        self.store.free(move.copied)

    def _are_same(self, path1: Any, path2: Any) -> bool:
        is_same = self._strip_protocol(path1) == self._strip_protocol(path2)
        return is_same and bool(self.info(path1))

    def _expand_to_remove(self, path: Any, recursive: bool, maxdepth: int | None) -> list[str]:
        if "" in self._strip_protocol(path if isinstance(path, list) else [path]):
            raise ValueError("plasmid:// is every job of the cluster: name one")
        return self.expand_path(path, recursive, maxdepth)

    def _files(self, paths: Iterable[str]) -> list[Ref]:
        refs = []
        for path in paths:
            if (ref := self._find(*self._place(path))) is None and self.isdir(path):
                raise IsADirectoryError(errno.EISDIR, "Keys are under it", path)
            refs.append(ref or self._ref(path))
        return refs

    @_one_call
    def rm_file(self, path: str) -> None:
        self.store.free(self._files([self._strip_protocol(path)]))

    @_one_call
    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None) -> None:
        """It never ends a job."""
        paths = self._expand_to_remove(path, recursive, maxdepth)
        if not recursive:
            return self.store.free(self._files(paths))
        found = (
            self._find(*it) or self._find(it[0], f"{it[1]}/") for it in map(self._place, paths)
        )
        self.store.free([ref for ref in found if ref])

    @_one_call
    def rmdir(self, path: str) -> None:
        under = self._under(path := self._strip_protocol(path))
        if under.keys() - {f"{path}/"}:
            raise OSError(errno.ENOTEMPTY, "Keys are under it", path)
        if self.isfile(path):
            raise NotADirectoryError(errno.ENOTDIR, "It is a key", path)
        self.store.free(list(under.values()))

    # Open files

    def open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: dict[str, Any] | None = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        if mode not in ("wb", "xb") or not (compression := get_compression(path, compression)):
            return super().open(path, mode, block_size, cache_options, compression, **options)
        file = super().open(path, mode, block_size, cache_options, **options)
        return Compressor(file, compr[compression])

    def _open(
        self,
        path: str,
        mode: str = "rb",
        _ref: Ref | None = None,
        _how: str | None = None,
        **options: Any,
    ) -> PlasmidFile:
        if mode == "rb":
            ref = _ref or self._ref(path)
            return Reader(self, _entry(path, ref), ref, **options)
        if mode not in ("wb", "xb"):
            raise NotImplementedError(f"a key's bytes never change, so it has no mode {mode!r}")
        place = self._place(path, is_written=True)
        if not place[1]:
            raise IsADirectoryError(errno.EISDIR, "A job is a directory", path)
        if mode == "xb":
            self._refuse_existing(place)
        save = functools.partial(self._write_parts, place, mode="create" if mode == "xb" else _how)
        return Writer(self, path, mode, Upload(place, path, save), **options)

    cat = _one_call(AbstractFileSystem.cat)
    cat_ranges = _one_call(AbstractFileSystem.cat_ranges)
    copy = _one_call(AbstractFileSystem.copy)
    du = _one_call(AbstractFileSystem.du)
    expand_path = _one_call(AbstractFileSystem.expand_path)
    get = _one_call(AbstractFileSystem.get)
    pipe = _one_call(AbstractFileSystem.pipe)
    put = _one_call(AbstractFileSystem.put)
    sizes = _one_call(AbstractFileSystem.sizes)
    touch = _one_call(AbstractFileSystem.touch)
