"""Stores that are too small: pressure, spilling, fragmentation, many jobs, repair, whole memory."""

import contextlib
import functools
import os
import statistics
import tempfile
import threading
import time
from argparse import Namespace
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import plasmid
from plasmid_bench import machine
from plasmid_bench import options as parse
from plasmid_bench.report import BenchError, print_figures, progress
from plasmid_bench.workers import Worker

_KIB, _MIB = 1 << 10, 1 << 20
_NOISE = memoryview(np.random.default_rng(0).bytes(16 * _MIB))
_TRIM_SECONDS = 1.5  # A node that has been idle for a second gives back its heap.
_SETTLE_SECONDS = 0.5  # For a gather to be taken in: what is measured is the cost of its waiting.

_Objects = dict[plasmid.Ref, memoryview]
_Figures = dict[str, float | None]


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--cases", choices=_CASES, nargs="+", default=list(_CASES), help="default: all")
    add("--store", type=parse.size, default=256 * _MIB, help="all scales with it; default: 256MiB")


def run(options: Namespace) -> dict[str, object]:
    """Runs the cases, prints their figures and returns them."""
    words = [word for option in options.node_options for word in option.split("=", 1)]
    flags = {name[2:]: value for name, value in zip(words[::2], words[1::2], strict=False)}
    start = functools.partial(plasmid.LocalCluster, store=options.store, **flags)
    results = {}
    for case in options.cases:
        progress(case)
        results[case] = _CASES[case](start, options.store)
        print_figures(case, results[case])
    return results


def _buffers(total: float, least: int, most: int, seed: int = 0) -> list[memoryview]:
    """Sizes that are even in their logarithm, and all different bytes."""
    random, buffers = np.random.default_rng(seed), []
    while total > 0:
        size = int(least * (most / least) ** random.random())
        buffers.append(_NOISE[random.integers(len(_NOISE) - size) :][:size])
        total -= size
    return buffers


def _save(store: plasmid.Store, buffers: list, homes: Sequence[str] = (), **how: int) -> _Objects:
    homes = homes or [store.node]
    refs = store.scatter(buffers, [homes[i % len(homes)] for i in range(len(buffers))], **how)
    return dict(zip(refs, buffers, strict=True))


def _read(store: plasmid.Store, objects: _Objects, refs: Sequence[plasmid.Ref]) -> None:
    for ref, view in zip(refs, store.get_many(refs), strict=True):
        if bytes(view) != bytes(objects[ref]):
            raise BenchError(f"object {ref} has the wrong bytes")


def _timed(*jobs: Callable[[], object]) -> list[float]:
    """Runs them side by side, and gives the seconds until each had ended."""
    start = time.monotonic()
    with ThreadPoolExecutor(len(jobs)) as threads:
        return list(threads.map(lambda job: (job(), time.monotonic() - start)[1], jobs))


class _Prober:
    """Repeats a small call, in a process of its own so that no interpreter lock delays it."""

    def __init__(self, store: plasmid.Store, refs: Sequence[plasmid.Ref]) -> None:
        self._store, self._refs, self._waits = store, list(refs), []
        self._done = threading.Event()
        self._thread = threading.Thread(target=self._probe)
        self._thread.start()

    def _probe(self) -> None:
        while not self._done.wait(0.001):
            start = time.monotonic()
            self._store.get(self._refs.pop()) if self._refs else self._store.stats()
            self._waits.append((time.monotonic() - start) * 1e3)

    def stop(self) -> list[float]:
        self._done.set()
        self._thread.join()
        return self._waits or [0.0]


@contextlib.contextmanager
def _probing(node: object, refs: Sequence[plasmid.Ref] = ()) -> Iterator[list[float]]:
    """Gives the milliseconds of gets of `refs`, or else of stats(), once the block has ended."""
    worker, waits = Worker("the prober", str(node.socket), lambda s: _Prober(s, refs)), []
    try:
        worker.answer()
        yield waits
        waits += worker.ask("stop")
    finally:
        worker.kill()
        worker.wait()


