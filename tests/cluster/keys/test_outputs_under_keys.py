"""The outputs of `plasmid run --job` appear together, and a rerun leaves one result."""

import contextlib
import itertools
import os
import signal
import subprocess
from collections import Counter
from pathlib import Path

import pytest

from plasmid import datasets
from sites import sharing_options
from support import MIB, PROGRAM, build_preload, contents_of, pattern, run, wait_until, write_tree
from watching import running


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, timeout="10m", **sharing_options())


@pytest.fixture
def job(here):
    return here.job("cohort")


@pytest.fixture
def plasmid(cluster, job, scratch):
    def command(verb: str, *arguments: object, status: int = 0, node: int = 0):
        done = run(PROGRAM, verb, "--socket", cluster.nodes[node].socket, *arguments, cwd=scratch)
        assert done.returncode == status, done.stderr
        return done.stdout

    return command


def saved(store, job, prefix: str = "") -> dict:
    found = store.keys(job, prefix)
    return {key.removeprefix(prefix): bytes(store.get(ref)) for key, ref in found.items()}


@pytest.mark.parametrize(
    "rerun",
    [
        "mkdir d; echo 1 >d/other",
        "mkdir d; echo 1 >d/a; echo 2 >d/b; echo 3 >d/c",
        "mkdir d; echo 9 >d/a; echo 2 >d/b",
        "mkdir d; echo 1 >d/a",
        "mkdir d",
        "echo 1 >d",
    ],
)
def test_a_rerun_with_another_result_saves_nothing(plasmid, here, job, rerun):
    first = "rm -rf d; mkdir d; echo 1 >d/a; echo 2 >d/b"
    step = "run", "--job", "cohort", "-o", "calls=d"
    for node in (0, 1):
        plasmid(*step, "--", "sh", "-c", first, node=node)
    plasmid(*step, "-o", "log=log", "--", "sh", "-c", f"rm -r d; touch log; {rerun}", status=125)
    assert saved(here, job) == {"calls/a": b"1\n", "calls/b": b"2\n"}
    assert len(here.refs(job)) == 2


def test_one_output_may_lie_under_another(plasmid, here, job):
    for _ in range(2):
        outputs = "-o", "s7/=d", "-o", "s7/log=log"
        plasmid("run", "--job", "cohort", *outputs, "--", "sh", "-c", "mkdir -p d; touch d/a log")
    assert list(here.keys(job)) == ["s7/a", "s7/log"]


@pytest.mark.parametrize("tree", [{}, {"a": b"A", "none": None, "deep": None, "deep/none": None}])
def test_an_empty_directory_is_saved_and_read(plasmid, here, job, scratch, tree):
    (scratch / "hits").mkdir()
    write_tree(scratch / "hits", tree)
    plasmid("run", "--job", "cohort", "-o", "hits=hits", "--", "true")
    for number, url in enumerate(["plasmid://cohort/hits", "plasmid://cohort/hits/"]):
        plasmid("get", url, "-o", f"get{number}")
        for option in "is":
            plasmid("run", f"-{option}", f"D={url}", "--", "cp", "-r", "{D}", f"{option}{number}")
        for copy in (scratch / f"{way}{number}" for way in ("get", "i", "s")):
            assert copy.is_dir() and contents_of(copy) == tree
            run("chmod", "-R", "u+w", copy)
    plasmid("free", *(f"plasmid://cohort/{key}" for key in here.keys(job)))
    assert here.keys(job) == {}


def test_an_input_from_keys_stays_for_descendants_and_is_checked(plasmid, here, job, scratch):
    here.put(b"GATTACA", job=job, key="db/names")
    step = "run", "-i", "DB=plasmid://cohort/db", "--", "sh", "-c"
    os.mkfifo(scratch / "go")
    daemon = "(read _ <go; cat $DB/names >part; mv part seen) >/dev/null 2>&1 & echo $DB"
    path = Path(plasmid(*step, daemon).strip())
    (scratch / "go").write_text("\n")
    wait_until((scratch / "seen").exists, "the daemon has read")
    assert (scratch / "seen").read_text() == "GATTACA"
    wait_until(lambda: not path.exists(), "the copy has gone")
    plasmid(*step, "touch $DB/index")
    plasmid(*step, "rm -f $DB/names", status=125)


def test_a_retry_on_another_node_sees_its_inputs_at_the_same_paths(plasmid, here, job, scratch):
    write_tree(scratch / "ref", {"genome": b"GATTACA"})
    here.put(b"ACGT", job=job, key="reads")
    sam = scratch.name  # Other runs of this test share /tmp.
    inputs = "-s", "R=ref", "-i", f"P={datasets.put(here, scratch / 'ref')}"
    step = "run", "--job", "cohort", *inputs, "-i", "K=plasmid://cohort/reads", "-o", f"{sam}=out"
    script = "echo {R} {P} {K} >out; cat {R}/genome {P}/genome {K}"
    for node in range(3):
        assert plasmid(*step, "--", "sh", "-c", script, node=node) == "GATTACAGATTACAACGT"
    assert not any(
        Path(path).parents[1].exists() for path in saved(here, job)[sam].decode().split()
    )


