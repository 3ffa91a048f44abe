"""Open bugs of memory. `pytest --runxfail` shows how each fails."""

import contextlib
import sys
import time

import pytest
from test_heap_limits import confine
from test_memory_limits import inside
from test_out_of_memory import set_limit

import plasmid
from plasmid import datasets
from support import MIB, in_parallel, measures_memory, restart_under, run, wait_until

__all__ = ["confine"]


@measures_memory
@pytest.mark.xfail(reason="journal/bugs/store-cached-inodes-count-as-used.md", raises=plasmid.Error)
def test_cached_inodes_leave_its_room_to_a_heap_of_no_given_size(confine, cgroup, scratch):
    store = confine(170 * 100_000).connect()
    for turn in range(4):  # Another test may empty the kernel's caches.
        touch = f"for name in range(20_000): open('{scratch}/{turn}-%d' % name, 'w').close()"
        run("choom", "-n", "1000", "--", *inside(cgroup), sys.executable, "-S", "-c", touch)
        with store.scope():
            for _ in range(20):
                store.put_many([b"x"] * 5000)


@measures_memory
@pytest.mark.soak
def test_a_neighbour_that_overruns_the_cgroup_at_once_does_not_cost_a_running_node(cgroup):
    set_limit(cgroup, 128 * MIB)
    with plasmid.LocalCluster(1, store="96MiB", inflight="1MiB") as cluster:
        restart_under(cluster.nodes[0], *inside(cgroup))
        store = cluster.connect()
        ref = store.put(b"GATTACA")
        for _ in range(5):
            run(*inside(cgroup), "dd", "if=/dev/zero", "of=/dev/null", "bs=64M", "count=1")
        assert store.get(ref) == b"GATTACA"


@measures_memory
def test_two_copies_outlast_a_neighbour_that_overruns_while_the_node_gets_no_core(cgroup):
    set_limit(cgroup, 128 * MIB)
    with plasmid.LocalCluster(2, store="96MiB", inflight="1MiB") as cluster:
        restart_under(cluster.nodes[0], *inside(cgroup))
        ref = cluster.connect(0).put(b"GATTACA", detached=True, copies=2)
        cluster.nodes[0].freeze()
        for _ in range(5):
            run(*inside(cgroup), "dd", "if=/dev/zero", "of=/dev/null", "bs=64M", "count=1")
        cluster.nodes[0].kill()  # Unless the kernel has.
        assert cluster.connect(1).get(ref) == b"GATTACA"


@pytest.mark.xfail(reason="journal/bugs/store-single-puts-book-nothing.md", raises=plasmid.Error)
def test_single_puts_leave_room_for_their_readers(start_cluster):
    """Each of the two programs would finish by itself."""
    cluster = start_cluster(2, store="16MiB", full_timeout=2)
    stores = cluster.connect(0), cluster.connect(1)

    def program(writer: plasmid.Store, reader: plasmid.Store) -> None:
        refs = [writer.put(bytes(3 * MIB)) for _ in range(5)]
        time.sleep(0.5)
        for ref in refs:
            reader.get(ref).release()
            writer.free(ref)

    in_parallel(lambda: program(*stores), lambda: program(*reversed(stores)))


@pytest.mark.xfail(
    reason="journal/bugs/datasets-every-reader-retains.md", raises=(AssertionError, plasmid.Error)
)
def test_not_every_reader_keeps_a_dataset_whose_primary_no_node_can_take(start_cluster, scratch):
    cluster = start_cluster(4, store="16MiB", quota="12MiB", full_timeout=1, timeout=2)
    home, *readers = map(cluster.connect, range(4))
    (scratch / "index").write_bytes(bytes(6 * MIB))
    (scratch / "filler").write_bytes(bytes(7 * MIB))
    name = datasets.put(home, scratch / "index", copies=1)
    for reader in readers:
        datasets.put(reader, scratch / "filler", copies=1)
        datasets.open(reader, name).close()
    time.sleep(1)
    cluster.nodes[0].kill()
    time.sleep(4)

    def has_room(store: plasmid.Store) -> bool:
        with contextlib.suppress(plasmid.Error):
            return bool(store.put(bytes(6 * MIB)))
        return False

    assert sum(map(has_room, readers)) >= 2


def test_a_node_that_repairs_have_filled_can_read_once_another_has_room(start_cluster):
    cluster = start_cluster(3, store="16MiB", timeout=2, full_timeout=2)
    first, second, third = map(cluster.connect, range(3))
    job = first.job("results", detached=True)
    for store in first, second, third:
        store.put_many([bytes(MIB)] * 5, job=job)
    cluster.nodes[2].kill()
    for store in first, second:
        wait_until(lambda at=store: at.stats()["store_primary_bytes"] >= 15 * MIB, "it is repaired")
    cluster.nodes[2].restart()
    first.get(cluster.connect(2).put(bytes(2 * MIB)))
