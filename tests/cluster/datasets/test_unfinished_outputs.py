"""An output is saved only if the command ran to its own end, and nobody still writes it."""

import signal
import subprocess
from pathlib import Path

import pytest

import plasmid
from plasmid import datasets
from support import PROGRAM, read_dataset, run, wait_until, write_tree

RUN = f"{PROGRAM} run -o OUT=out --names names --"


@pytest.fixture
def cluster(start_cluster, scratch, monkeypatch):
    cluster = start_cluster(1, store="16MiB", timeout="10m")
    monkeypatch.setenv("PLASMID_SOCKET", cluster.nodes[0].socket)
    monkeypatch.chdir(write_tree(scratch, {"out": b"yesterday\n", "work": None}))
    return cluster


def saved(store: plasmid.Store) -> bytes:
    name = Path("names").read_text().strip().removeprefix("OUT=")
    with datasets.open(store, name) as dataset, dataset.open() as file:
        return file.read()


def test_an_outputs_path_works_from_any_directory(here):
    run(*RUN.split(), "sh", "-c", "cd work; echo today >{OUT}; echo too >>$OUT", check=True)
    assert saved(here) == b"today\ntoo\n"


def test_an_outputs_path_may_be_a_part_of_another(here):
    run(*RUN.split(), "sh", "-c", "echo today >$PWD/{OUT}", check=True)
    assert saved(here) == b"today\n"
    assert run(*RUN.split(), "sh", "-c", "cd work; echo tomorrow >./{OUT}").returncode == 125


def test_a_shell_is_given_no_directorys_name_to_split(here, scratch, monkeypatch):
    write_tree(scratch, {"cohort": b"precious", "cohort 2/work": None})
    monkeypatch.chdir("cohort 2")
    run(*RUN.split(), "sh", "-c", "echo today >{OUT}", check=True)
    assert (saved(here), (scratch / "cohort").read_text()) == (b"today\n", "precious")
    done = run(*RUN.split(), "sh", "-c", "cd work; echo tomorrow >{OUT}")
    assert done.returncode == 125 and "did not write out" in done.stderr


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT, signal.SIGUSR1])
def test_a_command_that_stops_gracefully_at_a_signal_saves_nothing(here, number):
    script = f"trap 'exit 0' {number}; echo half | tee out; while :; do sleep 0.01; done"
    command = ["env", "--default-signal", *RUN.split(), "sh", "-c", script]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as runner:
        runner.stdout.readline()
        runner.send_signal(number)
    assert runner.returncode == -number and datasets.ls(here) == []


def test_a_signal_that_is_named_as_harmless_costs_no_output(here):
    script = "trap 'echo busy' USR1; echo; until test -e go; do sleep 0.01; done; echo AC >out"
    command = ["env", "--default-signal", *RUN.split()[:-1], "--harmless-signal=USR1"]
    with subprocess.Popen([*command, "sh", "-c", script], stdout=subprocess.PIPE) as runner:
        runner.stdout.readline()
        runner.send_signal(signal.SIGUSR1)
        assert runner.stdout.readline() == b"busy\n"
        Path("go").touch()
    assert (runner.returncode, saved(here)) == (0, b"AC\n")


def test_dd_may_be_asked_for_its_progress(here):
    command = ["env", "--default-signal", *RUN.split(), "dd", "bs=1", "of=out"]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0
    ) as runner:
        runner.stdin.write(b"A")
        wait_until(lambda: Path("out").read_text() == "A", "dd has begun")
        runner.send_signal(signal.SIGUSR1)
        runner.stderr.readline()
        runner.communicate(b"C")
    assert (runner.returncode, saved(here)) == (0, b"AC")


# The command ends only once the shell has started the last stage.
FEED = "sh -c 'seq 3 >$0; until test -e up; do sleep 0.01; done'"
FIRST = f"{RUN} {FEED} /dev/stdout"
FILTER = "sh -c 'read _; touch up; exec sort'"
LATE = """sh -c 'read -r first; touch up; rest=$(cat); echo "$first $rest" >$0' out"""
UNNAMED = LATE.replace(">$0' out", ">out'")


@pytest.mark.parametrize(
    "line",
    [
        f"{FIRST} | {FILTER} >out",
        f"{FIRST} | {UNNAMED}",
        f"{FIRST} | cat | {UNNAMED}",
        f"{FIRST} 2>&1 | {LATE}",
        f"timeout 1h {FIRST} | {LATE}",
        f"(timeout 1h {FIRST} | {FILTER}) >out",
        f"{RUN} {FEED} >({LATE})",
    ],
    ids=["open", "late", "third", "with errors", "under timeout", "inherited", "substituted"],
)
def test_an_output_that_a_later_stage_writes_is_refused(here, line):
    done = run("bash", "-o", "pipefail", "-c", line)
    assert done.returncode == 125 and datasets.ls(here) == []
    assert "inside the command" in done.stderr + Path("out").read_text()


@pytest.mark.parametrize(
    "line",
    [
        f"timeout 1h {RUN} seq 3 >out",
        f"({RUN} sh -c 'seq 3 >out'; echo done) 2>&1 | tee work/out | grep --label=out .",
        f"{RUN} sh -c 'seq 3 >out' 2>&1 | awk -v sample=out 1",
        f"{RUN} sh -c 'seq 3 >out' | until test -s names; do sleep 0.01; done",
        f"{RUN.replace('names --', '/dev/stdout --')} sh -c 'seq 3 >out' | cat >names",
    ],
    ids=["redirected", "logged", "labelled", "awaits the names", "names in the pipe"],
)
def test_a_process_that_writes_no_output_any_more_holds_up_nothing(here, line):
    run("bash", "-o", "pipefail", "-c", line, check=True)
    assert saved(here) == b"1\n2\n3\n"


def test_an_output_that_a_script_opens_only_after_the_run_is_refused(here):
    run("bash", "-c", f"timeout 1h {FIRST} | {UNNAMED}")
    assert datasets.ls(here) == []


def test_an_output_that_is_up_to_date_is_saved_beside_a_log(here):
    wait = "sh -c 'until test -e log; do sleep 0.01; done'"
    run("bash", "-o", "pipefail", "-c", f"timeout 1h {RUN} {wait} | tee log", check=True)
    assert saved(here) == b"yesterday\n"


def test_an_output_that_a_later_stage_names_is_refused_or_whole(cluster, here, scratch):
    write_tree(scratch, {"results/sorted": b"yesterday\n"})
    tool = "sh -c 'echo done >$OUT/log; seq 3; sleep 0.3'"
    sorter = """sh -c 'all=$(sort); sleep 5; echo "$all" >$0/sorted' results"""
    options = f"--socket {cluster.nodes[0].socket} -o OUT=results --names names"
    line = f"{PROGRAM} run {options} -- {tool} | {sorter}"
    if run("bash", "-o", "pipefail", "-c", line, cwd=scratch).returncode != 125:
        name = (scratch / "names").read_text().strip().removeprefix("OUT=")
        assert read_dataset(here, name) == {"log": b"done\n", "sorted": b"1\n2\n3\n"}
