"""Traffic that goes on while a test does something to the nodes, and tolerates no error."""

import contextlib
import random
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import plasmid
from support import MIB, random_buffers, random_bytes, wait_until


def mixed_buffers(count: int) -> list[bytes]:
    return [*random_buffers(count), *(random_bytes(MIB) for _ in range(count // 100))]


def primary_bytes(*stores: plasmid.Store) -> int:
    return sum(store.stats()["store_primary_bytes"] for store in stores)


def reading(store: plasmid.Store, objects: dict[plasmid.Ref, bytes]) -> Callable[[], None]:
    """The store should be too small for all of them, or it soon fetches no more."""
    refs = list(objects)

    def step():
        some = random.sample(refs, 8)
        assert store.get_many(some) == [objects[ref] for ref in some]

    return step


def churning(owner: plasmid.Store, reader: plasmid.Store, copies: int) -> Callable[[], None]:
    def step():
        buffers = random_buffers(20)
        with owner.scope():
            assert reader.get_many(owner.put_many(buffers, copies=copies)) == buffers

    return step


@contextlib.contextmanager
def load(*steps: Callable[[], None]) -> Iterator[Callable[[], None]]:
    """Repeats each step in a thread. Gives a function that waits until each has run again."""
    counts = [0] * len(steps)
    stopping = threading.Event()

    def repeat(index: int) -> None:
        while not stopping.is_set():
            steps[index]()
            counts[index] += 1

    def has_gone_on(before: list[int]) -> bool:
        for thread in filter(lambda thread: thread.done(), threads):
            thread.result()
        return all(now > then + 1 for now, then in zip(counts, before, strict=True))

    def let_it_run() -> None:
        before = list(counts)
        wait_until(lambda: has_gone_on(before), "the load has gone on")

    with ThreadPoolExecutor(len(steps)) as pool:
        threads = [pool.submit(repeat, index) for index in range(len(steps))]
        try:
            let_it_run()
            yield let_it_run
            let_it_run()
        finally:
            stopping.set()
    for thread in threads:
        thread.result()
    print(f"The load's steps ran {counts} times.")
