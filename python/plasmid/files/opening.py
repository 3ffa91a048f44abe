"""From objects to paths.

An object's file has no name. This process holds it open, and a symbolic link to that descriptor
under /proc names it. So the directory of links holds no data, however long it is left.
"""

import contextlib
import fcntl
import os
import re
import resource
import secrets
from collections.abc import Iterator, Mapping
from pathlib import Path

from plasmid._native import Ref, Store
from plasmid.errors import InvalidArgument, NodeUnreachable, SystemFailure
from plasmid.files.bundle import Bundle
from plasmid.janitor import janitor

NAME = re.compile(r"\w[\w.-]*", re.ASCII)
PARENT = Path("/tmp")  # Not $TMPDIR, which other machines may share.
PREFIX = "plasmid-inputs-"
SPARE_DESCRIPTORS = 32


@contextlib.contextmanager
def paths(
    store: Store, inputs: Mapping[str, Ref], timeout: float | None = None
) -> Iterator[dict[str, Path]]:
    """Fetches and pins the inputs, and gives a read-only path for each until the block ends.

    A bundle is a directory, and any other object a file that has the input's name. Any process of
    this user can open them. Files are the store's own pages, but an object that was put as plain
    bytes is first copied into one. `timeout` is for each wait.
    """
    with contextlib.ExitStack() as stack:
        tree = _tree_of(store, inputs, timeout)
        for name, ref in tree.files.items():
            if ref.kind != "file":
                tree.files[name] = stack.enter_context(_as_file(store, ref, timeout))
        _allow_descriptors(len(tree.files))
        files = store.open(tree.files.values(), timeout)
        for file in files:
            stack.callback(file.close)

        root = stack.enter_context(_fleeting_directory())
        tree.make_directories(root)
        for name, file in zip(tree.files, files, strict=True):
            (root / name).symlink_to(file.path)
        for name in ["", *tree.directories]:
            (root / name).chmod(0o500)
        yield {name: root / name for name in inputs}


def _tree_of(store: Store, inputs: Mapping[str, Ref], timeout: float | None) -> Bundle:
    """All that is in the inputs, each under its name."""
    tree = Bundle()
    for name, ref in inputs.items():
        if not NAME.fullmatch(name):
            raise InvalidArgument(f"an input's name is letters, digits, _, . and -, not {name!r}")
        if ref.kind != "bundle":
            tree.files[name] = ref
            continue
        bundle = Bundle.get(store, ref, timeout)
        tree.directories += [name, *(f"{name}/{inner}" for inner in bundle.directories)]
        tree.files |= {f"{name}/{inner}": file for inner, file in bundle.files.items()}
    return tree


@contextlib.contextmanager
def _as_file(store: Store, ref: Ref, timeout: float | None) -> Iterator[Ref]:
    with store.get(ref, timeout) as view, store.create(ref.size, kind="file") as draft:
        draft.buffer[:] = view
    try:
        yield draft.ref
    finally:
        with contextlib.suppress(NodeUnreachable):  # It has gone with the connection.
            store.free(draft.ref)


def _allow_descriptors(count: int) -> None:
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    needed = len(os.listdir("/proc/self/fd")) + count + SPARE_DESCRIPTORS
    if needed > hard:
        raise SystemFailure(
            f"{count} files take a descriptor each, and this process may have {hard} in all; "
            "raise its limit (ulimit -Hn), or use fewer files"
        )
    if needed > soft:
        resource.setrlimit(resource.RLIMIT_NOFILE, (min(max(needed, soft + count), hard), hard))


@contextlib.contextmanager
def _fleeting_directory() -> Iterator[Path]:
    """One that goes even if this process is killed. It is locked for as long as it is in use."""
    _sweep()
    path = PARENT / (PREFIX + secrets.token_hex(8))
    with janitor(path):
        path.mkdir(0o700)
        with _opened(path) as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            yield path


def _sweep() -> None:
    """Removes those that were left when the janitor was killed too, as a whole cgroup can be."""
    for path in PARENT.glob(PREFIX + "*"):
        with contextlib.suppress(OSError), _opened(path) as lock:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            # Others can move here a directory of ours that they can write to.
            status = os.fstat(lock)
            is_private = status.st_uid == os.geteuid() and not status.st_mode & 0o077
            if is_private and os.listdir(lock):  # An empty one is about to be locked.
                with janitor(path):
                    pass


@contextlib.contextmanager
def _opened(directory: Path) -> Iterator[int]:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        yield descriptor
    finally:
        os.close(descriptor)
