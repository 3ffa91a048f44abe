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
import secrets
import struct
from pathlib import Path

import plasmid

# Snakemake retrieves an input only if its local copy is older. A link always is, so every job
# checks the master copy.
TIME_OF_A_LINK = 0.0

_FLOCK = struct.Struct("hhqqi4x")  # Type, whence, start, length, pid.


class Links:
    """Those that this process has made, and the datasets that they keep open."""

    def __init__(self) -> None:
        # A link may be replaced while a job still reads its former target.
        self._targets: dict[Path, dict[Path, contextlib.ExitStack]] = {}

    def paths(self) -> set[Path]:
        return set(self._targets)

    def make(self, link: Path, dataset: plasmid.Dataset) -> None:
        """Takes over `dataset`."""
        with contextlib.ExitStack() as held:
            target = held.enter_context(dataset).path
            descriptor = os.open(target, os.O_RDONLY)
            held.callback(os.close, descriptor)
            fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, _lock_of(link, fcntl.F_RDLCK))
            unready = link.with_name(f".{secrets.token_hex(8)}")
            unready.symlink_to(target)
            os.utime(unready, (TIME_OF_A_LINK, TIME_OF_A_LINK), follow_symlinks=False)
            unready.replace(link)
            if target not in (targets := self._targets.setdefault(link, {})):
                targets[target] = held.pop_all()

    def release(self, link: Path) -> None:
        """Lets the node evict the link's datasets."""
        for held in self._targets.pop(link, {}).values():
            held.close()
        remove_if_abandoned(link)


def remove_if_abandoned(link: Path) -> None:
    """A dangling link stays: Snakemake takes it for missing, and it may be another machine's."""
    with contextlib.suppress(FileNotFoundError):
        descriptor = os.open(link, os.O_RDONLY | os.O_NONBLOCK)
        try:
            found = fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, _lock_of(link, fcntl.F_WRLCK))
        finally:
            os.close(descriptor)
        if _FLOCK.unpack(found)[0] == fcntl.F_UNLCK and link.is_symlink():
            link.unlink()


def _lock_of(link: Path, kind: int) -> bytes:
    digest = hashlib.sha256(os.fsencode(link.parent.resolve() / link.name)).digest()
    return _FLOCK.pack(kind, os.SEEK_SET, int.from_bytes(digest[:7]), 1, 0)
