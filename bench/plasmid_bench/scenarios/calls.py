"""What does one call on small objects cost, from Python, alone and among many callers?"""

import functools
import statistics
from argparse import Namespace
from collections.abc import Callable

from plasmid_bench import options as parse
from plasmid_bench.caller import Caller
from plasmid_bench.cluster import Cluster, store_for
from plasmid_bench.network import Loopback
from plasmid_bench.ray_cluster import RayWorker, import_ray, ray_cluster
from plasmid_bench.report import describe_size, print_table, progress
from plasmid_bench.workers import start_together

_PAUSE = 0.002  # Long enough for the node, and the processors under both, to fall asleep.
_LEAST_OBJECTS = 20_000  # What a crowd keeps to read.
_RAY_LEAST_STORE = 256 << 20

# Seconds for each call, and calls a second for each crowd.
_Figures = dict[str, dict[str, float]]


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    count = parse.at_least(1)
    add("--size", type=parse.size, default=1000, help="of an object; default: 1KB")
    add("--singles", type=count, default=2000, help="calls behind a median; default: 2000")
    add("--many", type=count, default=20_000, help="objects in one call; default: 20000")
    add("--calls", type=count, default=500_000, help="of a crowd, at most; default: 500000")
    add("--threads", type=count, nargs="*", default=[1, 4, 16], help="default: 1 4 16")
    add("--workers", type=count, nargs="*", default=[4, 64], help="default: 4 64")
    add("--large", type=parse.size, default=0, help="also time one put of this size")
    add("--runs", type=count, default=5, help="of which the median is shown; default: 5")
    add("--against", choices=["ray"], help="measure that too, once, with the same code")


def run(options: Namespace) -> dict[str, object]:
    """Measures the calls, prints the tables and returns the figures."""
    if options.against:
        import_ray()  # To fail before anything has been measured.
    objects = max(options.singles, options.many)
    role = functools.partial(
        Caller, size=options.size, noise=Caller.noise_for(objects, options.size)
    )
    store = store_for(
        2 * max(objects, options.calls, _LEAST_OBJECTS) * (options.size + 64) + 2 * options.large
    )
    places = [1] + [0] * max([2, *options.workers])  # A reader elsewhere, and all others together.

    with Cluster(Loopback(), [store, store], options.node_options) as cluster:
        workers = [cluster.start_worker(node, role) for node in places]
        cluster.wait_for_workers()
        runs = [_measure(workers, options) for _ in range(options.runs)]
    results = {"plasmid": _medians(runs), "plasmid_runs": runs}
    if options.against:
        with ray_cluster([max(store, _RAY_LEAST_STORE)] * 2):
            workers = [RayWorker(node, role) for node in places]
            for worker in workers:
                worker.answer()
            results["ray"] = _measure(workers, options)
    _print(results["plasmid"], results.get("ray"), options)
    return results


def _measure(workers: list, options: Namespace) -> _Figures:
    progress("timing calls")
    remote, *local = workers
    seconds = _time_singles(*local[:2], remote, options) | _time_many(local[0], remote, options)
    if options.large:
        seconds[f"put of {describe_size(options.large)}"] = local[0].ask("put_large", options.large)
    rates = {}
    for call in ("put", "get"):
        for threads in options.threads:
            rates[f"{call}, threads: {threads}"] = _rate(local[:1], call, threads, options.calls)
        for count in options.workers:
            rates[f"{call}, workers: {count}"] = _rate(local[:count], call, 1, options.calls)
    return {"seconds": seconds, "calls_per_second": rates}


def _time_singles(owner, local, remote, options: Namespace) -> dict[str, float]:
    """Every get is the first of its object, by a worker other than its owner."""
    seconds = {}
    for suffix, pause, count in [
        ("", 0, options.singles),
        (", after a pause", _PAUSE, options.singles // 20 + 1),
    ]:
        seconds[f"put{suffix}"], refs = owner.ask("put", count, pause)
        seconds[f"local get{suffix}"] = local.ask("get", refs, pause)
        seconds[f"remote get{suffix}"] = remote.ask("get", refs, pause)
        owner.ask("free_all")
    seconds["free"] = owner.ask("free", options.singles)
    return seconds


def _time_many(owner, remote, options: Namespace) -> dict[str, float]:
    seconds = {}
    seconds["put_many"], refs = owner.ask("put_many", options.many)
    seconds["remote get_many"], seconds["releasing those views"] = remote.ask("get_many", refs)
    seconds["free of those, on both nodes"] = owner.ask("free_all")
    return seconds


def _rate(workers: list, call: str, threads: int, calls: int) -> float:
    each = calls // (len(workers) * threads) + 1
    for worker in workers:
        worker.ask("prepare")
    start = start_together(workers, "repeat", call, threads, each)
    counts, ends = zip(*(worker.answer() for worker in workers), strict=True)
    for worker in workers:
        worker.ask("free_all")
    return sum(counts) / (max(ends) - start)


def _medians(runs: list[_Figures]) -> _Figures:
    return {
        table: {name: statistics.median(run[table][name] for run in runs) for name in names}
        for table, names in runs[0].items()
    }


def _print(ours: _Figures, ray: _Figures | None, options: Namespace) -> None:
    calls, crowds = [], []
    for name, seconds in ours["seconds"].items():
        calls.append({"": name, "Plasmid": seconds * 1e6})
        if ray:
            theirs = None if name.startswith("free") else ray["seconds"][name]
            calls[-1] |= {"Ray": theirs and theirs * 1e6, "ratio": theirs and theirs / seconds}
    for name, rate in ours["calls_per_second"].items():
        crowds.append({"": name, "Plasmid": round(rate)})
        if ray:
            theirs = ray["calls_per_second"][name]
            crowds[-1] |= {"Ray": round(theirs), "ratio": rate / theirs}
    objects = f"objects of {describe_size(options.size)}, {options.many:,} in a call on many"
    print_table(f"calls: {objects}; microseconds", calls)
    if crowds:
        print_table(
            "calls a second, of all threads on one connection or workers on one node", crowds
        )
