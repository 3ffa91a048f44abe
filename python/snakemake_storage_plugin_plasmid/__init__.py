"""A Snakemake storage plugin: `storage.plasmid("/refs/hg38")` is an input that a node keeps.

Snakemake finds the plugin by this package's name. The query is a path, or a name from
`plasmid put`. The rule gets a link to the dataset on the node where it runs.
"""

import asyncio
import contextlib
import hashlib
import itertools
import os
import threading
from concurrent import futures
from pathlib import Path
from typing import Any

from snakemake_interface_common.exceptions import WorkflowError
from snakemake_interface_common.logging import get_logger
from snakemake_interface_storage_plugins.common import Operation
from snakemake_interface_storage_plugins.io import IOCacheStorageInterface
from snakemake_interface_storage_plugins.storage_object import StorageObjectRead
from snakemake_interface_storage_plugins.storage_provider import (
    ExampleQuery,
    QueryType,
    StorageProviderBase,
    StorageQueryValidationResult,
)

import plasmid
from plasmid import datasets
from snakemake_storage_plugin_plasmid.jobs import SECONDS_BETWEEN_LOOKS, RunningJobs
from snakemake_storage_plugin_plasmid.links import Links, remove_if_abandoned
from snakemake_storage_plugin_plasmid.outputs import warn_of_links
from snakemake_storage_plugin_plasmid.selection import fail_jobs_before_selection

# A dataset that was put never changes, so it is older than any output.
TIME_OF_A_PUT = 1.0

_SECONDS_BETWEEN_OPENS = 0.5


def _warn_of_links(outputs: list[Path], inputs: list[Any]) -> None:
    ours = [each for each in inputs if isinstance(each, StorageObject)]
    links = {each.local_path(): each.query for each in ours if each.local_path().is_symlink()}
    warn_of_links(outputs, {link.resolve(): query for link, query in links.items()})


def _obstacle_of(storage_object: Any) -> str | None:
    if isinstance(storage_object, StorageObject) and datasets.is_name(storage_object.query):
        try:
            storage_object.size()
        except plasmid.Error as error:
            return f"{type(error).__name__}: {error}"
    return None


_links = Links()
_jobs = RunningJobs(after_success=_warn_of_links)


class StorageProvider(StorageProviderBase):
    """Uses the node at $PLASMID_SOCKET. A workflow with only paths needs none to be planned."""

    def __post_init__(self) -> None:
        self._sizes_by_name: dict[str, int] = {}
        self._missing: set[str] = set()
        self._store: plasmid.Store | None = None

    @property
    def store(self) -> plasmid.Store:
        """It connects anew if the node has restarted, since a workflow may run for days."""
        if self._store is not None:
            with contextlib.suppress(plasmid.NodeUnreachable):
                self._store.stats()
                return self._store
        self._store = plasmid.connect()
        return self._store

    def size_of(self, name: str) -> int | None:
        """None if no node answers with it. A rule may have put it since the last listing."""
        if name not in self._sizes_by_name:
            self._list_sizes()
        if name not in self._sizes_by_name:
            # A listing leaves out a node that has paused for a moment. An open waits for it.
            with (
                contextlib.suppress(plasmid.ObjectLost, plasmid.ObjectFreed),
                datasets.open(self.store, name, verify=False),
            ):
                self._list_sizes()
        return self._sizes_by_name.get(name)

    def warn_if_missing(self, name: str) -> None:
        """Only once, since each search waits out a silent node."""
        if name not in self._missing and self.size_of(name) is None:
            self._missing.add(name)
            get_logger().warning(f"No node answers with a copy of {name}: its jobs may fail.")

    def has_been_missing(self, name: str) -> bool:
        self.warn_if_missing(name)
        return name in self._missing

    def _list_sizes(self) -> None:
        listed = datasets.ls(self.store)
        self._sizes_by_name = {each["name"]: each["size"] for each in listed if each["name"]}

    @classmethod
    def example_queries(cls) -> list[ExampleQuery]:
        return [ExampleQuery("/refs/hg38", "A path, or a name from `plasmid put`", QueryType.INPUT)]

    @classmethod
    def is_valid_query(cls, query: str) -> StorageQueryValidationResult:
        if "://" in query:
            return StorageQueryValidationResult(
                query, False, "it is not a path or a dataset's name"
            )
        return StorageQueryValidationResult(query, True)

    def use_rate_limiter(self) -> bool:
        return False

    def rate_limiter_key(self, query: str, operation: Operation) -> None:
        return None

    def default_max_requests_per_second(self) -> float:
        return float("inf")


