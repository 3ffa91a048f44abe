"""The commands' input and output: all of the bytes, or an error that loses nothing."""

import contextlib
import errno
import os
import re
import secrets
import select
import stat
from collections.abc import Iterator
from pathlib import Path
from typing import TextIO

from plasmid.janitor import janitor

CHUNK_BYTES = 4 << 20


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


@contextlib.contextmanager
def staged(path: Path) -> Iterator[Path]:
    """A place to make what is to be at `path`. It is moved there if the block succeeds."""
    directory = path.with_name(f".plasmid-{secrets.token_hex(8)}")
    with janitor(directory):
        try:
            directory.mkdir(0o700)
        except OSError as error:
            raise OSError(error.errno, error.strerror, os.fspath(path.parent)) from None
        yield directory / "partial"
        (directory / "partial").rename(path)


@contextlib.contextmanager
def open_output(path: str) -> Iterator[int]:
    """A descriptor for writing. A regular file is made or replaced only if the block succeeds."""
    former = os.stat(path) if os.path.exists(path) else None
    in_proc = _place_in_proc(path)
    own_descriptor = os.path.realpath("/proc/self") + r"(?:/task/\d+)?/fd/(\d+)"
    if in_proc and (own := re.fullmatch(own_descriptor, in_proc)):
        # Opening it anew would wipe what has been written there, such as a job's log.
        if not former or not os.get_inheritable(int(own[1])):  # It was not given to this command.
            raise OSError(errno.EBADF, os.strerror(errno.EBADF), path)
        with _duplicate(int(own[1])) as descriptor:
            yield descriptor
        return
    if in_proc or (former and not stat.S_ISREG(former.st_mode)):
        with open(path, "wb") as file:
            yield file.fileno()
        return
    if path.endswith("/"):
        raise OSError(errno.EISDIR, os.strerror(errno.EISDIR), path)
    if former and not os.access(path, os.W_OK, effective_ids=True):
        raise OSError(errno.EACCES, os.strerror(errno.EACCES), path)
    with staged(Path(os.path.realpath(path))) as partial, partial.open("xb") as file:
        yield file.fileno()
        if former:
            for owner in ((-1, former.st_gid), (former.st_uid, -1)):
                with contextlib.suppress(OSError):  # Only root may give a file away.
                    os.fchown(file.fileno(), *owner)
            os.fchmod(file.fileno(), former.st_mode & 0o777)
            os.fsync(file.fileno())


def _place_in_proc(path: str) -> str | None:
    """/dev/stdout has one. Whoever has that file open would not see one that replaced it."""
    for _ in range(40):  # As many links as the kernel follows.
        directory = os.path.realpath(os.path.dirname(path))
        if directory.startswith("/proc/"):
            return os.path.join(directory, os.path.basename(path))
        if not os.path.islink(path):
            return None
        path = os.path.join(directory, os.readlink(path))
    return None


def _wait_until_ready(descriptor: int, event: int) -> None:
    poller = select.poll()
    poller.register(descriptor, event)
    poller.poll()
