"""Flips bits in a node's store and spill file, in objects that carry a mark to be found by."""

import contextlib
import os
import random
from pathlib import Path

_MARK = b"flip a bit here:"
_TAG_BYTES = 8
_WINDOW_BYTES = 4 << 20

ANY_OBJECT = "*"


def marked(size: int, draw: random.Random) -> memoryview:
    """Bytes that no other object has, with a mark and a tag somewhere in them."""
    buffer = bytearray(draw.randbytes(size))
    at = draw.randrange(size - len(_MARK) - _TAG_BYTES)
    buffer[at : at + len(_MARK)] = _MARK
    return memoryview(buffer)


def tag_of(buffer: memoryview) -> str:
    return bytes(buffer).partition(_MARK)[2][:_TAG_BYTES].hex()


def nameless_files(pid: int) -> list[tuple[Path, Path]]:
    """The process's open files under /dev/shm: a path to each, and the directory that it is in."""
    files = {}
    with contextlib.suppress(OSError):
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                files[descriptor.readlink()] = descriptor
    return [(path, link.parent) for link, path in files.items() if link.is_relative_to("/dev/shm")]


def flip_bit(path: Path, draw: random.Random) -> str | None:
    """Returns the tag of the object that was hit, if a mark was found."""
    with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as opened:
        file = opened.fileno()
        start = draw.randrange(os.fstat(file).st_size + 1)
        window = os.pread(file, _WINDOW_BYTES, start)
        at = window.find(_MARK, 0, -_TAG_BYTES)
        found = window[at : at + len(_MARK) + _TAG_BYTES]
        if at < 0 or os.pread(file, len(found), start + at) != found:
            return None
        flipped = bytes([found[0] ^ 1]) + found[1:]
        os.pwrite(file, flipped[:1], start + at)
        # If the room was given to another object just then, there is no telling which.
        stayed = os.pread(file, len(found), start + at) == flipped
        return found[len(_MARK) :].hex() if stayed else ANY_OBJECT
    return None