def test_a_steps_paths_do_not_depend_on_other_steps(plasmid, here, job, cluster, scratch):
    here.put(b"ACGT", job=job, key="index")
    step = "run", "--job", "cohort", "-i", "K=plasmid://cohort/index"
    inner = *step, "--socket", cluster.nodes[0].socket, "-o", f"{scratch.name}=out"
    inner = *inner, "--", "sh", "-c", "echo $K >out"
    plasmid(*step, "-o", "other=out", "--", PROGRAM, *inner)
    plasmid(*inner)


def test_a_path_that_another_copy_or_user_has_is_not_used(plasmid, cluster, scratch):
    write_tree(scratch / "ref", {"genome": b"GATTACA"})
    (scratch / "out").touch()
    step = "run", "--job", "cohort", "-s", "R=ref", "-o", f"{scratch.name}=out", "--", "sh", "-c"
    show = *step, "echo $R; cat $R/genome"
    waiting = PROGRAM, step[0], "--socket", cluster.nodes[0].socket, *step[1:], "echo $R; read _"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "cwd": scratch}
    with running(*waiting, **pipes) as first:
        path = first.stdout.readline().strip()
        assert plasmid(*show).split() == [path, "GATTACA"]
        other, read = plasmid(*show, node=1).split()
        assert other != path and read == Path(path, "genome").read_text() == "GATTACA"
        Path(path).parent.unlink()
        Path(path).parent.symlink_to(scratch)
        first.communicate("\n")
        assert first.returncode == 125
    (directory := Path(path).parents[1]).mkdir()
    (directory / "copy").symlink_to("/left/by/a/killed/run")
    directory.chmod(0o777)
    assert plasmid(*show).split()[0] != path
    directory.chmod(0o755)
    assert plasmid(*show).split() == [path, "GATTACA"] and not directory.exists()


RESULTS = {
    "one": {"d/a": b"1", "d/large": pattern(1, MIB), "log": b"same"},
    "other": {"d/b": b"2", "d/large": pattern(1, MIB), "log": b"same"},
}


@contextlib.contextmanager
def stopped_at(step: int, scratch: Path, *words: object):
    """Gives the command, and the pid of its process that has stopped, if it got to that step."""
    (link := scratch / "stopped").unlink(missing_ok=True)
    library = scratch / "stop_at_send.so"
    variables = {"LD_PRELOAD": library, "STOP_AT_STEP": str(step), "STOPPED": link}
    with running(PROGRAM, *words, cwd=scratch, env=os.environ | variables) as process:
        wait_until(lambda: link.is_symlink() or process.poll() is not None, "it stops or ends")
        pid = int(os.readlink(link)) if link.is_symlink() else None
        if pid:
            wait_until(lambda: ") T " in Path(f"/proc/{pid}/stat").read_text(), "it has stopped")
        yield process, pid


@pytest.mark.parametrize(
    "fault, rival",
    [("stall", "other"), ("terminate", "other"), ("kill", "one"), ("restart", "one")],
)
def test_two_runs_leave_one_whole_result_whatever_happens_at_any_step(
    cluster, here, scratch, fault, rival
):
    build_preload("stop_at_send.cc", scratch)
    for name, files in RESULTS.items():
        write_tree(scratch / name, {"d": None} | files)

    def words(name: str, node: int, job) -> list:
        outputs = "-o", f"d={scratch}/{name}/d", "-o", f"log={scratch}/{name}/log"
        return ["run", "--socket", cluster.nodes[node].socket, "--job", job.id, *outputs, "true"]

    for step in itertools.count():
        with here.job("cohort") as job:
            with stopped_at(step, scratch, *words("one", 1, job)) as (first, pid):
                assert saved(here, job) in ({}, RESULTS["one"])
                if pid and fault in ("terminate", "kill"):
                    os.kill(pid, signal.SIGKILL if fault == "kill" else signal.SIGTERM)
                if pid and fault == "restart":
                    cluster.nodes[1].restart()
                second = run(PROGRAM, *words(rival, 2, job))
                if pid and fault != "kill":
                    os.kill(pid, signal.SIGCONT)
                first.wait()
            result = saved(here, job)
        assert result in (RESULTS["one"], RESULTS[rival]), (step, second.stderr)
        assert (second.returncode == 0) == (result == RESULTS[rival]), (step, second.stderr)
        assert first.returncode != 0 or result == RESULTS["one"], step
        assert fault != "stall" or (first.returncode == 0) == (result == RESULTS["one"]), step
        if not pid:
            break
    assert step >= 10


def test_a_run_that_is_killed_at_any_step_leaves_all_its_datasets_or_none(cluster, here, scratch):
    build_preload("stop_at_send.cc", scratch)
    for step in itertools.count():
        own = write_tree(scratch / str(step), {"d/a": b"1", "log": b"2"})
        outputs = "-o", f"D={own}/d", "-o", f"L={own}/log"
        words = "run", "--socket", cluster.nodes[1].socket, *outputs, "true"
        with stopped_at(step, scratch, *words) as (process, pid):
            if not pid:
                assert process.wait() == 0 and step >= 10
                break
            os.kill(pid, signal.SIGKILL)
            process.wait()

    def counts() -> set[int]:
        return {*Counter(Path(each["label"]).parent for each in datasets.ls(here)).values()}

    wait_until(lambda: counts() == {2}, "each run has left both, or neither")
