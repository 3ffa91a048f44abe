"""Aligns reads with bowtie2 on every node under Dask, and compares that with bowtie2 alone.

    make example

The index is broadcast as a dataset, the reads are scattered, and the alignments are gathered. Dask
carries only refs. With --mm, all the aligners on a node map one copy of the index: the store's.

On a real cluster, run `plasmid node` and `dask worker --worker-class plasmid.dask.Worker` on each
machine, and keep only align_everywhere() and what it calls.
"""

import argparse
import contextlib
import gzip
import itertools
import logging
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import distributed

import plasmid
import plasmid.dask

SAMPLES = Path("/usr/share/doc/bowtie2/examples")  # Debian's bowtie2-examples: the lambda phage.
READS_IN_SHARD = 500
FASTQ_LINES = 4


def bowtie2(index: Path, reads: bytes | memoryview) -> bytes:
    """SAM records, without the header, which names the command."""
    command = ["bowtie2", "--mm", "--quiet", "--no-hd", "-x", f"{index}/genome", "-U", "-"]
    return subprocess.run(command, input=reads, stdout=subprocess.PIPE, check=True).stdout


def align(index: str, reads: plasmid.Ref) -> plasmid.Ref:
    """The task. The first on each node fetches the index, from whichever nodes have parts of it."""
    with plasmid.connect() as store:
        with plasmid.datasets.snapshot(store, index) as path:  # It is checked at the block's end.
            records = bowtie2(path, store.get(reads))
        # Detached, it belongs to the node, and outlives this connection.
        return store.put(records, detached=True)


def local_node() -> str:
    with plasmid.connect() as store:
        return store.node


def align_everywhere(
    store: plasmid.Store, client: distributed.Client, index: Path, shards: list[bytes]
) -> bytes:
    places = list(itertools.islice(itertools.cycle(client.run(local_node).items()), len(shards)))
    # An index on a shared filesystem needs no put: the tasks could name it by its path.
    name = plasmid.datasets.put(store, index)
    with store.scope(), contextlib.ExitStack() as cleanup:  # The scope frees the reads.
        cleanup.callback(plasmid.datasets.free, store, name)
        reads = store.scatter(shards, [node for _, node in places])
        tasks = [
            client.submit(align, name, ref, workers=[worker], allow_other_workers=True)
            for ref, (worker, _) in zip(reads, places, strict=True)
        ]
        results = client.gather(tasks)
    try:
        return b"".join(store.get_many(results))
    finally:
        store.free(results)


def split(path: Path) -> list[bytes]:
    with gzip.open(path) if path.suffix == ".gz" else path.open("rb") as lines:
        return list(
            iter(lambda: b"".join(itertools.islice(lines, READS_IN_SHARD * FASTQ_LINES)), b"")
        )


@contextlib.contextmanager
def built_index(reference: Path) -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as directory:
        command = ["bowtie2-build", "--quiet", str(reference), f"{directory}/genome"]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        yield Path(directory)


@contextlib.contextmanager
def dask_beside(cluster: plasmid.LocalCluster) -> Iterator[distributed.Client]:
    """A Dask worker process on each node but the first, which is the driver's."""
    local = {"host": "127.0.0.1", "dashboard_address": "127.0.0.1:0"}
    scheduler = {"cls": distributed.Scheduler, "options": {"dashboard": False, **local}}
    workers = {
        node.name: {
            "cls": plasmid.dask.Nanny,
            "options": {
                "env": {"PLASMID_SOCKET": str(node.socket)},
                "nthreads": 2,
                "silence_logs": logging.ERROR,
                **local,
            },
        }
        for node in cluster.nodes[1:]
    }
    with (
        distributed.SpecCluster(workers, scheduler, silence_logs=logging.ERROR) as dask_cluster,
        distributed.Client(dask_cluster) as client,
    ):
        yield client


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--reference", type=Path, default=SAMPLES / "reference/lambda_virus.fa.gz")
    parser.add_argument("--reads", type=Path, default=SAMPLES / "reads/reads_1.fq.gz")
    parser.add_argument("--nodes", type=int, default=3, help="that align; default: 3")
    parser.add_argument("--store", default="64MiB", help="of each node; default: 64MiB")
    parser.add_argument("--output", type=Path, help="for the SAM records")
    args = parser.parse_args()

    shards = split(args.reads)
    is_root = os.geteuid() == 0  # It is given the nodes' files only if it cannot write them.
    with (
        built_index(args.reference) as index,
        plasmid.LocalCluster(
            1 + args.nodes, store=args.store, immutable_datasets=is_root
        ) as cluster,
        dask_beside(cluster) as client,
    ):
        records = align_everywhere(cluster.connect(0), client, index, shards)
        for number in range(len(cluster.nodes)):
            stats = cluster.connect(number).stats()
            received, sent = stats["received_bytes"] / 1e6, stats["sent_bytes"] / 1e6
            print(f"node {number} received {received:.1f} MB and sent {sent:.1f} MB")
        is_same = records == bowtie2(index, b"".join(shards))
    if args.output:
        args.output.write_bytes(records)
    verdict = "the same as" if is_same else "NOT the same as"
    print(
        f"{len(records.splitlines())} records from {len(shards)} shards, {verdict} bowtie2's alone"
    )
    return 0 if is_same else 1


if __name__ == "__main__":
    sys.exit(main())
