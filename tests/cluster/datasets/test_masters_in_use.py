"""A command that is given the master copy itself fails if that changes, as one with a copy does."""

import contextlib
import mmap
import os
import tempfile
import threading
from pathlib import Path

import pytest

import plasmid
from plasmid import datasets
from sites import sharing_options
from support import MIB, write_tree

pytestmark = pytest.mark.filterwarnings("ignore:.*is read from its master copy")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, timeout="10m")


@pytest.fixture(params=["disk", "memory"])
def master(request, scratch):
    """Its dangling link keeps every caller from a copy."""
    with tempfile.TemporaryDirectory(
        dir="/dev/shm" if request.param == "memory" else scratch
    ) as top:
        Path(top, "dangling").symlink_to("nowhere")
        yield write_tree(Path(top), {"index": b"v1" * 4096})


@contextlib.contextmanager
def fails_at_its_end(store, master):
    with datasets.snapshot(store, master) as path:
        assert path == master
    with pytest.raises(plasmid.InvalidArgument, match="changed"), datasets.snapshot(store, master):
        yield


def test_a_write_through_a_mapping_that_was_there_before(here, master):
    with open(master / "index", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        mapped[0] = mapped[0]
        with fails_at_its_end(here, master):
            mapped[:2] = b"v2"
        mapped[0] = mapped[0]
        with pytest.raises(plasmid.InvalidArgument), datasets.snapshot(here, master):
            mapped[:2] = b"v3"


def test_a_file_that_is_replaced_by_one_of_the_same_size_and_time(here, master):
    before = (master / "index").stat()
    with fails_at_its_end(here, master):
        (master / "index").write_bytes(b"v2" * 4096)
        os.utime(master / "index", ns=(before.st_atime_ns, before.st_mtime_ns))


def test_the_last_of_very_many_files_that_have_no_copy(here):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as top:
        for number in range(20_100):
            Path(top, str(number)).touch()
        with fails_at_its_end(here, Path(top)):
            Path(top, os.listdir(top)[-1]).write_text("v2")


def test_a_master_that_kept_changing_while_it_was_loaded(start_cluster, scratch, background):
    store = start_cluster(1, timeout="10m", **sharing_options()).connect(0)
    master, has_begun = write_tree(scratch / "ref", {"index": b"v1" * MIB}), threading.Event()

    def update():
        with open(master / "index", "r+b", buffering=0) as file:
            while not has_begun.is_set():
                os.pwrite(file.fileno(), b"v2", 0)

    updating = background(update)
    try:
        # A starved writer may let a load through, and the copy's master is then checked as well.
        with (
            pytest.raises(plasmid.InvalidArgument, match="changed"),
            datasets.snapshot(store, master),
        ):
            (master / "index").write_bytes(b"v3")
    finally:
        has_begun.set()
        updating.result()
