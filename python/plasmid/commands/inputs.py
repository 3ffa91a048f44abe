"""The inputs of `plasmid run`, from when they are taken until they have been checked."""

import argparse
import contextlib
import itertools
import os
import stat
from pathlib import Path
from typing import TYPE_CHECKING

import plasmid
from plasmid import datasets
from plasmid._native import Snapshot, sweep_datasets, take_snapshot
from plasmid.commands import keys
from plasmid.commands.jobs import job_named
from plasmid.commands.supervise import complain

if TYPE_CHECKING:
    from plasmid.commands.aliases import Alias


def is_stored(source: str) -> bool:
    return datasets.is_name(source) or source.startswith((keys.SCHEME, "s3://"))


def _versions(path: Path) -> dict[Path, tuple[int, ...]]:
    """Of each file. A hard link, or a new file beside it, changes none."""
    found = ((each, each.lstat()) for each in (path, *path.rglob("*")))
    return {each: _version(status) for each, status in found if stat.S_ISREG(status.st_mode)}


def _version(status: os.stat_result) -> tuple[int, ...]:
    return status.st_ino, status.st_size, status.st_mtime_ns


class Inputs:
    """`paths` has each one's path by its name."""

    def __init__(self, store: plasmid.Store, held: contextlib.ExitStack) -> None:
        self._store, self._held = store, held
        self._jobs: dict[str, plasmid.Job] = {}
        self._copied: dict[Path, tuple[int, ...]] = {}
        self._aliases: dict[str, Alias] = {}  # By the copy's own path.
        self.snapshots: list[Snapshot] = []
        self.paths: dict[str, str] = {}

    def job_named(self, name: str) -> plasmid.Job:
        """A label means one job for the whole run."""
        if name not in self._jobs:
            self._jobs[name] = job_named(self._store, name)
        return self._jobs[name]

    def _by_id(self, source: str) -> str:
        if not source.startswith(keys.SCHEME):
            return source
        name, _, key = source.removeprefix(keys.SCHEME).partition("/")
        return f"{keys.SCHEME}{self.job_named(name).id}/{key}"

    def take(self, args: argparse.Namespace, spool: Path | None) -> None:
        """Puts come first, since a path that finds no room can be read where it is."""
        _check_paths(args)
        stored = [each for each in args.input if is_stored(each[1])]
        for name, source in stored + sorted(args.snapshot, key=lambda it: not is_stored(it[1])):
            is_input, is_master = (name, source) in stored, False
            if spool and is_input and source.startswith(keys.SCHEME):
                path = self._copy_keys(name, source, spool)
            else:
                snapshot = take_snapshot(self._store, self._by_id(source), None, spool or "")
                self._held.callback(snapshot.close)
                self.snapshots.append(snapshot)
                if snapshot.note and not is_input:
                    complain(snapshot.note)
                path, is_master = snapshot.path, bool(snapshot.note) and not is_stored(source)
            wants_alias = args.job is not None and not is_master
            self.paths[name] = self._alias(args, name, path) if wants_alias else path

    def _copy_keys(self, name: str, url: str, spool: Path) -> str:
        """A private, read-only copy, under its key's last name."""
        last = os.path.basename(url.rstrip("/"))
        path = spool / f"keys-{name}" / (last if last.strip(".") else name)
        keys.copy_to(self._store, keys.find(self._store, self._by_id(url)), path, 0o555)
        self._copied |= _versions(path)
        return os.fspath(path)

    def _alias(self, args: argparse.Namespace, name: str, path: str) -> str:
        """A step is known by its outputs' keys. A load changes its job's id, but not the label."""
        from plasmid.commands.aliases import Alias  # Other runs start without its imports.

        if path not in self._aliases:
            step = ascii([args.job.label, name, *sorted(key for key, _ in args.output)])
            self._aliases[path] = Alias(step, path)
            self._held.callback(self._aliases[path].close)
        return self._aliases[path].path

    def release(self, snapshot: Snapshot) -> None:
        if snapshot.path in self._aliases:
            self._aliases[snapshot.path].close()
        snapshot.close()

    def check(self) -> None:
        for snapshot in self.snapshots:
            snapshot.check()
        for alias in self._aliases.values():
            alias.check()
        for path, version in self._copied.items():
            if not os.path.lexists(path) or _version(path.lstat()) != version:
                raise plasmid.SystemFailure(
                    f"something changed or removed {path} while it was in use"
                )

    def sweep(self) -> None:
        """For a process that has outlasted the run, and has closed its descriptors."""
        sweep_datasets()
        for alias in self._aliases.values():
            alias.remove_if_unused()


def _check_paths(args: argparse.Namespace) -> None:
    for _, path in args.input:
        if not is_stored(path) and not os.access(path, os.R_OK, effective_ids=True):
            os.stat(path)
            raise plasmid.InvalidArgument(f"{path}: Permission denied")
    written = [path for _, path in args.output] + [args.names] * bool(args.names)
    written += filter(os.path.isfile, map(os.path.realpath, ("/proc/self/fd/1", "/proc/self/fd/2")))
    for (_, source), path in itertools.product(args.snapshot, written):
        if Path(os.path.realpath(path)).is_relative_to(os.path.realpath(source)):
            raise plasmid.InvalidArgument(
                f"{path} is in {source}, which must not change while its snapshot is in use"
            )
