"""The links through which rules reach datasets. One is trusted only while its maker holds it.

A link that a killed run has left, or that was copied with its directory, may lead to an old version
of the files. But a link of another live process must stay: it may be the parent's of a `run:` rule,
or that of a workflow beside which a dry run is made. So the maker locks one byte of the link's
target, chosen by the link's own path. The target is in tmpfs, which always supports such locks.
"""

import contextlib
import fcntl
import hashlib
import os
import resource
import secrets
import struct
from pathlib import Path

import plasmid

# Snakemake retrieves an input only if its local copy is older. A link always is, so every job
# checks the master copy.
TIME_OF_A_LINK = 0.0

_BYTES_COMPARED_AT_ONCE = 1 << 20
_DESCRIPTORS_FOR_LINK = 3
_FLOCK = struct.Struct("hhqqi4x")  # Type, whence, start, length, pid.
_PARTS_OF_A_HOME = len(Path("/dev/shm/home").parts)


class Links:
    """Those that this process has made, and the datasets that they keep open."""

    def __init__(self) -> None:
        self._held: dict[Path, contextlib.ExitStack] = {}

    def paths(self) -> set[Path]:
        return set(self._held)

    def leads_to(self, link: Path, target: Path) -> bool:
        """Does this process hold the link, and for that target?"""
        return link in self._held and link.is_symlink() and link.readlink() == target

    def shows_same_files(self, link: Path, target: Path) -> bool:
        """As leads_to(), but a copy will do, such as that of a node that has since restarted."""
        try:
            return self.leads_to(link, target) or (link in self._held and _are_alike(link, target))
        except OSError:  # A cleaner has been at one of them.
            return False

    def make(self, link: Path, dataset: plasmid.Dataset) -> None:
        """Takes over `dataset`. No job of this process may be reading another version."""
        with contextlib.ExitStack() as held:
            target = held.enter_context(dataset).path
            if self.leads_to(link, target):
                return
            self.release(link)
            if not _claim(link, target, held) or _leads_elsewhere(link, target):
                raise FileExistsError(
                    f"another workflow holds {link}, for another version or node: "
                    "let that one end, or give this one a --local-storage-prefix of its own"
                )
            unready = link.with_name(f".{secrets.token_hex(8)}")
            unready.symlink_to(target)
            os.utime(unready, (TIME_OF_A_LINK, TIME_OF_A_LINK), follow_symlinks=False)
            unready.replace(link)
            self._held[link] = held.pop_all()
        _allow_descriptors(2 * _DESCRIPTORS_FOR_LINK * len(self._held))

    def release(self, link: Path) -> None:
        """Lets the node evict the link's dataset."""
        if held := self._held.pop(link, None):
            held.close()
        remove_if_abandoned(link)


def remove_if_abandoned(link: Path) -> None:
    """A dangling link stays: Snakemake takes it for missing, and it may be another machine's."""
    with contextlib.suppress(FileNotFoundError):
        descriptor = os.open(link, os.O_RDONLY | os.O_NONBLOCK)
        try:
            is_held = _is_locked_by_another(descriptor, link)
        finally:
            os.close(descriptor)
        if not is_held and link.is_symlink():
            link.unlink()


def _allow_descriptors(count: int) -> None:
    """Jobs inherit the limit, so it is raised only for a workflow that needs that."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    if soft < min(count, hard):
        resource.setrlimit(resource.RLIMIT_NOFILE, (min(count, hard), hard))


def _claim(link: Path, target: Path, held: contextlib.ExitStack) -> bool:
    """False if another process holds the link for another of this node's datasets.

    Snakemake may have removed the link itself, so holders also lock a byte of the node's directory.
    """
    home = Path(*target.parts[:_PARTS_OF_A_HOME])
    on_target, on_home = (_lock(path, link, held) for path in (target, home))
    return (
        not _is_locked_by_another(on_home, link)
        or _is_locked_by_another(on_target, link)
        or not _is_locked_by_another(on_home, link)  # The holder has just let go of both.
    )


def _are_alike(first: Path, second: Path) -> bool:
    """In names, and in their files' modes, times and bytes."""
    if first.is_dir() and second.is_dir():
        names = set(os.listdir(first))
        return names == set(os.listdir(second)) and all(
            _are_alike(first / name, second / name) for name in names
        )
    if len({(s.st_mode, s.st_size, s.st_mtime_ns) for s in (first.stat(), second.stat())}) > 1:
        return False
    with first.open("rb") as one, second.open("rb") as other:
        while chunk := one.read(_BYTES_COMPARED_AT_ONCE):
            if chunk != other.read(_BYTES_COMPARED_AT_ONCE):
                return False
    return True


def _leads_elsewhere(link: Path, target: Path) -> bool:
    try:
        return not link.samefile(target)
    except OSError:  # It is missing, or was made on another machine.
        return False


def _lock(path: Path, link: Path, held: contextlib.ExitStack) -> int:
    descriptor = os.open(path, os.O_RDONLY)
    held.callback(os.close, descriptor)
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, _lock_of(link, fcntl.F_RDLCK))
    return descriptor


def _is_locked_by_another(descriptor: int, link: Path) -> bool:
    found = fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, _lock_of(link, fcntl.F_WRLCK))
    return bool(_FLOCK.unpack(found)[0] != fcntl.F_UNLCK)


def _lock_of(link: Path, kind: int) -> bytes:
    digest = hashlib.sha256(os.fsencode(link.parent.resolve() / link.name)).digest()
    return _FLOCK.pack(kind, os.SEEK_SET, int.from_bytes(digest[:7]), 1, 0)
