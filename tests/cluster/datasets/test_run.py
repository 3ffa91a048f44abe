"""`plasmid run`: promises 10f and 10g."""

import contextlib
import os
import pty
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from plasmid import datasets
from support import PROGRAM, is_running, run, wait_until, wait_until_empty, write_tree


@pytest.fixture
def dataset(here, scratch):
    return datasets.put(
        here, write_tree(scratch / "index", {"a": b"alpha\n", "b": b"beta\n"}), copies=1
    )


@pytest.fixture
def runner(cluster, dataset):
    """The words before a command that is to run on node 1, with the dataset as INDEX."""
    return [PROGRAM, "run", "--socket", cluster.nodes[1].socket, f"--input=INDEX={dataset}", "--"]


@pytest.fixture
def start(runner):
    """Starts a shell script under the runner, and gives the words of the first line it prints."""
    with contextlib.ExitStack() as processes:

        def start(script: str) -> tuple[subprocess.Popen, list[str]]:
            # Under nohup the script would inherit an ignored SIGHUP, which a shell cannot trap.
            command = ["env", "--default-signal=HUP", *runner, "sh", "-c", script]
            pipe = subprocess.PIPE
            process = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True, process_group=0)
            processes.enter_context(process)
            processes.callback(process.kill)
            return process, process.stdout.readline().split()

        yield start


def test_a_command_gets_its_paths_as_arguments_and_in_its_environment(runner):
    script = 'cat - "$1" "${INDEX}/b"; echo {other} $INDEX'
    done = run(*runner, "sh", "-c", script, "sh", "{INDEX}/a", input="input\n")
    *words, path = done.stdout.split()
    assert (done.returncode, words, done.stderr) == (0, ["input", "alpha", "beta", "{other}"], "")
    assert Path(path).name == "index"


def test_the_exit_status_is_the_commands(runner, here, dataset):
    assert run(*runner, "sh", "-c", "exit 42").returncode == 42
    for number in (signal.SIGKILL, signal.SIGPIPE, signal.SIGINT):
        assert run(*runner, "sh", "-c", f"kill -{number} $$").returncode == -number
    assert run(*runner, "no-such-program").returncode == 127
    assert run(*runner, "/etc/passwd").returncode == 126
    datasets.free(here, dataset)
    failed = run(*runner, "echo", "ran")
    assert (failed.returncode, failed.stdout) == (125, "") and "freed" in failed.stderr


def test_a_script_needs_no_first_line_that_names_its_shell(runner, scratch):
    files = {"first/job": b'echo "$1"', "second/job": b"#!/bin/false", "binary": b"\x7fELF\0"}
    for name in files:
        (write_tree(scratch, {name: files[name]}) / name).chmod(0o755)
    assert run(*runner, scratch / "first/job", "a b").stdout == "a b\n"
    search = f"PATH={scratch}/first:{scratch}/second:{os.environ['PATH']}"
    assert run("env", search, *runner, "job", "a b").stdout == "a b\n"
    assert run(*runner, scratch / "binary").returncode == 126


@pytest.mark.parametrize("how", ["--ignore-signal", "--default-signal"])
def test_a_command_ignores_the_signals_that_its_caller_does(runner, how):
    caller, look = ["env", f"{how}=PIPE,XFSZ,CHLD,INT"], ["grep", "^SigIgn", "/proc/self/status"]
    masks = [int(run(*caller, *before, *look).stdout.split()[1], 16) for before in ([], runner)]
    assert masks[0] % 2**31 == masks[1] % 2**31  # The C library has the next two for itself.


def test_a_command_gets_no_variable_but_its_callers_and_its_paths(runner):
    caller = ["env", "-u", "PLASMID_BINARY", "-u", "LC_ALL", "LANG=C"]
    alone, under = (
        set(run(*caller, *before, "env", "-0").stdout.split("\0")) for before in ([], runner)
    )
    assert {entry.partition("=")[0] for entry in alone ^ under} == {"INDEX"}


