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
from pathlib import Path

from snakemake_interface_common.exceptions import WorkflowError

import plasmid
from snakemake_storage_plugin_plasmid.local_files import (
    allow_descriptors_for,
    are_alike,
    held_by_another_workflow,
    is_locked_by_another,
    lock_byte,
)

# Snakemake retrieves an input only if its local copy is older. A link always is, so every job
# checks the master copy.
TIME_OF_A_LINK = 0.0

_PARTS_OF_A_HOME = len(Path("/dev/shm/home").parts)


class Links:
    """Those that this process has made, and the datasets that they keep open."""

    def __init__(self) -> None:
        self._held: dict[Path, contextlib.ExitStack] = {}

    def paths(self) -> set[Path]:
        return set(self._held)

    def check(self, link: Path) -> None:
        """Snakemake uses whatever it finds there, so that must be a live link or nothing."""
        if link.is_symlink():
            remove_if_abandoned(link)
        elif link.exists() and not link.is_symlink():  # Another process may have just made one.
            raise WorkflowError(
                f"{link} has taken the place of an input's link: move it or remove it"
            )

    def leads_to(self, link: Path, target: Path) -> bool:
        """Does this process hold the link, and for that target?"""
        return link in self._held and link.is_symlink() and link.readlink() == target

    def shows_same_files(self, link: Path, target: Path) -> bool:
        """As leads_to(), but a copy will do, such as that of a node that has since restarted."""
        try:
            return self.leads_to(link, target) or (
                link in self._held and are_alike(link, target, lambda s: (s.st_mode, s.st_mtime_ns))
            )
        except OSError:  # A cleaner has been at one of them.
            return False

    def make(self, link: Path, dataset: plasmid.Dataset) -> None:
        """Takes over `dataset`. No job of this process may be reading another version."""
        with contextlib.ExitStack() as held:
            target = held.enter_context(dataset).path
            link.parent.mkdir(parents=True, exist_ok=True)
            if self.leads_to(link, target):
                return
            self.release(link)
            if not _claim(link, target, held) or _leads_elsewhere(link, target):
                raise held_by_another_workflow(link)
            unready = link.with_name(f".{secrets.token_hex(8)}")
            unready.symlink_to(target)
            os.utime(unready, (TIME_OF_A_LINK, TIME_OF_A_LINK), follow_symlinks=False)
            unready.replace(link)
            self._held[link] = held.pop_all()
        allow_descriptors_for(len(self._held))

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
            is_held = is_locked_by_another(descriptor, _byte_of(link))
        finally:
            os.close(descriptor)
        if not is_held and link.is_symlink():
            link.unlink()


def _claim(link: Path, target: Path, held: contextlib.ExitStack) -> bool:
    """False if another process holds the link for another of this node's datasets.

    Snakemake may have removed the link itself, so holders also lock a byte of the node's directory.
    """
    home = Path(*target.parts[:_PARTS_OF_A_HOME])
    on_target, on_home = (_lock(path, link, held) for path in (target, home))
    return (
        not is_locked_by_another(on_home, _byte_of(link))
        or is_locked_by_another(on_target, _byte_of(link))
        or not is_locked_by_another(on_home, _byte_of(link))  # The holder has just let go of both.
    )


def _leads_elsewhere(link: Path, target: Path) -> bool:
    try:
        return not link.samefile(target)
    except OSError:  # It is missing, or was made on another machine.
        return False


def _lock(path: Path, link: Path, held: contextlib.ExitStack) -> int:
    descriptor = os.open(path, os.O_RDONLY)
    held.callback(os.close, descriptor)
    lock_byte(descriptor, _byte_of(link), fcntl.F_RDLCK)
    return descriptor


def _byte_of(link: Path) -> int:
    digest = hashlib.sha256(os.fsencode(link.parent.resolve() / link.name)).digest()
    return int.from_bytes(digest[:7])
