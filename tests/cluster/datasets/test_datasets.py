"""Datasets on a healthy cluster: promise 10. test_dataset_faults.py has the rest."""

import json
import os
import shutil
import subprocess
import sys
import threading
import time
from functools import partial
from pathlib import Path

import pytest

import plasmid
from plasmid import datasets
from support import (
    IS_SANITIZED,
    KIB,
    MIB,
    PROGRAM,
    acts_as_others,
    build_preload,
    contents_of,
    frozen,
    in_parallel,
    measures_memory,
    on_nodes_copy,
    process_status,
    random_bytes,
    read_dataset,
    restart_under,
    run,
    store_file,
    total_of,
    wait_until,
    wait_until_empty,
    with_own_shm,
    write_tree,
)

TREE = {
    "genome.1.bt2": random_bytes(3 * MIB + 1),
    "page": random_bytes(64 * KIB),
    "empty": b"",
    "notes/read me \n\udcff.txt": b"hello",
    "notes/deeper/nothing here": None,
    "notes/deeper": None,
    "notes": None,
}
TREE_BYTES = sum(len(data) for data in TREE.values() if data)


@pytest.fixture
def directory(scratch):
    return write_tree(scratch / "index", TREE)


def file_of(scratch: Path, name: str, size: int) -> Path:
    return write_tree(scratch, {name: random_bytes(size)}) / name


def test_nodes_that_start_together_read_the_master_copy_once(start_cluster, directory):
    stores = list(map(start_cluster(12, timeout="10m").connect, range(12)))
    *together, late = stores
    seen = in_parallel(*(partial(read_dataset, store, directory) for store in together * 2))
    assert seen == [TREE] * 22 and read_dataset(late, directory) == TREE
    assert total_of("dataset_read_bytes", stores) == TREE_BYTES


def test_nodes_that_dial_each_other_at_once_still_read_it_once(start_cluster, scratch):
    """One of two such links is broken off, which must not be taken for a keeper's failure."""
    path = file_of(scratch, "index", 24 * MIB)
    for _ in range(10):
        stores = list(map(start_cluster(4, store="32MiB", timeout="10m").connect, range(4)))
        in_parallel(*(partial(datasets.open, store, path) for store in stores))
        assert total_of("dataset_read_bytes", stores) == 24 * MIB


def test_the_next_job_moves_nothing_and_asks_nobody(cluster, here, there, directory):
    read_dataset(here, directory), read_dataset(there, directory)
    before = there.stats()
    with frozen(cluster.nodes[0]), frozen(cluster.nodes[2]):
        assert read_dataset(there, directory) == TREE
    for counter in ("received_bytes", "dataset_read_bytes", "store_used_bytes"):
        assert there.stats()[counter] == before[counter]


@pytest.mark.parametrize("size", [0, 1, 4096, 16 * KIB - 1, 16 * KIB, 252 * KIB, MIB + 1])
def test_a_single_file_keeps_its_name_and_exactly_its_bytes(here, there, scratch, size):
    (scratch / "reads.fq.gz").symlink_to(original := file_of(scratch, "blob", size))
    with datasets.open(there, datasets.put(here, scratch / "reads.fq.gz", copies=1)) as dataset:
        assert (dataset.path.name, dataset.path.is_symlink()) == ("reads.fq.gz", False)
        assert dataset._copy.read_bytes() == original.read_bytes()


def test_files_keep_their_times_and_modes_and_can_be_run(here, there, directory):
    shutil.copy("/bin/echo", directory / "program")
    write_tree(directory, {"script": b"#!/bin/sh\necho script"}).joinpath("script").chmod(0o700)
    for age, path in enumerate([*directory.rglob("*"), directory]):
        os.utime(path, ns=(0, 10**18 - age * 10**17 - 7))
    read_dataset(here, directory)
    for store in (here, there):
        with datasets.open(store, directory) as dataset:
            for path in [*directory.rglob("*"), directory]:
                copy, original = (dataset._copy / path.relative_to(directory)).lstat(), path.stat()
                assert copy.st_mode == original.st_mode & ~0o222
                assert copy.st_mtime_ns == original.st_mtime_ns
            assert run(dataset._copy / "program", "ran").stdout == "ran\n"
            assert run(dataset._copy / "script").stdout == "script\n"


def test_a_dataset_takes_the_place_of_pages_of_the_store(cluster, here, there, scratch):
    def store_pages() -> int:
        return store_file(cluster.nodes[1].pid).stat().st_blocks * 512

    before = store_pages()
    name = datasets.put(here, file_of(scratch, "index", 20 * MIB), copies=1)
    with datasets.open(there, name) as one, datasets.open(cluster.connect(1), name) as other:
        assert one._copy == other._copy
        assert 20 * MIB <= before - store_pages() <= there.stats()["store_used_bytes"] < 21 * MIB
    datasets.free(here, name)
    wait_until_empty(here, there)
    assert store_pages() == before


