"""Measures the CPU time that real nodes spend on four kinds of work.

`simulate --experiment costs` does the same work on simulated nodes. Adjust engine/costs.h until
the two agree.
"""

import os
import time
from collections.abc import Callable
from pathlib import Path

import plasmid

NODES = 100
CRUMBS = 50_000
LARGE_MIB = 96


def report(
    cluster: plasmid.LocalCluster, what: str, count: int, work: Callable[[], object]
) -> None:
    def used() -> int:
        tasks = (
            task for node in cluster.nodes for task in Path(f"/proc/{node.pid}/task").iterdir()
        )
        return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks)

    time.sleep(3)
    before = used()
    work()
    time.sleep(3)  # For the reports to the owners.
    print(f"{what}: {(used() - before) / count / 1000:.1f} us")


def main() -> None:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    with plasmid.LocalCluster(NODES, store="6MiB") as cluster:
        stores = [cluster.connect(i) for i in range(NODES)]
        for what in ("a fetch, and half a connection", "a fetch from a connected node"):
            refs = [store.put(os.urandom(1000)) for store in stores]
            gather = lambda: [len(store.get_many(refs)) for store in stores]  # noqa: B023, E731
            report(cluster, what, NODES * (NODES - 1), gather)
    with plasmid.LocalCluster(2, store="256MiB") as cluster:
        holder, reader = cluster.connect(0), cluster.connect(1)
        crumbs = holder.put_many([os.urandom(100) for _ in range(CRUMBS)])
        report(cluster, "one of many small objects", CRUMBS, lambda: reader.get_many(crumbs))
        large = holder.put_many([os.urandom(4 << 20) for _ in range(LARGE_MIB // 4)])
        report(cluster, "a MiB of large objects", LARGE_MIB, lambda: reader.get_many(large))


if __name__ == "__main__":
    main()