def test_signals_are_passed_on(start, there):
    traps = "".join(f"trap 'echo {name}' {name}; " for name in ("HUP", "INT", "USR1"))
    process, _ = start(traps + "echo ready; while :; do sleep 0.01; done")
    for number in (signal.SIGHUP, signal.SIGINT, signal.SIGUSR1):
        process.send_signal(number)
        assert f"SIG{process.stdout.readline().strip()}" == number.name
    process.terminate()
    assert process.wait() == -signal.SIGTERM
    wait_until(lambda: there.stats()["store_pinned_bytes"] == 0, "the input is only cache")


def test_ctrl_c_at_a_terminal_arrives_once(runner):
    script = """if True:
        import os, signal
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT, signal.SIGTERM])
        print("ready")
        signal.sigwait([signal.SIGINT])
        print("interrupted")
        exit(signal.sigwait([signal.SIGINT, signal.SIGTERM]))
    """
    ours, theirs = pty.openpty()
    command = ["setsid", "--ctty", *runner, sys.executable, "-c", script]
    with (
        open(ours, "r+b", 0) as terminal,
        subprocess.Popen(command, stdin=theirs, stdout=theirs) as process,
    ):
        os.close(theirs)
        assert b"ready" in terminal.readline()
        terminal.write(b"\x03")
        assert b"interrupted" in terminal.readline()
        process.terminate()
    assert process.returncode == signal.SIGTERM


@pytest.mark.parametrize("kill", [os.kill, os.killpg])
def test_nothing_is_left_after_kill_9(start, here, there, dataset, kill):
    process, (path, *pids) = start("sleep 1000 < $INDEX/a & echo $INDEX $$ $!; wait")
    with datasets.open(there, dataset) as opened:
        copy = opened._copy
    kill(process.pid, signal.SIGKILL)
    wait_until(lambda: not any(is_running(int(pid)) for pid in pids), "the command has gone")
    wait_until(lambda: there.stats()["store_pinned_bytes"] == 0, "the input is only cache")
    datasets.free(here, dataset)
    wait_until_empty(here, there)
    wait_until(lambda: not Path(path).parent.exists(), "the input's place has gone")
    assert not copy.parent.exists()


def test_a_killed_nodes_files_are_removed_at_its_next_start_but_not_those_in_use(
    start, cluster, there, scratch
):
    process, _ = start("echo ready; read _; cat $INDEX/a")
    with datasets.open(there, write_tree(scratch / "unused", {"x": b"x"})) as unused:
        left = unused._copy
    cluster.nodes[1].restart()
    assert not left.parent.exists()
    assert process.communicate("\n")[0] == "alpha\n" and process.returncode == 0
    assert not left.parents[1].exists()


def test_a_sweep_removes_a_killed_nodes_files_and_no_living_nodes(cluster, here, there, dataset):
    with datasets.open(here, dataset) as kept, datasets.open(there, dataset) as left:
        paths = kept._copy, left._copy
    cluster.nodes[1].kill()
    assert run(PROGRAM, "sweep").returncode == 0
    assert (paths[0] / "a").exists()
    wait_until(lambda: not paths[1].parents[1].exists(), "it has gone")  # Others may be at it.


def test_a_node_that_is_stopped_removes_its_files(cluster, here, dataset):
    with datasets.open(here, dataset) as opened:
        home = opened._copy.parents[1]
    cluster.nodes[0].process.terminate()
    cluster.nodes[0].process.wait()
    wait_until(lambda: not home.exists(), "it has gone")


def test_a_directory_that_others_could_have_moved_there_is_not_removed(scratch):
    shared = write_tree(Path(f"/dev/shm/{scratch.name}"), {"private/x": b""})
    shared.chmod(0o770)
    moved = shared.rename(f"/dev/shm/plasmid-datasets-{scratch.name}")
    try:
        assert run(PROGRAM, "sweep").returncode == 0
        assert (moved / "private/x").exists()
    finally:
        shutil.rmtree(moved)


