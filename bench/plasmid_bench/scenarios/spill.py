"""A job whose copies outgrow the stores, beside the disk's own rate and another job's gets."""

import functools
import math
import mmap
import os
import statistics
import tempfile
import time
from argparse import Namespace
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import plasmid
from plasmid_bench import options as parse
from plasmid_bench.report import BenchError, print_table, progress
from plasmid_bench.workers import Worker, answers, ask_all

_KIB, _MIB = 1 << 10, 1 << 20
_LEAST, _MOST = _KIB, 200 * _KIB
_PAGE = 4 * _KIB
_CALL = 500
_SMALL_GET = 4  # Objects. A get of one would overtake other reads.

Argument = tuple[plasmid.Ref, int]  # And where its bytes begin in the noise.


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--nodes", type=parse.at_least(1), default=3, help="one has one copy; default: 3")
    add("--store", type=parse.size, default=512 * _MIB, help="default: 512MiB")
    add("--fill", type=float, default=1.5, help="all copies over all stores; default: 1.5")
    add("--tasks", type=parse.at_least(1), default=1, help="on each node; default: 1")
    add("--gather", type=parse.at_least(1), default=500, help="arguments of a task; default: 500")
    add("--dir", default="/var/tmp", help="on the disk that all nodes spill to; default: /var/tmp")


def run(options: Namespace) -> dict[str, object]:
    """Fills the stores, and then times the rest of the writes, and a read of everything."""
    flags = {"store": options.store, "encrypt": "--encrypt" in options.node_options}
    with (
        tempfile.TemporaryDirectory(dir=options.dir) as directory,
        plasmid.LocalCluster(options.nodes, spill_dir=directory, **flags) as cluster,
    ):
        sockets, workers = [str(node.socket) for node in cluster.nodes], []
        noise = np.random.default_rng().bytes(16 * _MIB)
        try:
            for socket in sockets * options.tasks:
                workers.append(Worker("task", socket, functools.partial(_Task, noise)))
            workers.append(Worker("bystander", sockets[0], functools.partial(_Bystander, sockets)))
            answers(workers)
            rows = _measure(options, cluster, workers[:-1], workers[-1], directory)
        finally:
            for worker in workers:
                worker.kill()
                worker.wait()
    print_table(f"Copies of {options.fill:g} times the stores", rows)
    return {"rows": rows}


def _measure(
    options: Namespace,
    cluster: plasmid.LocalCluster,
    tasks: list[Worker],
    bystander: Worker,
    directory: str,
) -> list[dict[str, object]]:
    def timed(step: str, own_rate: float, work: Callable[[], int]) -> dict[str, object]:
        bystander.tell("get_until", stop := Path(directory, step))
        before, began = _disk_bytes(cluster), time.monotonic()
        size = work()
        seconds, on_disk = time.monotonic() - began, _disk_bytes(cluster) - before
        stop.touch()
        gets = sorted(bystander.answer())
        return {
            "step": step,
            "MB/s": size / seconds / 1e6,
            "disk MB/s": on_disk / seconds / 1e6,
            "of its own rate": on_disk / seconds / own_rate,
            "small get, ms": 1e3 * statistics.median(gets),
            "p99": 1e3 * gets[math.ceil(0.99 * len(gets)) - 1],
            "worst": 1e3 * gets[-1],
        }

    def write(stores: float) -> int:
        size = int(stores * options.store / min(options.nodes, 2) / options.tasks)
        for some in ask_all(tasks, "scatter", job, [node.name for node in cluster.nodes], size):
            saved.extend(some)
        return size * len(tasks)

    def read() -> int:
        order = [saved[i] for i in np.random.default_rng().permutation(len(saved))]
        for index, task in enumerate(tasks):
            task.tell("gather", order[index :: len(tasks)], options.gather)
        return sum(answers(tasks))

    saved: list[Argument] = []
    write_rate, read_rate = _rates_of_disk(directory, options.store)
    progress(f"the disk writes {write_rate / 1e6:.0f} MB/s, and reads {read_rate / 1e6:.0f}")
    with plasmid.Store(str(cluster.nodes[0].socket)) as driver, driver.job("spill") as job:
        write(min(options.fill, 1) - 0.05)
        return [
            timed("write", write_rate, lambda: write(max(options.fill - 0.95, 0.05))),
            timed("read", read_rate, read),
        ]


