"""Ray schedules the tasks, and Plasmid refs carry the data.

    .venv/bin/pip install ray && .venv/bin/python examples/ray_tasks.py

Tasks look up reads in an index of k-mers. All that Ray sees is refs of under 100 bytes. On a real
cluster, run `plasmid node` on each machine, give `ray start` its $PLASMID_SOCKET, and keep only
the tasks and count_hits().
"""

import contextlib
import os
from collections.abc import Iterator

# Ray reads these as it is imported: stay on loopback, and send no usage statistics.
os.environ["RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER"] = "0"
os.environ["RAY_USAGE_STATS_ENABLED"] = "0"

import numpy as np
import ray
from ray.cluster_utils import Cluster

import plasmid

KMERS = 4**12
SHARDS = 8


@ray.remote(scheduling_strategy="SPREAD")
def look_up(index: plasmid.Ref, reads: plasmid.Ref) -> plasmid.Ref:
    with plasmid.connect() as store:  # To the node on this task's machine.
        is_known, kmers = store.get_values([index, reads])  # In place: one copy for each node.
        # Detached, it belongs to the node, and outlives this task and Ray's worker.
        return store.put_value(kmers[is_known[kmers]], detached=True)


def count_hits(store: plasmid.Store, index: np.ndarray, shards: np.ndarray) -> int:
    with store.scope():  # Frees the inputs.
        index_ref = store.put_value(index)
        hits = ray.get([look_up.remote(index_ref, store.put_value(shard)) for shard in shards])
    try:
        return sum(map(len, store.get_values(hits)))
    finally:
        store.free(hits)


@contextlib.contextmanager
def ray_beside(cluster: plasmid.LocalCluster) -> Iterator[None]:
    """A Ray node for each Plasmid node. The first is the driver's, and runs no tasks."""
    machines = Cluster()
    try:
        for number, node in enumerate(cluster.nodes):
            os.environ["PLASMID_SOCKET"] = str(node.socket)
            machines.add_node(
                num_cpus=min(number, 1), object_store_memory=80 << 20, include_dashboard=False
            )
        ray.init(address=machines.address, logging_level="warning")
        yield
    finally:
        ray.shutdown()
        machines.shutdown()


def main() -> None:
    random = np.random.default_rng(0)
    index = random.random(KMERS, np.float32) < 0.1
    shards = random.integers(KMERS, size=(SHARDS, 250_000))
    with plasmid.LocalCluster(nodes=3, store="64MiB") as cluster, ray_beside(cluster):
        hits = count_hits(cluster.connect(0), index, shards)
        print(f"{hits} hits; {index[shards].sum()} when counted directly")
        for number in range(3):
            received = cluster.connect(number).stats()["received_bytes"]
            print(f"node {number} received {received / 1e6:.0f} MB through Plasmid")


if __name__ == "__main__":
    main()
