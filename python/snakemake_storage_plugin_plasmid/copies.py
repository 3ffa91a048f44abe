"""The copies of datasets that rules are given. One is trusted only while a live process holds it.

As with links.py, a copy that a killed run has left may be of an old version. Its holders may be on
other machines, so they lock a file on the copies' own filesystem. Each copy has two bytes there:
its holders share one, and whoever makes, compares or removes the copy has the other to itself.
"""

import atexit
import contextlib
import fcntl
import hashlib
import os
import shutil
import stat
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import plasmid
from plasmid.commands import inputs
from snakemake_storage_plugin_plasmid.local_files import (
    allow_descriptors_for,
    are_alike,
    held_by_another_workflow,
    is_locked_by_another,
    lock_byte,
)

_Fingerprint = set[tuple[Path, int, int, int]]


class _Held(NamedTuple):
    source: Path  # While the dataset is open, its path stands for its version.
    fingerprint: _Fingerprint
    resources: contextlib.ExitStack


class Copies:
    """Those that this process holds. It has the methods of Links."""

    def __init__(self) -> None:
        self._held: dict[Path, _Held] = {}
        atexit.register(self._release_all, os.getpid())

    def paths(self) -> set[Path]:
        return set(self._held)

    def check(self, copy: Path) -> None:
        """Snakemake uses whatever it finds there, so that must be a live copy or nothing."""
        if copy not in self._held and os.path.lexists(copy):
            _Place(copy).remove_if_abandoned()

    def shows_same_files(self, copy: Path, source: Path) -> bool:
        return self._is_made_from(copy, source) or (copy in self._held and _is_like(copy, source))

    def make(self, copy: Path, dataset: plasmid.Dataset) -> None:
        """Takes over `dataset`. No job of this process may be reading another version."""
        with contextlib.ExitStack() as held:
            source = held.enter_context(dataset).path
            if self._is_made_from(copy, source):
                return
            self.release(copy)
            place = _Place(copy)
            held.callback(place.remove_if_abandoned)
            with place.to_myself():
                if not place.is_held():
                    place.fill(dataset)
                elif not _is_like(copy, source):
                    raise held_by_another_workflow(copy)
                held.enter_context(place.held())
            self._held[copy] = _Held(source, _fingerprint_of(copy), held.pop_all())
        allow_descriptors_for(len(self._held))

    def release(self, copy: Path) -> None:
        """The last holder removes the copy."""
        if held := self._held.pop(copy, None):
            held.resources.close()

    def _is_made_from(self, copy: Path, source: Path) -> bool:
        """False too if a rule has changed the copy, as one that runs as root can."""
        held = self._held.get(copy)
        with contextlib.suppress(OSError):
            return held is not None and held[:2] == (source, _fingerprint_of(copy))
        return False

    def _release_all(self, process: int) -> None:
        if os.getpid() == process:  # A forked child holds nothing of its own.
            for copy in self.paths():
                self.release(copy)


class _Place:
    """The path of a copy, which is two levels below the directory of all copies, and its locks."""

    def __init__(self, copy: Path) -> None:
        self._copy, self._root = copy, copy.parents[1]
        digest = hashlib.sha256(os.fsencode(copy.relative_to(self._root))).digest()
        self._holders_byte = 2 * int.from_bytes(digest[:7])
        # Nobody ever sees a part of a copy, since it is made and taken apart here.
        self._aside = self._root / f"partial-{digest.hex()[:32]}"
        self._root.parent.mkdir(parents=True, exist_ok=True)
        self._root.mkdir(0o770, exist_ok=True)  # The dataset is not for other users either.

    def held(self) -> contextlib.AbstractContextManager[None]:
        return self._locked(self._holders_byte, fcntl.F_RDLCK)

    def to_myself(self) -> contextlib.AbstractContextManager[None]:
        return self._locked(self._holders_byte + 1, fcntl.F_WRLCK)

    def is_held(self) -> bool:
        with self._lock_file() as file:
            return is_locked_by_another(file, self._holders_byte)

    def remove_if_abandoned(self) -> None:
        with self.to_myself():
            if not self.is_held():
                self._remove()

    def fill(self, dataset: plasmid.Dataset) -> None:
        self._remove()
        with inputs.watched(dataset) as source:
            _copy_files(source, self._aside)
        self._copy.parent.mkdir(exist_ok=True)
        self._aside.rename(self._copy)
        # Only now, since it takes the right to write to a directory to move it.
        for path in _tree(self._copy):
            path.chmod(stat.S_IMODE(path.lstat().st_mode) & ~0o222)

    def _remove(self) -> None:
        _remove_tree(self._aside)
        if os.path.lexists(self._copy):
            _unprotect(self._copy)
            self._copy.rename(self._aside)
            _remove_tree(self._aside)

    @contextlib.contextmanager
    def _lock_file(self) -> Iterator[int]:
        with open(self._root / "locks", "a+b") as file:
            yield file.fileno()

    @contextlib.contextmanager
    def _locked(self, byte: int, kind: int) -> Iterator[None]:
        with self._lock_file() as file:
            lock_byte(file, byte, kind)
            try:
                yield
            finally:  # A forked child may have the descriptor too.
                lock_byte(file, byte, fcntl.F_UNLCK)


def _copy_files(source: inputs.Input, root: Path) -> None:
    """With their times and executable bits."""
    if source.has_additions:
        raise plasmid.SystemFailure("another job has added files to the dataset: try again")
    copies = {each: root / each.relative_to(source.own_path) for each in map(Path, source.inodes)}
    try:
        for original, copy in copies.items():
            if original.is_dir():
                copy.mkdir()
            else:
                shutil.copyfile(original, copy)
        for original, copy in copies.items():
            status = original.stat()
            os.utime(copy, ns=(status.st_atime_ns, status.st_mtime_ns))
            if not original.is_dir():
                copy.chmod(stat.S_IMODE(status.st_mode))
    finally:
        source.check()


def _is_like(copy: Path, source: Path) -> bool:
    """Some filesystems keep times only to the second."""
    try:
        return are_alike(copy, source, lambda s: (s.st_mode & stat.S_IXUSR, s.st_mtime_ns // 10**9))
    except OSError:  # A rule or a cleaner has been at one of them.
        return False


def _fingerprint_of(copy: Path) -> _Fingerprint:
    return {(path, (s := path.lstat()).st_mode, s.st_size, s.st_mtime_ns) for path in _tree(copy)}


def _is_directory(path: Path) -> bool:
    return path.is_dir() and not path.is_symlink()


def _tree(root: Path) -> Iterator[Path]:
    """Parents come first, and links are not followed."""
    paths = [root]
    while paths:
        yield (path := paths.pop())
        if _is_directory(path):
            paths += path.iterdir()


def _unprotect(root: Path) -> None:
    for directory in filter(_is_directory, _tree(root)):
        if not os.access(directory, os.R_OK | os.W_OK | os.X_OK):
            directory.chmod(0o770)


def _remove_tree(root: Path) -> None:
    if _is_directory(root):
        _unprotect(root)
        shutil.rmtree(root)
    else:
        root.unlink(missing_ok=True)
