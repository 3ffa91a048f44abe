"""Using a dataset harms nothing of the user's: no lock, no directory, and no saved put."""

import fcntl
import os
import sys

import pytest

import plasmid
from plasmid import datasets
from sites import KINDS, site_of
from support import (
    IS_SANITIZED,
    PROGRAM,
    build_preload,
    read_dataset,
    run,
    with_own_shm,
    write_tree,
)

NO_MOUNTS = (
    "echo 0 >/proc/sys/user/max_user_namespaces; "
    'exec setpriv --bounding-set="$0" --inh-caps=-all "$@"'
)


@pytest.fixture
def cluster(start_cluster, monkeypatch):
    cluster = start_cluster(1, store="16MiB", timeout="10m")
    monkeypatch.setenv("PLASMID_SOCKET", cluster.nodes[0].socket)
    return cluster


def snapshot(store: plasmid.Store, master) -> None:
    with datasets.snapshot(store, master):
        read_dataset(store, master)  # Root's snapshot reads no file.


@pytest.mark.filterwarnings("ignore:.*master cop")
@pytest.mark.parametrize("use", [datasets.put, read_dataset, snapshot])
def test_a_caller_keeps_its_locks_on_the_files_that_it_loads(here, scratch, use):
    master = write_tree(scratch / "master", {"db": b"rows", "genome": b"GATTACA"})
    try_lock = "import fcntl, sys; fcntl.lockf(open(sys.argv[1], 'r+'), 6)"  # LOCK_EX | LOCK_NB
    with (master / "db").open("r+") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        use(here, master)
        assert "BlockingIOError" in run(sys.executable, "-c", try_lock, master / "db").stderr
    assert here.stats()["dataset_read_bytes"] == 11


def test_a_sweep_removes_no_directory_for_its_name_alone(scratch):
    names = [f"/dev/shm/plasmid-datasets-{end}" for end in ("staging", "backup")]
    names.append(f"{scratch}/plasmid-files-2027010912000000")
    script = """for each; do mkdir $each; echo $each >$each/x; done
        "$0" sweep; for each; do cat $each/x; done"""
    sweep = ["env", f"TMPDIR={scratch}", "sh", "-ec", script, PROGRAM, *names]
    assert run(*with_own_shm("1M"), *sweep).stdout.split() == names


@pytest.mark.parametrize(
    ("kind", "rights"),
    [*((kind, "") for kind in KINDS), ("this user", "-all"), ("this user", "-all,+dac_override")],
    ids=[*KINDS, "a user without mounts", "root without mounts"],
)
def test_no_write_through_an_open_files_name_reaches_the_nodes_copy(scratch, kind, rights):
    script = """import contextlib, os, plasmid
store = plasmid.connect()
for source in (plasmid.datasets.put(store, "counts"), "counts"):
    with plasmid.datasets.open(store, source) as dataset, dataset.open() as file:
        with open("counts", "r+") as master:
            master.write("2" if source == "counts" else "1")
        first = file.read(1)
        assert os.path.realpath(f"/dev/fd/{file.fileno()}") != "/counts"
        with contextlib.suppress(OSError), open(f"/dev/fd/{file.fileno()}", "r+") as again:
            again.write("9")
        is_shared = os.path.samestat(os.fstat(file.fileno()), dataset._copy.stat())
        print(first.decode(), dataset._copy.read_text()[0], is_shared)"""
    before = ["unshare", "-r", "sh", "-c", NO_MOUNTS, rights] if rights else []
    with site_of(kind, scratch) as site:
        printed = site.output('seq 9999 >counts; "$@"', *before, "python3", "-c", script)
    assert printed.splitlines() == [f"1 1 {'dac_override' not in rights}"] * 2


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer must be the first library")
@pytest.mark.parametrize("source", ["-", "few/0", "few", "many"])
def test_no_command_succeeds_with_bytes_that_the_disk_has_refused(here, scratch, source):
    write_tree(scratch, {"few/0": b"1"} | {f"many/{number}": b"1" for number in range(110)})
    (scratch / ("syncfs" if source == "many" else "fsync")).touch()
    refusing = [f"LD_PRELOAD={build_preload('refuse_calls.cc', scratch)}", f"REFUSE_IN={scratch}"]
    words = ["put", "-"]
    if source != "-":
        words = ["get", datasets.put(here, scratch / source, copies=1), "-o", scratch / "copy"]
    done = run("env", *refusing, PROGRAM, *words, input="GATTACA")
    assert (done.returncode, done.stdout) == (1, "") and "Input/output error" in done.stderr
    assert not (scratch / "copy").exists()


def test_a_free_of_a_mistyped_name_is_refused(here):
    """One in 16,000 passes for a name."""
    name = datasets.put(here, __file__, copies=1)
    wrong = [name[:at] + "34"[name[at] == "3"] + name[at + 1 :] for at in range(8, len(name))]
    done = run(PROGRAM, "free", *wrong)
    assert done.returncode == 1 and done.stderr.count("dataset-") >= len(wrong) - 2
    assert [run(PROGRAM, "free", name).returncode for _ in range(2)] == [0, 0]


def test_the_path_of_a_put_that_nobody_closes_lasts_until_the_exit(here, scratch):
    name = datasets.put(here, write_tree(scratch / "calls", {"1.vcf": b"1"}), copies=1)
    script = """import os, sys, plasmid
store = plasmid.connect()
paths = {plasmid.datasets.open(store, sys.argv[1]).path for _ in range(3)}
plasmid._native.sweep_datasets()
print(*(os.listdir(path) for path in paths))
assert "plasmid-files" not in os.popen(f"ls -l /proc/{os.getpid()}/fd 2>&1").read()
(changed := paths.pop() / "1.vcf").chmod(0o644)
changed.write_text("2")
print((plasmid.datasets.open(store, sys.argv[1]).path / "1.vcf").read_text())"""
    (temporary := scratch / "tmp").mkdir()
    done = run("env", f"TMPDIR={temporary}", sys.executable, "-c", script, name)
    assert (done.stdout.split(), done.stderr) == (["['1.vcf']", "1"], "")
    assert not os.listdir(temporary)