def test_a_hundred_thousand_small_files_cost_about_their_size(start_cluster, scratch):
    here, there = map(start_cluster(2, store="600MiB", timeout="10m").connect, range(2))
    tree = {f"{i // 1000}/{i}": b"%d" % i * 150 for i in range(100_000)}
    many = write_tree(scratch / "many", tree)
    with datasets.open(here, many), datasets.open(there, many) as dataset:
        assert all((dataset._copy / name).read_bytes() == data for name, data in tree.items())
        for_inodes = 1350 * len(tree)
        assert there.stats()["store_used_bytes"] < 1.25 * 4096 * len(tree) + for_inodes


def test_more_large_files_than_an_image_has_parts(start_cluster, scratch):
    here, there = map(start_cluster(2, store="128MiB", timeout="10m").connect, range(2))
    tree = {str(i): random_bytes(16 * KIB + i % 7) for i in range(4200)}
    assert (
        read_dataset(there, datasets.put(here, write_tree(scratch / "many", tree), copies=1))
        == tree
    )


@pytest.mark.parametrize("wanted_for", ["dataset", "object"])
def test_only_unused_copies_of_paths_are_evicted_and_the_oldest_first(here, scratch, wanted_for):
    paths = [file_of(scratch, name, 12 * MIB) for name in ("used", "put", "older", "newer", "new")]
    used, put, older, newer, new = paths
    with datasets.open(here, used):
        datasets.put(here, put, label="put", copies=1)
        for path in (newer, older, newer):
            datasets.open(here, path).close()
        here.put(bytes(8 * MIB))
        datasets.open(here, new).close() if wanted_for == "dataset" else here.put(bytes(12 * MIB))
        left = {Path(each["label"] or each["path"]).name for each in datasets.ls(here)}
    assert left - {"new"} == {"used", "put", "newer"}


def test_datasets_that_cannot_be_evicted_fill_the_store(start_cluster, scratch):
    store = start_cluster(1, full_timeout=0.3).connect()
    name = datasets.put(store, file_of(scratch, "kept", 40 * MIB), copies=1)
    datasets.open(store, file_of(scratch, "cached", 10 * MIB)).close()
    with pytest.raises(plasmid.StoreFull, match="of datasets"):
        datasets.open(store, file_of(scratch, "more", 30 * MIB))
    assert store.stats()["datasets"] == 2  # Evicting would not have helped.
    datasets.free(store, name)
    datasets.open(store, scratch / "more").close()


def test_puts_of_datasets_share_one_quota(start_cluster, scratch):
    store = start_cluster(1, quota="10MiB").connect()
    path = file_of(scratch, "file", 6 * MIB)
    datasets.put(store, path, copies=1)
    with pytest.raises(plasmid.StoreFull, match="--quota"):
        datasets.put(store, path, copies=1)
    datasets.open(store, path).close()


def rewrite_in_place(path: Path) -> None:
    status = path.stat()
    path.write_bytes(random_bytes(status.st_size))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


@pytest.mark.parametrize("change", ["rewritten", "added", "removed", "renamed", "relinked"])
def test_any_change_makes_a_new_dataset(here, there, directory, change):
    (link := directory / "link").symlink_to("page")
    before = read_dataset(here, directory)
    with datasets.open(there, directory) as old:
        {
            "rewritten": lambda: rewrite_in_place(directory / "page"),
            "added": lambda: (directory / "notes/deeper/new").touch(),
            "removed": lambda: (directory / "empty").unlink(),
            "renamed": lambda: (directory / "empty").rename(directory / "void"),
            "relinked": lambda: (link.unlink(), link.symlink_to("empty")),
        }[change]()
        assert read_dataset(there, directory) == contents_of(directory) != before
        assert contents_of(old._copy) == before


@pytest.fixture
def run_oddly(cluster, scratch):
    """Prints a file from the node's copy, under odd_loader.cc."""
    if IS_SANITIZED:
        pytest.skip("a sanitizer must be the first library")
    preload = f"LD_PRELOAD={build_preload('odd_loader.cc', scratch)}"
    return lambda path: run(
        "env", preload, *on_nodes_copy(cluster.nodes[0].socket, path, "cat", "{X}")
    )


