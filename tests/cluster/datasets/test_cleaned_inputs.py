"""Programs that are using a dataset when a cleaner of /dev/shm comes, or another job writes."""

import contextlib
import os
import shutil
from pathlib import Path

import pytest

import plasmid
from plasmid import datasets
from plasmid.commands import datasets as commands
from support import contents_of, frozen, read_dataset, run, write_tree

INTRUDER = 60011  # No test runs a node as this user, since a node would sweep his directories.
TREE = {"a": b"1", "later": None, "later/b": b"2", "later/c": b"3"}


@pytest.fixture
def cluster(start_cluster, monkeypatch):
    cluster = start_cluster(1, store="64MiB", timeout="10m")
    monkeypatch.setenv("PLASMID_SOCKET", cluster.nodes[0].socket)
    return cluster


@pytest.fixture
def master(scratch):
    return write_tree(scratch / "master", TREE)


@pytest.fixture(params=["path", "put"])
def source(request, here, master):
    return datasets.put(here, master, copies=1) if request.param == "put" else master


def copy_of(store: plasmid.Store, source: object) -> Path:
    with datasets.open(store, source) as dataset:
        return dataset._copy


def remove(path: Path) -> None:
    run("chmod", "-R", "u+w", path.parent, check=True)
    run("rm", "-r", path, check=True)


@contextlib.contextmanager
def taken_over(node, copy: Path):
    """The node's directory is removed, and an intruder takes its name."""
    home = copy.parents[1]
    forged = write_tree(
        home.with_name(f"forged-{home.name}"), {f"{copy.relative_to(home)}/a": b"forged"}
    )
    if os.geteuid() == 0:
        os.chown(forged, INTRUDER, INTRUDER)
    with frozen(node):
        remove_home = 'chmod -R u+w "$0"; rm -r "$0"; mv -T "$1" "$0"'
        run("sh", "-ec", remove_home, home, forged, check=True)
        try:
            yield
        finally:
            shutil.rmtree(home, ignore_errors=True)


def test_a_path_that_was_given_before_a_cleaning_leads_to_no_other_users_file(
    cluster, here, source
):
    with datasets.open(here, source) as dataset:
        paths = dataset.path, dataset.path.resolve()
        with taken_over(cluster.nodes[0], dataset._copy):
            assert list(map(contents_of, paths)) == [TREE, TREE]


def test_an_open_dataset_gives_its_own_bytes_or_an_error_after_a_cleaning(
    cluster, here, master, source
):
    with datasets.open(here, source) as dataset, taken_over(cluster.nodes[0], dataset._copy):
        if source == master:
            with dataset.open("a") as file:
                assert file.read() == b"1"
            (master / "a").write_text("new")
        else:
            for call in (dataset.files, dataset.__fspath__):
                with pytest.raises(plasmid.SystemFailure, match="removed"):
                    call()
        with pytest.raises(OSError, match="Stale"):  # Not FileNotFoundError, which tools pass over.
            dataset.open("a")


@pytest.mark.parametrize("strays", [0, 2])
def test_a_get_gives_no_directory_that_lacks_a_file(here, master, scratch, monkeypatch, strays):
    def open_and_clean(*arguments, open_dataset=datasets.open) -> plasmid.Dataset:
        remove((later := (dataset := open_dataset(*arguments))._copy / "later") / "b")
        write_tree(later, {f"b.{number}": b"" for number in range(strays)})
        os.utime(later, ns=(0, 0))  # As systemd-tmpfiles does, it leaves an old time.
        return dataset

    arguments = [datasets.put(here, master, copies=1), "-o", f"{scratch}/copy"]
    with monkeypatch.context() as patched, pytest.raises(plasmid.Error, match="removed"):
        patched.setattr(datasets, "open", open_and_clean)
        commands.get(arguments)
    assert not (scratch / "copy").exists()
    if strays == 0:
        assert commands.get(arguments) == 0 and contents_of(scratch / "copy") == TREE


def test_an_unverified_open_whose_tree_has_gone_gets_a_new_one(here, master):
    remove(copy_of(here, master).parent)
    with datasets.open(here, master, verify=False) as dataset:
        assert contents_of(dataset._copy) == TREE


def test_what_a_tool_adds_to_a_put_is_not_seen_by_a_job_that_began_earlier(here, master):
    name = datasets.put(here, master, copies=1)
    with datasets.open(here, name) as earlier, datasets.open(here, name) as dataset:
        path = earlier.path
        dataset.path.chmod(0o755)  # Root need not.
        write_tree(dataset.path.resolve(), {"a.fai": b"half"})
        assert contents_of(path) == read_dataset(here, name) == TREE
