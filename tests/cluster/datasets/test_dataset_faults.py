"""Datasets while nodes fail: promises 10c and 10d."""

import contextlib
import itertools
import os
import random
import signal
import subprocess
import threading
import time
from functools import partial
from pathlib import Path

import pytest

import plasmid
from faults import RELAYED_FAULTS, TIMEOUT, raises_in_time
from listings import found_by
from plasmid import datasets
from support import (
    MIB,
    PATIENCE_SECONDS,
    contents_of,
    frozen,
    in_parallel,
    on_nodes_copy,
    random_bytes,
    read_dataset,
    total_of,
    wait_until,
    wait_until_empty,
    wait_until_midway,
    write_tree,
)

TREE = {"large": random_bytes(6 * MIB), "small": b"GATTACA"}
TREE_BYTES = sum(map(len, TREE.values()))


@pytest.fixture
def directory(scratch):
    return write_tree(scratch / "index", TREE)


def ls_in_reach(store: plasmid.Store) -> list:
    return found_by(datasets.ls, store)


def primaries_of(store: plasmid.Store, name: str, ls=datasets.ls) -> list[str]:
    return next((each["primaries"] for each in ls(store) if each["name"] == name), [])


def wait_for_primaries(store: plasmid.Store, name: str, count: int, ls=datasets.ls) -> list[str]:
    return wait_until(
        lambda: len(found := primaries_of(store, name, ls)) == count and found, "they are repaired"
    )


@pytest.mark.parametrize("fault", RELAYED_FAULTS)
def test_one_surviving_copy_spares_the_filesystem(start_testbed, directory, fault):
    """Of eight nodes only two are left, so the loader and most likely the keepers are not."""
    testbed = start_testbed(8)
    loader, survivor, newcomer = map(testbed.connect, range(3))
    read_dataset(loader, directory), read_dataset(survivor, directory)
    for index in (0, *range(3, 8)):
        testbed.strike(index, fault)
    assert read_dataset(newcomer, directory) == TREE
    assert total_of("dataset_read_bytes", [survivor, newcomer]) == 0


def test_a_copy_is_found_after_every_other_node_has_restarted(cluster, here, directory):
    read_dataset(here, directory)
    for node in cluster.nodes[1:]:
        node.restart()
    newcomer = cluster.connect(1)
    assert read_dataset(newcomer, directory) == TREE
    assert newcomer.stats()["dataset_read_bytes"] == 0


@pytest.mark.parametrize("fault", RELAYED_FAULTS)
def test_the_master_copy_is_read_again_if_its_only_holder_fails_midway(
    start_testbed, background, directory, fault
):
    testbed = start_testbed(4)
    loader, *others = map(testbed.connect, range(4))
    read_dataset(loader, directory)
    testbed.slow_down(0)
    reads = [background(read_dataset, store, directory) for store in others]
    wait_until_midway(others[0])
    testbed.strike(0, fault)
    assert [read.result(PATIENCE_SECONDS) for read in reads] == [TREE] * 3


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("reader", [0, 1], ids=["same node", "other node"])
def test_another_command_takes_over_from_a_loader_that_fails(start_cluster, scratch, fault, reader):
    cluster = start_cluster(2, store="600MiB", timeout=TIMEOUT)
    with (path := scratch / "index").open("wb") as file:
        file.seek(250 * MIB), file.write(b"end")
    command = on_nodes_copy(cluster.nodes[0].socket, path, "tail", "-c3", "{X}")
    here = cluster.connect(0)
    with subprocess.Popen(command, stdout=subprocess.PIPE) as loader:
        try:
            wait_until(lambda: here.stats()["dataset_read_bytes"] > 0, "it is loading")
            loader.send_signal(fault)
            with datasets.open(cluster.connect(reader), path) as dataset:
                assert subprocess.run(["cmp", dataset._copy, path]).returncode == 0
        finally:
            loader.send_signal(signal.SIGCONT)
        assert fault == signal.SIGKILL or loader.stdout.read() == b"end"


def test_a_damaged_copy_is_dropped_and_never_passed_on(cluster, here, there, directory):
    with datasets.open(here, directory) as dataset:
        (large := dataset._copy / "large").chmod(0o644)
        with large.open("r+b") as file:
            file.write(b"damage")
    assert read_dataset(there, directory) == TREE
    assert read_dataset(here, directory) == TREE


@pytest.mark.parametrize("fault", RELAYED_FAULTS)
def test_a_put_outlives_each_of_its_holders_in_turn(start_testbed, directory, fault):
    testbed = start_testbed(6)
    stores = {store.node: store for store in map(testbed.connect, range(6))}
    names = list(stores)
    name = datasets.put(stores[names[0]], directory, copies=2)
    assert len(primaries_of(stores[names[0]], name)) == 2
    victim = names[0]
    for _ in range(3):
        testbed.strike(names.index(victim), fault)
        del stores[victim]
        victim = wait_for_primaries(next(iter(stores.values())), name, 2, ls_in_reach)[0]
    assert all(read_dataset(store, name) == TREE for store in stores.values())


