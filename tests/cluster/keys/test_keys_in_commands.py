"""Jobs and keys from a shell."""

import json

import pytest

from faults import TIMEOUT
from plasmid import InvalidArgument, ObjectLost, datasets
from sites import sharing_options
from support import MIB, PROGRAM, contents_of, pattern, run, wait_until, with_own_shm, write_tree

TREE = {"a": b"A", "empty": b"", "deep": None, "deep/large": pattern(1, 3 * MIB), "é ü": b"C"}


@pytest.fixture
def plasmid(cluster, scratch, monkeypatch):
    monkeypatch.setenv("PLASMID_SOCKET", str(cluster.nodes[0].socket))

    def command(*arguments: object, status: int = 0):
        done = run(PROGRAM, *arguments, cwd=scratch)
        assert done.returncode == status, done.stderr
        return done.stdout if status == 0 else done.stderr

    return command


def test_a_new_job_is_detached_and_goes_by_its_id_or_label(plasmid, here):
    name = plasmid("jobs", "--new", "cohort", "--copies", 3, "--quota", "1MiB").strip()
    (job,) = here.jobs()
    assert (job.id, job.label, job.detached) == (name, "cohort", True)
    assert (job.copies, job.quota) == (3, MIB)
    ref = here.put(b"GATTACA", job=job, key="s7/chr1")
    assert plasmid("get", "plasmid://cohort/s7/chr1") == "GATTACA"
    plasmid("jobs", "--new", "cohort")
    assert "2 jobs" in plasmid("ls", "plasmid://cohort", status=1)
    listed = json.loads(plasmid("ls", "--json", f"plasmid://{name}/s7"))
    assert listed == [{"key": "s7/chr1", "bytes": 7, "ref": str(ref)}]


def test_outputs_are_saved_under_keys_and_are_later_steps_inputs(plasmid, here, scratch):
    write_tree(scratch / "tree", TREE)
    plasmid("jobs", "--new", "cohort")
    step = "run", "--job", "cohort", "-o", "s7/reads.txt=out", "-o", "s7/tree=tree", "--"
    for _ in range(2):
        plasmid(*step, "sh", "-c", "printf GATTACA > {s7/reads.txt}")
    assert "s7/reads.txt" in plasmid(*step, "sh", "-c", "printf other > out", status=125)
    (job,) = here.jobs()
    assert here.get(here.lookup(job, "s7/reads.txt", 0)) == b"GATTACA"
    assert len(here.refs(job)) == len(here.keys(job)) == 5
    plasmid("get", "plasmid://cohort/s7/tree", "-o", "copy")
    assert contents_of(scratch / "copy") == TREE
    inputs = "-i", "IN=plasmid://cohort/s7/reads.txt", "-s", "DIR=plasmid://cohort/s7/tree/"
    assert plasmid("run", *inputs, "--", "cat", "{IN}", "{DIR}/a") == "GATTACAA"
    assert json.loads(plasmid("ls", "--json", "plasmid://cohort/t")) == []
    assert "name each" in plasmid(
        "free", "plasmid://cohort/s7/tree/a", "plasmid://cohort/s7", status=1
    )
    plasmid("free", "plasmid://cohort/s7/reads.txt")
    plasmid(*step, "true")
    assert plasmid("get", "plasmid://cohort/s7/reads.txt") == "other" and len(here.keys(job)) == 5


def test_a_run_that_cannot_save_one_output_saves_none(plasmid, here):
    job = here.job("cohort")
    step = "run", "--job", "cohort", "-o", "first=a", "-o", "second=b", "--", "sh", "-c"
    plasmid(*step, "touch a b; exit 3", status=3)
    assert "b" in plasmid(*step, "rm b", status=125)
    assert "b" in plasmid(*step, "head -c 1M /dev/zero > a; mkfifo b", status=125)
    assert here.keys(job) == {}
    assert here.refs(job) == []


@pytest.mark.parametrize(
    ("job", "key", "words"), [("mistyped", "k", "no job"), ("cohort", "k" * 1025, "1024 bytes")]
)
def test_a_bad_job_or_key_is_refused_before_the_command(plasmid, here, scratch, job, key, words):
    here.job("cohort")
    assert words in plasmid("run", "--job", job, "-o", f"{key}=a", "--", "touch", "a", status=125)
    assert not (scratch / "a").exists()


@pytest.mark.parametrize("key", ["top/../escape", "top//escape", "top/a/"])
def test_a_key_makes_no_file_outside_its_directory(plasmid, here, scratch, key):
    here.put(b"A", job=here.job("cohort"), key=key)
    assert "no file can" in plasmid("get", "plasmid://cohort/top", "-o", "copy", status=1)
    assert contents_of(scratch) == {}


