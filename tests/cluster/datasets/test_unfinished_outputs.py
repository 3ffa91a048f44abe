"""An output is saved only if the command ran to its own end, and nobody still writes it."""

import signal
import subprocess
from pathlib import Path

import pytest

import plasmid
from plasmid import datasets
from support import PROGRAM, run, write_tree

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


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT, signal.SIGUSR1])
def test_a_command_that_stops_gracefully_at_a_signal_saves_nothing(here, number):
    script = f"trap 'exit 0' {number}; echo half | tee out; while :; do sleep 0.01; done"
    command = ["env", "--default-signal", *RUN.split(), "sh", "-c", script]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as runner:
        runner.stdout.readline()
        runner.send_signal(number)
    assert runner.returncode == -number and datasets.ls(here) == []


LATE = """sh -c 'text=$(cat); sleep 0.3; echo "$text" >$0' out"""


@pytest.mark.parametrize("stages", ["sort -n >out", "tac | tac >out", LATE, f"cat | {LATE}"])
def test_an_output_is_saved_once_the_later_stages_of_its_pipe_have_ended(here, stages):
    run("bash", "-o", "pipefail", "-c", f"{RUN} seq 3 | {stages}", check=True)
    assert saved(here) == b"1\n2\n3\n"


@pytest.mark.parametrize("stages", ["sort -n >out", LATE])
@pytest.mark.parametrize("first", [f"{RUN} seq 3 2>&1", f"timeout 1h {RUN} seq 3"], ids=["2", "1"])
def test_an_output_is_refused_if_its_pipe_cannot_end_before_the_run(here, first, stages):
    done = run("bash", "-o", "pipefail", "-c", f"{first} | {stages}")
    assert done.returncode == 125 and datasets.ls(here) == []
    assert "inside the command" in done.stderr + Path("out").read_text()


@pytest.mark.parametrize(
    "line",
    [
        f"timeout 1h {RUN} seq 3 >out",
        f"({RUN} sh -c 'seq 3 >out'; echo done) 2>&1 | tee log",
        f"{RUN.replace('names --', '/dev/stdout --')} sh -c 'seq 3 >out' | cat >names",
    ],
    ids=["redirected", "logged", "names in the pipe"],
)
def test_a_process_that_writes_no_output_any_more_holds_up_nothing(here, line):
    run("bash", "-o", "pipefail", "-c", line, check=True)
    assert saved(here) == b"1\n2\n3\n"