def test_a_primary_that_was_only_silent_leaves_no_surplus(start_testbed, directory):
    testbed = start_testbed(4)
    name = datasets.put(testbed.connect(0), directory, copies=2)
    other = testbed.connect(1)
    with frozen(testbed.nodes[0]):
        wait_for_primaries(other, name, 2, ls_in_reach)
    wait_until(lambda: datasets.ls(other)[0]["copies"] == 3, "it is back")
    wait_for_primaries(other, name, 2)


def test_a_cached_copy_is_promoted_when_the_only_primary_dies(cluster, here, there, directory):
    read_dataset(there, name := datasets.put(here, directory, copies=1))
    cluster.nodes[0].kill()
    third = cluster.connect(2)
    assert read_dataset(third, name) == TREE
    wait_until(lambda: any(at.stats()["dataset_primaries"] for at in (there, third)), "it is saved")


@pytest.mark.parametrize("age", [0, 3 * TIMEOUT])
def test_one_of_the_promoted_copies_stays_once_the_primary_is_down(start_cluster, directory, age):
    cluster = start_cluster(3, timeout=TIMEOUT)
    here, there, third = map(cluster.connect, range(3))
    read_dataset(there, name := datasets.put(here, directory, copies=1))
    time.sleep(age)  # A share closes once it has been idle for a timeout.
    cluster.nodes[0].kill()
    assert read_dataset(third, name) == TREE
    wait_until(lambda: len(there.nodes()) == len(third.nodes()) == 2, "it is down")
    time.sleep(2 * TIMEOUT)  # Or the first of two promotions would pass for the end.
    wait_for_primaries(there, name, 1, ls_in_reach)


def test_a_put_fails_and_leaves_nothing_with_too_few_nodes(start_cluster, directory):
    cluster = start_cluster(3, store="16MiB", timeout=TIMEOUT)
    here, there = cluster.connect(0), cluster.connect(1)
    cluster.nodes[2].kill()
    with pytest.raises(plasmid.NodeUnreachable, match="cannot make 3 copies"):
        datasets.put(here, directory, copies=3)
    wait_until_empty(here, there)
    there.put(bytes(12 * MIB))
    with pytest.raises(plasmid.StoreFull, match="cannot make 2 copies"):
        datasets.put(here, directory, copies=2)
    wait_until_empty(here)


def test_draining_and_restarting_every_node_in_turn_loses_nothing(start_cluster, directory):
    cluster = start_cluster(4, timeout="10m")
    names = [datasets.put(cluster.connect(0), directory, copies=copies) for copies in (1, 3)]
    late = []
    for index, node in enumerate(cluster.nodes):
        store = cluster.connect(index)
        store.drain()
        late.append(datasets.put(store, directory, copies=1))
        assert read_dataset(store, directory) == TREE
        node.restart()
    assert [read_dataset(cluster.connect(3), name) for name in names + late] == [TREE] * 6
    store = cluster.connect(0)
    for name, copies in zip(names, (1, 3), strict=True):
        assert len(primaries_of(store, name)) >= copies
        wait_for_primaries(store, name, copies)  # A surplus one is handed over in the background.


@pytest.mark.parametrize("fault", ["frozen", "cut"])
@pytest.mark.parametrize("away", [0, 1], ids=["primary", "cache"])
def test_a_holder_that_missed_a_free_does_not_bring_it_back(start_testbed, directory, fault, away):
    testbed = start_testbed(4)
    stores = list(map(testbed.connect, range(4)))
    read_dataset(stores[1], name := datasets.put(stores[0], directory, copies=1))
    heal = testbed.strike(away, fault)
    datasets.free(stores[2], name)
    testbed.nodes[2].restart()
    heal()
    wait_until_empty(stores[0], stores[1], stores[3])
    for store in (stores[away], testbed.connect(2)):
        with pytest.raises(plasmid.ObjectFreed):
            datasets.open(store, name)


@pytest.mark.parametrize("fault", RELAYED_FAULTS)
@pytest.mark.parametrize("midway", [False, True])
def test_with_every_copy_gone_readers_hear_so_in_time(
    start_testbed, background, directory, fault, midway
):
    testbed = start_testbed(3)
    name, reader = datasets.put(testbed.connect(0), directory, copies=1), testbed.connect(1)
    read = partial(read_dataset, reader, name)
    if midway:
        testbed.slow_down(0)
        read = background(read).result
        wait_until_midway(reader)
    heal = testbed.strike(0, fault)
    with raises_in_time(plasmid.ObjectLost, testbed):
        read()
    wait_until_empty(reader)
    if fault != "killed":
        testbed.speed_up(0), heal()
        assert read_dataset(reader, name) == TREE


def test_an_open_gets_a_copy_though_its_link_is_being_switched(here, scratch, background):
    trees = {name: {"version": name.encode()} for name in "ab"}
    for name, tree in trees.items():
        (scratch / f"to-{name}").symlink_to(write_tree(scratch / name, tree))
    os.link(scratch / "to-b", latest := scratch / "latest", follow_symlinks=False)
    over = threading.Event()

    def keep_switching() -> None:
        while not over.is_set():
            for name in trees:
                os.link(scratch / f"to-{name}", scratch / "next", follow_symlinks=False)
                (scratch / "next").rename(latest)

    switching = background(keep_switching)
    try:
        for _ in range(100):
            with datasets.open(here, latest) as dataset:
                assert dataset._copy and contents_of(dataset._copy) in trees.values()
    finally:
        over.set()
    switching.result(PATIENCE_SECONDS)


