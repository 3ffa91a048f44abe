"""A path's copy looks like a read-only `cp -RLp` of its master copy."""

import json
import os
import shutil
import stat
import sys
from pathlib import Path

import pytest

from plasmid import datasets
from support import KIB, MIB, acts_as_others, random_bytes, read_dataset, run, write_tree

GENOME = random_bytes(10 * MIB)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(2, store="32MiB", timeout="10m")


@pytest.fixture
def master(scratch):
    tree = {"genome": bytes(MIB), "program": b"#!/bin/sh", "more/small": b"1", "void": None}
    root = write_tree(scratch / "master", tree | {f"more/{i}": b"" for i in range(20)})
    for name, mode in {"genome": 0o640, "program": 0o750, "more": 0o2775, "void": 0o1777}.items():
        (root / name).chmod(mode)
    (root / "in").symlink_to("more/small")
    for name in ("genome", "more/small"):
        (root / f"{name} again").hardlink_to(root / name)
    for age, path in enumerate([*root.rglob("*"), root]):
        os.utime(path, ns=(0, 10**18 - age * 10**17 - 7), follow_symlinks=False)
    return root


def looks_of(root: Path) -> list[str]:
    """In the order in which the directories list their entries, and without write bits."""
    listed = run("find", "-L", root, "-printf", "%M %P %T@\n", "-type", "f", "-printf", "%s\n")
    return [line[:10].replace("w", "-") + line[10:] for line in listed.stdout.splitlines()]


def test_modes_times_and_order_are_the_masters(here, there, master):
    for store in (here, there):
        with datasets.open(store, master) as dataset:
            assert looks_of(dataset._copy) == looks_of(master)
            assert run("find", dataset._copy, "-perm", "/222", "-o", "-type", "l").stdout == ""


def test_a_tree_that_is_made_again_looks_the_same(here, master):
    with datasets.open(here, master) as dataset:
        copy = dataset._copy
    run("chmod", "u+w", copy, copy / "more", copy / "void", check=True)
    for name in ("in", "genome", "more/small again", "more/7"):
        (copy / name).unlink()
    write_tree(copy, {"void/added/index": b"1", "added": b"2"})
    (copy / "in").symlink_to("genome")
    with datasets.open(here, master) as dataset:
        assert looks_of(dataset._copy) == looks_of(master)
    run("chmod", "-R", "u+w", copy.parent, check=True)
    shutil.rmtree(copy)
    with datasets.open(here, master) as dataset:
        assert looks_of(dataset._copy) == looks_of(master)


def test_a_put_has_read_only_files_in_the_place_of_links(here, there, master):
    with datasets.open(there, datasets.put(here, master, copies=1)) as dataset:
        for path in master.rglob("*"):
            copy, original = (dataset._copy / path.relative_to(master)).lstat(), path.stat()
            mode = 0o555 if original.st_mode & 0o111 else 0o444
            mode &= 0o777 if original.st_mode & stat.S_IROTH else 0o700
            assert copy.st_mode == stat.S_IFMT(original.st_mode) | mode
            assert copy.st_mtime_ns == original.st_mtime_ns


@pytest.mark.parametrize("link", [os.link, os.symlink])
@pytest.mark.parametrize("how", ["path", "put"])
def test_a_files_names_share_its_room(here, there, scratch, link, how):
    root = write_tree(scratch / "refs", {"genome": GENOME, "small": bytes(15 * KIB)})
    for tool in range(7):
        (root / str(tool)).mkdir()
        for name in ("genome", "small"):
            link(root / name, root / str(tool) / name)
    source = root if how == "path" else datasets.put(here, root, copies=1)
    assert (
        read_dataset(here, source)["6/genome"] == read_dataset(there, source)["0/genome"] == GENOME
    )
    assert here.stats()["dataset_read_bytes"] == len(GENOME) + 15 * KIB
    assert there.stats()["store_used_bytes"] < 11 * MIB


