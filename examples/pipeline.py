"""Aligns reads, shuffles them by region and calls SNPs. Ray schedules, and Plasmid has the data.

    .venv/bin/pip install ray pyarrow && .venv/bin/python examples/pipeline.py

On a real cluster, run `plasmid node` on each machine, give `ray start` its $PLASMID_SOCKET, and
keep only on_plasmid(). The rest starts a cluster on this machine, and can break it on purpose.
"""

import argparse
import contextlib
import dataclasses
import logging
import os
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

# Ray reads these as it is imported: stay on loopback, and send no usage statistics.
os.environ["RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER"] = "0"
os.environ["RAY_USAGE_STATS_ENABLED"] = "0"

import ray
import variants
from ray.cluster_utils import Cluster
from variants import Calls, Index, Sizes

import plasmid

NODES, WORKERS, STORE_BYTES = 4, 2, 700 << 20
SPREAD = ray.remote(scheduling_strategy="SPREAD")


def on_plasmid(sizes: Sizes, index: Index) -> list[Calls]:
    simulate = SPREAD(plasmid.task(variants.simulate)).remote
    align = SPREAD(plasmid.task(variants.align, split=True)).remote
    call = SPREAD(plasmid.task(variants.call)).remote
    with plasmid.connect() as store, store.job("variants", copies=2) as job:
        driver = plasmid.Driver(store, job)
        shared = driver.put(index, everywhere=True)
        reads = (driver.submit(simulate, sizes, batch) for batch in range(sizes.batches))
        regions = zip(*[driver.submit(align, sizes, shared, each) for each in reads], strict=True)
        calls = [driver.submit(call, sizes, r, *parts) for r, parts in enumerate(regions)]
        return driver.get(calls)


def on_ray_alone(sizes: Sizes, index: Index) -> list[Calls]:
    simulate, call = SPREAD(variants.simulate).remote, SPREAD(variants.call).remote
    align = ray.remote(num_returns=sizes.regions)(variants.align).remote
    shared = ray.put(index)
    reads = (simulate(sizes, batch) for batch in range(sizes.batches))
    regions = zip(*[align(sizes, shared, each) for each in reads], strict=True)
    return ray.get([call(sizes, r, *parts) for r, parts in enumerate(regions)])


@ray.remote(max_retries=0, scheduling_strategy="SPREAD")
def warm_up() -> int:
    variants.simulate(Sizes(genome=1000, reads=1), 0)
    time.sleep(1)  # So that each call takes another worker.
    return os.getpid()


@contextlib.contextmanager
def machines(store_bytes: int, with_plasmid: bool) -> Iterator[dict[str, Callable[[], None]]]:
    """Gives the ways to break them. The first is the driver's, and runs no tasks."""
    with contextlib.ExitStack() as stack:
        nodes = []
        if with_plasmid:
            nodes = stack.enter_context(plasmid.LocalCluster(NODES, store=store_bytes)).nodes
        stack.callback((cluster := Cluster()).shutdown)
        for number in range(NODES):
            os.environ["PLASMID_SOCKET"] = str(nodes[number].socket) if nodes else ""
            last = cluster.add_node(
                num_cpus=WORKERS if number else 0,
                object_store_memory=80 << 20 if nodes else store_bytes,
                include_dashboard=False,
            )
        os.environ["PLASMID_SOCKET"] = str(nodes[0].socket) if nodes else ""
        ray.init(address=cluster.address, logging_level=logging.ERROR, log_to_driver=False)
        stack.callback(ray.shutdown)
        workers = ray.get([warm_up.remote() for _ in range(WORKERS * (NODES - 1))])

        killed = []

        def kill_machine() -> None:
            for node in nodes[-1:]:
                node.kill()
                killed.append(node)
            cluster.remove_node(last, allow_graceful=False)

        yield {"worker": lambda: os.kill(workers[0], 9), "machine": kill_machine}
        living = [plasmid.connect(node.socket) for node in nodes if node not in killed]
        left = sum(store.stats()["store_primary_bytes"] for store in living)
        print(f"{left} bytes are left in Plasmid's stores")


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--ray-alone", action="store_true", help="use Ray's own store")
    parser.add_argument("--kill", choices=["worker", "machine"])
    parser.add_argument("--after", type=float, default=1.5, help="seconds before the kill")
    parser.add_argument("--store", type=int, default=STORE_BYTES, help="bytes on each node")
    for field in dataclasses.fields(Sizes):
        parser.add_argument(f"--{field.name}", type=int, default=field.default)
    options = parser.parse_args()
    sizes = Sizes(options.genome, options.batches, options.reads, options.regions)
    if sizes.regions < 2 or sizes.genome % sizes.regions:
        parser.error("--regions must be at least 2, and divide --genome")

    os.environ["PYTHONPATH"] = str(Path(__file__).resolve().parent)  # Workers import variants.
    index = variants.build_index(sizes)
    with machines(options.store, not options.ray_alone) as kills:
        killer = threading.Timer(options.after, kills.get(options.kill, lambda: None))
        killer.start()
        began = time.monotonic()
        calls = (on_ray_alone if options.ray_alone else on_plasmid)(sizes, index)
        seconds, is_right = time.monotonic() - began, variants.is_right(sizes, calls)
        print(f"the calls are {'right' if is_right else 'WRONG'}, after {seconds:.2f} s")
        killer.join()
    return is_right


if __name__ == "__main__":
    sys.exit(not main())