def _disk_bytes(cluster: plasmid.LocalCluster) -> int:
    words = [Path(f"/proc/{node.pid}/io").read_text().split() for node in cluster.nodes]
    return sum(int(w[w.index(name) + 1]) for w in words for name in ("read_bytes:", "write_bytes:"))


def _draw_size(random: np.random.Generator) -> int:
    return int(_LEAST * (_MOST / _LEAST) ** random.random())


def _rates_of_disk(directory: str, size: int) -> tuple[float, float]:
    """Direct writes in order with one sync, and 16 readers of the arguments' sizes at random."""

    def read_some(seed: int) -> int:
        random, into, done = np.random.default_rng(seed), memoryview(mmap.mmap(-1, _MIB)), 0
        while done < size / 32:
            length = -(-_draw_size(random) // _PAGE) * _PAGE
            done += os.preadv(file, [into[:length]], int(random.integers(size // _PAGE)) * _PAGE)
        return done

    file = os.open(directory, os.O_TMPFILE | os.O_RDWR | os.O_DIRECT)
    try:
        chunk = mmap.mmap(-1, min(8 * _MIB, size // _PAGE * _PAGE))
        chunk.write(np.random.default_rng().bytes(len(chunk)))
        began = time.monotonic()
        written = sum(os.write(file, chunk) for _ in range(size // len(chunk)))
        os.fdatasync(file)
        between = time.monotonic()
        with ThreadPoolExecutor(16) as readers:
            was_read = sum(readers.map(read_some, range(16)))
        return written / (between - began), was_read / (time.monotonic() - between)
    finally:
        os.close(file)


class _Task:
    def __init__(self, noise: bytes, store: plasmid.Store) -> None:
        self._noise, self._store = memoryview(noise), store
        self._random = np.random.default_rng()

    def scatter(self, job: plasmid.Job, nodes: list[str], size: int) -> list[Argument]:
        """Saves so many bytes on random nodes."""
        parts = []
        while size > 0:
            first = int(self._random.integers(len(self._noise) - _MOST))
            parts.append((first, self._noise[first : first + _draw_size(self._random)]))
            size -= len(parts[-1][1])
        saved: list[Argument] = []
        for at in range(0, len(parts), _CALL):
            firsts, buffers = zip(*parts[at : at + _CALL], strict=True)
            homes = [nodes[i] for i in self._random.integers(len(nodes), size=len(buffers))]
            saved += zip(self._store.scatter(buffers, homes, job=job), firsts, strict=True)
        return saved

    def gather(self, arguments: list[Argument], at_once: int) -> int:
        """Reads and checks them, and gives their bytes."""
        noise = self._noise.obj
        assert isinstance(noise, bytes)
        for at in range(0, len(arguments), at_once):
            refs, firsts = zip(*arguments[at : at + at_once], strict=True)
            for view, first in zip(self._store.get_many(refs), firsts, strict=True):
                with view:
                    if not noise.startswith(view, first):
                        raise BenchError("a task has read the wrong bytes")
        return sum(ref.size for ref, _ in arguments)


class _Bystander:
    def __init__(self, sockets: list[str], store: plasmid.Store) -> None:
        self._store, self._writer = store, plasmid.Store(sockets[-1])
        self._job = store.job("bystander", copies=1)

    def get_until(self, stop: Path) -> list[float]:
        """Times gets of objects that another node has just saved, until that file exists."""
        took: list[float] = []
        while not took or not stop.exists():
            refs = self._writer.put_many([os.urandom(_KIB)] * 32 * _SMALL_GET, job=self._job)
            for at in range(0, len(refs), _SMALL_GET):
                began = time.monotonic()
                self._store.get_many(refs[at : at + _SMALL_GET])
                took.append(time.monotonic() - began)
                time.sleep(0.003)
            self._writer.free(refs)
        return took
