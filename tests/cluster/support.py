"""Helpers for the tests on real processes."""

import contextlib
import mmap
import os
import random
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import plasmid

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = Path(sys.executable).with_name("plasmid")
KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30

# Only a hang takes this long, however loaded the machine.
PATIENCE_SECONDS = 120

random_bytes = os.urandom

IS_SANITIZED = "PLASMID_BINARY" in os.environ
measures_memory = pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer has memory of its own")
plain_and_encrypted = pytest.mark.parametrize("encrypt", [False, True], ids=["plain", "encrypted"])
acts_as_others = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
needs_user_namespaces = pytest.mark.usefixtures("user_namespaces")


def random_buffers(count: int, largest: int = 20 * KIB) -> list[bytes]:
    sizes = random.Random(count)
    return [random_bytes(sizes.randint(1, largest)) for _ in range(count)]


def wait_until(condition: Callable[[], object], what: str):
    """Gives the true value that ended the wait."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not (seen := condition()):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.005)
    return seen


def wait_until_empty(*stores: plasmid.Store) -> None:
    def is_empty(store: plasmid.Store) -> bool:
        stats = store.stats()
        return stats["objects"] == stats["store_used_bytes"] == stats["inflight_bytes"] == 0

    wait_until(lambda: all(map(is_empty, stores)), "the stores are empty")


def demand_all_room(*stores: plasmid.Store) -> None:
    """Returns once nothing of 1 MiB has room on their nodes, as when orphans have given way."""
    for store in stores:
        size = store.stats()["store_capacity_bytes"] - 512 * KIB
        store.free(store.put(bytes(size), PATIENCE_SECONDS))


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


def spill_file(node) -> Path:
    """A path to a node's spill file, which has no name of its own either."""
    [directory] = (word.partition("=")[2] for word in node.command if "--spill-dir=" in word)
    return next(fd for fd in descriptors(node.pid) if link_of(fd).startswith(f"{directory}/"))


@contextlib.contextmanager
def memory_of(node) -> Iterator[mmap.mmap]:
    with store_file(node.pid).open("r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        yield memory


def flip_bit(node, data: bytes, offset: int) -> None:
    with memory_of(node) as memory:
        start = memory.find(data[:64])
        assert start >= 0
        memory[start + offset] ^= 4


def descriptors(pid: int) -> list[Path]:
    """Without the kernel's own files, which a node under a memory limit opens now and then."""

    def is_lasting(descriptor: Path) -> bool:
        try:
            return not os.readlink(descriptor).startswith(("/proc/", "/sys/"))
        except FileNotFoundError:
            return False

    return list(filter(is_lasting, Path(f"/proc/{pid}/fd").iterdir()))


def wait_for_view_links(cluster: plasmid.LocalCluster) -> None:
    """For a test that counts descriptors: nodes that have just started are still dialing."""

    def is_linked(store: plasmid.Store) -> bool:
        return store.stats()["silent_subjects"] == 0

    for node in cluster.nodes:
        with plasmid.Store(node.socket) as store:
            wait_until(lambda: is_linked(store), "each node has reached its subjects")


def wait_until_one_link_a_pair(cluster: plasmid.LocalCluster, at_first: list[int]) -> None:
    """`at_first` has each node's count of descriptors from when it had only its view links.

    A node that was slow for a moment has probe links too, until they have been idle for --timeout.
    """

    def most_added() -> int:
        counts = zip(cluster.nodes, at_first, strict=True)
        return max(len(descriptors(node.pid)) - before for node, before in counts)

    wait_until(lambda: most_added() < len(cluster.nodes), "each node has only a link to each peer")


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


def restart_under(node, *wrapper: str) -> None:
    node.command[:0] = wrapper
    node.restart()


def with_own_shm(size: str) -> list[str]:
    """The words before a command that is to have a /dev/shm of this size to itself."""
    script = f'mount -t tmpfs -o size={size} x /dev/shm && exec "$@"'
    wrapper = ["unshare", "-rm", "sh", "-c", script, "sh"]
    if run(*wrapper, "true").returncode != 0:
        pytest.skip("cannot make a mount namespace")
    return wrapper


def switch_to_hang_disk(node, directory: Path) -> Path:
    """Restarts the node. Its disk then hangs while the file that this gives exists."""
    if IS_SANITIZED:
        pytest.skip("a sanitizer must be the first library")
    preload, switch = build_preload("hang_disk.cc", directory), directory / "hang"
    restart_under(node, "env", f"LD_PRELOAD={preload}", f"HANG_WHILE={switch}")
    return switch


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


def read_dataset(store: plasmid.Store, source: str | Path) -> dict[str, bytes | None]:
    with plasmid.datasets.open(store, source) as dataset:
        return contents_of(dataset._copy)


def on_nodes_copy(socket: object, source: object, *command: object) -> list[object]:
    """The words that open a dataset and run a command on the node's copy, {X}, even as root."""
    script = """import plasmid, subprocess, sys
with plasmid.datasets.open(plasmid.connect(sys.argv[1]), sys.argv[2]) as dataset:
    exit(subprocess.call([word.replace("{X}", str(dataset._copy)) for word in sys.argv[3:]]))"""
    return [sys.executable, "-c", script, socket, source, *command]


def total_of(counter: str, stores: list[plasmid.Store]) -> int:
    return sum(store.stats()[counter] for store in stores)
