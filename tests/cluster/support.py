"""Helpers for the tests on real processes."""

import contextlib
import os
import random
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import plasmid

ROOT = Path(__file__).resolve().parents[2]
KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30

# Only a hang takes this long, however loaded the machine.
PATIENCE_SECONDS = 120

random_bytes = os.urandom

measures_memory = pytest.mark.skipif(
    "PLASMID_BINARY" in os.environ, reason="a sanitizer has memory of its own"
)


def random_buffers(count: int, largest: int = 20 * KIB) -> list[bytes]:
    sizes = random.Random(count)
    return [random_bytes(sizes.randint(1, largest)) for _ in range(count)]


def wait_until(condition: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.005)


def wait_until_empty(*stores: plasmid.Store) -> None:
    def is_empty(store: plasmid.Store) -> bool:
        stats = store.stats()
        return stats["objects"] == stats["store_used_bytes"] == stats["inflight_bytes"] == 0

    wait_until(lambda: all(map(is_empty, stores)), "the stores are empty")


def wait_until_midway(receiver: plasmid.Store) -> None:
    wait_until(lambda: receiver.stats()["received_bytes"] > MIB, "the transfer is under way")


def cache_on(store: plasmid.Store, *refs: plasmid.Ref) -> None:
    store.get_many(refs)
    wait_until(lambda: all(store.node in store.locations(r) for r in refs), "the owner knows")


@contextlib.contextmanager
def frozen(node):
    node.freeze()
    try:
        yield
    finally:
        node.thaw()


def run(*command: object, **options) -> subprocess.CompletedProcess:
    words = list(map(str, command))
    return subprocess.run(
        words, capture_output=True, text=True, timeout=PATIENCE_SECONDS, **options
    )


def is_running(pid: int) -> bool:
    """False for a zombie too, which holds nothing and is its parent's to collect."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def process_status(pid: int, field: str) -> int:
    """A number from /proc/PID/status, such as Threads, or RssAnon in KiB."""
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return int(dict(line.split(":", 1) for line in lines)[field].split()[0])


def store_mappings(pid: int | str = "self") -> list[range]:
    """The addresses at which a process maps files under /dev/shm."""
    lines = Path(f"/proc/{pid}/maps").read_text().splitlines()
    spans = (line.split()[0].split("-") for line in lines if " /dev/shm/" in line)
    return [range(int(start, 16), int(end, 16)) for start, end in spans]


def store_file(pid: int) -> Path:
    """A path to a node's store, which has no name of its own."""
    return next(fd for fd in descriptors(pid) if link_of(fd).startswith("/dev/shm/"))


def descriptors(pid: int) -> list[Path]:
    return list(Path(f"/proc/{pid}/fd").iterdir())


def link_of(descriptor: Path) -> str:
    """Empty if it has been closed meanwhile."""
    with contextlib.suppress(FileNotFoundError):
        return os.readlink(descriptor)
    return ""


def build_preload(source: str, directory: Path) -> Path:
    """Compiles one of this directory's LD_PRELOAD libraries."""
    library = directory / Path(source).with_suffix(".so")
    built = run("c++", "-shared", "-fPIC", "-o", library, Path(__file__).with_name(source))
    assert built.returncode == 0, built.stderr
    return library


def run_small_job(stores: list[plasmid.Store]) -> None:
    """The main job in miniature: a broadcast, a scatter to every node, and gathers."""
    driver, *tasks = stores
    index, arguments = random_bytes(4 * MIB), random_buffers(60 * len(stores))
    refs = [driver.put(index), *driver.scatter(arguments, [store.node for store in stores] * 60)]
    with ThreadPoolExecutor(len(tasks)) as pool:
        assert all(pool.map(lambda task: task.get_many(refs) == [index, *arguments], tasks))
    driver.free(refs)


def pattern(seed: int, size: int) -> bytes:
    """Bytes that a test can make again, rather than keep."""
    return (random.Random(seed).randbytes(4099) * (size // 4099 + 1))[:size]


def in_parallel(*jobs: Callable[[], object]) -> list:
    """Runs each in a thread. Returns their results, or raises the first error."""
    with ThreadPoolExecutor(len(jobs)) as threads:
        return [job.result() for job in list(map(threads.submit, jobs))]


def wait_until_queued(store: plasmid.Store, count: int = 1) -> None:
    wait_until(lambda: store.stats()["waiting_for_room"] >= count, "a claim waits for room")


def write_tree(root: Path, tree: dict[str, bytes | None]) -> Path:
    """Makes files by their relative names, and a directory for each None."""
    for name, data in tree.items():
        (root / name if data is None else (root / name).parent).mkdir(parents=True, exist_ok=True)
        if data is not None:
            (root / name).write_bytes(data)
    return root


def contents_of(root: Path) -> dict[str, bytes | None]:
    return {
        str(path.relative_to(root)): None if path.is_dir() else path.read_bytes()
        for path in root.rglob("*")
    }
