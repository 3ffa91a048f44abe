"""Looks around a command for files whose copies a user namespace would give other readers.

Which files it will touch cannot be known. So this searches its working directory and the
directories that its words lead to. hidden_groups.cc looks at the inputs, and explains the variable.
"""

import collections
import contextlib
import itertools
import os
import re
import stat
import time
from collections.abc import Iterable, Iterator

from plasmid.scripts import MOST_WORDS, words_of

# A file server may take a millisecond for each, so only the first ones are looked at in any case.
LEAST_ENTRIES, MOST_ENTRIES, MOST_IN_A_DIRECTORY, MOST_SECONDS = 1000, 20_000, 4000, 0.25
# These give a result its original's group. Libraries copy only lists, so any program may do that.
_KEEP_GROUPS = {
    *("cp", "mv", "rsync", "tar", "cpio", "sed", "perl", "gawk", "patch", "dos2unix"),
    *("gzip", "gunzip", "pigz", "unpigz", "bzip2", "bunzip2", "xz", "unxz", "zstd", "unzstd"),
}
# A long search that found nothing stands for some time, so that each of many programs is quick.
SECONDS_THAT_A_SEARCH_STANDS = 10
_LISTS = ("system.posix_acl_access", "system.posix_acl_default")
_stands_until: dict[tuple, float] = {}


def why_no_user_namespace(
    texts: list[str], inputs: Iterable[str | os.PathLike], directory: str = "."
) -> str | None:
    """It opens no file, so this process keeps its locks."""
    if not texts or os.geteuid() == 0 or os.environ.get("PLASMID_HIDE_GROUPS") == "1":
        return None
    words = list(dict.fromkeys(words_of("\n".join(texts))))[:MOST_WORDS]
    named = [os.path.join(directory, os.path.expanduser(word)) for word in words]
    keeps_groups = _KEEP_GROUPS.intersection(map(os.path.basename, words))
    hidden = set(os.getgroups() if keeps_groups else []) - {os.getegid()}
    real_inputs = {os.path.realpath(it) for it in inputs}
    for path, is_input in _around(named, directory, real_inputs, bool(hidden)):
        if lost := _what_a_copy_loses(path, set() if is_input else hidden):
            return (
                f"a copy of {path} would lose its {lost}. Inputs are read from their master "
                "copies; set PLASMID_HIDE_GROUPS=1 if the command copies and edits no such file"
            )
    return None


def _what_a_copy_loses(path: str, hidden_groups: set[int]) -> str | None:
    """A set-gid directory gives its group to what is made in it anyway."""
    with contextlib.suppress(OSError):
        status = os.stat(path)
        is_file = stat.S_ISREG(status.st_mode)
        depends_on_group = (status.st_mode >> 3 ^ status.st_mode) & 0o5
        if is_file and depends_on_group and status.st_gid in hidden_groups:
            above = os.stat(os.path.dirname(path))
            if not above.st_mode & stat.S_ISGID or above.st_gid != status.st_gid:
                return "group"
        if (is_file or stat.S_ISDIR(status.st_mode)) and set(os.listxattr(path)) & set(_LISTS):
            return "access list"
    return None


def _around(
    named: list[str], directory: str, inputs: set[str], for_groups: bool
) -> Iterator[tuple[str, bool]]:
    """The real paths, nearest first, and whether each is part of an input."""

    def is_input(path: str) -> bool:
        return f"{path}/".startswith(prefixes)

    prefixes = tuple(f"{each}/" for each in inputs)
    tops: dict[str, None] = {}
    for path in [*named, directory]:
        if not os.path.exists(path):  # An output, or what is before a wildcard or a space.
            path = os.path.dirname(path)
        with contextlib.suppress(OSError):
            tops[os.path.realpath(path, strict=True)] = None
    yield from ((top, is_input(top)) for top in tops)
    trees = [top for top in tops if top != "/" and not is_input(top) and os.path.isdir(top)]
    search, began = (tuple(trees), frozenset(inputs), for_groups), time.monotonic()
    if began < _stands_until.get(search, began):
        return
    count = 0
    for count, path in enumerate(itertools.islice(_under(trees, inputs), MOST_ENTRIES)):
        if count >= LEAST_ENTRIES and time.monotonic() > began + MOST_SECONDS:
            break
        yield path, False
    if count >= LEAST_ENTRIES:
        if len(_stands_until) >= MOST_WORDS:
            _stands_until.clear()
        _stands_until[search] = began + SECONDS_THAT_A_SEARCH_STANDS


def _under(tops: list[str], inputs: set[str]) -> Iterator[str]:
    """Not in a further mount, whose server may hang, nor in the subdirectories of one like /tmp."""
    passed_over = inputs | set(tops) | _mount_points()
    unvisited = collections.deque(tops)
    while unvisited:
        with contextlib.suppress(OSError), os.scandir(directory := unvisited.popleft()) as entries:
            is_public = os.stat(directory).st_mode & stat.S_ISVTX
            for entry in itertools.islice(entries, MOST_IN_A_DIRECTORY):
                if entry.path in passed_over:
                    continue
                if entry.is_file(follow_symlinks=False):
                    yield entry.path
                elif entry.is_dir(follow_symlinks=False) and not is_public:
                    unvisited.append(entry.path)
                    yield entry.path


def _mount_points() -> set[str]:
    with open("/proc/self/mountinfo", "rb") as mounts:
        escaped = [line.split(b" ")[4] for line in mounts]
    return {
        os.fsdecode(re.sub(rb"\\(\d{3})", lambda code: bytes([int(code[1], 8)]), each))
        for each in escaped
    }