def _pressure(start: Callable, store_bytes: int) -> _Figures:
    """32 gathers and 8 pushes into one node, while it serves small objects to another."""
    with start(10) as cluster:
        crowded, sources = cluster.connect(0), [cluster.connect(i) for i in range(1, 9)]
        shares = [
            _save(sources[i % 8], _buffers(store_bytes / 5.5, _KIB, 200 * _KIB, i))
            for i in range(40)
        ]
        jobs = [functools.partial(_read, cluster.connect(0), s, list(s)) for s in shares[8:]]
        jobs += [
            lambda i=i: sources[i].push(list(shares[i]), crowded.node).wait() for i in range(8)
        ]
        with _probing(cluster.nodes[9], crowded.put_many([bytes(100)] * 10_000)) as waits:
            seconds = _timed(*jobs)
        wanted = sum(ref.size for share in shares for ref in share)
        return {
            "times_the_store": wanted / store_bytes,
            "last_gather_seconds": max(seconds[:32]),
            "last_push_seconds": max(seconds[32:]),
            "received_percent_of_wanted": 100 * crowded.stats()["received_bytes"] / wanted,
            "small_get_median_ms": statistics.median(waits),
            "small_get_worst_ms": max(waits),
        }


def _spill(start: Callable, store_bytes: int) -> _Figures:
    """Random reads of five times the store, on its node and from a peer."""
    with tempfile.TemporaryDirectory() as directory, start(2, spill_dir=directory) as cluster:
        objects, owner = {}, cluster.connect(0)
        buffers = _buffers(5 * store_bytes, _KIB, store_bytes // 64)
        [writing] = _timed(lambda: objects.update(_save(owner, buffers)))
        figures = {"objects": len(objects), "put_mib_a_second": 5 * store_bytes / _MIB / writing}
        refs = list(objects)
        for node, where in enumerate(("here", "from_a_peer")):
            order = [refs[i] for i in np.random.default_rng(node).permutation(len(refs))]

            def read(mine: list, node: int = node) -> None:
                store = cluster.connect(node)
                for ref in mine:
                    _read(store, objects, [ref])

            seconds = max(_timed(*(functools.partial(read, order[i::4]) for i in range(4))))
            figures[f"read_{where}_mib_a_second"] = 5 * store_bytes / _MIB / seconds
        return figures


def _churn(store: plasmid.Store, store_bytes: int, least: int, most: int) -> _Objects:
    """Fills what is left again and again. Survivors are likelier late in each fill."""
    random, survivors, room = np.random.default_rng(0), {}, store_bytes
    while room > store_bytes / 2:
        made = _save(store, _buffers(room * 0.85 - most, least, most, len(survivors)))
        spared = random.random(len(made)) < np.linspace(0.05, 0.3, len(made))
        store.free([ref for ref, is_spared in zip(made, spared, strict=True) if not is_spared])
        survivors |= {ref: made[ref] for ref, kept in zip(made, spared, strict=True) if kept}
        room = store_bytes - store.stats()["store_primary_bytes"]
    return survivors


def _make_hole(cluster: plasmid.LocalCluster, store: plasmid.Store, share: float) -> _Figures:
    before = store.stats()
    size = int(share * (before["store_capacity_bytes"] - before["store_primary_bytes"]))
    with _probing(cluster.nodes[0]) as waits:
        start, milliseconds = time.monotonic(), None  # If it does not fit.
        with contextlib.suppress(plasmid.StoreFull):
            draft = store.create(size - 16 * _KIB)
            milliseconds = (time.monotonic() - start) * 1e3
            draft.discard()
    moved = store.stats()["store_moved_bytes"] - before["store_moved_bytes"]
    return {"ms": milliseconds, "moved_mib": moved / _MIB, "longest_pause_ms": max(waits)}


def _fragments(start: Callable, store_bytes: int) -> _Figures:
    """After churn has left half the store to survivors, one object for ever more of the rest."""
    figures, largest = {}, min(store_bytes // 32, 8 * _MIB)
    for sizes, least, most in (("small", 500, 2000), ("mixed", _KIB, largest)):
        with start(1, full_timeout=2) as cluster:
            store = cluster.connect()
            survivors = _churn(store, store_bytes, least, most)
            figures[f"{sizes}_survivors"] = len(survivors)
            for ask, share in (("fifth", 0.2), ("half", 0.5), ("all", 0.9995)):
                made = _make_hole(cluster, store, share)
                figures |= {f"{sizes}_{ask}_{name}": value for name, value in made.items()}
            _read(store, survivors, list(survivors))
    return figures


def _index_among_pins(cluster: plasmid.LocalCluster, store_bytes: int, order: str) -> _Figures:
    task, reader, producer, driver = map(cluster.connect, (0, 0, 1, 2))
    objects = _save(producer, _buffers(0.99 * store_bytes, _KIB, 200 * _KIB))
    refs, random = list(objects) * (order != "empty"), np.random.default_rng(1)
    shuffled = [refs[i] for i in random.permutation(len(refs))]
    reads = refs + shuffled * (order == "shuffled")
    for first in range(0, len(reads), 4000):
        task.get_many(reads[first : first + 4000], verify=False)
    pinned = shuffled[: len(refs) // 50]
    views, data = task.get_many(pinned), random.bytes(store_bytes * 3 // 64)
    index, probes = driver.put(data), [task.put(b"small")] * 5000
    before = task.stats()
    with _probing(cluster.nodes[0], probes) as waits:
        [seconds] = _timed(lambda: views.append(reader.get(index)))
    after = task.stats()
    if bytes(views[-1]) != data:
        raise BenchError("the index has the wrong bytes")
    _read(task, objects, pinned)
    evicted = before["store_evictable_bytes"] - after["store_evictable_bytes"]
    return {
        "get_ms": seconds * 1e3,
        "evicted_over_size": evicted / len(data),
        "moved_over_size": (after["store_moved_bytes"] - before["store_moved_bytes"]) / len(data),
        "longest_local_get_ms": max(waits),
    }


def _pins(start: Callable, store_bytes: int) -> _Figures:
    """An index comes to a store that is empty, or full of cached arguments with 2% in use.

    The arguments were last read in the order in which they came, or in a random one.
    """
    figures = {}
    for order in ("empty", "in_order", "shuffled"):
        with start(3, full_timeout=5) as cluster:
            made = _index_among_pins(cluster, store_bytes, order)
        figures |= {f"{order}_{name}": value for name, value in made.items()}
    return figures


def _reads_a_second(start: Callable, store_bytes: int, waiting: int) -> float:
    """Of small objects from a full node, on which a gather of `waiting` refs has no room."""
    with start(3) as cluster, ThreadPoolExecutor(1) as background:
        full, reader, far = map(cluster.connect, range(3))
        small, stats = full.put_many([bytes(1000)] * (store_bytes // 2500)), full.stats()
        full.put(
            bytes(stats["store_capacity_bytes"] - stats["store_used_bytes"] - store_bytes // 32)
        )
        with cluster.connect(0) as gatherer:
            background.submit(gatherer.get_many, far.put_many([bytes(500)] * waiting))
            while waiting and not full.stats()["waiting_for_room"]:
                time.sleep(0.01)
            time.sleep(_SETTLE_SECONDS)
            began, reads = time.monotonic(), 0
            while reads < len(small) and time.monotonic() < began + 2:
                reader.get(small[reads])
                reads += 1
            return reads / (time.monotonic() - began)


def _longest_put_during(store: plasmid.Store, action: Callable[[], object]) -> float:
    """The milliseconds of the slowest small put on the same connection."""
    with ThreadPoolExecutor(1) as background:
        running, longest = background.submit(action), 0.0
        while not running.done():
            began = time.monotonic()
            store.put(bytes(1000))
            longest = max(longest, time.monotonic() - began)
            time.sleep(0.0005)
        running.result()
    return longest * 1e3


def _stalls(start: Callable, store_bytes: int) -> _Figures:
    """What bystanders pay for a waiting gather, an object whose room is split and a large seal."""
    waiting = store_bytes // 2500
    alone, beside = (_reads_a_second(start, store_bytes, refs) for refs in (0, waiting))
    with start(1) as cluster:
        maker, reader, quarter = cluster.connect(), cluster.connect(), store_bytes // 4
        left, large, right = (maker.create(int(n * quarter)).seal() for n in (1, 1.9, 1))
        maker.free([left, right])

        with _probing(cluster.nodes[0]) as waits:
            _timed(lambda: maker.create(large.size).discard(), lambda: reader.get(large).release())
        return {
            "slowdown_beside_a_waiting_gather": alone / beside,
            "longest_pause_for_split_room_ms": max(waits),
            "longest_put_in_a_seal_ms": _longest_put_during(maker, maker.create(large.size).seal),
        }


def _run_job(cluster: plasmid.LocalCluster, index: bytes, buffers: list, cancelled: bool) -> float:
    start = time.monotonic()
    with contextlib.ExitStack() as workers:
        stores = [workers.enter_context(cluster.connect(i)) for i in range(len(cluster.nodes))]
        shared, refs = stores[0].put(index), list(_save(stores[1], buffers, cluster.names))
        wanted = {store: [shared, *refs[i :: len(stores) - 1]] for i, store in enumerate(stores)}
        if cancelled:
            streams = [store.stream(mine) for store, mine in wanted.items()]
            stores[1].push(refs, stores[0].node)
            next(streams[-1])
        else:
            _timed(*(lambda s=s, mine=mine: len(s.get_many(mine)) for s, mine in wanted.items()))
        return time.monotonic() - start


def _holdings(cluster: plasmid.LocalCluster, when: str) -> _Figures:
    time.sleep(_TRIM_SECONDS)
    pids = [node.pid for node in cluster.nodes]
    figures = {
        f"private_mib_{when}": max(map(machine.private_memory, pids)) / _MIB,
        f"descriptors_{when}": sum(len(os.listdir(f"/proc/{pid}/fd")) for pid in pids),
    }
    with contextlib.ExitStack() as workers:
        stores = [workers.enter_context(cluster.connect(i)) for i in range(len(pids))]
        return figures | {f"store_bytes_{when}": sum(s.stats()["store_used_bytes"] for s in stores)}


def _jobs(start: Callable, store_bytes: int) -> _Figures:
    """Twenty broadcasts, scatters and gathers on eight nodes; every third ends in mid-flight."""
    index, buffers = bytes(store_bytes // 4), _buffers(1.5 * store_bytes, _KIB, 200 * _KIB)
    with start(8) as cluster:
        figures, seconds = _holdings(cluster, "at_start"), []
        for job in range(1, 21):
            seconds.append(_run_job(cluster, index, buffers, cancelled=job % 3 == 0))
            if job in (3, 20):
                figures |= _holdings(cluster, f"after_job_{job}")
    whole = [each for job, each in enumerate(seconds, 1) if job > 1 and job % 3 != 0]
    return figures | {
        "second_job_ms": seconds[1] * 1e3,
        "twentieth_over_second": seconds[19] / seconds[1],
        "last_five_over_first_five": statistics.median(whole[-5:]) / statistics.median(whole[:5]),
    }


def _repair(start: Callable, store_bytes: int) -> _Figures:
    """Under reads of objects with two copies, kills three holders, then drains every node."""
    with start(6) as cluster, ThreadPoolExecutor(1) as background:
        owner, done = cluster.connect(0), threading.Event()
        buffers = _buffers(store_bytes / 2, _KIB, store_bytes // 256)
        objects = _save(owner, buffers, cluster.names[1:], copies=2)
        stores = [cluster.connect(node) for node in range(6)]
        refs, saved = list(objects), _primary_bytes(stores)

        def load() -> int:
            """Mostly from other nodes, since a draft keeps taking the room of this one's cache."""
            random, reads = np.random.default_rng(0), 0
            while not done.is_set():
                _read(owner, objects, [refs[i] for i in random.integers(len(refs), size=20)])
                with contextlib.suppress(plasmid.Timeout):
                    room = store_bytes - _primary_bytes([owner])
                    owner.create(int(0.95 * room), timeout=0.02).discard()
                reads += 20
            return reads

        def repair(alive: Sequence[plasmid.Store]) -> None:
            while _primary_bytes(alive) < saved and not reading.done():
                time.sleep(0.005)

        reading, drains, repairs = background.submit(load), [], []
        try:
            for node in (1, 2, 3):
                cluster.nodes[node].kill()
                repairs += _timed(functools.partial(repair, [owner, *stores[node + 1 :]]))
            for node in (1, 2, 3):
                cluster.nodes[node].restart()
            for node in (5, 4, 3, 2, 1):
                with cluster.connect(node) as store:
                    drains += _timed(store.drain)
                cluster.nodes[node].restart()
        finally:
            done.set()
        reads = reading.result()
        _read(cluster.connect(1), objects, refs)
    return {
        "reads_all_right": reads,
        "slowest_drain_s": max(drains),
        "slowest_repair_s": max(repairs),
    }


def _primary_bytes(stores: Sequence[plasmid.Store]) -> int:
    return sum(store.stats()["store_primary_bytes"] for store in stores)


def _whole(start: Callable, store_bytes: int) -> _Figures:
    """Four peers fill a spilling node four times over, and read it back. See docs/memory.md."""
    with tempfile.TemporaryDirectory() as directory, start(5, spill_dir=directory) as cluster:
        node, buffers = cluster.nodes[0], _buffers(store_bytes, 10 * _KIB, 10 * _KIB)

        def exchange(store: plasmid.Store) -> None:
            for _, view in store.stream(list(_save(store, buffers, [node.name]))):
                view.release()

        with (
            contextlib.closing(machine.SocketQueues(node.pid)) as queues,
            machine.Sampler(lambda: machine.own_memory(node.pid) + queues.read(), 0.01) as memory,
        ):
            _timed(*(functools.partial(exchange, cluster.connect(i)) for i in range(1, 5)))
        stats = cluster.connect(0).stats()
    fixed = store_bytes * 257 / 256 + 32 * _MIB + 170 * stats["objects"] + 4 * 10 * _KIB
    return {
        "objects": stats["objects"],
        "peak_mib": max(memory.samples) / _MIB,
        "formula_mib": (fixed + stats["inflight_peak_bytes"]) / _MIB,
        "formula_with_whole_budget_mib": (fixed + stats["inflight_budget_bytes"]) / _MIB,
    }


def _eviction(start: Callable, store_bytes: int) -> _Figures:
    """The bytes that one node receives for tasks that share an index, and for Zipf's law."""
    figures, random = {}, np.random.default_rng(1)
    for traffic in ("index", "zipf_0.8", "zipf_1.1", "shifting_zipf_1.1"):
        with start(12) as cluster:
            owner, reader = cluster.connect(1), cluster.connect(0)
            buffers = _buffers(8 * store_bytes, _KIB, 200 * _KIB, seed=1)
            objects = _save(owner, buffers, cluster.names[2:])
            refs = list(objects)
            if traffic == "index":
                index = owner.put(bytes(store_bytes // 4))
                for first in range(0, len(refs), 5):
                    if first % (len(refs) // 8) < 20:  # Four tasks use it, and then many do not.
                        reader.get(index).release()
                    _read(reader, objects, refs[first : first + 5])
                received = reader.stats()["received_bytes"] - sum(ref.size for ref in refs)
                figures["index_crossings"] = received / index.size
                continue
            odds = np.arange(1, len(refs) + 1) ** -float(traffic[-3:])
            ranks = random.choice(len(refs), (4, len(refs)), p=odds / odds.sum())
            if traffic.startswith("shifting"):  # Each quarter of the run has new favourites.
                ranks += np.arange(4)[:, None] * (len(refs) // 4)
            wanted = [refs[rank % len(refs)] for rank in ranks.flat]
            for first in range(0, len(wanted), 5):
                _read(reader, objects, wanted[first : first + 5])
            received = reader.stats()["received_bytes"]
            figures[f"{traffic}_percent_moved"] = 100 * received / sum(r.size for r in wanted)
    return figures


_CASES = {
    "pressure": _pressure,
    "spill": _spill,
    "eviction": _eviction,
    "fragments": _fragments,
    "pins": _pins,
    "stalls": _stalls,
    "jobs": _jobs,
    "repair": _repair,
    "whole": _whole,
}