def test_what_links_lead_to_outside_is_copied_once(here, scratch):
    write_tree(scratch, {"blobs/genome": GENOME, "blobs/unused": b"1", "notes/a": b"22", "1": None})
    links = {"a": "../blobs/genome", "b": "a", "c": scratch / "notes", "d": "../notes/a"}
    for name, text in links.items():
        (scratch / "1" / name).symlink_to(text)
    with datasets.open(here, scratch / "1") as dataset:
        copies = list(dataset._copy.parent.rglob("*"))
        sizes = {path.stat().st_ino: path.stat().st_size for path in copies if path.is_file()}
        assert sorted(sizes.values()) == [2, len(GENOME)]
    (scratch / "notes/a").write_bytes(b"333")
    datasets.open(here, scratch / "1").close()
    assert here.stats()["dataset_read_bytes"] == 2 * len(GENOME) + 5


@pytest.mark.parametrize("obstacle", ["large", "deep"])
def test_a_link_to_what_cannot_be_copied_costs_only_that(here, scratch, obstacle):
    outside = {"large": {"reads": bytes(33 * MIB)}, "deep": {"a/" * 300: None}}[obstacle]
    project = write_tree(scratch / "project", {"notes": b"1"})
    (project / "raw").symlink_to(write_tree(scratch / "raw", outside))
    with datasets.open(here, project) as dataset:
        assert dataset.files()[0] == "notes"
        with dataset.open("notes") as file:
            assert file.read() == b"1"
    assert here.stats()["dataset_read_bytes"] == (obstacle == "large")


def test_links_to_one_master_copy_share_one_dataset(here, master, scratch):
    for job in "ab":
        (scratch / job).symlink_to(master)
        datasets.open(here, scratch / job).close()
    assert [each["path"] for each in datasets.ls(here)] == [str(master)]


def test_what_cannot_be_copied_faithfully_is_left_out(here, scratch):
    root = write_tree(scratch / "master", {"plain": b"1", "set-uid": b"2"})
    (root / "set-uid").chmod(0o4755)
    os.mkfifo(root / "pipe")
    assert read_dataset(here, root) == {"plain": b"1"}
    for name in ("set-uid", "pipe"):
        datasets.open(here, root / name).close()
    assert here.stats()["datasets"] == 1


def test_a_lock_file_that_came_and_went_makes_no_new_dataset(here, master):
    for _ in range(2):
        datasets.open(here, master).close()
        (master / "lock").touch()
        (master / "lock").unlink()
    assert here.stats()["datasets"] == 1


@acts_as_others
def test_a_group_gets_no_private_file_and_can_change_nothing(start_cluster, scratch):
    cluster = start_cluster(1, group="users")
    for directory in (scratch, cluster.directory):
        directory.chmod(0o711)
    modes = {"shared": 0o666, "own": 0o600, "own program": 0o744, "root's": 0o640, ".": 0o777}
    root = write_tree(scratch / "master", dict.fromkeys(list(modes)[:-1], b"1"))
    for name, mode in modes.items():
        os.chown(root / name, 0 if name == "root's" else 60001, 0)
        (root / name).chmod(mode)
    script = """if True:
        import grp, json, os, sys, plasmid, plasmid.datasets
        os.setgroups([grp.getgrnam("users").gr_gid]), os.setgid(60001), os.setuid(60001)
        with plasmid.datasets.open(plasmid.connect(sys.argv[1]), sys.argv[2]) as dataset:
            files = {path.name: path.read_text() for path in dataset._copy.iterdir()}
            paths = [dataset._copy, *dataset._copy.iterdir()]
            print(json.dumps([files, any(os.access(path, os.W_OK) for path in paths)]))
    """
    done = run(sys.executable, "-c", script, cluster.nodes[0].socket, root, check=True)
    assert json.loads(done.stdout) == [{"shared": "1"}, False]
