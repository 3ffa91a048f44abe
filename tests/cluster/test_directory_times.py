"""Promise 10e for the times of directories, which are not in a path's key."""

import os
import shutil
from pathlib import Path

import pytest

from plasmid import datasets
from support import MIB, contents_of, write_tree

TREE = {"genome": bytes(MIB), "more": None, "more/small": b"1", "void": None}
DIRECTORIES = (".", "more", "void")


@pytest.fixture
def master(scratch):
    return write_tree(scratch / "master", TREE)


def times_of(root: Path) -> list[int]:
    return [(root / name).stat().st_mtime_ns for name in DIRECTORIES]


def touch_directories(root: Path, first: int) -> list[int]:
    for seconds, name in enumerate(DIRECTORIES, first):
        os.utime(root / name, ns=(0, seconds * 10**9 + 1))
    return times_of(root)


def test_a_directory_has_its_present_time(here, scratch):
    master = write_tree(scratch / "ref", {"genome": b"GATTACA"})
    for seconds in (1000, 2000):
        os.utime(master, (seconds, seconds))
        with datasets.open(here, master) as dataset:
            assert dataset.path.stat().st_mtime == seconds


@pytest.mark.parametrize("verify", [True, False])
def test_new_times_of_directories_need_no_new_copy_on_any_node(cluster, master, verify):
    stores, paths = [cluster.connect(0), cluster.connect(1)], set()
    for first in (2000, 3000, 3000, 1000, 2000):
        for store in stores:
            times = touch_directories(master, first + stores.index(store))
            with datasets.open(store, master, verify=verify) as dataset:
                assert times_of(dataset.path) == times
                paths.add(dataset.path)
    assert len(paths) == len(stores)
    assert len(datasets.ls(stores[0])) == 1


def test_a_tree_that_is_made_again_has_the_new_times(here, master):
    for first in (1000, 2000):
        times = touch_directories(master, first)
        with datasets.open(here, master) as dataset:
            path = dataset.path
    for directory in (path, path / "more"):
        directory.chmod(0o755)
    shutil.rmtree(path / "more")
    with datasets.open(here, master) as dataset:
        assert contents_of(dataset.path) == TREE
        assert times_of(dataset.path) == times


def test_nothing_changes_under_a_job_when_another_brings_new_times(here, master):
    touch_directories(master, 1000)
    with datasets.open(here, master) as earlier:
        entries = [earlier.path, *earlier.path.rglob("*")]
        before = [(each.stat().st_mtime_ns, each.stat().st_ctime_ns) for each in entries]
        times = touch_directories(master, 2000)
        with datasets.open(here, master) as later:
            assert contents_of(later.path) == TREE
        assert [(each.stat().st_mtime_ns, each.stat().st_ctime_ns) for each in entries] == before
    with datasets.open(here, master) as dataset:
        assert times_of(dataset.path) == times


def test_the_node_looks_only_at_the_directories_whose_times_are_new(here, master):
    """It locks the tree meanwhile, so a look at every directory would fail other jobs' opens."""
    for first in (1000, 2000):
        touch_directories(master, first)
        with datasets.open(here, master) as dataset:
            path = dataset.path
    os.utime(path / "void", (5, 5))  # A node that looked would put this right.
    os.utime(master / "more", (3000, 3000))
    with datasets.open(here, master, verify=False) as dataset:
        assert (dataset.path / "more").stat().st_mtime == 3000
        assert (dataset.path / "void").stat().st_mtime == 5


@pytest.mark.xfail(reason="journal/bugs/datasets-directory-keeps-an-old-time.md")
def test_a_directory_has_its_present_time_though_an_earlier_job_has_it_open(here, master):
    touch_directories(master, 1000)
    with datasets.open(here, master):
        times = touch_directories(master, 2000)
        with datasets.open(here, master) as later:
            assert times_of(later.path) == times
