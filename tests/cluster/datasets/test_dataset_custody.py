"""When a dataset's copy becomes a primary, and stops being one: promises 10d and 10e.

The races between messages are tested on a simulated clock, in tests/unit/datasets.
"""

import contextlib
import shutil
import struct
import subprocess
import time

import pytest

import plasmid
from faults import SLOW_BYTES_A_SECOND, TIMEOUT
from plasmid import datasets
from support import (
    MIB,
    PATIENCE_SECONDS,
    random_bytes,
    read_dataset,
    wait_until,
    wait_until_empty,
    write_tree,
)

TREE = {"large": random_bytes(MIB), "small": b"GATTACA"}


@pytest.fixture
def directory(scratch):
    return write_tree(scratch / "calls", TREE)


def test_a_drain_does_not_leave_a_dataset_to_a_damaged_copy(cluster, here, there, directory):
    name = datasets.put(here, directory, copies=1)
    with datasets.open(there, name) as dataset:
        (large := dataset._copy / "large").chmod(0o644)
        with large.open("r+b") as file:
            file.write(b"damage")
    here.drain()
    cluster.nodes[0].kill()
    assert read_dataset(cluster.connect(2), name) == TREE


def test_a_drain_saves_a_cached_copy_that_is_the_last(start_cluster, directory):
    cluster = start_cluster(3, timeout=TIMEOUT)
    first, second, third = map(cluster.connect, range(3))
    read_dataset(second, name := datasets.put(first, directory, copies=1))
    cluster.nodes[0].freeze()
    second.drain()
    cluster.nodes[0].kill(), cluster.nodes[1].kill()
    assert read_dataset(third, name) == TREE


def test_a_drain_outlasts_its_patience_while_a_dataset_moves(start_testbed, scratch):
    testbed = start_testbed(2)
    (path := scratch / "index").write_bytes(random_bytes(6 * SLOW_BYTES_A_SECOND))
    datasets.put(store := testbed.connect(0), path, copies=1)
    testbed.slow_down(0)
    store.drain(patience=4)
    assert testbed.connect(1).stats()["dataset_primaries"] == 1


def test_a_put_that_times_out_just_as_it_succeeds_leaves_nothing(here, there, directory):
    """Each timeout is aimed at the moment of the node's answer."""
    timeout, end = 0.005, time.monotonic() + 3
    while time.monotonic() < end:
        try:
            name = datasets.put(here, directory / "small", timeout, copies=2)
        except plasmid.Timeout:
            timeout *= 1.02
        else:
            datasets.free(here, name)
            timeout *= 0.98
    wait_until_empty(here, there)


def test_a_put_that_close_fails_leaves_nothing(start_cluster, directory, background):
    cluster = start_cluster(2)
    store, watcher = cluster.connect(0), cluster.connect(0)
    view = store.get(store.put(random_bytes(MIB)))  # It keeps the connection open after close().
    cluster.nodes[1].freeze()
    putting = background(lambda: datasets.put(store, directory, copies=2))
    wait_until(lambda: watcher.stats()["datasets"] == 1, "the first copy")
    store.close()
    with pytest.raises(plasmid.NodeUnreachable):
        putting.result(PATIENCE_SECONDS)
    cluster.nodes[1].thaw()
    wait_until(lambda: watcher.stats()["datasets"] == 0, "the dataset to go")
    wait_until_empty(cluster.connect(1))
    assert len(view) == MIB


@pytest.mark.parametrize("call", [datasets.put, datasets.open])
def test_a_loader_whose_files_go_with_its_node_blames_the_node(
    start_cluster, scratch, background, call
):
    cluster = start_cluster(1, store="128MiB")
    node, store = cluster.nodes[0], cluster.connect(0)
    with datasets.open(store, __file__) as dataset:
        home = dataset._copy.parents[1]
    read_before = store.stats()["dataset_read_bytes"]
    (tree := scratch / "many").mkdir()
    for number in range(3000):
        with (tree / str(number)).open("wb") as file:
            file.truncate(20_000)
    calling = background(call, cluster.connect(0), tree)
    while store.stats()["dataset_read_bytes"] == read_before and not calling.done():
        pass
    node.freeze()  # So that the caller finds the files gone before its connection ends.
    subprocess.run(["chmod", "-fR", "u+w", home])
    home.rename(moved := home.with_name(f"removed-{home.name}"))
    shutil.rmtree(moved, ignore_errors=True)
    time.sleep(0.3)
    node.kill()
    with contextlib.suppress(plasmid.NodeUnreachable):
        calling.result(PATIENCE_SECONDS)


@pytest.mark.xfail(reason="journal/bugs/datasets-put-whose-node-dies-at-its-end.md", strict=False)
def test_a_put_whose_node_dies_in_its_last_round_trip_leaves_nothing(
    start_testbed, background, directory
):
    testbed = start_testbed(2, encrypt=False)
    commit_of_one = struct.pack("<II", 314, 56)

    def hold_the_last_answer(chunk: bytes, _offset: int) -> bytes:
        if commit_of_one in chunk:
            testbed.wires[1][0].open.clear()
        return chunk

    testbed.wires[0][1].tamper = hold_the_last_answer
    other = testbed.connect(1)
    putting = background(datasets.put, testbed.connect(0), directory, copies=2)
    wait_until(lambda: not testbed.wires[1][0].open.is_set(), "the copy is committed")
    time.sleep(TIMEOUT / 10)
    testbed.nodes[0].kill()
    with pytest.raises(plasmid.NodeUnreachable):
        putting.result(PATIENCE_SECONDS)
    time.sleep(2 * TIMEOUT)
    assert other.stats()["dataset_primaries"] == 0
