"""Every node runs `plasmid run` on one path at once: how soon do the commands start?"""

import os
import statistics
import subprocess
import tempfile
import time
from argparse import Namespace
from collections.abc import Callable, Sequence
from pathlib import Path

import plasmid
from plasmid import launch
from plasmid.machine import native_binary
from plasmid_bench import options as parse
from plasmid_bench.cluster import Cluster, build_network, store_for
from plasmid_bench.report import BenchError, describe_rate, describe_size, print_table, progress

_SPARE_BYTES_A_FILE = 20_000  # A small one takes whole pages, and its bytes a second time.
_NODES_TIMED_WARM = 10
_AS_A_USER = ("unshare", "--map-user=1", "--map-group=1")  # Root would be given the master copy.
_COMPARE = 'diff -rq "$X" "$0" && test "$(find "$X" -type f -exec stat -fc%T {} + | uniq)" = tmpfs'


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--nodes", type=parse.at_least(2), default=100, help="default: 100")
    add("--size", type=parse.size, default=96_000_000, help="of all the files; default: 96MB")
    add("--files", type=parse.at_least(1), default=6, help="of equal sizes; default: 6")
    add("--rate", type=parse.rate, default=100e6, help="of every link; default: 100Mbit")


def run(options: Namespace) -> dict[str, object]:
    """Times a first job and the next one, prints the table and returns the figures."""
    if not options.rate:
        raise BenchError("this scenario compares with the limit of the links: give --rate a value")
    stores = [store_for(options.size + _SPARE_BYTES_A_FILE * options.files)] * options.nodes
    with (
        tempfile.TemporaryDirectory() as scratch,
        build_network([options.rate] * options.nodes) as network,
        Cluster(network, stores, options.node_options) as cluster,
    ):
        source = _make_source(Path(scratch, "index"), options)
        reading = _seconds_to_read_and_hash(cluster.nodes[0], source, options.size)
        progress("  the clock runs")
        cold = _seconds_to_start(cluster.nodes, source)
        counters = _sum_counters(cluster.nodes)
        warm = [_seconds_to_start([node], source) for node in cluster.nodes[:_NODES_TIMED_WARM]]
        moved_warm = _sum_counters(cluster.nodes)["received_bytes"] - counters["received_bytes"]
        _start_all(cluster.nodes, source, "sh", "-c", _COMPARE, source)
    limit = options.size * 8 / options.rate
    figures = {
        "cold_seconds": cold,
        "wire_limit_seconds": limit,
        "read_and_hash_seconds": reading,
        "over_wire_limit": (cold - reading) / limit,
        "master_copy_reads": counters["dataset_read_bytes"] / options.size,
        "room_over_size": counters["dataset_bytes"] / options.nodes / options.size,
        "warm_seconds": statistics.median(warm),
        "warm_worst_seconds": max(warm),
        "warm_moved_bytes": moved_warm,
    }
    title = (
        f"datasets: {describe_size(options.size)} in {options.files:,} files to {options.nodes}"
        f" nodes, {describe_rate(options.rate)}"
    )
    print_table(title, [{"": name.replace("_", " "), "value": v} for name, v in figures.items()])
    print("\nEvery node's files were compared with the master copy.")
    return figures


def _make_source(directory: Path, options: Namespace) -> Path:
    directory.mkdir()
    for number in range(options.files):
        (directory / str(number)).write_bytes(os.urandom(options.size // options.files))
    return directory


def _seconds_to_read_and_hash(node: launch.Node, source: Path, size: int) -> float:
    """What one process needs to read the files straight into a plain object, and seal it."""
    with plasmid.connect(node.socket) as store:
        start, done = time.monotonic(), 0
        with store.create(size) as draft:
            for path in source.iterdir():
                with path.open("rb") as file:
                    done += file.readinto(draft.buffer[done:])
        return time.monotonic() - start


def _seconds_to_start(nodes: Sequence[launch.Node], source: Path) -> float:
    """From starting the first `plasmid run` until the last node's command has started."""
    start = time.time()
    return max(map(float, _start_all(nodes, source, "date", "+%s.%N"))) - start


def _start_all(nodes: Sequence[launch.Node], source: Path, *command: object) -> list[bytes]:
    """Gives what each printed."""
    words = [*_AS_A_USER, native_binary(), "run", f"--snapshot=X={source}"]
    runs = [
        subprocess.Popen(
            [*words, f"--socket={node.socket}", "--", *map(str, command)], stdout=subprocess.PIPE
        )
        for node in nodes
    ]
    printed = [each.communicate()[0] for each in runs]
    if failed := sum(each.returncode != 0 for each in runs):
        raise BenchError(f"`{command[0]}` failed on {failed} nodes")
    return printed


def _sum_counters(nodes: Sequence[launch.Node]) -> dict[str, int]:
    totals = dict.fromkeys(("dataset_read_bytes", "dataset_bytes", "received_bytes"), 0)
    for node in nodes:
        with plasmid.connect(node.socket) as store:
            stats = store.stats()
        totals = {name: total + stats[name] for name, total in totals.items()}
    return totals