class StorageObject(StorageObjectRead):
    """Only inputs: an output's name is not known until it has been put."""

    provider: StorageProvider

    def __post_init__(self) -> None:
        self._check_local_path()  # A rule's functions may look there before exists() is called.

    def __setattr__(self, name: str, value: Any) -> None:
        if name == "_iofile" and value.rule is not None:  # The only way to the workflow.
            _jobs.belong_to(value.rule.workflow)
            fail_jobs_before_selection(_obstacle_of)
        super().__setattr__(name, value)

    @property
    def retrieve(self) -> bool:
        """False while this process submits a job that will make a link of its own.

        The job would otherwise first wait for a file at this process's local path.
        """
        return self._retrieve and not _jobs.is_retrieved_by_its_job(self)

    @retrieve.setter
    def retrieve(self, value: bool) -> None:
        self._retrieve = value

    def local_suffix(self) -> str:
        """Two levels, so that no input's local path leads through another's link.

        Files of one directory stay side by side, since tools look for an index beside its file.
        """
        if self._is_name():
            return f"names/{self.query}"
        path = Path(self.query).absolute()
        path = path.resolve() if path.name == ".." else path
        return f"{hashlib.sha256(os.fsencode(path.parent)).hexdigest()[:32]}/{path.name}"

    def exists(self) -> bool:
        """A put always does, since its holders may only be silent. Its retrieval can still fail.

        Snakemake keeps the old outputs of a rule that lacks an input, though its others are newer.
        """
        self._check_local_path()
        if self._is_name():
            self.provider.warn_if_missing(self.query)
            return True
        return os.path.exists(self.query)

    def mtime(self) -> float:
        """That of the newest file, directory or link in the master copy.

        A link counts itself, since it may have been pointed at files that are older.
        """
        if self._is_name():
            return TIME_OF_A_PUT
        inside = (
            os.path.join(directory, name)
            for directory, directories, files in os.walk(self.query, followlinks=True)
            for name in directories + files
        )
        paths = map(Path, [self.query, *inside])
        times = (max(path.stat().st_mtime, path.lstat().st_mtime) for path in paths)
        return max(TIME_OF_A_PUT, *times)

    def size(self) -> int:
        if self._is_name():
            only_touches = _jobs.workflow is not None and _jobs.workflow.touch
            if only_touches and self.provider.has_been_missing(self.query):
                return 0  # `snakemake --touch` reads no input and removes no output.
            if (size := self.provider.size_of(self.query)) is None:
                raise plasmid.ObjectLost(f"no node answers with a copy of {self.query}")
            return size
        return 0 if os.path.isdir(self.query) else os.path.getsize(self.query)

    def local_footprint(self) -> int:
        return 0

    async def managed_retrieve(self) -> None:
        """Jobs share the link, so it moves to a new version only once no running job reads it.

        Snakemake's own method would also remove the link after a failure, whoever is reading it.
        """
        if _jobs.is_round_put_off:
            return
        link = self.local_path()
        readers, starting = _jobs.readers_of(link), _jobs.admit_to(link)
        self._release_idle_links()
        if readers:
            if not starting or await self._is_link_current(readers):
                return
            if _jobs.is_any_running(readers):
                get_logger().info(f"{self.query} has changed: waiting for the jobs that read it.")
            await _jobs.wait_for(readers)
            _links.release(link)
        try:
            dataset = await self._open_once_there_is_room()
            link.parent.mkdir(parents=True, exist_ok=True)
            _links.make(link, dataset)
        except (plasmid.Error, OSError) as error:
            if isinstance(error, plasmid.StoreFull) and starting and _jobs.put_off_round():
                return
            raise WorkflowError(f"Failed to retrieve {self.query}", error) from error

    def retrieve_object(self) -> None:
        _links.make(self.local_path(), datasets.open(self.provider.store, self.query))

    def cleanup(self) -> None:
        _links.release(self.local_path())

    async def inventory(self, cache: IOCacheStorageInterface) -> None:
        pass

    def get_inventory_parent(self) -> None:
        return None

    async def _open_once_there_is_room(self) -> plasmid.Dataset:
        """Running jobs may hold the room, and for longer than the node waits."""
        while holders := _jobs.holders_that_will_end():
            with contextlib.suppress(plasmid.StoreFull):
                return self._open_and_release_meanwhile()
            await _jobs.wait_for(holders, all_but=len(holders) - 1)
        self._release_idle_links()
        return datasets.open(self.provider.store, self.query)

    def _open_and_release_meanwhile(self) -> plasmid.Dataset:
        """Its thread is a daemon, so that Ctrl-C need not wait for the open."""
        store = self.provider.store
        opened: futures.Future[plasmid.Dataset] = futures.Future()

        def open_it() -> None:
            try:
                opened.set_result(datasets.open(store, self.query))
            except Exception as error:
                opened.set_exception(error)

        threading.Thread(target=open_it, daemon=True).start()
        while futures.wait([opened], SECONDS_BETWEEN_LOOKS).not_done:
            self._release_idle_links()
        return opened.result()

    def _is_name(self) -> bool:
        return datasets.is_name(self.query)

    async def _is_link_current(self, readers: set[Any]) -> bool:
        """An open that fails is repeated for as long as the link's readers would be awaited."""
        for attempt in itertools.count():
            try:
                with datasets.open(self.provider.store, self.query) as dataset:
                    return _links.shows_same_files(self.local_path(), dataset.path)
            except plasmid.Error as error:
                if self._may_mean_a_change(error):
                    break
                if attempt == 0:
                    get_logger().info(f"{self.query}: waiting for it to open, after: {error}")
            if not _jobs.is_any_running(readers):
                break
            await asyncio.sleep(_SECONDS_BETWEEN_OPENS)
        return False

    def _may_mean_a_change(self, error: plasmid.Error) -> bool:
        """A path's new version may have no room beside the old one. A put can only be freed."""
        if self._is_name():
            return isinstance(error, plasmid.ObjectFreed)
        return not isinstance(error, plasmid.NodeUnreachable)

    def _check_local_path(self) -> None:
        """Snakemake uses whatever it finds there, so that must be a live link or nothing."""
        local = self.local_path()
        if local.is_symlink():
            remove_if_abandoned(local)
        elif local.exists() and not local.is_symlink():  # Another process may have just made one.
            raise WorkflowError(
                f"{local} has taken the place of the link to {self.query}: move it or remove it"
            )

    def _release_idle_links(self) -> None:
        """Snakemake calls cleanup() only at the workflow's end, but retrieves for every job."""
        in_use = _jobs.local_paths()
        if self.local_path() in in_use:  # Otherwise a function is reading, and may need several.
            for link in _links.paths() - in_use:
                _links.release(link)
