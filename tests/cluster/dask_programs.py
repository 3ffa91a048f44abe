"""Deterministic Dask programs, for comparing workers. Each takes a client with workers w0 to w2."""

import collections
import dataclasses
import hashlib
import operator
import threading
from collections.abc import Callable

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import distributed
import numpy as np
import pandas as pd
import pyarrow as pa

N = 100_000  # As float64, over the default threshold.
PROGRAMS: dict[str, Callable[[distributed.Client], object]] = {}
FAILING: dict[str, type[Exception]] = {}


def program(function):
    PROGRAMS[function.__name__] = function
    return function


def failing_with(error: type[Exception]):
    def register(function):
        FAILING[function.__name__] = error
        return program(function)

    return register


def on(client, worker, function, *arguments) -> distributed.Future:
    distributed.wait(future := client.submit(function, *arguments, workers=worker, pure=False))
    return future


def describe(value: object) -> object:
    """All that a task could tell about a value, in a form that can be compared."""
    if isinstance(value, np.ma.MaskedArray):
        return describe((value.data, value.mask, value.fill_value, value.hardmask))
    if isinstance(value, np.ndarray):
        layout = value.dtype, value.shape, value.strides, value.flags.writeable
        return type(value).__name__, repr(layout), getattr(value, "tag", None), digest(value)
    if isinstance(value, pd.DataFrame | pd.Series):
        return repr(value.dtypes), value.attrs, getattr(value, "tag", None), digest(value.to_csv())
    if isinstance(value, list | tuple) and len(value) < 100:
        return type(value).__name__, list(map(describe, value))
    if isinstance(value, dict):
        return type(value).__name__, {key: describe(item) for key, item in value.items()}
    if dataclasses.is_dataclass(value):
        return type(value).__name__, describe(vars(value))
    return type(value).__name__, digest(value.to_pydict() if type(value) is pa.Table else value)


def digest(value: object) -> str:
    if isinstance(value, np.ndarray):
        value = value.tolist() if value.dtype.hasobject else value.tobytes()
    return hashlib.sha1(value if type(value) is bytes else repr(value).encode()).hexdigest()


# Values of many kinds, as seen where they were made, on two other workers, and by the client.


class Tagged(np.ndarray):
    tag = None


@dataclasses.dataclass
class Index:
    name: str
    table: np.ndarray


Pair = collections.namedtuple("Pair", "left right")


def ramp() -> np.ndarray:
    return np.arange(N, dtype=float)


def tagged(value):
    value.tag = "f.csv"
    return value


def read_only(array: np.ndarray) -> np.ndarray:
    array.flags.writeable = False
    return array


def reads(part: int, rows: int = 20_000) -> pd.DataFrame:
    numbers = np.random.default_rng(part).integers(300, size=(3, rows))
    columns = {"gene": numbers[0].astype(str), "depth": numbers[1], "share": numbers[1] / 4}
    return pd.DataFrame(columns | {"when": numbers[2].astype("datetime64[s]")})


