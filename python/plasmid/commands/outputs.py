"""What the outputs of `plasmid run` consist of. A put follows links, which may lead to inputs."""

import contextlib
import os
import shutil
import stat
from pathlib import Path


def times_under(path: str) -> dict[str, tuple[int, int]]:
    """The size and ctime of it and of each entry. Empty if it does not exist."""
    times = {}
    unseen = [os.path.realpath(path)]
    while unseen:
        with contextlib.suppress(OSError):
            status = os.lstat(entry := unseen.pop())
            times[entry] = status.st_size, status.st_ctime_ns
            if stat.S_ISDIR(status.st_mode):
                unseen += (os.path.join(entry, name) for name in os.listdir(entry))
    return times


def link_targets(path: str) -> set[str]:
    """Where the path leads, and the links under it. What cannot be read is left to the put."""
    targets = {os.path.realpath(path)}
    unlisted = list(targets)
    while unlisted:
        with contextlib.suppress(OSError), os.scandir(unlisted.pop()) as entries:
            for entry in entries:
                if entry.is_dir(follow_symlinks=False):
                    unlisted.append(entry.path)
                elif entry.is_symlink() and (target := os.path.realpath(entry)) not in targets:
                    targets.add(target)
                    if not Path(entry).is_relative_to(target):  # The put refuses a loop.
                        unlisted.append(target)
    return targets


def stage(path: str, to: Path, going: tuple[str, ...]) -> None:
    """Makes what a put takes for `path`, but needs nothing under the directories that are `going`.

    Their files are copied, and all others are linked to.
    """
    os.stat(path)  # A loop of links ends here.
    real = os.path.realpath(path)
    if not os.path.isdir(real):
        (shutil.copy2 if real.startswith(going) else os.symlink)(real, to)
        return
    to.mkdir(0o700)
    for name in os.listdir(real):
        stage(os.path.join(path, name), to / name, going)
    shutil.copystat(real, to)
