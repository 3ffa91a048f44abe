"""A worker's `data`: Dask's own mapping, and beside it the results that are in the store."""

import itertools
from collections.abc import Callable, Iterator, MutableMapping
from typing import Any

from dask.typing import Key

from plasmid import Ref
from plasmid.dask.connection import UNLOADED, Stored


class Results(MutableMapping[Key, object]):
    """For the event loop's thread only.

    A stored value is loaded while it is in use. Then sweep() lets go of it, so that the store can
    spill it and its pages leave the worker's resident size.
    """

    def __init__(self, private: MutableMapping[Key, object], load: Callable[[Ref], Any]) -> None:
        self.private = private
        self.stored: dict[Key, Stored] = {}
        self._load = load
        self._expected: dict[Key, Stored] = {}
        self._loaded: set[Stored] = set()

    def expect(self, key: Key, stored: Stored) -> object:
        """Returns the value to give to Dask. If Dask sets it under `key`, it counts as stored."""
        self._expected[key] = stored
        return stored.value

    def keep_loaded(self, stored: Stored, value: object) -> None:
        stored.value, stored.used = value, True
        self._loaded.add(stored)

    def sweep(self) -> None:
        """Lets go of what has not been used since the last time."""
        self._expected = {key: stored for key, stored in self._expected.items() if stored.used}
        for stored in [stored for stored in self._loaded if not stored.used]:
            self.unload(stored)
        for stored in itertools.chain(self._loaded, self._expected.values()):
            stored.used = False

    def unload(self, stored: Stored) -> None:
        """Lets go of the value, which stays in the store."""
        stored.value = UNLOADED
        self._loaded.discard(stored)

    def __setitem__(self, key: Key, value: object) -> None:
        if key in self:
            del self[key]
        stored = self._expected.pop(key, None)
        if stored is None or stored.value is not value:
            self.private[key] = value
        else:
            self.stored[key] = stored
            self.keep_loaded(stored, value)

    def __getitem__(self, key: Key) -> object:
        stored = self.stored.get(key)
        if stored is None:
            return self.private[key]
        # The worker loads ahead, so only a plugin or the like waits here.
        self.keep_loaded(
            stored, self._load(stored.ref) if stored.value is UNLOADED else stored.value
        )
        return stored.value

    def __delitem__(self, key: Key) -> None:
        stored = self.stored.pop(key, None)
        if stored is None:
            del self.private[key]
        else:
            self.unload(stored)
            stored.free()

    def __contains__(self, key: object) -> bool:
        return key in self.stored or key in self.private

    def __iter__(self) -> Iterator[Key]:
        return itertools.chain(self.stored, self.private)

    def __len__(self) -> int:
        return len(self.stored) + len(self.private)

    def __repr__(self) -> str:
        return f"<{len(self.stored)} results in the store, {len(self.private)} in Dask's memory>"

    def __getattr__(self, name: str) -> Any:
        """Dask spills its own mapping, and watches it, through attributes such as `evict`."""
        return getattr(self.private, name)
