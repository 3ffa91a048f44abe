"""`plasmid up` and `plasmid down`: a cluster on this machine that outlives the command."""

import argparse
import contextlib
import fcntl
import os
import re
import shutil
import signal
import stat
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from plasmid import launch, layout, machine
from plasmid._native import Store, format_size, sweep_datasets
from plasmid.errors import ClusterError
from plasmid.processes import Process, stop

DEFAULT_STORE_BYTES = 1024 * machine.MIB

# The first file that `up` makes and the last that `down` removes, so it marks a directory as ours.
RECORD = "processes"
_CATALOG_RECORD = "catalog.process"
_RECORD_TEXT = re.compile(rb"(\d+ [-0-9a-f]+/\d+\n)*")
_OTHER_FILES = re.compile(
    r"secret|peers|catalog\.(log|process)|node-\d+\.(log|sock(\.lives)?(~\d*)?)"
)


def up(argv: list[str]) -> int:
    parser = argparse.ArgumentParser(
        "plasmid up",
        usage="%(prog)s [--nodes N] [--store SIZE] [options of `plasmid node`]",
        description="Starts a cluster on this machine, and returns when every node is ready. "
        "plasmid.connect() then finds it, and `plasmid down` stops it.",
        epilog="Other options go to every node: see `plasmid node --help`. The cluster's files are "
        "kept in $PLASMID_STATE_DIR, or else in /tmp/plasmid-UID.",
        allow_abbrev=False,
    )
    parser.add_argument("--nodes", type=int, default=4, metavar="N", help="default: 4")
    parser.add_argument("--store", metavar="SIZE", help="each node's; default: what fits, to 1 GiB")
    parser.add_argument("--config", metavar="FILE", help="options for every node, in TOML")
    args, options = parser.parse_known_args(argv)
    if args.nodes < 1:
        parser.error("--nodes must be at least 1")
    if args.config:
        options.append(f"--config={args.config}")
    if args.store:
        options.append(f"--store={args.store}")
    given = {*launch.read_config(args.config), *(word[2:].partition("=")[0] for word in options)}
    if "store" not in given:
        sizes = machine.sizes_that_fit(args.nodes, DEFAULT_STORE_BYTES)
        options += [f"--{name}={size}" for name, size in sizes.items() if name not in given]

    started = time.monotonic()
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    with _locked() as directory:
        nodes = _start(directory, args.nodes, options)
    with Store(nodes[0].socket) as first:
        size = format_size(first.stats()["store_capacity_bytes"])
    print(f"Started {_count(len(nodes))} in {time.monotonic() - started:.1f} s, {size} a store.")
    print(f"Sockets and logs are in {directory}. `plasmid down` stops the cluster.")
    return 0


def down(argv: list[str]) -> int:
    description = "Stops the cluster that `plasmid up` started, and removes its files."
    argparse.ArgumentParser("plasmid down", description=description).parse_args(argv)
    with _locked() as directory:
        running = len(_running(directory))
        _remove(directory)
    print(f"Stopped {_count(running)}." if running else "No cluster is running.")
    return 0


def _start(directory: Path, count: int, options: list[str]) -> list[launch.Node]:
    if running := _running(directory):
        raise ClusterError(f"a cluster of {_count(len(running))} is up: `plasmid down` stops it")
    _remove(directory)
    directory.mkdir(mode=0o700, exist_ok=True)
    directory.chmod(0o700)
    (directory / RECORD).touch()
    with contextlib.ExitStack() as claims, contextlib.ExitStack() as undo:
        undo.callback(_remove, directory)
        *names, address = launch.claim_names(count + 1, claims)
        catalog, nodes = launch.plan(directory, address, names, options)
        undo.callback(launch.stop, [catalog])
        undo.callback(launch.stop, nodes)
        catalog.init()
        catalog.start(detach=True)
        (directory / _CATALOG_RECORD).write_text("{} {}\n".format(*Process.of(catalog.pid)))
        catalog.wait_until_ready()
        # Line by line, so that `down` finds the nodes even if this command is killed midway.
        with (directory / RECORD).open("w", buffering=1) as record:
            for node in nodes:
                node.start(detach=True)
                print(*Process.of(node.pid), file=record)
        launch.wait_until_whole(nodes)
        undo.pop_all()
    return nodes


def _running(directory: Path, name: str = RECORD) -> list[Process]:
    record = directory / name
    lines = record.read_text().splitlines() if record.exists() else []
    recorded = (Process(int(pid), birth) for pid, birth in map(str.split, lines))
    return [process for process in recorded if not process.has_ended()]


def _remove(directory: Path) -> None:
    """Files that a user has put there stay, and the record with them."""
    stop(_running(directory))
    stop(_running(directory, _CATALOG_RECORD))
    sweep_datasets()
    if not directory.exists():
        return
    if (directory / "catalog").is_dir():
        shutil.rmtree(directory / "catalog")
    for file in directory.iterdir():
        if _OTHER_FILES.fullmatch(file.name):
            file.unlink()
    if set(os.listdir(directory)) <= {RECORD}:
        (directory / RECORD).unlink(missing_ok=True)
        directory.rmdir()


def _check_made_by_up(directory: Path) -> None:
    try:
        found = os.lstat(directory)
    except FileNotFoundError:
        return
    if stat.S_ISDIR(found.st_mode) and found.st_uid == os.geteuid() and not found.st_mode & 0o022:
        record = directory / RECORD
        is_marked = record.is_file() and _RECORD_TEXT.fullmatch(record.read_bytes())
        if is_marked or not os.listdir(directory):
            return
    raise ClusterError(
        f"{directory} was not made by `plasmid up`: move it, or set another PLASMID_STATE_DIR"
    )


@contextlib.contextmanager
def _locked() -> Iterator[Path]:
    """Gives the cluster's directory, to one `up` or `down` at a time."""
    _make_private(Path(layout.state_directory()))
    directory = Path(layout.cluster_directory())
    lock = os.open(directory.parent, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        fcntl.flock(lock, fcntl.LOCK_EX)
        _check_made_by_up(directory)
        yield directory
    finally:
        os.close(lock)


def _make_private(directory: Path) -> None:
    """With the same mode for missing parents, whatever the umask."""
    if not directory.parent.exists():
        _make_private(directory.parent)
    with contextlib.suppress(FileExistsError):
        directory.mkdir(mode=0o700)


def _count(nodes: int) -> str:
    return "1 node" if nodes == 1 else f"{nodes:,} nodes"
