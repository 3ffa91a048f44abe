"""Notices when a cleaner of /dev/shm removes a dataset's files while they are in use.

What is left then looks whole, and any user can take the name of the node's directory.
"""

import contextlib
import fcntl
import os
import signal
import stat
import time
from collections.abc import Iterator
from pathlib import Path

import plasmid

SHARED = Path("/dev/shm")
MOST_OPENS = 5
CLOCK_OF_FILES = 5  # CLOCK_REALTIME_COARSE, which Python does not name.


class Input:
    """An open dataset, and the files that it had at first."""

    def __init__(self, dataset: plasmid.Dataset, directory: int, asked_ns: int) -> None:
        self.path = dataset.path
        if SHARED not in self.path.parents:  # So `directory`, opened before now, was the node's.
            raise _removed()
        # For this process alone. Whatever becomes of the names, it leads to no other files.
        self.own_path = Path(f"/proc/self/fd/{directory}", self.path.name)
        self._directory = directory
        self._user = os.fstat(directory).st_uid
        self.inodes = _inodes_of(self.own_path, asked_ns)  # Parents come first.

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
def _watched(dataset: plasmid.Dataset, asked_ns: int) -> Iterator[Input]:
    directory = os.open(dataset.path.parent, os.O_PATH)
    try:
        yield Input(dataset, directory, asked_ns)
    finally:
        os.close(directory)


@contextlib.contextmanager
def opened(store: plasmid.Store, source: str) -> Iterator[Input]:
    """If files come or go before the first look has ended, another open puts that right."""
    for opens_left in reversed(range(MOST_OPENS)):
        asked_ns = time.clock_gettime_ns(CLOCK_OF_FILES)
        with plasmid.datasets.open(store, source) as dataset, contextlib.ExitStack() as held:
            try:
                files = held.enter_context(_watched(dataset, asked_ns))
            except plasmid.SystemFailure:
                if opens_left == 0:
                    raise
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


def _inodes_of(root: Path, asked_ns: int) -> dict[str, int]:
    """What a tool has added since the open shows in its directory's time."""
    inodes, paths = {}, [os.fspath(root)]
    while paths:
        try:
            status = os.lstat(path := paths.pop())
            inodes[path] = status.st_ino
            if not stat.S_ISDIR(status.st_mode):
                continue
            paths += (os.path.join(path, name) for name in os.listdir(path))
            if asked_ns <= os.lstat(path).st_mtime_ns <= time.time_ns():
                raise plasmid.SystemFailure("another job keeps changing the dataset: try again")
        except FileNotFoundError:
            raise _removed() from None
    return inodes
