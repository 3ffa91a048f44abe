"""Gives a copy of an input the same path on every machine. Tools record paths in their outputs, so
a retry on another node would otherwise have other bytes than its keys.

The path leads through a link in a directory of the caller's, which its users hold a shared lock on.
It is in /tmp, since $TMPDIR may differ between jobs, and a logout may clean /dev/shm.
"""

import contextlib
import fcntl
import hashlib
import os
import stat
import time

from plasmid.errors import SystemFailure

_PARENT = "/tmp"
_LINK = "copy"
_TRIES = 5


class Alias:
    """`path` leads to `copy`. It is `copy` itself if another copy or user has the name."""

    def __init__(self, use: str, copy: str) -> None:
        digest = hashlib.sha256(use.encode()).hexdigest()[:24]
        self._directory = f"{_PARENT}/plasmid-input-{os.geteuid()}-{digest}"
        self._target, name = os.path.split(copy)
        self._lock: int | None = None
        is_taken = False
        with contextlib.suppress(OSError):
            is_taken = any(map(self._take, range(_TRIES)))
        if not is_taken:
            self.close()
        self.path = copy if self._lock is None else f"{self._directory}/{_LINK}/{name}"

    def _open(self) -> int:
        directory = os.open(self._directory, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
        own, parent = os.fstat(directory), os.stat(_PARENT)
        is_kept = parent.st_mode & stat.S_ISVTX or not parent.st_mode & 0o022
        if own.st_uid != os.geteuid() or own.st_mode & 0o022 or not is_kept:
            os.close(directory)
            raise PermissionError
        return directory

    def _take(self, pause: int) -> bool:
        self.close()  # That removes a link which a killed run has left.
        time.sleep(pause / 200)
        with contextlib.suppress(FileExistsError):
            os.mkdir(self._directory, 0o755)
        with contextlib.suppress(FileNotFoundError, FileExistsError, BlockingIOError):
            self._lock = self._open()
            fcntl.flock(self._lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
            with contextlib.suppress(FileExistsError):
                os.symlink(self._target, _LINK, dir_fd=self._lock)
            return self._is_in_place()
        return False

    def _is_in_place(self) -> bool:
        with contextlib.suppress(OSError):
            return (
                self._lock is not None
                and os.path.samestat(os.fstat(self._lock), os.lstat(self._directory))
                and os.readlink(_LINK, dir_fd=self._lock) == self._target
            )
        return False

    def check(self) -> None:
        if self._lock is not None and not self._is_in_place():
            raise SystemFailure(f"something changed {self._directory} while it was in use")

    def close(self) -> None:
        if self._lock is not None:
            os.close(self._lock)
            self._lock = None
            self.remove_if_unused()

    def remove_if_unused(self) -> None:
        with contextlib.suppress(OSError), contextlib.ExitStack() as opened:
            opened.callback(os.close, directory := self._open())
            fcntl.flock(directory, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if os.path.samestat(os.fstat(directory), os.lstat(self._directory)):
                with contextlib.suppress(FileNotFoundError):
                    os.unlink(_LINK, dir_fd=directory)
                os.rmdir(self._directory)
