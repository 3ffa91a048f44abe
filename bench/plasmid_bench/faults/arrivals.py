"""Records how much of each object has arrived while a gather is slow.

A gather that has failed still waits for its sound objects. Only this tells that wait from one for
nothing.
"""

import contextlib
import threading
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

import plasmid
from plasmid_bench.faults.plan import now

# In timeouts. Most gathers are over before the first look, so the load stays as it was.
_FIRST_LOOK = 0.4
_BETWEEN_LOOKS = 0.2

Look = tuple[float, list[int]]  # When it had ended, and the bytes of each object.


@dataclass(eq=False)
class _Gather:
    refs: Sequence[plasmid.Ref]
    due: float
    looks: list[Look] = field(default_factory=list)


class Arrivals:
    def __init__(self, store: plasmid.Store, timeout: float) -> None:
        self._store = store
        self._timeout = timeout
        self._gathers: set[_Gather] = set()
        threading.Thread(target=self._run, daemon=True).start()

    @contextlib.contextmanager
    def watch(self, refs: Sequence[plasmid.Ref]) -> Iterator[list[Look]]:
        gather = _Gather(refs, now() + _FIRST_LOOK * self._timeout)
        self._gathers.add(gather)
        try:
            yield gather.looks
        finally:
            self._gathers.remove(gather)

    def _run(self) -> None:
        while True:
            time.sleep(self._timeout / 40)
            for gather in self._gathers.copy():
                if gather.due <= now() and gather in self._gathers:
                    with contextlib.suppress(plasmid.Error):
                        self._look(gather)
                    gather.due = now() + _BETWEEN_LOOKS * self._timeout

    def _look(self, gather: _Gather) -> None:
        before = gather.looks[-1][1] if gather.looks else [0] * len(gather.refs)
        arrived = [
            had if had == ref.size else self._store.arrived_bytes(ref)
            for ref, had in zip(gather.refs, before, strict=True)
        ]
        gather.looks.append((now(), arrived))
