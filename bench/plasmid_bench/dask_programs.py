"""The programs that the `dask` scenario times.

Each returns a number, which must not depend on the workers. It may restart the clock once it has
made its input.
"""

import functools
import math
import operator
import time
from collections.abc import Callable

import dask.array as da
import dask.bag as db
import numpy as np
from distributed import Client, Future, as_completed, futures_of

from plasmid_bench.report import BenchError

_SIZES = [16 << 10, 64 << 10, 256 << 10, 1 << 20, 4 << 20, 16 << 20]
_CHUNKS_A_WORKER = 4
_PAUSE_SECONDS = 2

Restart = Callable[[], None]
Program = Callable[[Client, Restart], float]


def programs(case: str, tasks: int, share: int) -> dict[str, Program]:
    """By name. `share` is about how many bytes of data each worker starts with."""
    with_share = functools.partial(functools.partial, share=share)
    return {
        "tiny": {f"{tasks:,} tiny tasks": functools.partial(_add_up, leaves=tasks // 2)},
        "sizes": {
            f"{tasks // 16} results of {size >> 10} KiB": functools.partial(
                _hand_over, count=tasks // 16, size=size
            )
            for size in _SIZES
        },
        "local": {
            "a chain of a + 1": with_share(_chain, step=operator.add),
            "a chain of a += 1": with_share(_chain, step=operator.iadd),
            "a bag, queried after a pause": with_share(_query_bag),
            "reductions of a persisted array": with_share(_reduce),
            "a stencil": with_share(_stencil),
        },
        "spill": {
            "reductions of a spilled array": functools.partial(_reduce, share=4 * share),
            "passes of a += 1 over it": functools.partial(_update, share=4 * share),
        },
        "exchange": {"x + x.T": with_share(_transpose), "rows to columns": with_share(_rechunk)},
    }[case]


def _wait(client: Client, collection: object) -> None:
    """Dask's own `wait` needs a default client, and here there are two."""
    list(as_completed(futures_of(collection), loop=client.loop))


def _add_up(client: Client, _restart: Restart, leaves: int) -> float:
    """A binary tree of additions, whose inputs often lie on other workers."""
    level: list[Future] = client.map(abs, range(leaves), pure=False)
    while len(level) > 1:
        odd = level[len(level) // 2 * 2 :]
        level = client.map(operator.add, level[:-1:2], level[1::2], pure=False) + odd
    if (total := level[0].result()) != sum(range(leaves)):
        raise BenchError("the tiny tasks gave a wrong sum")
    return total


def _hand_over(client: Client, _restart: Restart, count: int, size: int) -> float:
    """Each array is made on one worker and read on the next."""
    names = [f"w{host}" for host in range(len(client.nthreads()))]
    read = []
    for n in range(count):
        made = client.submit(
            np.full, size, n % 256, np.uint8, workers=names[n % len(names)], pure=False
        )
        read.append(client.submit(np.max, made, workers=names[(n + 1) % len(names)]))
    if client.gather(read) != [n % 256 for n in range(count)]:
        raise BenchError("a task was not given the array that was made")
    return count


def _chain(client: Client, _restart: Restart, share: int, step: Callable[..., np.ndarray]) -> float:
    count, length = _CHUNKS_A_WORKER * len(client.nthreads()), share // 8 // _CHUNKS_A_WORKER
    arrays = client.map(np.full, [length] * count, range(count), pure=False)
    for _ in range(20):
        arrays = client.map(step, arrays, [1] * count, pure=False)
    return sum(client.gather(client.map(np.sum, arrays)))


def _query_bag(client: Client, restart: Restart, share: int) -> float:
    count, rows = _CHUNKS_A_WORKER * len(client.nthreads()), share // 512 // _CHUNKS_A_WORKER
    parts = db.range(count, npartitions=count)
    records = client.persist(
        parts.map(lambda i: [{"id": j, "tags": [i, j]} for j in range(rows)]).flatten()
    )
    _wait(client, records)
    time.sleep(_PAUSE_SECONDS)
    restart()
    queries = (records.filter(lambda record, i=i: record["id"] % 3 == i) for i in range(3))
    return sum(client.compute(query.count()).result() for query in queries)


def _square(client: Client, share: int, columns_of_chunks: int = 8) -> da.Array:
    side = math.isqrt(share // 8 * len(client.nthreads()))
    chunks = math.ceil(side / 8), math.ceil(side / columns_of_chunks)
    array = client.persist(da.random.default_rng(0).integers(100, size=(side, side), chunks=chunks))
    _wait(client, array)
    return array


def _reduce(client: Client, _restart: Restart, share: int) -> float:
    """Making the array is on the clock too, since that is when spilling starts."""
    x = _square(client, share)
    return sum(client.compute(one).result() for one in (x.sum(), (2 * x).max(), (x > 9).sum()))


def _update(client: Client, _restart: Restart, share: int) -> float:
    """Each pass reads spilled chunks back and writes to every page of them."""
    arrays = futures_of(_square(client, share))
    for _ in range(3):
        _wait(client, arrays := client.map(operator.iadd, arrays, [1] * len(arrays), pure=False))
    return sum(client.gather(client.map(np.sum, arrays)))


def _stencil(client: Client, restart: Restart, share: int) -> float:
    x = _square(client, share)
    restart()
    shifted = x.map_overlap(np.roll, depth=1, boundary=0, shift=1, axis=0)
    return client.compute((x * shifted).sum()).result()


def _transpose(client: Client, restart: Restart, share: int) -> float:
    x = _square(client, share)
    restart()
    return client.compute((x + x.T).max(axis=0).sum()).result()


def _rechunk(client: Client, restart: Restart, share: int) -> float:
    rows = _square(client, share, columns_of_chunks=1)
    restart()
    columns = rows.rechunk(rows.chunks[::-1], method="tasks")
    return client.compute(columns.max(axis=0).sum()).result()
