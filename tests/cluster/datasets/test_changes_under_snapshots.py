"""What changes while a dataset is in use gives an error, and never an old or a mixed answer."""

import contextlib
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

import plasmid
from plasmid import datasets
from sites import IMMUTABLE, KINDS, OWNER, SHARERS, site_of
from support import MIB, acts_as_others, run, wait_until, write_tree

REFERENCE = "mkdir -p ref/sub; echo small >ref/sub/small; seq 9999 >ref/large; ln -s ref latest"
both_kinds = pytest.mark.parametrize(
    "source", ["latest", "$(plasmid put ref)"], ids=["path", "put"]
)


@pytest.fixture
def site(request, scratch):
    with site_of(getattr(request, "param", OWNER), scratch) as site:
        site.output(REFERENCE)
        yield site


@contextlib.contextmanager
def waiting_job(site, source: str = "latest", then: str = "true"):
    """Gives the job and its snapshot's path. It goes on once it has read a line."""
    options = f"-s R={source} -o OUT=out"
    script = f"touch out; echo $R; read _; {then}"
    with site.started(f'exec plasmid run {options} -- sh -c "$1"', script) as job:
        yield job, Path(job.stdout.readline().strip())


def assert_fails(job, said: str) -> None:
    complaint = job.communicate("\n")[1]
    assert job.returncode == 125 and said in complaint and "OUT=" not in complaint, complaint


@pytest.mark.parametrize("site", dict.fromkeys([OWNER, KINDS[0]]), indirect=True)
@pytest.mark.parametrize(
    ("change", "said"),
    [
        ("echo other >$s", "small"),
        ("echo other >new; mv new $s", "small"),
        ("rm $s", "small"),
        ("touch $s", "small"),
        ("chmod 600 $s", "small"),
        ("touch -r $s t; echo SMALL >$s; touch -r t $s", "small"),
        ("echo SMALL >new; touch -r $s new; mv new $s", "small"),
        ("touch ref/sub/added", "latest"),
        ("mkfifo ref/pipe", "pipe"),
        ("cp -a ref next; ln -sfn next latest", "latest"),
        ("rm -r ref", "latest"),
    ],
)
def test_a_command_fails_if_the_source_of_its_snapshot_has_changed(site, change, said):
    with waiting_job(site) as (job, _):
        site.output(f"s=ref/sub/small; sleep 0.02; {change}")
        assert_fails(job, f"{said} changed")


def test_an_answer_of_no_is_checked_too(site):
    with waiting_job(site, then="grep -q done $R/sub/small") as (job, _):
        site.output("echo done >ref/sub/small")
        assert_fails(job, "small changed")


def test_a_lock_file_that_comes_and_goes_fails_no_command(site):
    with waiting_job(site) as (job, _):
        site.output("touch ref/lock; rm ref/lock; plasmid run -s R=ref -- flock {R}/large true")
        assert "OUT=" in job.communicate("\n")[1] and job.returncode == 0


def test_another_jobs_hard_link_to_a_snapshots_file_fails_no_command(site):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as staged, waiting_job(site) as (job, _):
        os.chmod(staged, 0o777)
        site.output("sleep 0.02; plasmid run -s R=ref -- ln {R}/large $1", staged)
        assert "OUT=" in job.communicate("\n")[1] and job.returncode == 0


def test_the_masters_own_path_never_gives_old_bytes(site):
    """So an engine keeps no stale result, and nor does a container that is left running."""
    with waiting_job(site, then="cat ref/sub/small $R/sub/small") as (job, _):
        site.output("echo new >ref/sub/small")
        assert job.communicate("\n")[0] == "new\nsmall\n"


@acts_as_others
@both_kinds
@pytest.mark.parametrize("site", SHARERS[:2], indirect=True)
@pytest.mark.parametrize("name", ["large", "sub/small"])
def test_a_write_to_the_nodes_copy_that_is_undone_is_noticed(site, source, name):
    """Through a mapping, root changes no time. Its open must not wait the kernel's 45 s either."""
    script = """import mmap, os, signal, sys
signal.alarm(30)
memory = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 1)
memory[0] += 1
memory[0] -= 1"""
    with waiting_job(site, source) as (job, path):
        run(sys.executable, "-c", script, path / name, check=True)
        assert_fails(job, "something")


@acts_as_others
@both_kinds
def test_a_copy_that_has_a_writer_is_given_to_nobody(site, source):
    source = site.output(f"echo {source}").strip()
    path = site.output("plasmid run -s R=$1 echo {R}", source).strip()
    with open(f"{path}/large", "r+b"):
        done = site.sh("plasmid run -s R=$1 echo {R}", source)
    assert done.returncode == 0 and "/dev/shm" not in done.stdout and "can write" in done.stderr


