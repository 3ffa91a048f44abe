"""Measures what watching a cluster costs, and shows the tools on a large one that has troubles.

.venv/bin/python bench/status.py objects
.venv/bin/python bench/status.py nodes --nodes 600 --screenshot docs/cluster-page.png
"""

import argparse
import contextlib
import http.client
import random
import re
import statistics
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import plasmid

KIB, MIB = 1 << 10, 1 << 20


def address_of(cluster: plasmid.LocalCluster) -> str:
    while not (said := re.search(r"http=(\S+)", cluster.nodes[0].log.read_text())):
        time.sleep(0.01)
    return said[1]


def main_thread_seconds(node) -> float:
    return int(Path(f"/proc/{node.pid}/task/{node.pid}/schedstat").read_text().split()[0]) / 1e9


def private_kib(node) -> str:
    return re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1]


def measure(cluster: plasmid.LocalCluster, path: str, pause: float, count: int) -> str:
    """The pause is for each request to find nothing that the node has made already."""
    seconds, address = [], address_of(cluster)
    before = main_thread_seconds(cluster.nodes[-1])
    for _ in range(count):
        time.sleep(pause)
        started = time.monotonic()
        with contextlib.closing(http.client.HTTPConnection(address)) as server:
            server.request("GET", path)
            size = len(server.getresponse().read())
        seconds.append(time.monotonic() - started)
    cost = (main_thread_seconds(cluster.nodes[-1]) - before) / count
    return (
        f"{path}: {size:,} bytes in {statistics.median(seconds) * 1e3:.1f} ms "
        f"(worst {max(seconds) * 1e3:.1f}), {cost * 1e6:.0f} us of a node's main thread"
    )


def objects(_args: argparse.Namespace) -> None:
    with plasmid.LocalCluster(1, store="512MiB", http="127.0.0.1:0") as cluster:
        store, held = cluster.connect(), 0
        for count in (1_000, 100_000, 2_000_000):
            store.put_many([b"x"] * (count - held))
            held = count
            print(f"{count:>9,} objects, {measure(cluster, '/status', 0.11, 20)}")


def keep_busy(cluster: plasmid.LocalCluster, dice: random.Random, done: threading.Event) -> None:
    stores = [cluster.connect(index) for index in dice.sample(range(len(cluster.nodes)), 24)]
    while not done.wait(0.02):
        source, reader = dice.sample(stores, 2)
        with contextlib.suppress(plasmid.Error):
            reader.get(ref := source.put(bytes(dice.randrange(MIB)), timeout=1), 1).release()
            source.free([ref], 1)


def make_trouble(cluster: plasmid.LocalCluster, dice: random.Random) -> list[memoryview]:
    """Fills the stores unevenly. Then one node is full, one frozen, one draining and two dead."""
    names = cluster.names
    full, frozen, draining, *dead = dice.sample(range(1, len(names)), 5)
    cluster.connect(draining).drain()
    homes = [name for name in names if name != names[draining]]
    for share in (8, 3, 1):
        chosen = dice.choices(homes, k=share * len(names))
        cluster.connect(0).scatter([bytes(dice.randrange(MIB))] * len(chosen), chosen)
    index = cluster.connect(1).put(bytes(4 * MIB), detached=True)
    views = [cluster.connect(node).get(index) for node in dice.sample(range(len(names)), 12)]

    hog, reader = cluster.connect(full), cluster.connect(2)
    stats = hog.stats()
    hog.put(bytes(stats["store_capacity_bytes"] - stats["store_used_bytes"] - MIB))
    awaited = reader.scatter([bytes(KIB)] * 40, [names[frozen]] * 40)
    cluster.nodes[frozen].freeze()
    for node in dead:
        cluster.nodes[node].kill()

    def wait(call, argument) -> None:
        with contextlib.suppress(plasmid.Error):
            call(argument)

    for call in [(hog.put, bytes(8 * MIB)), (reader.get_many, awaited)]:
        threading.Thread(target=wait, args=call, daemon=True).start()
    return views


def take_screenshot(address: str, path: str) -> None:
    with tempfile.TemporaryDirectory() as profile:
        flags = ["--no-sandbox", "--no-proxy-server", f"--user-data-dir={profile}"]
        flags += ["--window-size=1440,1020", "--virtual-time-budget=1000", f"--screenshot={path}"]
        command = ["chromium-headless-shell", *flags, f"http://{address}/"]
        subprocess.run(command, check=True, capture_output=True)


def nodes(args: argparse.Namespace) -> None:
    options = {"store": "24MiB", "http": "127.0.0.1:0", "timeout": "60s", "full_timeout": "1h"}
    with plasmid.LocalCluster(args.nodes, **options) as cluster:
        first, last = cluster.nodes[0], cluster.nodes[-1]
        print(f"Private KiB: {private_kib(first)} with --http, {private_kib(last)} without")
        print(f"{args.nodes} nodes, {measure(cluster, '/cluster', 1.1, 5)}")
        print(f"Private KiB after that: {private_kib(first)} and {private_kib(last)}")

        dice, done = random.Random(1), threading.Event()
        _pinned = make_trouble(cluster, dice)
        traffic = threading.Thread(target=keep_busy, args=(cluster, dice, done), daemon=True)
        traffic.start()
        print(f"With troubles, {measure(cluster, '/cluster', 1.1, 2)}")
        if args.screenshot:
            take_screenshot(address_of(cluster), args.screenshot)
        if args.stay:
            input(f"See http://{address_of(cluster)}/ or `plasmid top --socket {first.socket}`. ")
        done.set()
        traffic.join()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("case", choices=("objects", "nodes"))
    parser.add_argument("--nodes", type=int, default=600)
    parser.add_argument("--screenshot", metavar="FILE", help="of the page, by headless Chromium")
    parser.add_argument("--stay", action="store_true", help="keep the cluster until Enter")
    arguments = parser.parse_args()
    {"objects": objects, "nodes": nodes}[arguments.case](arguments)
