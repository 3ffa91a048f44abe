"""The outputs of `plasmid run` that link to its inputs. A put follows links."""

import contextlib
import errno
import os
import shutil
from pathlib import Path

from plasmid.commands.supervise import is_fatal_signal_pending


def link_targets(path: str) -> set[str]:
    """Where the path leads, and the links under it. What cannot be read is left to the put."""
    targets = {os.path.realpath(path)}
    unlisted = list(targets)
    while unlisted and not is_fatal_signal_pending():
        with contextlib.suppress(OSError), os.scandir(unlisted.pop()) as entries:
            for entry in entries:
                if entry.is_dir(follow_symlinks=False):
                    unlisted.append(entry.path)
                elif entry.is_symlink() and (target := os.path.realpath(entry)) not in targets:
                    targets.add(target)
                    if not Path(entry).is_relative_to(target):  # The put refuses a loop.
                        unlisted.append(target)
    return targets


def overlap(first: str, second: str) -> bool:
    """Are two real paths the same, or is one under the other?"""
    return f"{first}/".startswith(f"{second}/") or f"{second}/".startswith(f"{first}/")


def as_put(path: str) -> Path:
    """The path that a put would take the dataset's label and top name from."""
    directory, name = os.path.split(path.rstrip("/"))
    if name in ("", ".", ".."):
        return Path(os.path.realpath(path))
    return Path(os.path.realpath(directory), name)


def mirror(output: Path, copy: Path, inputs: list[str]) -> None:
    """Makes a tree that is put as `output` would be, but does not need the real paths `inputs`.

    It has copies of the files that are in those, and links to all other files.
    """
    directories = []
    unmade: list[tuple[Path, Path, tuple[str, ...]]] = [(output, copy, ())]
    while unmade:
        source, place, above = unmade.pop()
        real = os.path.realpath(source, strict=True)
        if any(Path(each).is_relative_to(real) for each in above):
            raise OSError(errno.ELOOP, "it links to a directory that it is in", os.fspath(source))
        if os.path.isdir(real):
            place.mkdir()
            directories.append((place, os.stat(real)))
            unmade += ((source / name, place / name, (*above, real)) for name in os.listdir(real))
        elif any(overlap(real, each) for each in inputs):
            shutil.copy2(real, place)
        else:
            place.symlink_to(real)
    for place, status in directories:
        os.utime(place, ns=(status.st_atime_ns, status.st_mtime_ns))
