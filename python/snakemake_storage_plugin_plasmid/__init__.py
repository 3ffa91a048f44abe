"""A Snakemake storage plugin: `storage.plasmid("/refs/hg38")` is an input that a node keeps.

Snakemake finds the plugin by this package's name. The query is a path, or a name from
`plasmid put`. The rule gets a link to the dataset on the node where it runs.
"""

import functools
import os
import secrets
from pathlib import Path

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

# A dataset that was put never changes, so it is older than any output.
TIME_OF_A_PUT = 1.0
# Snakemake retrieves an input only if its local copy is older. A link always is, so every job
# checks the master copy, and none uses a link that a killed run has left.
TIME_OF_A_LINK = 0.0

# By the link that leads to each. A link may be replaced while a job still reads its old target.
_in_use: dict[Path, dict[Path, plasmid.Dataset]] = {}


class StorageProvider(StorageProviderBase):
    """Uses the node at $PLASMID_SOCKET. A workflow with only paths needs none to be planned."""

    @functools.cached_property
    def store(self) -> plasmid.Store:
        return plasmid.connect()

    @functools.cached_property
    def sizes_by_name(self) -> dict[str, int]:
        return {each["name"]: each["size"] for each in datasets.ls(self.store) if each["name"]}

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

    def local_suffix(self) -> str:
        return self.query if self._is_name() else os.path.abspath(self.query).lstrip("/")

    def exists(self) -> bool:
        """Also leaves a stand-in at the local path, which retrieving replaces.

        A cluster job first waits for the main process's local path to exist, even though it then
        retrieves the input to a path of its own.
        """
        is_name = self._is_name()
        exists = (
            self.query in self.provider.sizes_by_name if is_name else os.path.exists(self.query)
        )
        if exists and not self.local_path().exists():
            self._link_to(os.devnull if is_name else os.path.abspath(self.query))
        return exists

    def mtime(self) -> float:
        """That of the newest file or directory in the master copy."""
        if self._is_name():
            return TIME_OF_A_PUT
        inside = (
            os.path.join(directory, name)
            for directory, directories, files in os.walk(self.query, followlinks=True)
            for name in directories + files
        )
        return max(TIME_OF_A_PUT, *map(os.path.getmtime, [self.query, *inside]))

    def size(self) -> int:
        if self._is_name():
            return self.provider.sizes_by_name[self.query]
        return 0 if os.path.isdir(self.query) else os.path.getsize(self.query)

    def local_footprint(self) -> int:
        return 0

    def retrieve_object(self) -> None:
        dataset = datasets.open(self.provider.store, self.query)
        _in_use.setdefault(self.local_path(), {})[dataset.path] = dataset
        self._link_to(dataset.path)

    def cleanup(self) -> None:
        _in_use.pop(self.local_path(), None)

    async def inventory(self, cache: IOCacheStorageInterface) -> None:
        pass

    def get_inventory_parent(self) -> None:
        return None

    def _is_name(self) -> bool:
        return datasets.is_name(self.query)

    def _link_to(self, target: str | Path) -> None:
        unready = self.local_path().with_name(f".{secrets.token_hex(8)}")
        unready.parent.mkdir(parents=True, exist_ok=True)
        unready.symlink_to(target)
        os.utime(unready, (TIME_OF_A_LINK, TIME_OF_A_LINK), follow_symlinks=False)
        unready.replace(self.local_path())