def test_a_command_keeps_its_files_when_the_node_dies(start, cluster):
    process, _ = start("echo ready; read _; cat $INDEX/a")
    cluster.nodes[1].kill()
    assert process.communicate("\n")[0] == "alpha\n" and process.returncode == 0


def test_outputs_are_saved_and_named_apart_from_the_commands_own_output(runner, here, scratch):
    outputs = ["-o", f"BAM={scratch}/out.bam", "-o", f"DIR={scratch}/dir", "--copies=2"]
    script = "cat $INDEX/a | tee {BAM}; cp -r $INDEX $DIR; chmod u+w $DIR"
    done = run(*runner[:-1], *outputs, "--", "sh", "-c", script)
    assert (done.returncode, done.stdout) == (0, "alpha\n")
    names = dict(line.split("=") for line in done.stderr.splitlines())
    with datasets.open(here, names["BAM"]) as bam, datasets.open(here, names["DIR"]) as directory:
        assert (bam.path.name, bam.path.read_text()) == ("out.bam", "alpha\n")
        assert (directory.path / "b").read_text() == "beta\n"

    done = run(*runner[:-1], *outputs, "--names", scratch / "names", "--", "true")
    assert (done.returncode, done.stderr) == (0, "")
    assert re.fullmatch(r"BAM=dataset-\w+\nDIR=dataset-\w+\n", (scratch / "names").read_text())


def test_too_many_copies_are_refused_before_the_command_runs(runner, cluster, scratch):
    options = ["-o", f"OUT={scratch}/out", f"--copies={len(cluster.nodes) + 1}"]
    done = run(*runner[:-1], *options, "--", "touch", "{OUT}")
    assert done.returncode == 125 and f"at most {len(cluster.nodes)}" in done.stderr
    assert not (scratch / "out").exists()


@pytest.mark.parametrize(("script", "status"), [("touch $A $B; exit 3", 3), ("touch $A", 125)])
def test_no_output_is_saved_unless_the_command_succeeds_and_writes_all(
    runner, here, dataset, scratch, script, status
):
    outputs = ["-o", f"A={scratch}/a", "-o", f"B={scratch}/b"]
    done = run(*runner[:-1], *outputs, "--", "sh", "-c", script)
    assert done.returncode == status and "dataset-" not in done.stderr
    assert [listed["name"] for listed in datasets.ls(here)] == [dataset]


def count_signals(runner, send) -> int:
    """Real-time signals are queued, so they can be counted. `send` is given the runner's pid."""
    counted, last = int(signal.SIGRTMIN), signal.SIGRTMIN + 1
    script = f"""if True:
        import signal
        signal.pthread_sigmask(signal.SIG_BLOCK, [{counted}, {last}])
        print(flush=True)
        signal.sigwait([{last}])
        print(len(list(iter(lambda: signal.sigtimedwait([{counted}], 0), None))))
    """
    command = [*runner, sys.executable, "-c", script]
    with subprocess.Popen(command, stdout=subprocess.PIPE, process_group=0) as process:
        process.stdout.readline()
        send(process.pid, counted)
        process.send_signal(last)
        return int(process.stdout.read())


def test_a_signal_to_the_whole_group_arrives_once(runner):
    assert count_signals(runner, os.killpg) == 1


def test_signals_to_the_group_and_to_the_run_alone_each_arrive_once(runner):
    def send(pid: int, number: int) -> None:
        for kill in (os.kill, os.killpg, os.killpg, os.kill, os.killpg):
            kill(pid, number)

    assert count_signals(runner, send) == 5


def test_a_signal_to_all_of_the_runs_own_processes_is_not_taken_for_the_groups(runner):
    """So it is with a kill by name, which the command does not get."""

    def send(pid: int, number: int) -> None:
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        name = Path(f"/proc/{pid}/comm").read_text()
        namesakes = [it for it in children if Path(f"/proc/{it}/comm").read_text() == name]
        for each in [*namesakes, pid]:
            os.kill(int(each), number)

    assert count_signals(runner, send) == 1
