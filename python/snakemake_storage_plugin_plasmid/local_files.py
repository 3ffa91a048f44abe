"""What copies and links have in common."""

import fcntl
import os
import resource
import struct
from collections.abc import Callable
from pathlib import Path

_BYTES_COMPARED_AT_ONCE = 1 << 20
_DESCRIPTORS_FOR_INPUT = 3
_FLOCK = struct.Struct("hhqqi4x")  # Type, whence, start, length, pid.


def held_by_another_workflow(local: Path) -> OSError:
    return FileExistsError(
        f"another workflow holds {local}, for another version or node: "
        "let that one end, or give this one a --local-storage-prefix of its own"
    )


def allow_descriptors_for(inputs: int) -> None:
    """Jobs inherit the limit, so it is raised only for a workflow that needs that."""
    count = 2 * _DESCRIPTORS_FOR_INPUT * inputs
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    if soft < min(count, hard):
        resource.setrlimit(resource.RLIMIT_NOFILE, (min(count, hard), hard))


def are_alike(first: Path, second: Path, traits: Callable[[os.stat_result], object]) -> bool:
    """In names, and in their files' bytes and `traits`."""
    if first.is_dir() and second.is_dir():
        names = set(os.listdir(first))
        return names == set(os.listdir(second)) and all(
            are_alike(first / name, second / name, traits) for name in names
        )
    if len({(s.st_size, traits(s)) for s in (first.stat(), second.stat())}) > 1:
        return False
    with first.open("rb") as one, second.open("rb") as other:
        while chunk := one.read(_BYTES_COMPARED_AT_ONCE):
            if chunk != other.read(_BYTES_COMPARED_AT_ONCE):
                return False
    return True


def lock_byte(descriptor: int, byte: int, kind: int) -> None:
    """Waits for the lock, which belongs to the open file and not to the process."""
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW, _FLOCK.pack(kind, os.SEEK_SET, byte, 1, 0))


def is_locked_by_another(descriptor: int, byte: int) -> bool:
    asked = _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, byte, 1, 0)
    found = fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, asked)
    return bool(_FLOCK.unpack(found)[0] != fcntl.F_UNLCK)
