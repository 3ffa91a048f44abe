"""Aligns reads, shuffles them by region and calls SNPs. Ray schedules, and Plasmid has the data.

    .venv/bin/pip install ray pyarrow psutil && .venv/bin/python examples/pipeline.py

On a real cluster, run `plasmid node` on each machine, give `ray start` its $PLASMID_SOCKET, and
keep only on_plasmid() and its tasks. The rest starts a cluster on this machine, and can break it.
"""

import argparse
import contextlib
import logging
import os
import sys
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

# Ray reads these as it is imported: stay on loopback, send no statistics, and find variants.
os.environ.update(RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER="0", RAY_USAGE_STATS_ENABLED="0")
os.environ.update(PYTHONPATH=sys.path[0])

import psutil
import ray
import variants
from ray.cluster_utils import Cluster
from variants import Calls, Index, Sizes

import plasmid

NODES, WORKERS = 4, 2
SPREAD = ray.remote(scheduling_strategy="SPREAD")
# With one copy, a write raises if another machine takes its earlier pieces with it.
LOST: Any = [plasmid.ObjectLost]


@ray.remote(scheduling_strategy="SPREAD", retry_exceptions=LOST)
def align(sizes: Sizes, index: plasmid.Ref, shuffle: plasmid.Shuffle, batch: int) -> None:
    store = plasmid.tasks.connection()
    tables = variants.align(sizes, store.get_value(index), batch)
    store.write_shuffle(shuffle, batch, list(enumerate(map(plasmid.arrow.to_piece, tables))))


@SPREAD
def call(sizes: Sizes, shuffle: plasmid.Shuffle, region: int) -> Calls:
    pieces = plasmid.tasks.connection().read_shuffle(shuffle, region)
    return variants.call(sizes, region, plasmid.arrow.concat(pieces))


def on_plasmid(sizes: Sizes, index: Index, copies: int) -> list[Calls]:
    with plasmid.connect() as store, store.job("variants", copies=copies) as job:
        shared = store.put_value(index, job=job)
        shuffle = store.shuffle(job, "by-region", sizes.batches, sizes.regions)
        batches, calls = set(range(sizes.batches)), dict[int, Calls]()
        while batches:  # At first all, and then those whose pieces were lost.
            ray.get([align.remote(sizes, shared, shuffle, batch) for batch in batches])
            batches, left = set(), set(range(sizes.regions)) - set(calls)
            for region, task in [(r, call.remote(sizes, shuffle, r)) for r in left]:
                try:
                    calls[region] = ray.get(task)
                except plasmid.ObjectLost as error:
                    batches.update(error.producers)
        return [calls[region] for region in range(sizes.regions)]


def on_ray_alone(sizes: Sizes, index: Index, _copies: int) -> list[Calls]:
    split, shared = ray.remote(num_returns=sizes.regions)(variants.align).remote, ray.put(index)
    regions = zip(*[split(sizes, shared, batch) for batch in range(sizes.batches)], strict=True)
    join = SPREAD(variants.call).remote
    return ray.get([join(sizes, region, *parts) for region, parts in enumerate(regions)])


@contextlib.contextmanager
def machines(size: int, ray_alone: bool) -> Iterator[Callable[[], None]]:
    """Gives a way to kill the last. The first is the driver's, and runs no tasks."""
    with contextlib.ExitStack() as stack:
        ours = stack.enter_context(
            plasmid.LocalCluster(NODES, store=1 << 24 if ray_alone else size)
        )
        stack.callback((cluster := Cluster()).shutdown)
        options = {
            "object_store_memory": size if ray_alone else 80 << 20,
            "include_dashboard": False,
        }
        for number, node in enumerate(ours.nodes):
            os.environ["PLASMID_SOCKET"] = str(node.socket)
            last = cluster.add_node(True, num_cpus=WORKERS if number else 0, **options)
        os.environ["PLASMID_SOCKET"] = str(ours.nodes[0].socket)
        ray.init(address=cluster.address, logging_level=logging.ERROR, log_to_driver=False)
        stack.callback(ray.shutdown)
        ray.get([SPREAD(variants.warm_up).remote() for _ in range(WORKERS * (NODES - 1))])

        def kill() -> None:
            # A machine's tasks die with it. Ray's own kill would leave them running for a while.
            raylet = psutil.Process(last.all_processes["raylet"][0].process.pid)
            raylet.suspend()
            for worker in raylet.children(recursive=True):
                with contextlib.suppress(psutil.NoSuchProcess):
                    worker.kill()
            node.kill()
            cluster.remove_node(last, allow_graceful=False)

        yield kill
        left = sum(ours.connect(n).stats()["store_primary_bytes"] for n in range(NODES - 1))
        print(f"{left} bytes are left in Plasmid's stores")


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--ray-alone", action="store_true", help="use Ray's own store")
    parser.add_argument("--kill", choices=["machine"])
    parser.add_argument("--after", type=float, default=1.5, help="seconds before the kill")
    for name, default in {"store": 700 << 20, "copies": 2, **vars(Sizes())}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    sizes = Sizes(options.genome, options.batches, options.reads, options.regions)
    if sizes.regions < 2 or sizes.genome % sizes.regions:
        parser.error("--regions must be at least 2, and divide --genome")
    index = variants.build_index(sizes)
    with machines(options.store, options.ray_alone) as kill:
        killer = threading.Timer(options.after, kill if options.kill else lambda: None)
        killer.start()
        began = time.monotonic()
        calls = (on_ray_alone if options.ray_alone else on_plasmid)(sizes, index, options.copies)
        seconds, is_right = time.monotonic() - began, variants.is_right(sizes, calls)
        print(f"the calls are {'right' if is_right else 'WRONG'}, after {seconds:.2f} s")
        killer.join()
    return is_right


if __name__ == "__main__":
    sys.exit(not main())