def test_a_second_change_just_after_the_first_is_seen(here, scratch, run_oddly):
    for version in range(100):
        write_tree(scratch / "ref", {"file": b"%04d" % version})
        assert read_dataset(here, scratch / "ref") == {"file": b"%04d" % version}
    time.sleep(1 - time.time() % 1)  # So that both changes could fall in one second.
    for version in "12":
        (scratch / "file").write_text(version)
        assert run_oddly(scratch / "file").stdout == version


def test_a_forged_manifest_is_refused_and_leaves_nothing(here, scratch, run_oddly):
    with datasets.open(here, __file__) as honest:
        home = honest._copy.parents[1]
    refused = run_oddly(write_tree(scratch / "forged", {"x" * 13: b"text"}))
    assert refused.returncode == 1 and "manifest is not sound" in refused.stderr
    wait_until(lambda: len(list(home.iterdir())) == 1, "only the honest dataset is left")


def test_files_that_change_while_they_are_read_give_no_copy_or_one_version(here, scratch):
    """The writer leaves `a` at most one version ahead of `z`, whichever moment is looked at."""
    tree = write_tree(scratch / "ref", {"a": b"0" * 9, "m": bytes(4 * MIB), "z": b"0" * 9})
    stop = threading.Event()

    def keep_changing() -> None:
        for version in range(1, 10**9):
            for name in "az":
                with (tree / name).open("r+b") as file:
                    file.write(b"%09d" % version)
            if stop.wait(0.05 if version % 50 == 0 else 0):
                return

    def read_often() -> None:
        try:
            for _ in range(20):
                with datasets.open(here, tree) as dataset:
                    if dataset._copy:  # Or it kept changing, and was handed over.
                        seen = contents_of(dataset._copy)
                        assert int(seen["a"]) - int(seen["z"]) in (0, 1)
        finally:
            stop.set()

    in_parallel(keep_changing, read_often)
    assert read_dataset(here, tree) == contents_of(tree)


@pytest.mark.parametrize(
    ("call", "obstacle", "said"),
    [
        (datasets.put, "loop", "links to a directory that it is in"),
        (datasets.put, "cycle", "Too many levels of symbolic links"),
        (datasets.put, "pipe", "neither a file nor a directory"),
        (datasets.put, "dangling", "zzz: No such file"),
        (datasets.put, "sizeless", "not as long as"),
        (datasets.put, "large", "--store"),
        (datasets.put, "deep", "levels deep"),
        (datasets.open, "large", "--store"),
        (datasets.open, "deep", "levels deep"),
    ],
)
def test_what_cannot_be_a_dataset_gives_a_clear_error_and_leaves_nothing(
    here, directory, call, obstacle, said
):
    path = directory / "zzz"
    {
        "loop": lambda: path.symlink_to(directory),
        "cycle": lambda: path.symlink_to(path),
        "pipe": lambda: os.mkfifo(path),
        "dangling": lambda: path.symlink_to("nowhere"),
        "large": lambda: path.write_bytes(bytes(65 * MIB)),
        "deep": lambda: (path / ("a/" * 300)).mkdir(parents=True),
        "sizeless": lambda: path.symlink_to("/proc/version"),
    }[obstacle]()
    with pytest.raises((plasmid.InvalidArgument, plasmid.StoreFull), match=said):
        call(here, directory)
    wait_until_empty(here)


def test_a_full_dev_shm_gives_a_clear_error_and_leaves_nothing(start_cluster, scratch):
    cluster = start_cluster(1, store="8MiB")
    restart_under(node := cluster.nodes[0], *with_own_shm("16m,nr_inodes=20"))
    store, shm = cluster.connect(), Path(f"/proc/{node.pid}/root/dev/shm")
    many = write_tree(scratch / "many", {str(i): bytes(20 * KIB) for i in range(30)})
    with pytest.raises(plasmid.StoreFull, match="/dev/shm"):
        datasets.put(store, many)
    wait_until_empty(store)
    assert list(shm.glob("*/*")) == []
    assert store.get(store.put(bytes(7 * MIB))) == bytes(7 * MIB)


def test_a_caller_with_another_dev_shm_is_told_so(cluster, here, directory):
    runner = [PROGRAM, "run", "--socket", cluster.nodes[0].socket, "-s", f"X={directory}"]
    assert "another /dev/shm" in run(*with_own_shm("1m"), *runner, "--", "true").stderr
    wait_until_empty(here)


