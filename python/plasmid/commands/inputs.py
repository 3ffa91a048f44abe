"""Notices when a cleaner of /dev/shm removes a dataset's files while they are in use.

What is left then looks whole, and any user can take the name of the node's directory.
"""

import contextlib
import fcntl
import os
import signal
import stat
from collections.abc import Iterator
from pathlib import Path

import plasmid

SHARED = Path("/dev/shm")
MOST_OPENS = 5


class Input:
    """An open dataset, and the files that it had at first."""

    def __init__(self, dataset: plasmid.Dataset, directory: int) -> None:
        self.path = dataset.path
        if SHARED not in self.path.parents:  # So `directory`, opened before now, was the node's.
            raise _removed()
        # For this process alone. Whatever becomes of the names, it leads to no other files.
        self.own_path = Path(f"/proc/self/fd/{directory}", self.path.name)
        self._directory = directory
        self._user = os.fstat(directory).st_uid
        self.inodes = _inodes_of(self.own_path, dataset._entries)  # Parents come first.
        if len(self.inodes) < dataset._entries:
            raise _removed()
        start = len(os.fspath(self.own_path.parent)) + 1
        self.has_additions = not dataset._has_exactly([path[start:] for path in self.inodes])
        if self.has_additions and len(self.inodes) == dataset._entries:
            raise _removed()

    def is_whole(self) -> bool:
        """False from the first removal on, even if the node has made the files again."""
        try:
            if not os.path.samestat(os.fstat(self._directory), self.path.parent.lstat()):
                return False
            return all(os.lstat(path).st_ino == inode for path, inode in self.inodes.items())
        except (FileNotFoundError, NotADirectoryError, PermissionError):
            return False

    def check(self) -> None:
        if not self.is_whole():
            raise _removed()

    def is_taken_over(self) -> bool:
        """Has another user taken the name of the node's directory?"""
        try:
            return self.path.parents[1].lstat().st_uid != self._user
        except FileNotFoundError:
            return False


@contextlib.contextmanager
def _watched(dataset: plasmid.Dataset) -> Iterator[Input]:
    directory = os.open(dataset.path.parent, os.O_PATH)
    try:
        yield Input(dataset, directory)
    finally:
        os.close(directory)


@contextlib.contextmanager
def opened(store: plasmid.Store, source: str) -> Iterator[Input]:
    """If files come or go before the first look has ended, another open puts that right."""
    for opens_left in reversed(range(MOST_OPENS)):
        with plasmid.datasets.open(store, source) as dataset, contextlib.ExitStack() as held:
            try:
                files = held.enter_context(_watched(dataset))
            except plasmid.SystemFailure:
                if opens_left == 0:
                    raise
                continue
            if files.has_additions and opens_left > 0:
                continue
            yield files
            return


@contextlib.contextmanager
def signal_at_new_names(number: signal.Signals) -> Iterator[None]:
    """Unlike inotify, this takes nothing of which a user has only a few. Some kernels lack it."""
    with contextlib.ExitStack() as cleanup:
        with contextlib.suppress(OSError):
            cleanup.callback(os.close, shared := os.open(SHARED, os.O_RDONLY))
            fcntl.fcntl(shared, fcntl.F_SETSIG, number)
            fcntl.fcntl(shared, fcntl.F_NOTIFY, fcntl.DN_CREATE | fcntl.DN_MULTISHOT)
        yield


def _removed() -> plasmid.Error:
    return plasmid.SystemFailure("something removed the dataset's files from /dev/shm: try again")


def _inodes_of(root: Path, count: int) -> dict[str, int]:
    """Of the dataset's `count` entries, as far as they can be told from a running tool's.

    An open has just made them read-only, but a tool may since have made a directory writable.
    """
    found, paths = {}, [os.fspath(root)]
    while paths:
        with contextlib.suppress(FileNotFoundError, NotADirectoryError, PermissionError):
            path = paths.pop()
            found[path] = status = os.lstat(path)
            if stat.S_ISDIR(status.st_mode):
                paths += (os.path.join(path, name) for name in os.listdir(path))
    own = {os.fspath(root)}
    for path, status in reversed(found.items()):
        if path in own or not status.st_mode & stat.S_IWUSR:
            own |= {path, os.path.dirname(path)}
    if len(found) == count:  # The node cannot restore the mode of a file that root has taken.
        own.update(found)
    return {path: status.st_ino for path, status in found.items() if path in own}
