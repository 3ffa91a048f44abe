"""Whether a node holds its objects in the memory that it names at its start. It needs root.

The node runs in a memory cgroup of just that size, and the kernel gives its peak.
"""

import contextlib
import os
import re
import time
from argparse import Namespace
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import plasmid
from plasmid_bench.report import BenchError, print_figures

_MIB = 1 << 20
_SIZE, _IN_A_CALL, _READERS, _INFLIGHT = 64, 4000, 4, 4 * _MIB


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--primaries", type=int, default=107_000, help="default: 107000")
    add("--cached", type=int, default=107_000, help="default: 107000")


@contextlib.contextmanager
def _cgroup(limit: int) -> Iterator[Path]:
    own = Path("/proc/self/cgroup").read_text()
    controller, path = (re.findall(":(memory):(.*)", own) or re.findall("0:():(.*)", own))[0]
    group = Path(f"/sys/fs/cgroup/{controller}/{path}/plasmid-bench-{os.getpid()}")
    with contextlib.ExitStack() as cleanup:
        try:
            group.mkdir()
            cleanup.callback(group.rmdir)
            (group / ("memory.limit_in_bytes" if controller else "memory.max")).write_text(
                str(limit)
            )
        except OSError as error:
            raise BenchError(f"cannot make a memory cgroup, which takes root: {error}") from None
        yield group


def _value(number: int) -> bytes:
    return number.to_bytes(8, "little") * (_SIZE // 8)


def _put(store: plasmid.Store, count: int) -> list[plasmid.Ref]:
    batches = (range(count)[first:][:_IN_A_CALL] for first in range(0, count, _IN_A_CALL))
    return [ref for batch in batches for ref in store.put_many(list(map(_value, batch)))]


def _read(cluster: plasmid.LocalCluster, refs: list[plasmid.Ref]) -> None:
    def read_share(reader: int) -> None:
        with cluster.connect(0) as store:
            for first in range(reader * _IN_A_CALL, len(refs), _READERS * _IN_A_CALL):
                views = store.get_many(refs[first : first + _IN_A_CALL])
                if any(bytes(view) != _value(n) for n, view in enumerate(views, first)):
                    raise BenchError("an object has the wrong bytes")

    with ThreadPoolExecutor(_READERS) as threads:
        list(threads.map(read_share, range(_READERS)))


def run(options: Namespace) -> dict[str, object]:
    """Fills the node, reads all of it, frees every second primary, and returns the figures."""
    count = options.primaries + options.cached
    store_bytes = count * _SIZE + _MIB
    heap = 8 * _MIB + 170 * count + 1310 * _READERS * _IN_A_CALL  # As in docs/memory.md.
    limit = store_bytes + store_bytes // 256 + _INFLIGHT + 8 * _MIB + heap
    sizes = {"store": store_bytes, "inflight": _INFLIGHT, "full_timeout": 5}
    with _cgroup(limit) as group, plasmid.LocalCluster(2, **sizes) as cluster:
        node = cluster.nodes[0]
        node.command[:0] = ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(group / "cgroup.procs")]
        node.restart()
        store, start = cluster.connect(0), time.monotonic()
        primaries = _put(store, options.primaries)
        _read(cluster, _put(cluster.connect(1), options.cached))
        _read(cluster, primaries)
        full = store.stats()
        store.free(primaries[::2])
        [peak] = [*group.glob("memory.max_usage_in_bytes"), *group.glob("memory.peak")]
        figures = {
            "objects_held": full["objects"],
            "heap_bytes_an_object": full["heap_bytes"] / max(full["objects"], 1),
            "store_mib": store_bytes / _MIB,
            "cgroup_limit_mib": limit / _MIB,
            "cgroup_peak_mib": int(peak.read_text()) / _MIB,
            "seconds": time.monotonic() - start,
        }
    print_figures("records", figures)
    return figures