class Chaos:
    """Readers on every node, a writer of the master copy, and one fault after another.

    Each version of the master copy is a directory that never changes, behind one link.
    """

    def __init__(self, testbed, scratch: Path, seed: int):
        self.testbed, self.scratch, self.random = testbed, scratch, random.Random(seed)
        self.over = threading.Event()
        self.struck = [0] * len(testbed.nodes)  # Odd while the node is suffering.
        self.reads = itertools.count()
        self.version = 0
        self.publish()
        self.name = datasets.put(testbed.connect(0), scratch / "latest", copies=3)

    def tree(self, version: int) -> dict[str, bytes]:
        return {"large": random.Random(version).randbytes(3 * MIB), "version": b"%d" % version}

    def publish(self) -> None:
        made = write_tree(self.scratch / str(self.version + 1), self.tree(self.version + 1))
        (self.scratch / "link").symlink_to(made)
        (self.scratch / "link").rename(self.scratch / "latest")
        self.version += 1

    def read(self, node: int) -> None:
        """Only a node that is itself struck may fail a read."""
        while not self.over.wait(0.02):
            struck, oldest = self.struck[node], self.version
            try:
                with plasmid.connect(self.testbed.nodes[node].socket) as store:
                    assert read_dataset(store, self.name) == self.tree(1)
                    with datasets.open(store, self.scratch / "latest") as dataset:
                        seen = contents_of(dataset._copy)
                assert int(seen["version"]) >= oldest and seen == self.tree(int(seen["version"]))
                next(self.reads)
            except plasmid.Error as error:
                is_excused = struck % 2 or struck != self.struck[node]
                assert is_excused or "kept changing" in str(error), error

    def strike(self, faults: int) -> None:
        for _ in range(faults):
            node = self.random.randrange(len(self.struck))
            self.publish()
            time.sleep(self.random.uniform(0, 0.06))
            self.struck[node] += 1
            heal = self.testbed.strike(node, self.random.choice(RELAYED_FAULTS))
            self.publish()
            time.sleep(self.random.uniform(0, 1.2 * TIMEOUT))
            heal()
            wait_for_primaries(self.testbed.connect(node), self.name, 3, ls_in_reach)
            self.struck[node] += 1

    def run(self, faults: int) -> None:
        def until_over(job, *arguments):
            with contextlib.ExitStack() as ending:
                ending.callback(self.over.set)
                job(*arguments)

        readers = (partial(until_over, self.read, node) for node in range(len(self.struck)))
        in_parallel(partial(until_over, self.strike, faults), *readers)


@pytest.mark.parametrize(
    ("seed", "faults"),
    [(0, 8), *(pytest.param(seed, 60, marks=pytest.mark.soak) for seed in range(1, 5))],
)
def test_random_faults_under_load_fail_no_bystander_and_give_no_old_or_mixed_bytes(
    start_testbed, scratch, seed, faults
):
    chaos = Chaos(start_testbed(6, store="24MiB"), scratch, seed)
    chaos.run(faults)
    assert next(chaos.reads) > faults
    stores = list(map(chaos.testbed.connect, range(6)))
    datasets.free(stores[0], chaos.name)
    wait_until(lambda: total_of("store_pinned_bytes", stores) == 0, "only cache is left")


@pytest.mark.xfail(reason="journal/bugs/datasets-evicted-sources-reread-a-master.md")
def test_a_reader_that_loses_many_sources_does_not_read_a_master_that_is_open(
    start_testbed, scratch, background
):
    """Whichever cached copy the reader is sent to is evicted before its fetch can end."""
    testbed = start_testbed(20, timeout="10m", store="5MiB")
    wanted, other = (write_tree(scratch / name, {"genome": os.urandom(3 * MIB)}) for name in "ab")
    reader, holder, *caches = map(testbed.connect, range(20))
    for index, cache in enumerate(caches, 2):
        datasets.open(cache, wanted).close()
        testbed.wires[index][0].bytes_a_second = MIB
    sent_before = {cache: cache.stats()["sent_bytes"] for cache in caches}

    def next_source() -> plasmid.Store:
        def sending() -> list[plasmid.Store]:
            return [at for at, before in sent_before.items() if at.stats()["sent_bytes"] > before]

        wait_until(lambda: sending() or opened.done(), "the reader fetches from a cached copy")
        assert not opened.done(), "it has read the master, with cached copies left"
        del sent_before[source := sending()[0]]
        return source

    opened = background(datasets.open, reader, wanted)
    for _ in range(15):
        datasets.open(next_source(), other).close()
    sixteenth = next_source()
    with datasets.open(holder, wanted):  # Only now, so that the reader cannot try it sooner.
        datasets.open(sixteenth, other).close()
        opened.result(PATIENCE_SECONDS).close()
    assert reader.stats()["dataset_read_bytes"] == 0
