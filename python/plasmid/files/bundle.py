"""The list of a directory's files, and how it is kept in an object."""

import contextlib
import json
import os
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

from plasmid._native import Ref, Store
from plasmid.errors import InvalidArgument, ObjectFreed, OwnerDied

MOST_LEVELS = 200  # Python recurses to remove a tree, and could not remove a much deeper one.


@dataclass
class Bundle:
    """Names are relative paths. Each directory is listed, after the one that it is in."""

    files: dict[str, Ref] = field(default_factory=dict)
    directories: list[str] = field(default_factory=list)

    @classmethod
    def get(cls, store: Store, ref: Ref, timeout: float | None = None) -> "Bundle":
        """Fetches the list, and none of the files. It may have been made by anyone."""
        if ref.kind != "bundle":
            raise InvalidArgument(f"{ref!r} is not a bundle")
        with store.get(ref, timeout) as view:
            text = bytes(view)
        try:
            listed = json.loads(text)
            files = {name: Ref.parse(file) for name, file in listed["files"].items()}
            bundle = cls(files, list(listed["directories"]))
            bundle._check()
        except (ValueError, KeyError, TypeError, AttributeError, RecursionError) as error:
            raise InvalidArgument(f"{ref!r} is not a sound bundle: {error}") from None
        return bundle

    def __bytes__(self) -> bytes:
        files = {name: str(ref) for name, ref in self.files.items()}
        return json.dumps({"directories": self.directories, "files": files}).encode()

    def make_directories(self, root: Path) -> None:
        """Makes its directories, empty, under `root`."""
        for name in self.directories:
            (root / name).mkdir()

    def _check(self) -> None:
        """Each name is one step below a directory of the bundle, so none can lead out of it."""
        prefixes = {""}
        for index, name in enumerate([*self.directories, *self.files]):
            parent, slash, last = name.rpartition("/")
            is_step = last not in ("", ".", "..") and b"\0" not in os.fsencode(last)
            if not is_step or parent + slash not in prefixes or name + "/" in prefixes:
                raise ValueError(f"the name {name!r} is not allowed")
            if name.count("/") >= MOST_LEVELS:
                raise ValueError(f"it is more than {MOST_LEVELS} levels deep")
            if index < len(self.directories):
                prefixes.add(name + "/")
            elif self.files[name].kind != "file":
                raise ValueError(f"{name!r} is not a file")


def free(store: Store, refs: Ref | Iterable[Ref], timeout: float | None = None) -> None:
    """As Store.free, but the files of a bundle go with it."""
    refs = [refs] if isinstance(refs, Ref) else list(refs)
    for ref in refs:
        if ref.kind == "bundle":
            with contextlib.suppress(ObjectFreed, OwnerDied):  # Store.free judges the owner.
                store.free(Bundle.get(store, ref, timeout).files.values(), timeout)
    store.free(refs, timeout)
