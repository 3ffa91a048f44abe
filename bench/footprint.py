"""Measures what nodes cost before they do any work, and what they leave behind.

    .venv/bin/python bench/footprint.py many --nodes 1000
    .venv/bin/python bench/footprint.py large --gib 64

Memory under /dev/shm is counted for the whole machine, so run it on a quiet one.
"""

import argparse
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import plasmid
from plasmid import layout, machine
from plasmid.processes import Process

GIB = 1 << 30


def timed(*arguments: str) -> None:
    started = time.monotonic()
    subprocess.run([machine.native_binary(), *arguments], check=True, stdout=subprocess.DEVNULL)
    print(f"plasmid {' '.join(arguments)}: {time.monotonic() - started:.2f} s")


def up(*options: str) -> list[Process]:
    timed("up", *options)
    lines = Path(layout.cluster_directory(), "processes").read_text().splitlines()
    return [Process(int(pid), birth) for pid, birth in map(str.split, lines)]


def most(nodes: list[Process], field: str) -> int:
    statuses = (Path(f"/proc/{node.pid}/status").read_text() for node in nodes)
    return max(int(re.search(rf"{field}:\s*(\d+)", status)[1]) for status in statuses)


def report_size(nodes: list[Process]) -> None:
    memory, tables, threads = (most(nodes, field) for field in ("RssAnon", "VmPTE", "Threads"))
    print(f"  largest node: {memory} KiB private, {tables} KiB of page tables, {threads} threads")


def report_leftovers(nodes: list[Process], shared_before: int) -> None:
    processes = sum(not node.has_ended() for node in nodes)
    files = len(list(Path(layout.state_directory()).rglob("*")))
    shared = shutil.disk_usage("/dev/shm").used - shared_before
    print(f"  left: {processes} processes, {files} files, {shared} bytes of /dev/shm")


def many(args: argparse.Namespace) -> None:
    for kill in (False, True):
        shared_before = shutil.disk_usage("/dev/shm").used
        nodes = up(f"--nodes={args.nodes}", "--store=8MiB")
        report_size(nodes)
        timed("status")
        if kill:
            print("kill -9 of every node")
            for node in nodes:
                node.send(signal.SIGKILL)
            for node in nodes:
                node.has_ended(within=None)
            report_leftovers(nodes, shared_before)
        timed("down")
        report_leftovers(nodes, shared_before)


def large(args: argparse.Namespace) -> None:
    shared_before = shutil.disk_usage("/dev/shm").used
    nodes = up("--nodes=1", f"--store={args.gib}GiB", "--full-timeout=1s")
    report_size(nodes)
    data, refs = os.urandom(64 * machine.MIB), []
    with plasmid.connect() as store:
        started = filled = time.monotonic()
        try:
            while True:
                refs.append(store.put(data))
                filled = time.monotonic()
        except plasmid.StoreFull as error:
            print(f"put {len(refs) * len(data) / GIB:.2f} GiB in {filled - started:.1f} s: {error}")
        store.get_many(refs)
        print("every object passed its checksum")
        report_size(nodes)
    timed("down")
    report_leftovers(nodes, shared_before)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("case", choices=["many", "large"])
    parser.add_argument("--nodes", type=int, default=1000, help="for many")
    parser.add_argument("--gib", type=int, default=64, help="for large")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/tmp") as state:
        os.environ["PLASMID_STATE_DIR"] = state
        os.environ.pop("PLASMID_SOCKET", None)
        try:
            {"many": many, "large": large}[args.case](args)
        finally:
            subprocess.run([machine.native_binary(), "down"], stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