VALUES = {
    "fortran order": lambda: np.asfortranarray(ramp().reshape(100, -1)),
    "strided": lambda: np.arange(4.0 * N).reshape(100, -1)[::-2, ::2],
    "broadcast": lambda: np.broadcast_to(ramp(), (10, N)),
    "read-only": lambda: read_only(ramp()),
    "records": lambda: np.ones(N, [("base", "S1"), ("depth", ">u4"), ("when", "M8[s]")]),
    "objects": lambda: np.array([{}, "a", None] * (N // 3), object),
    "hard mask": lambda: np.ma.masked_array(ramp(), ramp() % 3 == 0, fill_value=7, hard_mask=True),
    "subclass": lambda: tagged(ramp().view(Tagged)),
    "empty": lambda: [np.empty((0, 3)), np.float32(1), np.array(2), b"", ramp()],
    "frame": lambda: tagged(reads(1).astype({"gene": "category"})),
    "table": lambda: pa.table({"at": ramp(), "base": ["A", None] * (N // 2)}),
    "bytes": lambda: (bytes(8 * N), bytearray(8 * N), "é" * 8 * N),
    "containers": lambda: {"pair": Pair(ramp(), {1, 2}), (1, 2): collections.OrderedDict(a=[1])},
    "instance": lambda: Index("hg38", ramp()),
}


def travels(client, make) -> list:
    value = on(client, "w0", make)
    seen = [on(client, worker, describe, value).result() for worker in ("w0", "w1", "w2", "w0")]
    return [value.type.__name__, seen, value.result()]


PROGRAMS |= {name: lambda client, make=make: travels(client, make) for name, make in VALUES.items()}


# Collections.


def grid() -> da.Array:
    return da.random.default_rng(1).integers(100, size=(900, 900), chunks=300)


def frame() -> dd.DataFrame:
    return dd.from_map(reads, range(5), meta=reads(0).head(0))


def records() -> db.Bag:
    return db.range(6, npartitions=6).map(lambda i: [(j % 7, i) for j in range(5000)]).flatten()


COLLECTIONS = {
    "transpose": lambda: (grid() + grid().T).sum(axis=0),
    "rechunk": lambda: grid().rechunk((900, 100), method="tasks").cumsum(axis=0)[-1],
    "p2p rechunk": lambda: grid().rechunk((900, 100), method="p2p").max(axis=0),
    "product": lambda: (grid() @ grid()[:, :30]).sum(axis=1),
    "overlap": lambda: grid().map_overlap(np.roll, depth=1, boundary=0, shift=1, axis=0)[::7, 5],
    "masked mean": lambda: da.ma.masked_less(grid(), 50).T.mean(axis=0),
    "groupby": lambda: frame().groupby("gene").agg({"depth": "sum", "when": "max"}),
    "shuffle": lambda: frame().shuffle("gene", shuffle_method="tasks").map_partitions(len),
    "merge": lambda: frame().merge(frame().groupby("gene").depth.max().reset_index()).share.sum(),
    "cumulative sum": lambda: frame().depth.cumsum().nlargest(20).sum(),
    "bag fold": lambda: records().foldby(0, lambda total, pair: total + pair[1], 0, operator.add),
    "bag repartition": lambda: (
        records().repartition(npartitions=4).map_partitions(lambda p: list(p)[:3])
    ),
    "delayed": lambda: dask.delayed(sum)([dask.delayed(ramp)() * n for n in range(9)]),
}
PROGRAMS |= {name: lambda _, make=make: make().compute() for name, make in COLLECTIONS.items()}


@program
def persist(_):
    x, table = grid().persist(), frame().persist()
    return dask.compute((x * x.T).sum(), x[::-1].argmax(axis=0)), table.depth.sum().compute()


# Changes in place, and objects that share memory.


@program
def change_before_sending(client):
    on(client, "w0", np.ndarray.fill, array := on(client, "w0", ramp), 7)
    return [on(client, worker, np.sum, array).result() for worker in ("w0", "w1")]


@program
def change_after_sending(client):
    on(client, "w1", np.sum, array := on(client, "w0", ramp))
    on(client, "w0", np.ndarray.fill, array, 7)
    return [on(client, worker, np.sum, array).result() for worker in ("w0", "w1")]


@program
def change_a_replica(client):
    on(client, "w2", np.sum, array := on(client, "w0", ramp))
    on(client, "w1", np.ndarray.fill, array, 7)
    return [on(client, worker, np.sum, array).result() for worker in ("w0", "w1", "w2")]


@program
def chain_in_place(client):
    array = on(client, "w0", ramp)
    for worker in ("w0", "w1", "w1", "w2", "w0"):
        array = on(client, worker, operator.iadd, array, 1)
    return array.result()


@program
def aliases(client):
    pair = on(client, "w0", lambda: (array := ramp(), array[:10]))
    return [on(client, w, lambda p: np.shares_memory(*p), pair).result() for w in ("w0", "w1")]


# Futures, actors and scattered data.


class Counter:
    counts = None  # An actor's handle looks for attributes on the class.

    def __init__(self, counts: np.ndarray) -> None:
        self.counts = counts

    def add(self, more: np.ndarray) -> float:
        self.counts += more
        return self.counts.sum()


@program
def actor(client):
    more = on(client, "w0", ramp)
    counter = client.submit(Counter, more, actor=True, workers="w2").result()
    totals = [on(client, w, lambda c, m: c.add(m).result(), counter, more) for w in ("w1", "w0")]
    return client.gather(totals), counter.counts


@program
def scatter(client):
    futures = client.scatter([ramp(), reads(2), Index("mm10", ramp())], workers="w0", hash=False)
    return [on(client, w, describe, futures).result() for w in ("w0", "w1")]


@program
def broadcast(client):
    array = client.scatter(ramp() + 1, broadcast=True)
    return [on(client, worker, describe, array).result() for worker in ("w0", "w1", "w2")]


@program
def replicate(client):
    client.replicate([array := on(client, "w0", ramp)])
    return len(client.who_has(array)[array.key]), on(client, "w2", describe, array).result()


def submit_from_a_task(array: np.ndarray) -> float:
    with distributed.worker_client() as client:
        return client.submit(np.sum, client.scatter(array * 2), workers="w2").result()


@program
def tasks_from_tasks(client):
    return on(client, "w1", submit_from_a_task, on(client, "w0", ramp)).result()


@program
def result_that_cannot_be_pickled(client):
    pair = on(client, "w2", lambda: (threading.Lock(), ramp()))
    return on(client, "w2", lambda pair: pair[1].sum(), pair).result()


@failing_with(TypeError)
def fetching_a_result_that_cannot_be_pickled(client):
    return on(client, "w2", lambda: (threading.Lock(), ramp())).result()


@failing_with(ValueError)
def writing_to_a_read_only_replica(client):
    return on(client, "w1", np.ndarray.fill, on(client, "w0", VALUES["read-only"]), 7).result()


@failing_with(IndexError)
def failing_input(client):
    item = on(client, "w1", operator.getitem, on(client, "w0", ramp), N)
    return on(client, "w2", abs, item).result()


@program
def retire_workers(client):
    """This must come last, since it leaves only w2. What cannot be moved is kept there."""
    kept = [client.scatter(ramp() + 2, workers="w0"), on(client, "w1", VALUES["instance"])]
    client.retire_workers(names=["w0", "w1"])
    return on(client, "w2", describe, kept).result()
