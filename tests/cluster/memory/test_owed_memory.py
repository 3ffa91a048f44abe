"""Memory that a dataset has given up is there when it wants it back, in a cgroup that is full."""

import contextlib
import signal
import subprocess
import sys

import pytest
from test_heap_limits import confine, deep_files, fill, many_descriptors  # noqa: F401

import plasmid
from support import (
    KIB,
    MIB,
    build_preload,
    measures_memory,
    restart_under,
    wait_until,
)

# ruff: noqa: F811

pytestmark = [measures_memory, pytest.mark.usefixtures("many_descriptors")]


@pytest.fixture
def cluster(confine):
    return confine(170 * 100_000, store=256 * MIB)


def crowd(cluster) -> contextlib.ExitStack:
    """Workers, which take up to 18 MiB of whatever heap the node lets them have."""
    workers = contextlib.ExitStack()
    with contextlib.suppress(plasmid.StoreFull):
        for _ in range(1000):
            workers.enter_context(cluster.connect()).stats()
    return workers


def test_workers_take_none_of_the_memory_of_a_dataset_that_is_being_removed(
    cluster, deep_files, scratch
):
    preload, switch = build_preload("hang_removal.cc", scratch), scratch / "hang"
    restart_under(cluster.nodes[0], "env", f"LD_PRELOAD={preload}", f"HANG_WHILE={switch}")
    store = cluster.connect()
    name = plasmid.datasets.put(store, deep_files, copies=1)
    fill(store)
    switch.touch()
    plasmid.datasets.free(store, name)
    wait_until(lambda: switch.stat().st_size, "the removal is under way")
    with crowd(cluster):
        switch.unlink()
        wait_until(lambda: store.stats()["store_used_bytes"] < 60 * MIB, "the room has come back")


def test_calls_have_their_heap_while_a_datasets_room_is_taken_back(cluster, deep_files, scratch):
    preload, switch = build_preload("hang_removal.cc", scratch), scratch / "hang"
    restart_under(cluster.nodes[0], "env", f"LD_PRELOAD={preload}", f"HANG_AT_END={switch}")
    store = cluster.connect()
    refs = [ref for _ in range(10) for ref in store.put_many([b"x"] * 5000)]
    name = plasmid.datasets.put(store, deep_files, copies=1)
    switch.touch()
    plasmid.datasets.free(store, name)
    wait_until(lambda: switch.stat().st_size, "most of the room has pages again")
    try:
        for _ in range(20):
            assert len(store.get_many(refs[:5000])) == 5000
    finally:
        switch.unlink()


def test_a_removal_takes_none_of_the_memory_of_a_dataset_that_is_loading(
    cluster, deep_files, scratch
):
    store = cluster.connect()
    name = plasmid.datasets.put(store, deep_files, copies=1)
    for index in range(6000):
        with open(scratch / str(index), "wb") as file:
            file.truncate(12 * KIB)
    used = store.stats()["store_used_bytes"]
    script = "import plasmid, sys; plasmid.datasets.put(plasmid.connect(sys.argv[1]), sys.argv[2])"
    with subprocess.Popen([sys.executable, "-c", script, cluster.nodes[0].socket, scratch]) as job:
        while store.stats()["store_used_bytes"] == used and job.poll() is None:
            pass
        job.send_signal(signal.SIGSTOP)
        try:
            refs = fill(store)
            workers = crowd(cluster)
            plasmid.datasets.free(store, name)
        finally:
            job.send_signal(signal.SIGCONT)
    assert cluster.nodes[0].running
    workers.close()
    store.free(refs)
    wait_until(lambda: store.stats()["store_used_bytes"] < 2 * used + 30 * MIB, "its room is back")
