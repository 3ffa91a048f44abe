"""The outputs of `plasmid run` that link to its inputs. A put follows links, so it needs those."""

import contextlib
import os
from pathlib import Path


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
