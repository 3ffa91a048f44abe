"""A job's keys as files. plasmid://JOB/KEY is one, or else all the keys under KEY/ are a tree."""

import contextlib
import os
import stat
from collections.abc import Iterator
from pathlib import Path

import plasmid
from plasmid import InvalidArgument, Job, Ref, Store
from plasmid._native import put_files
from plasmid.commands.files import confirm_written, write_all
from plasmid.commands.jobs import job_named

SCHEME = "plasmid://"


def parse_url(store: Store, url: str) -> tuple[Job, str]:
    name, _, key = url.removeprefix(SCHEME).partition("/")
    return job_named(store, name), key


def _is_directory(key: str, ref: Ref) -> bool:
    """An empty directory has a key of its own, as in S3."""
    return key.endswith("/") and ref.size == 0


def find(store: Store, url: str) -> Ref | dict[str, Ref]:
    """The object of that key, or those under it by the rest of their keys."""
    job, key = parse_url(store, url)
    if key:
        with contextlib.suppress(plasmid.Timeout):
            if not _is_directory(key, ref := store.lookup(job, key, timeout=0)):
                return ref
        key = key.removesuffix("/") + "/"
    if found := store.keys(job, key):
        return {name.removeprefix(key): ref for name, ref in found.items()}
    raise InvalidArgument(f"{url}: there is no such key, and none is under it")


def copy_to(store: Store, found: Ref | dict[str, Ref], path: Path, mode: int = 0o666) -> None:
    """`path` must be new. Each file gets `mode`, less the umask."""
    paths: dict[Ref, Path] = {}
    for name, ref in found.items() if isinstance(found, dict) else [(None, found)]:
        is_directory = name is not None and _is_directory(f"/{name}", ref)
        steps = [] if name is None else name.split("/")[: -1 if is_directory else None]
        if {"", ".", ".."}.intersection(steps):
            raise InvalidArgument(f"no file can have the name {name!r}, which a key ends with")
        if is_directory:
            path.joinpath(*steps).mkdir(parents=True, exist_ok=True)
        else:
            paths[ref] = path.joinpath(*steps)
    for ref, view in store.stream(paths):
        paths[ref].parent.mkdir(parents=True, exist_ok=True)
        file = os.open(paths[ref], os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
        try:
            write_all(file, view)
            confirm_written(file)
        finally:
            view.release()
            os.close(file)


def put_under_keys(store: Store, job: Job, outputs: list[tuple[str, str]], copies: int) -> None:
    """Each output is a key and a path. All appear together, unless another result is there."""
    files = [each for key, path in outputs for each in _files_of(key, path)]
    named = {key.removesuffix("/") for key, _ in outputs} - {""}
    roots = [key for key in sorted(named) if named.isdisjoint(_directories_above(key))]
    put_files(store, job, [key for key, _ in files], [path for _, path in files], copies, roots)


def _directories_above(key: str) -> Iterator[str]:
    return (key[:at] for at, letter in enumerate(key) if letter == "/")


def _files_of(key: str, path: str) -> Iterator[tuple[str, str]]:
    if key.encode(errors="replace").decode() != key:
        raise InvalidArgument(f"{path!r} cannot have a key, since its name is not UTF-8")
    if not stat.S_ISDIR(os.stat(path).st_mode):  # A loop of links ends here.
        yield key, path
        return
    prefix = f"{key.removesuffix('/')}/"
    if not (names := sorted(os.listdir(path))):
        yield prefix, path
    for name in names:
        yield from _files_of(prefix + name, os.path.join(path, name))