@pytest.mark.parametrize("first", [0, 1])
def test_parts_are_counted_from_zero_or_from_one(plasmid, here, first):
    here.put(b"GATTACA", job=here.job("cohort"), key="k")
    for command in (("save", "cohort", "night"), ("load", "night")):
        printed = {plasmid(*command, "--part", f"{first + part}/2") for part in range(2)}
        assert "is not I/N" in plasmid(*command, "--part", "3/2", status=2)
    (name,) = printed
    assert plasmid("get", f"plasmid://{name.strip()}/k") == "GATTACA"


def test_a_snapshot_of_keys_is_shared_and_follows_them(start_cluster):
    cluster = start_cluster(3, store="16MiB", timeout="10m", **sharing_options())
    stores = [cluster.connect(node) for node in range(3)]
    job = stores[0].job("cohort", copies=1)
    tree = TREE | {"deep/large": pattern(1, 9 * MIB)}  # No store has room for it twice.
    files = {f"s7/{name}": data for name, data in tree.items() if data is not None}
    stores[0].put_many([*files.values(), b"B"], job=job, keys=[*files, "s70"])
    with (
        datasets.snapshot(stores[1], "plasmid://cohort/s7") as first,
        datasets.snapshot(cluster.connect(1), f"plasmid://{job.id}/s7/") as second,
        datasets.snapshot(stores[2], "plasmid://cohort/s7") as third,
    ):
        assert first == second and contents_of(first) == contents_of(third) == tree
        assert stores[2].stats()["dataset_read_bytes"] == 0
        stores[0].free([stores[0].lookup(job, key) for key in ("s7/a", "s7/deep/large")])
        stores[0].put(b"T", job=job, key="s7/a")
        with datasets.snapshot(stores[1], "plasmid://cohort/s7") as later:
            assert contents_of(later) == {"a": b"T", "empty": b"", "é ü": b"C"}
        assert contents_of(first) == tree
    stores[0].put(b"", job=job, key="s7/../escape")
    with pytest.raises(InvalidArgument, match="no file can"):
        datasets.snapshot(stores[1], "plasmid://cohort/s7")


def test_a_snapshot_of_keys_ends_with_its_job_once_nothing_uses_it(start_cluster):
    cluster = start_cluster(3, timeout="10m", **sharing_options())
    stores = [cluster.connect(node) for node in range(3)]
    job, other = (stores[0].job(label, copies=1, detached=True) for label in ("cohort", "other"))
    for each in (job, other):
        stores[0].put(b"#!/bin/sh\nprintf GATTACA", job=each, key="bin/tool")
        datasets.snapshot(stores[1], f"plasmid://{each.label}/bin").close()
    with datasets.snapshot(stores[2], "plasmid://cohort/bin") as path:
        stores[0].end_job(job)
        wait_until(lambda: stores[1].stats()["datasets"] == 1, "the unused copy has gone")
        assert run("sh", path / "tool").stdout == "GATTACA" and (path / "tool").stat().st_mode & 1
    wait_until(lambda: stores[2].stats()["datasets"] == 0, "the other has gone")
    assert [each["path"] for each in datasets.ls(stores[0])] == ["plasmid://other/bin"]


def test_a_pod_gets_a_private_snapshot_of_keys(cluster, here):
    here.put(b"GATTACA", job=here.job("cohort"), key="s7/a")
    words = "--socket", cluster.nodes[1].socket, "-s", "S=plasmid://cohort/s7", "--", "cat", "{S}/a"
    done = run(*with_own_shm("1m"), PROGRAM, "run", *words)
    assert (done.returncode, done.stdout) == (0, "GATTACA") and "private copy" in done.stderr


def test_a_snapshot_of_a_lost_object_is_refused_and_leaves_nothing(start_cluster):
    cluster = start_cluster(2, timeout=TIMEOUT)
    store = cluster.connect(0)
    store.scatter([b"A", b"C"], cluster.names, job=store.job("cohort", copies=1), keys=["a", "b"])
    cluster.nodes[1].kill()
    with pytest.raises(ObjectLost):
        datasets.snapshot(store, "plasmid://cohort")
    wait_until(lambda: store.stats()["datasets"] == 0, "its room is free")


def test_a_job_is_saved_and_loaded(plasmid, here):
    here.put(b"GATTACA", job=here.job("cohort"), key="k")
    plasmid("save", "cohort", "night")
    plasmid("jobs", "--end", "cohort")
    name = plasmid("load", "night").strip()
    assert (
        plasmid("get", f"plasmid://{name}/k") == plasmid("get", "plasmid://cohort/k") == "GATTACA"
    )
    assert "no save at day" in plasmid("load", "day", status=1)
