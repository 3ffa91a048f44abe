"""Objects, a gather and a file, on a cluster that lasts for as long as this script.

.venv/bin/python examples/hello.py
"""

import os
import subprocess
from pathlib import Path

import plasmid

# Root is given the nodes' files only if it cannot write them.
with plasmid.LocalCluster(nodes=3, store="16MiB", immutable_datasets=os.geteuid() == 0) as cluster:
    driver, producer, task = (cluster.connect(index) for index in range(3))

    # A ref is a small value. Hand it to any process on any node, by any means.
    genome = driver.put(b"GATTACA" * 100_000)
    reads = producer.scatter([b"TTAC", b"ACAG", b"CCCC"], cluster.names)

    # Views are read-only, and point into the shared memory of the task's node.
    reference, *views = task.get_many([genome, *reads])
    for read in map(bytes, views):
        print(read.decode(), "occurs", bytes(reference).count(read), "times")

    # A tool that knows nothing of the store reads this directory from the node's memory.
    with plasmid.datasets.snapshot(task, Path(__file__).parent) as examples:
        same = subprocess.run(["cmp", __file__, examples / "hello.py"], check=False).returncode == 0
    print("cmp finds the file", "the same" if same else "different")

    driver.free(genome)
    try:
        task.get(genome)
    except plasmid.ObjectFreed as error:
        print(error)
