"""The same Dask programs on plain workers and on plasmid.dask.Worker, side by side."""

import contextlib
import importlib.util
import operator
import statistics
import time
from argparse import Namespace
from collections.abc import Callable
from typing import TYPE_CHECKING

import numpy as np

from plasmid_bench import options as parse
from plasmid_bench.cluster import build_network, memory_room, store_for
from plasmid_bench.job.workload import PROFILES
from plasmid_bench.noise import Noise
from plasmid_bench.report import BenchError, describe_rate, describe_size, print_table, progress

if TYPE_CHECKING:
    from distributed import Client

    from plasmid_bench.dask_programs import Program

_RACK = PROFILES["rack"]
_CASES = ("broadcast", "replicate", "tiny", "sizes", "local", "spill", "exchange")
_STORE_FOR_PROGRAMS = 1 << 30
_LIMIT_FOR_SPILLING = 768 << 20
_SIDES = ("plain", "plasmid")

Start = Callable[..., contextlib.AbstractContextManager["Client"]]
Seconds = dict[str, list[float]]  # Each side's runs.


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--cases", choices=_CASES, nargs="+", default=["broadcast", "local", "spill", "exchange"])
    add(
        "--receivers",
        type=parse.at_least(1),
        default=len(_RACK.tasks),
        help="of a broadcast; default: 15",
    )
    add("--size", type=parse.size, default=_RACK.index_bytes, help="to broadcast; default: 3GB")
    add("--rate", type=parse.rate, default=_RACK.rate, help="of every link; default: 10Gbit")
    add("--tasks", type=parse.at_least(16), default=4096, help="tiny ones; default: 4096")
    add("--workers", type=parse.at_least(2), default=4, help="for the other cases; default: 4")
    add("--share", type=parse.size, default=128 << 20, help="a worker's data; default: 128MiB")
    add("--runs", type=parse.at_least(1), default=3, help="default: 3")


def run(options: Namespace) -> dict[str, object]:
    """Runs each case on both sides, prints the table and returns the figures."""
    if not importlib.util.find_spec("distributed"):
        raise BenchError("this scenario needs Dask: install the package's `dask` extra")
    seconds: dict[str, Seconds] = {}
    for case in options.cases:
        seconds |= _run_case(case, options)
    title = f"dask at {describe_rate(options.rate)}; seconds in {options.runs} runs"
    print_table(title, [_row(name, runs) for name, runs in seconds.items()])
    return {"seconds": seconds}


def _run_case(case: str, options: Namespace) -> dict[str, Seconds]:
    from plasmid_bench.dask_cluster import start_dask

    is_one_result = case in ("broadcast", "replicate")
    hosts = 1 + options.receivers if is_one_result else options.workers
    with build_network([options.rate] * hosts) as network:

        def start(side: str, store: int, memory_limit: int = 0):
            progress(f"{case}: starting {hosts} workers, {side}")
            store_or_none = store if side == "plasmid" else None
            return start_dask(network, hosts, store_or_none, options.node_options, memory_limit)

        return (_one_large_result if is_one_result else _in_turn)(case, start, options)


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
    phases = [case, "then read it all"]
    seconds: dict[str, Seconds] = {phase: {side: [] for side in _SIDES} for phase in phases}
    for _ in range(options.runs):
        for side in _SIDES:  # On a fresh cluster each time, so that connections start cold.
            with start(side, store_for(options.size * 8 // 7)) as client:
                took = _broadcast(client, options.size, by_replicate=case == "replicate")
            for phase, one in zip(phases, took, strict=True):
                seconds[phase][side].append(one)
    return seconds


def _broadcast(client: "Client", size: int, by_replicate: bool) -> list[float]:
    """Worker 0 makes an array, and a task on each of the others takes it as an argument.

    The first clock includes putting the array in the store, which the first request causes.
    """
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
    if not all(on_each(_is_index, index, key, size)):
        raise BenchError("a task was not given the array that was made")
    return list(map(operator.sub, marks[1:], marks))


def _make_index(key: np.random.SeedSequence, size: int) -> np.ndarray:
    return np.frombuffer(Noise(key).read(0, size), np.uint8)


def _is_index(index: np.ndarray, key: np.random.SeedSequence, size: int) -> bool:
    return Noise(key).matches(index.data, 0, size)


def _in_turn(case: str, start: Start, options: Namespace) -> dict[str, Seconds]:
    """Both clusters run all along, and take turns. The first turn warms them up."""
    from plasmid_bench.dask_programs import programs

    seconds: dict[str, Seconds] = {}
    limit = _LIMIT_FOR_SPILLING if case == "spill" else 0
    with start("plain", 0, limit) as plain, start("plasmid", _STORE_FOR_PROGRAMS, limit) as ours:
        for name, program in programs(case, options.tasks, options.share).items():
            seconds[name] = {side: [] for side in _SIDES}
            answers = set()
            for turn in range(1 + options.runs):
                for side, client in zip(_SIDES, (plain, ours), strict=True):
                    answer, took = _time(program, client)
                    answers.add(answer)
                    seconds[name][side] += [took] if turn else []
                    while client.who_has():  # Releasing is not left to the other side's clock.
                        time.sleep(0.01)
            if len(answers) != 1:
                raise BenchError(f"{name} gave different answers: {answers}")
    return seconds


def _time(program: "Program", client: "Client") -> tuple[float, float]:
    starts = [time.monotonic()]
    with client.as_current():
        answer = program(client, lambda: starts.append(time.monotonic()))
    return answer, time.monotonic() - starts[-1]
