"""Many ranges of one object, against the same bytes as separate objects."""

import time
from argparse import Namespace
from collections.abc import Callable

import numpy as np

import plasmid
from plasmid_bench import options as parse
from plasmid_bench.report import BenchError, print_table, summarize


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--count", type=parse.at_least(1), default=4000, help="ranges in a call; default: 4000")
    add("--mean", type=parse.size, default=20_000, help="of their uneven sizes; default: 20000")
    add("--one-in", type=parse.at_least(1), nargs="+", default=[1, 2, 8], help="pieces are read")
    add("--runs", type=parse.at_least(1), default=5, help="default: 5")


def run(options: Namespace) -> dict[str, object]:
    """Reads some of an object's pieces from another node, prints the figures and returns them."""
    room = (64 << 20) + 2 * options.count * options.mean * (1 + max(options.one_in))
    random, results = np.random.default_rng(), dict[str, dict]()
    with plasmid.LocalCluster(
        2, store=room, encrypt="--encrypt" in options.node_options
    ) as cluster:
        stores = cluster.connect(0), cluster.connect(1)
        for one_in in options.one_in:
            runs = [_measure(*stores, options, one_in, random) for _ in range(options.runs + 1)]
            results[f"one in {one_in}"] = summarize(runs[1:])
    rows = [
        {"": f"{name} {kind}", **result[kind]}
        for name, result in results.items()
        for kind in ("median", "worst")
    ]
    print_table(f"{options.count:,} pieces of {options.mean:,} bytes on average", rows)
    return dict(results)


def _measure(
    holder: plasmid.Store,
    reader: plasmid.Store,
    options: Namespace,
    one_in: int,
    random: np.random.Generator,
) -> dict[str, float]:
    sizes = 1 + random.exponential(options.mean, options.count * one_in).astype(int)
    chosen = random.choice(len(sizes), options.count, replace=False)
    places = np.stack([np.cumsum(sizes) - sizes, sizes], axis=1)[chosen].tolist()
    data = memoryview(random.bytes(int(sizes.sum())))
    wanted = [data[offset : offset + size] for offset, size in places]
    refs, whole, figures = holder.put_many(wanted), holder.put(data), {}
    ranges = [(whole, offset, size) for offset, size in places]
    calls = {"ranges": lambda: reader.get_ranges(ranges), "objects": lambda: reader.get_many(refs)}
    for name in random.permutation([*calls]).tolist():
        received, began = reader.stats()["received_bytes"], time.monotonic()
        views = calls[name]()
        figures[f"{name}_ms"] = (time.monotonic() - began) * 1000
        moved = reader.stats()["received_bytes"] - received
        figures[f"{name}_moved_over_wanted"] = moved / sum(map(len, wanted))
        if list(map(bytes, views)) != list(map(bytes, wanted)):
            raise BenchError(f"the {name} are not what was put")
        del views
    holder.free([whole, *refs])
    return dict(sorted(figures.items()))
