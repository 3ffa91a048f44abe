"""A job's keys as files. plasmid://JOB/KEY is one, or else all the keys under KEY/ are a tree."""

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


def find(store: Store, url: str) -> Ref | dict[str, Ref]:
    """The object of that key, or those under it by the rest of their keys."""
    job, key = parse_url(store, url)
    if key:
        try:
            return store.lookup(job, key, timeout=0)
        except plasmid.Timeout:
            key = key.removesuffix("/") + "/"
    if found := store.keys(job, key):
        return {name.removeprefix(key): ref for name, ref in found.items()}
    raise InvalidArgument(f"{url}: there is no such key, and none is under it")


def copy_to(store: Store, found: Ref | dict[str, Ref], path: Path, mode: int = 0o666) -> None:
    """`path` must be new. Each file gets `mode`, less the umask."""
    paths: dict[Ref, Path] = {}
    for name, ref in found.items() if isinstance(found, dict) else [(None, found)]:
        if name is not None and {"", ".", ".."}.intersection(name.split("/")):
            raise InvalidArgument(f"no file can have the name {name!r}, which a key ends with")
        paths[ref] = path if name is None else path / name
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
    """Each output is a key and a path. No key is written unless every file has been saved."""
    files = [each for key, path in outputs for each in _files_of(key, path)]
    put_files(store, job, [key for key, _ in files], [path for _, path in files], copies)


def _files_of(key: str, path: str) -> Iterator[tuple[str, str]]:
    if not stat.S_ISDIR(os.stat(path).st_mode):  # A loop of links ends here.
        if key.encode(errors="replace").decode() != key:
            raise InvalidArgument(f"{path!r} cannot have a key, since its name is not UTF-8")
        yield key, path
        return
    for name in sorted(os.listdir(path)):
        yield from _files_of(f"{key.removesuffix('/')}/{name}", os.path.join(path, name))
