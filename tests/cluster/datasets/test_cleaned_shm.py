"""A dataset's files, after something else has removed them from /dev/shm."""

import os
from pathlib import Path

import pytest

from plasmid import datasets
from support import (
    KIB,
    MIB,
    PROGRAM,
    contents_of,
    random_bytes,
    read_dataset,
    restart_under,
    run,
    wait_until_empty,
    with_own_shm,
    write_tree,
)

TREE = {
    "genome.fa": random_bytes(MIB + 1),
    "notes": None,
    "notes/small": b"chr1 17",
    "notes/empty": b"",
    "unused": None,
}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(2, store="8MiB", timeout="10m")


@pytest.fixture
def master(scratch):
    return write_tree(scratch / "hg38", TREE)


def clean(directory: Path, *tests: str) -> None:
    run("chmod", "-R", "u+w", directory, check=True)
    run("find", directory, *tests, "-delete", check=True)


def facts_of(root: Path) -> dict[Path, tuple[int, int]]:
    return {p.relative_to(root): (p.stat().st_mode, p.stat().st_mtime_ns) for p in root.rglob("*")}


@pytest.mark.parametrize("is_put", [False, True], ids=["path", "put"])
def test_files_that_a_cleaner_has_removed_are_made_again(here, there, master, is_put):
    source = datasets.put(here, master, copies=1) if is_put else master
    with datasets.open(here, source) as dataset:
        home, facts = dataset._copy.parents[1], facts_of(dataset._copy)
    for tests in (["-name", "genome.fa"], ["-empty"], ["-type", "f"], ["-mindepth", "1"], []):
        clean(home, *tests)
        with datasets.open(here, source) as dataset:
            assert contents_of(dataset._copy) == TREE and facts_of(dataset._copy) == facts
    assert read_dataset(there, source) == TREE
    assert here.stats()["dataset_read_bytes"] < 2 * MIB
    if is_put:
        datasets.free(here, source)
        wait_until_empty(here, there)


def test_a_last_copy_whose_files_cannot_be_made_again_is_kept(cluster, there, master):
    restart_under(node := cluster.nodes[0], *with_own_shm("16m"))
    inside = ["nsenter", "--preserve-credentials", "-U", "-m", "-t", node.pid, PROGRAM]
    name = run(*inside, "put", "--socket", node.socket, master, check=True).stdout.strip()
    shm = Path(f"/proc/{node.pid}/root/dev/shm")
    clean(next(shm.glob("plasmid-datasets-*")), "-type", "f")
    (shm / "filler").write_bytes(bytes(os.statvfs(shm).f_bavail * 4 * KIB))
    listing = [*inside, "run", "--socket", node.socket, "-i", f"X={name}", "ls", "{X}"]
    assert "no room" in run(*listing).stderr
    assert read_dataset(there, name) == TREE
    (shm / "filler").unlink()
    assert run(*listing).stdout.split() == ["genome.fa", "notes", "unused"]


def test_an_open_does_not_read_a_truncated_copy(here, master):
    with datasets.open(here, master) as dataset:
        (dataset._copy / "genome.fa").chmod(0o644)
        os.truncate(dataset._copy / "genome.fa", 0)
    assert read_dataset(here, master) == TREE


@pytest.mark.parametrize("where", ["notes", "added", "added/deeper"])
@pytest.mark.parametrize("then", ["open", "free"])
def test_files_that_are_mounted_in_a_dataset_are_not_removed(cluster, master, scratch, where, then):
    restart_under(node := cluster.nodes[0], *with_own_shm("64m"))
    theses = write_tree(scratch / "theses", {"mine": b"years of work", "small": b"more"})
    script = """export PLASMID_SOCKET=$1; name=$("$0" put "$2")
        place=$(echo /dev/shm/plasmid-datasets-*/*/hg38)/$4
        mkdir -p "$place"; mount --bind "$3" "$place"; echo mounted
        if [ "$5" = free ]; then
            "$0" free "$name"
            while [ -e "$place" ]; do sleep 0.01; done  # The tree gets another name, and then goes.
            while [ -e /dev/shm/plasmid-datasets-*/*/hg38/unused ]; do sleep 0.01; done
        fi
        "$0" run -i X="$name" true"""
    enter = ["nsenter", f"--target={node.pid}", "--user", "--mount", "--preserve-credentials"]
    ran = run(*enter, "sh", "-ec", script, PROGRAM, node.socket, master, theses, where, then)
    cluster.close()  # The node removes all that it can.
    assert (ran.stdout, ran.returncode) == ("mounted\n", 125), ran.stderr
    assert contents_of(theses) == {"mine": b"years of work", "small": b"more"}
    assert (theses / "mine").stat().st_mode & 0o200 and theses.stat().st_mode & 0o200
