"""What another user can do with the names of Plasmid's directories in /tmp and /dev/shm."""

import contextlib
import os
import re
import select
import shutil
import socket
import stat
from pathlib import Path

import pytest

import plasmid
from plasmid import datasets, layout
from plasmid.janitor import janitor
from support import acts_as_others, contents_of, random_bytes, write_tree

INTRUDER = 60011  # No test runs a node as this user, since a node would sweep his directories.


@pytest.fixture
def taken_home(here, scratch):
    """The node's directory of datasets was removed, and its name is now another user's."""
    write_tree(scratch, {"first": b"first"})
    with datasets.open(here, scratch / "first") as dataset:
        path = dataset._copy
    shutil.rmtree(home := path.parents[1])
    # It gets the name last, since any node would sweep it away for as long as it is root's.
    forged = write_tree(home.with_name(scratch.name), {str(path.relative_to(home)): b"forged"})
    os.chown(forged, INTRUDER, INTRUDER)
    forged.rename(home)
    yield home
    shutil.rmtree(home)


@acts_as_others
def test_a_node_makes_no_dataset_in_a_directory_that_has_taken_its_name(here, scratch, taken_home):
    before = contents_of(taken_home)
    write_tree(scratch, {"private": (data := random_bytes(100))})
    with datasets.open(here, scratch / "private") as dataset:
        assert dataset._copy.read_bytes() == data
        assert dataset._copy.parents[1] != taken_home
    assert contents_of(taken_home) == before


@acts_as_others
def test_a_worker_reads_no_dataset_from_a_directory_that_has_taken_its_name(
    here, scratch, taken_home
):
    with (
        contextlib.suppress(plasmid.SystemFailure),
        datasets.open(here, scratch / "first") as first,
    ):
        assert first._copy.read_bytes() == b"first"


def test_the_path_of_a_dataset_cannot_be_guessed_from_its_nodes_directory(here, there):
    with datasets.open(here, __file__) as first, datasets.open(there, __file__) as second:
        assert first._copy.parent.name != second._copy.parent.name


def relay_with_false_paths(listener: socket.socket, real: str, false_home: Path) -> None:
    def forge(found: re.Match) -> bytes:
        return bytes(false_home).rjust(len(found[0]), b"/")

    with listener.accept()[0] as worker, socket.socket(socket.AF_UNIX) as node:
        node.connect(real)
        while True:
            source = select.select([worker, node], [], [])[0][0]
            said, passed, *_ = socket.recv_fds(source, 1 << 16, 1)
            if not said:
                return
            said = re.sub(rb"/dev/shm/plasmid-datasets-\w{6}", forge, said)
            socket.send_fds(node if source is worker else worker, [said], passed)
            for descriptor in passed:
                os.close(descriptor)


@pytest.mark.parametrize("is_loaded", [True, False], ids=["to open", "to fill"])
def test_a_worker_touches_no_directory_just_because_a_node_names_it(
    cluster, here, scratch, background, is_loaded
):
    files = {"source": b"data", "1/source": b"x", "1.parts/0": b"y", "results/thesis": b"z"}
    before = contents_of(write_tree(scratch, files))
    if is_loaded:
        datasets.open(here, scratch / "source").close()
    path = str(cluster.directory / "relay.sock")
    with socket.create_server(path, family=socket.AF_UNIX) as listener:
        background(relay_with_false_paths, listener, cluster.nodes[0].socket, scratch)
        with plasmid.connect(path) as store, pytest.raises(plasmid.Error, match="not the node's"):
            datasets.open(store, scratch / "source").close()
    assert contents_of(scratch) == before


def test_the_parts_of_a_dataset_are_not_writable_by_all(cluster, here, scratch):
    datasets.put(here, write_tree(scratch, {"small": b"data"}), copies=1)
    # The part that has the small files keeps its mode, and lives on in the node's mapping.
    pid = cluster.nodes[0].pid
    lines = Path(f"/proc/{pid}/maps").read_text().splitlines()
    [span] = (line.split()[0] for line in lines if ".parts/0" in line)
    try:
        mode = os.stat(f"/proc/{pid}/map_files/{span}").st_mode
    except PermissionError:
        pytest.skip("only root can follow a mapping to its file")
    assert stat.S_IMODE(mode) == 0o600


def test_a_state_directory_that_appears_after_the_check_is_not_used(command, scratch, monkeypatch):
    state, lstat = layout.state_directory(), os.lstat

    def look_and_then_plant(path, **options):
        try:
            return lstat(path, **options)
        finally:
            if str(path) == state:
                os.makedirs(f"{state}/plasmid-cluster", exist_ok=True)

    with monkeypatch.context() as patched, pytest.raises(plasmid.NodeUnreachable):
        patched.setattr(os, "lstat", look_and_then_plant)
        layout.default_socket()


def test_a_state_directory_that_others_could_rename_is_refused(command, scratch):
    scratch.chmod(0o777)
    assert "another user could replace" in command("down").stderr
    scratch.chmod(0o1777)
    assert command("down").returncode == 0


def test_with_no_state_directory_there_is_no_node_whoever_can_write_to_its_parent(command, scratch):
    scratch.chmod(0o777)  # As the /tmp of many containers.
    with pytest.raises(plasmid.NodeUnreachable, match="no node is running"):
        plasmid.connect()


@pytest.mark.parametrize("verb", ["up", "down"])
def test_a_directory_that_up_did_not_make_is_left_alone(command, scratch, verb):
    files = {"plasmid-cluster/thesis": b"years of work", "plasmid-cluster/peers": b"mine"}
    before = contents_of(write_tree(scratch / "state", files))
    (scratch / "state").chmod(0o700)
    assert "not made by" in command(verb).stderr
    assert contents_of(scratch / "state") == before


def test_down_leaves_a_file_that_a_user_has_put_among_the_clusters(command):
    for _ in range(2):
        assert command("up", "--nodes=1", "--store=8MiB").returncode == 0
        (notes := Path(layout.cluster_directory(), "notes")).touch()
        assert command("down").stdout == "Stopped 1 node.\n"
        assert sorted(os.listdir(notes.parent)) == ["notes", "processes"]


def test_a_janitor_follows_no_link_that_has_taken_its_directorys_name(scratch):
    (target := scratch / "target").touch(0o400)
    with janitor(scratch / "spool"):
        (scratch / "spool").symlink_to(target)
    assert stat.S_IMODE(target.stat().st_mode) == 0o400