@pytest.mark.parametrize(
    "damage",
    [
        "echo 2 | dd of=large conv=notrunc status=none",
        "echo other >sub/small",
        "rm large",
        ">added",
    ],
)
def test_a_copy_that_was_damaged_before_is_replaced_though_only_one_fits(site, damage):
    look = "plasmid run -s R=ref -- sh -c 'diff -r $R ref && echo $R'"
    path = site.output(f"truncate -s 40M ref/large; {look}").strip()
    site.output(f"""cd {path}; chmod -R u+w .; {damage}; chmod -R a-w .
        for it in large sub/small . sub; do touch -c -r $OLDPWD/ref/$it $it; done""")
    assert site.output(look).startswith("/dev/shm/")


@both_kinds
@pytest.mark.parametrize(
    "deed",
    [
        "chmod u+w sub; rm sub/small",
        "chmod u+w sub; rm sub/small; plasmid run -s R=$1 true",
        "chmod u+w .; touch added",
        "chmod u+w .; mv sub away; mv away sub; chmod u-w .",
        "chmod 0 large; chmod 444 large",
        "chmod -R u+w ../..; rm -r $(realpath ../..)",
    ],
    ids=["removed", "made again", "added", "away", "closed", "cleaned"],
)
def test_a_command_whose_snapshot_was_changed_in_dev_shm_saves_nothing(site, source, deed):
    source = site.output(f"realpath -e {source} 2>&- || plasmid put ref").strip()
    with waiting_job(site, source) as (job, path):
        site.output(f"sleep 0.02; cd {path}; {deed}", source)
        assert_fails(job, "changed or removed")


@pytest.mark.parametrize("site", [IMMUTABLE], indirect=True)
def test_a_command_fails_if_root_has_made_its_snapshot_mutable(site):
    with waiting_job(site) as (job, path):
        site.output(f"sleep 0.02; chattr -i {path}/large; chattr +i {path}/large")
        assert_fails(job, "changed or removed ref/large")


@acts_as_others
@pytest.mark.parametrize("site", KINDS[:1], indirect=True)
@pytest.mark.parametrize(
    ("deed", "status"),
    [("echo 2 >$P/large", 125), ("rm $P/large", 125), ("ln $P/large link; touch $P/index", 0)],
)
def test_a_change_to_the_files_of_a_private_copy_fails_the_command(site, deed, status):
    assert site.sh('plasmid run -i P=$(plasmid put ref) sh -c "$1"', deed).returncode == status


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, timeout="10s", full_timeout="10m")


@pytest.fixture
def master(scratch):
    return write_tree(scratch / "master", {"status": b"running\n", "lock": b""})


def test_no_copy_is_made_of_a_file_that_the_node_is_making_again(here, master, scratch):
    with datasets.open(here, datasets.put(here, master, copies=1)) as dataset:
        (dataset._copy / "status").chmod(0o600)  # As the node has it until it is whole.
        os.truncate(dataset._copy / "status", 3)
        with pytest.raises(plasmid.SystemFailure, match="try again"):
            dataset._copy_to(scratch / "copy")


def test_an_open_dataset_has_no_file_of_a_later_version(here, master):
    write_tree(master, {"set-uid": b"1"}).joinpath("set-uid").chmod(0o4755)
    with datasets.open(here, master) as dataset:
        write_tree(master, {"added": b"2", "more/added": b"2", "set-uid": b"22"})
        (master / "link").symlink_to("/etc/passwd")
        for name in ("added", "more/added", "link"):
            with pytest.raises(FileNotFoundError):
                dataset.open(name)
        with pytest.raises(OSError, match="Stale"):
            dataset.open("set-uid")


@pytest.mark.parametrize("kind", ["too large", "in memory", "parent"])
def test_nor_has_it_under_a_link_to_a_directory_that_has_no_copy(here, master, scratch, kind):
    with tempfile.TemporaryDirectory(dir="/dev/shm" if kind == "in memory" else scratch) as made:
        shared = write_tree(scratch if kind == "parent" else Path(made), {"a/b": b"1", "c": b"1"})
        os.truncate(shared / "c", 999 * MIB if kind == "too large" else 1)
        (scratch / "current").symlink_to(shared)
        (master / "ref").symlink_to("../current")
        (master / "dangling").symlink_to(shared / "a/added")
        with datasets.open(here, master) as before, datasets.open(here, master) as dataset:
            listed = before.files()
            write_tree(shared, {"a/b": b"22", "a/added": b"2"})
            (scratch / "current").unlink()
            assert dataset.files() == listed and "ref/a/b" in listed
            with dataset.open("ref/c") as file:
                assert file.read(1) == b"1"
            for name, error in [
                ("ref/a/b", "Stale"),
                ("ref/a/added", "No such"),
                ("dangling", "No such"),
            ]:
                with pytest.raises(OSError, match=error):
                    dataset.open(name)


def test_a_directory_that_goes_during_a_scan_fails_no_open(here, master):
    script = "import os, sys\nwhile True: os.mkdir(sys.argv[1]); os.rmdir(sys.argv[1])"
    with subprocess.Popen([sys.executable, "-c", script, master / "temporary"]) as neighbour:
        try:
            wait_until((master / "temporary").exists, "it has begun")
            until = time.monotonic() + 2
            while time.monotonic() < until:
                datasets.open(here, master).close()
        finally:
            neighbour.kill()
