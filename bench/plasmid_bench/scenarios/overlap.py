"""Jobs that overlap in full stores: each scatters its arguments, reads them and ends, in a loop."""

import functools
import itertools
import statistics
import time
from argparse import Namespace
from collections.abc import Callable

import numpy as np

import plasmid
from plasmid_bench import options as parse
from plasmid_bench.report import BenchError, print_table, progress
from plasmid_bench.workers import Worker, answers, ask_all

_KIB, _MIB = 1 << 10, 1 << 20
_LEAST, _MOST = _KIB, 200 * _KIB


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--nodes", type=parse.at_least(2), default=4, help="default: 4")
    add("--store", type=parse.size, default=256 * _MIB, help="default: 256MiB")
    add("--jobs", type=parse.at_least(1), default=8, help="at a time; default: 8")
    add(
        "--shares",
        type=parse.fraction,
        nargs="+",
        default=[0.1, 0.15],
        help="of the stores that one job takes, with all its copies; default: 0.1 0.15",
    )
    add("--copies", type=parse.at_least(1), nargs="+", default=[1, 2], help="default: 1 2")
    add("--calls", type=parse.at_least(1), default=1, help="scatters in one job; default: 1")
    add("--gather", type=parse.at_least(1), default=50, help="arguments of a task; default: 50")
    add("--task", type=parse.seconds, default=0.02, help="its time after reading; default: 20ms")
    add("--seconds", type=parse.seconds, default=150.0, help="for each row; default: 150")


def run(options: Namespace) -> dict[str, object]:
    """Runs the loop for each number of copies and each share, and prints a row for each."""
    rows = []
    for copies, share in itertools.product(options.copies, options.shares):
        progress(f"{copies} copies, {share:.0%} each")
        rows.append({"copies": copies, "share": share} | _run_loop(options, copies, share))
    print_table(f"{options.jobs} jobs at a time", rows)
    return {"rows": rows}


def _run_loop(options: Namespace, copies: int, share: float) -> dict[str, object]:
    words = [word for option in options.node_options for word in option.split("=", 1)]
    flags = {name[2:]: value for name, value in zip(words[::2], words[1::2], strict=False)}
    with plasmid.LocalCluster(options.nodes, store=options.store, **flags) as cluster:
        sockets, workers = [str(node.socket) for node in cluster.nodes], []
        try:
            for seed in range(options.jobs):
                role = functools.partial(_Runner, options, sockets, seed)
                workers.append(Worker(f"job {seed}", sockets[seed % len(sockets)], role))
            answers(workers)
            began = time.monotonic()
            jobs = list(itertools.chain(*ask_all(workers, "loop", copies, share)))
            seconds = time.monotonic() - began
        finally:
            for worker in workers:
                worker.kill()
                worker.wait()
    finished = [took for took, size in jobs if size]
    failed = [took for took, size in jobs if not size]
    return {
        "finished": len(finished),
        "StoreFull": len(failed),
        "MB/s read": sum(size for _, size in jobs) / seconds / 1e6,
        "median job s": statistics.median(finished) if finished else None,
        "worst job s": max(finished, default=None),
        "slowest failure s": max(failed, default=None),
    }


class _Runner:
    """Runs one job after another. Their tasks take turns on the nodes."""

    def __init__(
        self, options: Namespace, sockets: list[str], seed: int, store: plasmid.Store
    ) -> None:
        self._options, self._store, self._label = options, store, f"loop-{seed}"
        self._readers = [plasmid.Store(socket) for socket in sockets]
        self._random = np.random.default_rng(seed)
        self._noise = self._random.bytes(4 * _MIB)

    def loop(self, copies: int, share: float) -> list[tuple[float, int]]:
        """Gives each job's seconds and the bytes that it read, which are 0 after StoreFull."""
        jobs, end = [], time.monotonic() + self._options.seconds
        while (began := time.monotonic()) < end:
            try:
                size = self._run_job(copies, self._draw(share * self._options.store / copies))
            except plasmid.StoreFull:
                size = 0
            jobs.append((time.monotonic() - began, size))
        return jobs

    def _draw(self, bytes_a_node: float) -> list[tuple[memoryview, str]]:
        arguments, noise = [], memoryview(self._noise)
        for reader in self._readers:
            left = bytes_a_node
            while left > 0:
                size = int(_LEAST * (_MOST / _LEAST) ** self._random.random())
                first = self._random.integers(len(noise) - size)
                arguments.append((noise[first : first + size], reader.node))
                left -= size
        return [arguments[i] for i in self._random.permutation(len(arguments))]

    def _run_job(self, copies: int, arguments: list[tuple[memoryview, str]]) -> int:
        calls, gather = self._options.calls, self._options.gather
        with self._store.job(self._label, copies=copies) as job:
            saved: dict[plasmid.Ref, memoryview] = {}
            for call in range(calls):
                buffers, homes = zip(*arguments[call::calls], strict=True)
                saved |= zip(self._store.scatter(buffers, homes, job=job), buffers, strict=True)
            refs = list(saved)
            for reader, first in zip(itertools.cycle(self._readers), range(0, len(refs), gather)):
                mine = refs[first : first + gather]
                if [bytes(v) for v in reader.get_many(mine)] != [bytes(saved[r]) for r in mine]:
                    raise BenchError("a task has read the wrong bytes")
                time.sleep(self._options.task)
        return sum(ref.size for ref in refs)
