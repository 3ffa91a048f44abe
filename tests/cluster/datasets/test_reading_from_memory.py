"""What a program that calls `datasets.open` reads."""

import mmap
import os
import tempfile
from pathlib import Path

import pytest

import plasmid
from plasmid import datasets
from sites import shares_open_files
from support import (
    MIB,
    PROGRAM,
    contents_of,
    in_parallel,
    random_bytes,
    run,
    write_tree,
)

FILES = {"genome": random_bytes(MIB), "notes/empty": b"", "notes/small": b"small\n"}


@pytest.fixture
def master(scratch, monkeypatch):
    (scratch / "tmp").mkdir()
    monkeypatch.setenv("TMPDIR", str(scratch / "tmp"))
    return write_tree(scratch / "master", FILES)


@pytest.fixture(params=["path", "put"])
def source(request, here, master):
    return datasets.put(here, master, copies=1) if request.param == "put" else master


def is_in_memory(file) -> bool:
    return os.fstat(file.fileno()).st_dev == os.stat("/dev/shm").st_dev


@shares_open_files
def test_open_reads_the_nodes_copy(there, source, scratch):
    with datasets.open(there, source) as dataset:
        assert dataset.files() == sorted(FILES)
        for name, data in FILES.items():
            with dataset.open(name) as file:
                assert is_in_memory(file) and file.read() == data
        with (
            dataset.open("genome") as file,
            mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as view,
        ):
            assert view[:] == FILES["genome"]
        with dataset.open("./notes/../notes//small", "r", encoding="ascii") as file:
            assert file.name == file.fileno()  # Or a library would open a namesake.
            assert is_in_memory(file) and list(file) == ["small\n"]
        assert not os.listdir(scratch / "tmp")


def test_open_refuses_what_is_no_file_of_the_dataset(here, source):
    refusals = {"missing": FileNotFoundError, "notes": IsADirectoryError, "": IsADirectoryError}
    with datasets.open(here, source) as dataset:
        for name, error in refusals.items():
            with pytest.raises(error):
                dataset.open(name)
        for name in ("../master/genome", "/etc/passwd"):
            with pytest.raises(plasmid.InvalidArgument, match="relative"):
                dataset.open(name)
        with pytest.raises(plasmid.InvalidArgument, match="only be read"):
            dataset.open("genome", "r+b")
    with pytest.raises(plasmid.InvalidArgument, match="closed"):
        dataset.open("genome")


def test_open_follows_links_as_the_master_does_and_keeps_one_version(here, master, scratch):
    write_tree(scratch / "far", {"file": b"far"})
    (master / "far").symlink_to("../far")
    (master / "near").symlink_to("notes/small")
    (master / "notes/up").symlink_to("..")
    (master / "loop").symlink_to("loop")
    with datasets.open(here, master) as dataset:
        (master / "near").unlink()
        (master / "near").symlink_to("genome")
        write_tree(master, {"notes/small": b"new", "far/file": b"new", "added": b""})
        assert dataset.files() == sorted([*FILES, "near", "far/file"])
        with dataset.open("near") as near, dataset.open("far/file") as far:
            assert (near.read(), far.read()) == (b"small\n", b"far")


def test_files_that_the_node_has_no_copy_of_are_listed_and_read_too(here, master):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        (master / "memory").symlink_to(write_tree(Path(memory), {"a/b": b"b"}))
        for source, name, others in ((master, "memory/a/b", FILES), (memory, "a/b", [])):
            with datasets.open(here, source) as dataset, dataset.open(name) as file:
                assert dataset.files() == sorted([name, *others]) and file.read() == b"b"


@shares_open_files
def test_a_lone_file_has_an_empty_name(here, master):
    for source in (master / "genome", datasets.put(here, master / "genome", copies=1)):
        with datasets.open(here, source) as dataset, dataset.open() as file:
            assert dataset.files() == [""] and is_in_memory(file) and file.read() == FILES["genome"]


def test_the_path_of_a_master_is_its_own_name(here, master, monkeypatch):
    monkeypatch.chdir(master.parent)
    os.symlink("master", "latest")
    with datasets.open(here, "latest") as dataset:
        monkeypatch.chdir("/")
        assert dataset.path == master.with_name("latest") and os.fspath(dataset) == str(
            dataset.path
        )


def test_the_path_of_a_put_is_a_private_copy_until_it_is_closed(here, master, scratch):
    (master / "genome").chmod(0o755)
    with datasets.open(here, datasets.put(here, master, copies=1)) as dataset:
        (path,) = set(in_parallel(*[lambda: dataset.path] * 4))
        assert path.name == "master" and path.parent.stat().st_mode & 0o077 == 0
        assert contents_of(path) == contents_of(master)
        for name in ("", "notes", *FILES):
            copy, original = (path / name).stat(), (master / name).stat()
            assert copy.st_mtime_ns == original.st_mtime_ns
            assert copy.st_mode & 0o322 == original.st_mode & 0o100
    assert not os.listdir(scratch / "tmp")


def test_forked_children_share_one_copy_of_a_put_which_goes_with_their_parents_close(
    cluster, here, master, scratch, start_worker
):
    script = """
        import multiprocessing
        def look(_):
            return str(dataset.path), (dataset.path / "notes/small").read_text()
        with plasmid.datasets.open(plasmid.connect(sys.argv[1]), sys.argv[2]) as dataset:
            with multiprocessing.get_context("fork").Pool(3) as pool:
                ((_, text),) = set(pool.map(look, range(30), 1))
        print(text, end="")
    """
    worker = start_worker(script, cluster.nodes[0].socket, datasets.put(here, master, copies=1))
    assert worker.communicate() == ("small\n", "") and not os.listdir(scratch / "tmp")


def test_a_killed_programs_copy_is_swept_and_a_living_ones_is_not(
    cluster, here, master, start_worker
):
    script = """
        dataset = plasmid.datasets.open(plasmid.connect(sys.argv[1]), sys.argv[2])
        print(dataset.path)
        input()
    """
    worker = start_worker(
        script, cluster.nodes[0].socket, name := datasets.put(here, master, copies=1)
    )
    left = worker.stdout.readline().strip()
    with datasets.open(here, name) as dataset:
        path = dataset.path
        assert os.path.exists(left)
        worker.kill(), worker.wait()
        assert run(PROGRAM, "sweep").returncode == 0
        assert not os.path.exists(left) and contents_of(path) == contents_of(master)
