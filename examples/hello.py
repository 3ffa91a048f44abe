"""Objects, a gather and a file, on a cluster that lasts for as long as this script.

.venv/bin/python examples/hello.py
"""

from pathlib import Path

import plasmid

with plasmid.LocalCluster(nodes=3, store="16MiB") as cluster:
    driver, producer, task = (cluster.connect(index) for index in range(3))

    # A ref is a small value. Hand it to any process on any node, by any means.
    genome = driver.put(b"GATTACA" * 100_000)
    reads = producer.scatter([b"TTAC", b"ACAG", b"CCCC"], cluster.names)

    # Views are read-only, and point into the shared memory of the task's node.
    reference, *views = task.get_many([genome, *reads])
    for read in map(bytes, views):
        print(read.decode(), "occurs", bytes(reference).count(read), "times")

    # A tool that knows nothing of the store finds this file in the node's memory, by its own name.
    with plasmid.datasets.cover(task, __file__) as cover:
        same = cover.run(["cmp", __file__, "-"], input=Path(__file__).read_bytes()).returncode == 0
    print("cmp finds the file", "the same" if same else "different")

    driver.free(genome)
    try:
        task.get(genome)
    except plasmid.ObjectFreed as error:
        print(error)
