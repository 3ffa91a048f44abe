"""The same Dask programs on plain workers and on plasmid.dask.Worker, side by side."""

import contextlib
import importlib.util
import operator
import statistics
import time
from argparse import Namespace
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING

import numpy as np

from plasmid_bench import options as parse
from plasmid_bench.cluster import build_network, memory_room, store_for
from plasmid_bench.job.workload import PROFILES
from plasmid_bench.noise import Noise
from plasmid_bench.report import BenchError, describe_rate, describe_size, print_table, progress

if TYPE_CHECKING:
    from distributed import Client, Future

_RACK = PROFILES["rack"]
_CASES = ("broadcast", "replicate", "tiny", "sizes")
_SIZES = [16 << 10, 64 << 10, 256 << 10, 1 << 20, 4 << 20, 16 << 20]
_STORE_FOR_SIZES = 512 << 20
_SIDES = ("plain", "plasmid")

_made_at: list[float] = []  # In a worker: when its task had made each array.

Start = Callable[[str, int], contextlib.AbstractContextManager["Client"]]
Seconds = dict[str, list[float]]  # Each side's runs.


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--cases", choices=_CASES, nargs="+", default=["broadcast", "tiny"])
    add("--receivers", type=parse.at_least(1), default=len(_RACK.tasks), help="default: 15")
    add("--size", type=parse.size, default=_RACK.index_bytes, help="to broadcast; default: 3GB")
    add("--rate", type=parse.rate, default=_RACK.rate, help="of every link; default: 10Gbit")
    add("--tasks", type=parse.at_least(16), default=4096, help="tiny ones; default: 4096")
    add("--runs", type=parse.at_least(1), default=3, help="default: 3")


def run(options: Namespace) -> dict[str, object]:
    """Runs each case on both sides, prints the table and returns the figures."""
    if not importlib.util.find_spec("distributed"):
        raise BenchError("this scenario needs Dask: install the package's `dask` extra")
    from plasmid_bench.dask_cluster import start_dask

    hosts = 1 + options.receivers
    seconds: dict[str, Seconds] = {}
    with build_network([options.rate] * hosts) as network:

        def start(side: str, store: int) -> contextlib.AbstractContextManager["Client"]:
            progress(f"  starting {hosts} workers, {side}")
            store_or_none = store if side == "plasmid" else None
            return start_dask(network, hosts, store_or_none, options.node_options)

        for case in options.cases:
            progress(case)
            measure = _small_results if case in ("tiny", "sizes") else _one_large_result
            seconds |= measure(case, start, options)
    title = f"dask: {hosts} workers, {describe_rate(options.rate)}; seconds in {options.runs} runs"
    print_table(title, [_row(name, runs) for name, runs in seconds.items()])
    return {"seconds": seconds}


def _row(name: str, runs: Seconds) -> dict[str, object]:
    plain, ours = (statistics.median(runs[side]) for side in _SIDES)
    return {
        "": name,
        "plain median": plain,
        "plain worst": max(runs["plain"]),
        "plasmid median": ours,
        "plasmid worst": max(runs["plasmid"]),
        "times faster": plain / ours,
    }


def _one_large_result(case: str, start: Start, options: Namespace) -> dict[str, Seconds]:
    needed = (2 + options.receivers) * options.size
    if needed > memory_room():
        raise BenchError(f"this needs {describe_size(needed)}: lower --size or --receivers")
    phases = [f"keep a result of {describe_size(options.size)}", case, "then read it all"]
    seconds: dict[str, Seconds] = {phase: {side: [] for side in _SIDES} for phase in phases}
    for _ in range(options.runs):
        for side in _SIDES:  # On a fresh cluster each time, so that connections start cold.
            with start(side, store_for(options.size * 8 // 7)) as client:
                took = _broadcast(client, options.size, by_replicate=case == "replicate")
            for phase, one in zip(phases, took, strict=True):
                seconds[phase][side].append(one)
    return seconds


def _broadcast(client: "Client", size: int, by_replicate: bool) -> list[float]:
    """Worker 0 makes an array, and a task on each of the others takes it as an argument."""
    receivers = [f"w{host}" for host in range(1, len(client.nthreads()))]
    key = np.random.SeedSequence()

    def on_each(function: Callable[..., object], *arguments: object) -> list:
        tasks = [client.submit(function, *arguments, workers=[r], pure=False) for r in receivers]
        return client.gather(tasks)

    client.run(_make_index, key, 8)  # So that no import is on the clock.
    index = client.submit(_make_index, key, size, workers="w0")
    client.submit(len, index, workers="w0").result()
    marks = [time.monotonic()]
    if by_replicate:
        client.amm.stop()  # It would drop replicas as fast as they are made.
        client.replicate([index])
    on_each(len, index)
    marks.append(time.monotonic())
    on_each(np.max, index)
    marks.append(time.monotonic())
    marks.insert(0, client.submit(_when_made, workers="w0").result())
    if not all(on_each(_is_index, index, key, size)):
        raise BenchError("a task was not given the array that was made")
    return list(map(operator.sub, marks[1:], marks))


def _make_index(key: np.random.SeedSequence, size: int) -> np.ndarray:
    index = np.frombuffer(Noise(key).read(0, size), np.uint8)
    _made_at.append(time.monotonic())
    return index


def _when_made() -> float:
    return _made_at[-1]


def _is_index(index: np.ndarray, key: np.random.SeedSequence, size: int) -> bool:
    return Noise(key).matches(index.data, 0, size)


def _small_results(case: str, start: Start, options: Namespace) -> dict[str, Seconds]:
    """Both clusters run all along, and take turns. The first turn warms them up."""
    seconds: dict[str, Seconds] = {}
    with start("plain", 0) as plain, start("plasmid", _STORE_FOR_SIZES) as ours:
        for name, program in _programs(case, options.tasks):
            seconds[name] = {side: [] for side in _SIDES}
            for turn in range(1 + options.runs):
                for side, client in zip(_SIDES, (plain, ours), strict=True):
                    began = time.monotonic()
                    program(client)
                    seconds[name][side] += [time.monotonic() - began] if turn else []
                    while client.who_has():  # Releasing is not left to the other side's clock.
                        time.sleep(0.01)
    return seconds


def _programs(case: str, tasks: int) -> Iterator[tuple[str, Callable[["Client"], None]]]:
    if case == "tiny":
        yield f"{tasks:,} tiny tasks", lambda client: _add_up(client, tasks // 2)
        return
    for size in _SIZES:
        yield (
            f"{tasks // 16} results of {size >> 10} KiB",
            lambda client, size=size: _hand_over(client, tasks // 16, size),
        )


def _add_up(client: "Client", leaves: int) -> None:
    """A binary tree of additions, whose inputs often lie on other workers."""
    level: list[Future] = client.map(abs, range(leaves), pure=False)
    while len(level) > 1:
        odd = level[len(level) // 2 * 2 :]
        level = client.map(operator.add, level[:-1:2], level[1::2], pure=False) + odd
    if level[0].result() != sum(range(leaves)):
        raise BenchError("the tiny tasks gave a wrong sum")


def _hand_over(client: "Client", count: int, size: int) -> None:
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
