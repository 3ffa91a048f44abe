"""A job of millions of objects: what do its records, a takeover and its end cost?"""

import time
from argparse import Namespace
from collections.abc import Callable

import plasmid
from plasmid_bench import machine
from plasmid_bench import options as parse
from plasmid_bench.report import BenchError, print_figures, progress, summarize

_CALL = 4000
_PATIENCE_SECONDS = 120
_TIMEOUT_SECONDS = 2


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--objects", type=parse.at_least(_CALL), default=1_000_000, help="default: a million")
    add("--nodes", type=parse.at_least(4), default=8, help="default: 8")
    add("--copies", type=parse.at_least(1), default=2, help="default: 2")
    add("--runs", type=parse.at_least(1), default=3, help="default: 3")


def run(options: Namespace) -> dict[str, object]:
    """Runs the takeovers, prints their figures and returns them."""
    runs = []
    for number in range(options.runs):
        progress(f"run {number + 1} of {options.runs}")
        room = (64 << 20) + 256 * options.copies * options.objects // (options.nodes - 1)
        with plasmid.LocalCluster(options.nodes, store=room, timeout=_TIMEOUT_SECONDS) as cluster:
            runs.append(_take_over(cluster, options.objects // _CALL * _CALL, options.copies))
    results: dict = summarize(runs)
    for kind in ("median", "worst"):
        print_figures(kind, results[kind])
    return results


def _seconds_until(condition: Callable[[], object], what: str) -> float:
    start = time.monotonic()
    while not condition():
        if time.monotonic() - start > _PATIENCE_SECONDS:
            raise BenchError(f"gave up waiting until {what}")
        time.sleep(0.005)
    return time.monotonic() - start


def _bytes_of(number: int) -> bytes:
    return number.to_bytes(8, "little") * 8


def _take_over(cluster: plasmid.LocalCluster, count: int, copies: int) -> dict[str, float]:
    """One node scatters all the objects to the others, and is then killed."""
    maker, *others = (cluster.connect(index) for index in range(len(cluster.nodes)))
    driver, pids = others[0], [node.pid for node in cluster.nodes]
    job = driver.job("takeover", copies=copies)
    homes = [others[index % len(others)].node for index in range(_CALL)]

    def memory() -> list[int]:
        return [machine.private_memory(pid) for pid in pids]

    def held() -> int:
        return sum(store.stats()["objects"] for store in others)

    empty = memory()
    sample: dict[plasmid.Ref, bytes] = {}
    for first in range(0, count, _CALL):
        buffers = [_bytes_of(first + index) for index in range(_CALL)]
        sample |= zip(maker.scatter(buffers, homes, job=job)[::99], buffers[::99], strict=True)
    in_maker = memory()[0] - empty[0]
    del pids[0]
    last = max(sample)
    full = memory()
    cluster.nodes[0].kill()
    figures = {
        "objects": count,
        "bytes_an_object_on_the_maker": in_maker / count,
        "death_noticed_seconds": _seconds_until(
            lambda: any(cluster.names[0] not in store.nodes() for store in others), "it is down"
        ),
        "census_seconds": _seconds_until(lambda: driver.locations(last), "the heir has its record"),
        "further_repair_seconds": _seconds_until(lambda: held() >= copies * count, "all are saved"),
        "bytes_an_object_on_the_heir": max(map(int.__sub__, memory(), full)) / count,
    }
    start = time.monotonic()
    refs = driver.refs(job)
    figures["listing_seconds"] = time.monotonic() - start
    listed = [ref for ref in refs if ref in sample]
    if len(refs) != count or dict(zip(listed, driver.get_many(listed), strict=True)) != sample:
        raise BenchError("an object is missing or has wrong bytes after the takeover")
    start = time.monotonic()
    driver.end_job(job)
    figures["end_job_seconds"] = time.monotonic() - start
    figures["all_dropped_seconds"] = _seconds_until(lambda: held() == 0, "all are dropped")
    return figures
