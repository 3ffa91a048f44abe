"""Datasets while one pair of nodes cannot talk, and all else is healthy: promises 10c and 10d."""

from functools import partial

import pytest

import plasmid
from faults import raises_in_time
from listings import found_by
from plasmid import datasets
from plasmid_bench import network
from support import in_parallel, read_dataset, wait_until, wait_until_empty, write_tree

TREE = {"small": b"GATTACA"}
# Keys are random. With this many, each node is all but surely the keeper of some dataset.
COUNT = 48


@pytest.fixture
def directory(scratch):
    return write_tree(scratch / "index", TREE)


def put_many(store: plasmid.Store, directory, copies: int = 1) -> list[str]:
    return in_parallel(*[partial(datasets.put, store, directory, copies=copies)] * COUNT)


def read_all(store: plasmid.Store, sources: list) -> None:
    trees = in_parallel(*(partial(read_dataset, store, source) for source in sources))
    assert trees == [TREE] * COUNT


def count_primaries(store: plasmid.Store) -> list[int]:
    return [len(each["primaries"]) for each in found_by(datasets.ls, store)]


def test_a_reader_finds_a_holder_that_its_keeper_cannot_reach(start_testbed, directory):
    testbed = start_testbed(3)
    names = put_many(testbed.connect(0), directory)
    testbed.separate(0, [2])
    testbed.nodes[2].restart()  # As a keeper, it must not remember the holder.
    read_all(testbed.connect(1), names)


@pytest.mark.parametrize("bystander", ["healthy", "frozen"])
def test_a_reader_that_cannot_reach_the_only_holder_hears_so_in_time(
    start_testbed, directory, bystander
):
    testbed = start_testbed(4)
    names, reader = put_many(testbed.connect(0), directory), testbed.connect(1)
    testbed.separate(0, [1])
    if bystander == "frozen":
        testbed.strike(3, "frozen")

    def read(name: str) -> None:
        with raises_in_time(plasmid.ObjectLost, testbed):
            read_dataset(reader, name)

    in_parallel(*(partial(read, name) for name in names))


def test_a_reader_that_cannot_reach_one_holder_takes_the_other(start_testbed, directory):
    testbed = start_testbed(4)
    names = put_many(testbed.connect(0), directory)
    read_all(testbed.connect(2), names)
    testbed.separate(0, [1])
    read_all(testbed.connect(1), names)


def test_a_path_is_opened_on_both_sides_of_a_cut(start_testbed, scratch):
    testbed = start_testbed(3)
    paths = [write_tree(scratch / str(number), TREE) for number in range(COUNT)]
    testbed.separate(0, [2])
    in_parallel(*(partial(read_all, testbed.connect(index), paths) for index in range(3)))


@pytest.mark.parametrize(
    ("nodes", "pair", "copies"), [(4, (0, 2), 2), (4, (0, 2), 3), (3, (1, 2), 3)], ids=str
)
def test_a_put_succeeds_if_its_node_reaches_enough_others(
    start_testbed, directory, nodes, pair, copies
):
    testbed = start_testbed(nodes)
    testbed.wait_until_in_touch()
    testbed.separate(pair[0], [pair[1]])
    put_many(putter := testbed.connect(0), directory, copies)
    assert min(count_primaries(putter)) >= copies


def test_a_primary_is_made_again_on_a_node_that_the_keeper_cannot_reach(start_testbed, directory):
    testbed = start_testbed(3)
    testbed.wait_until_in_touch()
    put_many(here := testbed.connect(0), directory, copies=3)
    testbed.separate(1, [2])
    testbed.nodes[2].restart()
    wait_until(lambda: count_primaries(here) == [3] * COUNT, "they are repaired")


def test_a_primary_is_made_again_from_a_holder_that_the_keeper_cannot_reach(
    start_testbed, directory
):
    testbed = start_testbed(4)
    put_many(testbed.connect(0), directory, copies=2)
    testbed.separate(1, [2])
    testbed.strike(0, "killed")
    bystander = testbed.connect(3)
    wait_until(lambda: min(count_primaries(bystander)) >= 2, "they are repaired")
    assert len(datasets.ls(bystander)) == COUNT


@pytest.mark.parametrize(("pair", "copies"), [((0, 2), 1), ((1, 2), 2)], ids=str)
def test_a_drain_succeeds_if_its_node_reaches_enough_others(start_testbed, directory, pair, copies):
    testbed = start_testbed(3)
    names = put_many(drained := testbed.connect(0), directory, copies)
    testbed.separate(pair[0], [pair[1]])
    drained.drain()
    testbed.strike(0, "killed")
    for index in range(1, 1 + copies):
        read_all(testbed.connect(index), names)


def test_a_free_reaches_a_holder_that_its_node_cannot(start_testbed, directory):
    testbed = start_testbed(3)
    stores = list(map(testbed.connect, range(3)))
    names = put_many(stores[0], directory)
    testbed.separate(0, [2])
    in_parallel(*(partial(datasets.free, stores[2], name) for name in names))
    wait_until_empty(*stores)


def test_a_free_that_no_other_node_hears_says_so_and_takes_effect_later(start_testbed, directory):
    testbed = start_testbed(2)
    holder, other = testbed.connect(0), testbed.connect(1)
    name = datasets.put(holder, directory, copies=1)
    heal = testbed.separate(1, [0, network.CATALOG])
    with raises_in_time(plasmid.NodeUnreachable, testbed) as raised:
        datasets.free(other, name)
    raised.match("catalog")
    heal()
    wait_until_empty(holder)
