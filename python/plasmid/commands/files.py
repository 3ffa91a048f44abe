"""The commands' input and output: all of the bytes, or an error that loses nothing."""

import contextlib
import errno
import os
import re
import select
import signal
import stat
from collections.abc import Iterator
from pathlib import Path
from typing import TextIO

from plasmid._native import scratch_parent
from plasmid.janitor import janitor
from plasmid.layout import has_hidden_owner

CHUNK_BYTES = 4 << 20
ACCESS_LIST = "system.posix_acl_access"


def standard_stream(stream: TextIO | None) -> contextlib.AbstractContextManager[int]:
    """A descriptor. Python has None for a stream that was closed, and prints there in silence."""
    if stream is None:
        raise OSError(errno.EBADF, "a standard stream that this command needs is closed")
    return _duplicate(stream.fileno())


@contextlib.contextmanager
def _duplicate(descriptor: int) -> Iterator[int]:
    """A network filesystem may report a failed write only when a descriptor is closed."""
    duplicate = os.dup(descriptor)
    try:
        yield duplicate
    finally:
        os.close(duplicate)


def chunks_of(descriptor: int) -> Iterator[bytes]:
    """To the end of the stream, which any process that shares it may have made non-blocking."""
    while True:
        try:
            if not (chunk := os.read(descriptor, CHUNK_BYTES)):
                return
        except BlockingIOError:
            _wait_until_ready(descriptor, select.POLLIN)
        else:
            yield chunk


def write_all(descriptor: int, data: bytes | memoryview) -> None:
    with memoryview(data) as whole:
        written = 0
        while written < len(whole):
            try:
                written += os.write(descriptor, whole[written : written + CHUNK_BYTES])
            except BlockingIOError:
                _wait_until_ready(descriptor, select.POLLOUT)


def write_and_block_signals(descriptor: int, data: bytes) -> None:
    """A signal can end a wait for the reader, but has no effect once all the data may be out."""
    write_all(descriptor, data[: -select.PIPE_BUF])
    _wait_until_ready(descriptor, select.POLLOUT)
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    write_all(descriptor, data[-select.PIPE_BUF :])


def confirm_written(descriptor: int) -> None:
    """A disk may refuse a write long after the call, and tells only those who ask."""
    try:
        os.fsync(descriptor)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise


def spool_path(command: str) -> Path:
    """A new name for a directory of large temporary files. /tmp is often in memory."""
    return scratch_parent() / f"plasmid-{command}-{os.urandom(8).hex()}"


@contextlib.contextmanager
def staged(path: Path) -> Iterator[Path]:
    """A place to make what is to be at `path`. It is moved there if the block succeeds."""
    directory = path.with_name(f".plasmid-{os.urandom(8).hex()}")
    with janitor(directory):
        try:
            directory.mkdir(0o700)
        except OSError as error:
            raise OSError(error.errno, error.strerror, os.fspath(path.parent)) from None
        yield directory / "partial"
        (directory / "partial").rename(path)
        # It is in place by now, and its directory may be unreadable.
        with contextlib.suppress(OSError), contextlib.ExitStack() as held:
            held.callback(os.close, parent := os.open(path.parent, os.O_RDONLY))
            os.fsync(parent)


@contextlib.contextmanager
def open_output(path: str, *, is_private: bool = False) -> Iterator[int]:
    """A descriptor for writing. A regular file is made or replaced only if the block succeeds.

    If `is_private`, only its owner can then use it, whatever the former one allowed.
    """
    place, former = _follow(path)
    in_proc = place if place.startswith("/proc/") else None
    own_descriptor = os.path.realpath("/proc/self") + r"(?:/task/\d+)?/fd/(\d+)"
    if in_proc and (own := re.fullmatch(own_descriptor, in_proc)):
        # Opening it anew would wipe what has been written there, such as a job's log.
        if not former or not os.get_inheritable(int(own[1])):  # It was not given to this command.
            raise OSError(errno.EBADF, os.strerror(errno.EBADF), path)
        with _duplicate(int(own[1])) as descriptor:
            yield descriptor
        return
    if in_proc or (former and not stat.S_ISREG(former.st_mode)):
        with open(place, "wb") as file:
            yield file.fileno()
        return
    if path.endswith("/"):
        raise OSError(errno.EISDIR, os.strerror(errno.EISDIR), path)
    if former and not os.access(place, os.W_OK, effective_ids=True):
        raise OSError(errno.EACCES, os.strerror(errno.EACCES), path)
    with staged(Path(place)) as partial, partial.open("xb") as file:
        yield file.fileno()
        if former:
            _copy_permissions(place, former, file.fileno())
        if is_private and (mode := os.fstat(file.fileno()).st_mode) & 0o077:
            os.fchmod(file.fileno(), mode & 0o700)
        confirm_written(file.fileno())


def _copy_permissions(path: str, former: os.stat_result, file: int) -> None:
    """Without the same group and access list, others get no more than anybody had."""
    for owner in ((-1, former.st_gid), (former.st_uid, -1)):
        with contextlib.suppress(OSError):  # Only root may give a file away.
            os.fchown(file, *owner)
    mode = former.st_mode & 0o777
    for_anybody = 0
    means_the_same = os.fstat(file).st_gid == former.st_gid
    try:
        if (entries := _access_list(path)) is not None:
            os.setxattr(file, ACCESS_LIST, entries)
        else:
            for_anybody = mode & mode >> 3 & 0o007
            if _access_list(file) is not None:  # From the directory's default.
                os.removexattr(file, ACCESS_LIST)
    except OSError:
        means_the_same = False
    os.fchmod(file, mode if means_the_same else mode & 0o700 | for_anybody)


def _access_list(file: str | int) -> bytes | None:
    try:
        return os.getxattr(file, ACCESS_LIST)
    except OSError as error:
        if error.errno in (errno.ENODATA, errno.ENOTSUP):
            return None
        raise


def _follow(path: str) -> tuple[str, os.stat_result | None]:
    """Where the links lead, and what is there. Each is looked at once, since it may change.

    It stops in /proc, as for /dev/stdout: whoever has that file open would not see a new one.
    """
    for _ in range(40):  # As many links as the kernel follows.
        directory = os.path.realpath(os.path.dirname(path))
        path = os.path.join(directory, os.path.basename(path))
        if path.startswith("/proc/"):
            return path, os.stat(path) if os.path.exists(path) else None
        try:
            found = os.lstat(path)
        except FileNotFoundError:
            return path, None
        _refuse_if_planted(path, found)
        if not stat.S_ISLNK(found.st_mode):
            return path, found
        path = os.path.join(directory, os.readlink(path))
    raise OSError(errno.ELOOP, os.strerror(errno.ELOOP), path)


def _refuse_if_planted(path: str, found: os.stat_result) -> None:
    """Linux has this rule for open() in directories like /tmp, but not for a rename."""
    directory = os.stat(os.path.dirname(path))
    is_public = directory.st_mode & stat.S_ISVTX and directory.st_mode & stat.S_IWOTH
    trusted = (0, os.geteuid(), directory.st_uid)
    if is_public and (found.st_uid not in trusted or has_hidden_owner(path, found)):
        why = "it is another user's, in a directory where anyone could have put it"
        raise OSError(errno.EACCES, why, path)


def _wait_until_ready(descriptor: int, event: int) -> None:
    poller = select.poll()
    poller.register(descriptor, event)
    poller.poll()
