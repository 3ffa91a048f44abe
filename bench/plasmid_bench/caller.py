"""The role of a worker that times its own calls, on Plasmid or on anything that looks like it."""

import os
import statistics
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from plasmid_bench.workers import sleep_until

_KEPT = 256  # The objects that a thread reads in turn.
_STEP = 16  # Calls between two looks at the clock.
_CROWD_SECONDS = 0.5
_PAUSE_FOR_FREE = 0.2  # Ray frees in the background.


def _time_each(call: Callable, arguments: Iterable, pause: float = 0) -> tuple[float, list]:
    """The median seconds of a call, and all the results."""
    seconds, results = [], []
    for argument in arguments:
        if pause:
            time.sleep(pause)
        start = time.perf_counter()
        results.append(call(argument))
        seconds.append(time.perf_counter() - start)
    return statistics.median(seconds), results


class Caller:
    """Object number i has the same bytes in every worker, so that each can check what it gets."""

    def __init__(self, store, size: int, noise: bytes) -> None:
        self._store = store
        self._size = size
        self._noise = noise
        self._made: list = []

    @staticmethod
    def noise_for(objects: int, size: int) -> bytes:
        """Enough to cut that many different objects from."""
        return os.urandom(max(objects, _KEPT) + size)

    def _objects(self, count: int) -> list[bytes]:
        return [self._noise[number : number + self._size] for number in range(count)]

    def _check(self, views: list) -> None:
        if views != self._objects(len(views)):
            raise AssertionError("a get gave the wrong bytes")

    def put(self, count: int, pause: float = 0) -> tuple[float, list]:
        """The median seconds, and the refs."""
        seconds, self._made = _time_each(self._store.put, self._objects(count), pause)
        return seconds, self._made

    def put_large(self, size: int) -> float:
        """The median seconds of five puts of an array, each into a store that has just held one."""
        data, seconds = np.frombuffer(np.random.default_rng(0).bytes(size), "u1"), []
        for _ in range(6):
            took, self._made = _time_each(self._store.put, [data], _PAUSE_FOR_FREE)
            seconds.append(took)
            self.free_all()
        return statistics.median(seconds[1:])

    def get(self, refs: list, pause: float = 0) -> float:
        """The median seconds."""
        seconds, views = _time_each(self._store.get, refs, pause)
        self._check(views)
        return seconds

    def free(self, count: int) -> float:
        """The median seconds."""
        refs = self._store.put_many(self._objects(count))
        return _time_each(self._store.free, refs)[0]

    def put_many(self, count: int) -> tuple[float, list]:
        """The seconds, and the refs."""
        seconds, [self._made] = _time_each(self._store.put_many, [self._objects(count)])
        return seconds, self._made

    def get_many(self, refs: list) -> tuple[float, float]:
        """The seconds to get the views, and to let go of them."""
        seconds, [views] = _time_each(self._store.get_many, [refs])
        self._check(views)
        return seconds, _time_each(list.clear, [views])[0]

    def free_all(self) -> float:
        """Frees what was made last, and gives the seconds."""
        refs, self._made = self._made, []
        return _time_each(self._store.free, [refs])[0]

    def prepare(self) -> None:
        """Puts the objects that repeat() reads."""
        self._made = self._store.put_many(self._objects(_KEPT))

    def repeat(self, start: float, call: str, threads: int, most: int) -> tuple[int, float]:
        """Each thread puts, or gets, from `start` for a while. Gives the calls, and their end."""
        objects, refs = self._objects(_KEPT), self._made[:_KEPT]

        def work(_thread: int) -> tuple[int, float]:
            sleep_until(start)
            calls = 0
            while calls == 0 or (calls < most and time.monotonic() < start + _CROWD_SECONDS):
                first = calls % _KEPT
                if call == "put":
                    self._made += list(map(self._store.put, objects[first : first + _STEP]))
                else:
                    for ref in refs[first : first + _STEP]:
                        self._store.get(ref)
                calls += _STEP
            return calls, time.monotonic()

        with ThreadPoolExecutor(threads) as pool:
            counts, ends = zip(*pool.map(work, range(threads)), strict=True)
        return sum(counts), max(ends)
