"""From files to objects."""

import contextlib
import io
import os
import stat
from collections.abc import Callable
from pathlib import Path

from plasmid._native import Ref, Store
from plasmid.errors import Error, InvalidArgument
from plasmid.files.bundle import MOST_LEVELS, Bundle

CHUNK_BYTES = 16 << 20


def put(store: Store, path: str | os.PathLike, *, copies: int = 1, detached: bool = False) -> Ref:
    """Saves a file, or a directory as a bundle, and returns its ref. The options are Store.put's.

    Symbolic links are followed. If it fails, nothing is left in the store.
    """
    return Saver(store, copies=copies, detached=detached).save(Source(path))


class Source:
    """A file, or all that is under a directory."""

    def __init__(self, path: str | os.PathLike):
        self.path = Path(path)
        self.is_directory = self.path.is_dir()
        self.directories: list[str] = []
        self.files: list[str] = []
        self.size = 0 if self.is_directory else self.path.stat().st_size
        if self.is_directory:
            self._survey("", frozenset())

    def _survey(self, prefix: str, above: frozenset[Path]) -> None:
        directory = (self.path / prefix).resolve()
        if directory in above:
            raise InvalidArgument(f"{self.path / prefix} links to a directory that it is in")
        for entry in sorted(os.listdir(directory)):
            name = prefix + entry
            if len(above) >= MOST_LEVELS:
                raise InvalidArgument(f"{self.path} is more than {MOST_LEVELS} levels deep")
            status = (self.path / name).stat()
            if stat.S_ISDIR(status.st_mode):
                self.directories.append(name)
                self._survey(name + "/", above | {directory})
            elif stat.S_ISREG(status.st_mode):
                self.files.append(name)
                self.size += status.st_size
            else:
                raise InvalidArgument(f"{self.path / name} is neither a file nor a directory")


class Saver:
    """Counts the bytes that it has read, for a display of progress."""

    def __init__(self, store: Store, *, copies: int, detached: bool):
        self.read_bytes = 0
        self._store = store
        self._copies = copies
        self._detached = detached

    def save(self, source: Source) -> Ref:
        if not source.is_directory:
            return self._save_path(source.path)
        bundle = Bundle(directories=source.directories)
        try:
            for name in source.files:
                bundle.files[name] = self._save_path(source.path / name)
            listing = bytes(bundle)
            return self._create(len(listing), "bundle", io.BytesIO(listing).readinto)
        except BaseException:
            with contextlib.suppress(Error):
                self._store.free(bundle.files.values())
            raise

    def save_open(self, file: io.BufferedIOBase, name: object) -> Ref:
        status = os.fstat(file.fileno())
        if stat.S_ISREG(status.st_mode) and status.st_blocks > 0:
            size = status.st_size - file.tell()
        else:  # A pipe, or a file in /proc, has no size until it has been read.
            content = file.read()
            file, size = io.BytesIO(content), len(content)
        return self._create(size, "file", lambda buffer: self._read_into(buffer, file, name))

    def _save_path(self, path: Path) -> Ref:
        with path.open("rb") as file:
            return self.save_open(file, path)

    def _create(self, size: int, kind: str, fill: Callable[[memoryview], object]) -> Ref:
        with self._store.create(
            size, copies=self._copies, detached=self._detached, kind=kind
        ) as draft:
            fill(draft.buffer)
        return draft.ref

    def _read_into(self, buffer: memoryview, file: io.BufferedIOBase, name: object) -> None:
        done = 0
        while count := file.readinto(buffer[done : done + CHUNK_BYTES]):
            done += count
            self.read_bytes += count
        if done < len(buffer) or file.read(1):
            raise InvalidArgument(f"{name} changed size while it was being read")