@acts_as_others
def test_only_callers_who_can_read_the_source_get_it_and_only_the_group_can_enter(
    start_cluster, scratch, directory
):
    scratch.chmod(0o755)
    cluster = start_cluster(1, group="users")
    cluster.directory.chmod(0o711)
    script = """if True:
        import grp, os, sys, plasmid, plasmid.datasets
        os.setgroups([grp.getgrnam("users").gr_gid]), os.setgid(60001), os.setuid(60001)
        with plasmid.datasets.open(plasmid.connect(sys.argv[1]), sys.argv[2]) as dataset:
            print(dataset._copy, len((dataset._copy / "page").read_bytes()))
    """
    as_member = partial(run, sys.executable, "-c", script, cluster.nodes[0].socket, directory)
    path, size = as_member().stdout.split()
    assert int(size) == len(TREE["page"])
    assert "denied" in run("ls", path, user=60002, group=60002, extra_groups=[]).stderr
    (directory / "page").chmod(0o600)
    read_dataset(cluster.connect(), directory)
    assert "No such file" in as_member().stderr  # It is left out of that caller's copy.
    directory.chmod(0o700)
    assert "index: Permission denied" in as_member().stderr


@pytest.mark.parametrize(("nodes", "copies"), [(1, 1), (3, 2)])
def test_the_command_puts_two_copies_where_it_can(start_cluster, command, directory, nodes, copies):
    cluster = start_cluster(nodes)
    assert command("put", f"--socket={cluster.nodes[0].socket}", directory).returncode == 0
    assert sum(cluster.connect(n).stats()["dataset_primaries"] for n in range(nodes)) == copies


def test_put_get_and_free_of_a_directory(cluster, command, directory, scratch):
    here, there = (f"--socket={node.socket}" for node in cluster.nodes[:2])
    name = command("put", here, "--copies=2", directory).stdout.strip()
    assert "--output" in command("get", there, name).stderr
    assert "exists" in command("get", there, name, "-o", directory).stderr
    assert command("get", there, name, "-o", scratch / "copy").returncode == 0
    assert contents_of(scratch / "copy") == TREE
    assert command("free", there, name).returncode == command("free", here, name).returncode == 0
    wait_until_empty(*map(cluster.connect, range(3)))
    assert "freed" in command("get", there, name, "-o", scratch / "late").stderr


def test_an_open_dataset_outlasts_a_free_and_its_connection(cluster, here, there, directory):
    with datasets.open(there, name := datasets.put(here, directory, copies=1)) as dataset:
        datasets.free(here, name)
        there.close()
        wait_until_empty(here)
        assert contents_of(dataset._copy) == TREE
    wait_until_empty(cluster.connect(1))


def test_a_name_that_nobody_has_is_lost_at_once(here):
    with pytest.raises(plasmid.ObjectLost, match="dataset-01"):
        datasets.open(here, "dataset-01" + "0" * 30)


@measures_memory
def test_a_stream_is_put_in_bounded_memory_and_refused_early(start_cluster, scratch):
    cluster = start_cluster(1, store="256MiB")
    command = [PROGRAM, "put", "-", "--socket", cluster.nodes[0].socket]
    (spool := scratch / "spool").mkdir()
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    start = partial(subprocess.Popen, command, env=os.environ | {"TMPDIR": str(spool)}, **pipes)
    block = random_bytes(MIB)
    with start() as putting:
        putting.stdin.writelines([block] * 200)
        assert process_status(putting.pid, "RssAnon") * KIB < 40 * MIB
        name = putting.communicate()[0].decode().strip()
    with datasets.open(cluster.connect(), name) as dataset:
        assert dataset._copy.read_bytes() == block * 200

    with start(bufsize=0) as putting:
        with pytest.raises(BrokenPipeError):
            putting.stdin.writelines([block] * 100)
        assert b"has room for" in putting.stderr.read() and putting.wait() == 1
    assert list(spool.iterdir()) == [] and cluster.connect().stats()["datasets"] == 1


def test_ls_and_top_show_the_whole_clusters_datasets(cluster, here, there, command, directory):
    name = datasets.put(here, directory, copies=2, label="hg38\x1b[2J")
    read_dataset(here, directory)
    socket = f"--socket={cluster.nodes[2].socket}"
    with datasets.open(there, directory):
        by_path, by_name = json.loads(command("ls", socket, "--json").stdout)
    assert by_path == {
        **dict.fromkeys(("name", "label")),
        "path": str(directory),
        "size": TREE_BYTES,
        "user": directory.owner(),
        "copies": 2,
        "wanted_copies": 0,
        "primaries": [],
        "cached": sorted([here.node, there.node]),
        "idle_seconds": 0,
    }
    assert (by_name["name"], len(by_name["primaries"])) == (name, 2) and by_name["idle_seconds"] > 0
    wait_until(lambda: here.overview()["stats"]["datasets"] == 4, "a survey has seen them")
    for shown in (command("ls", socket).stdout, command("top", socket).stdout):
        assert "hg38?[2J" in shown and str(directory) in shown and name in shown
