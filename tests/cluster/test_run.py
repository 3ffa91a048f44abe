"""`plasmid run`: promise 10f."""

import contextlib
import os
import pty
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from plasmid import files
from support import PROGRAM, is_running, run, wait_until, wait_until_empty, write_tree


@pytest.fixture
def bundle(here, scratch):
    return files.put(here, write_tree(scratch / "index", {"a": b"alpha\n", "b": b"beta\n"}))


@pytest.fixture
def runner(cluster, bundle):
    """The words before a command that is to run on node 1, with the bundle as INDEX."""
    return [PROGRAM, "run", "--socket", cluster.nodes[1].socket, f"--input=INDEX={bundle}", "--"]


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
    assert not Path(path).parent.exists()


def test_the_exit_status_is_the_commands(runner, here, bundle):
    assert run(*runner, "sh", "-c", "exit 42").returncode == 42
    for number in (signal.SIGKILL, signal.SIGPIPE, signal.SIGINT):
        assert run(*runner, "sh", "-c", f"kill -{number} $$").returncode == -number
    assert run(*runner, "no-such-program").returncode == 127
    assert run(*runner, "/etc/passwd").returncode == 126
    files.free(here, bundle)
    failed = run(*runner, "echo", "ran")
    assert (failed.returncode, failed.stdout) == (125, "") and "freed" in failed.stderr


def test_signals_are_passed_on(start):
    traps = "".join(f"trap 'echo {name}' {name}; " for name in ("HUP", "INT", "USR1"))
    process, (path,) = start(traps + "echo $INDEX; while :; do sleep 0.01; done")
    for number in (signal.SIGHUP, signal.SIGINT, signal.SIGUSR1):
        process.send_signal(number)
        assert f"SIG{process.stdout.readline().strip()}" == number.name
    process.terminate()
    assert process.wait() == -signal.SIGTERM
    assert not Path(path).parent.exists()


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
def test_nothing_is_left_after_kill_9(start, here, there, bundle, kill):
    process, (path, *pids) = start("sleep 1000 < $INDEX/a & echo $INDEX $$ $!; wait")
    kill(process.pid, signal.SIGKILL)
    wait_until(lambda: not any(is_running(int(pid)) for pid in pids), "the command has gone")
    wait_until(lambda: not Path(path).parent.exists(), "the directory has gone")
    files.free(here, bundle)
    wait_until_empty(here, there)


def test_a_directory_that_was_left_is_removed_by_the_next_run_and_no_other(start, runner, scratch):
    _, (path,) = start("echo $INDEX; read _")
    left = write_tree(Path(f"/tmp/plasmid-inputs-{scratch.name}"), {"x": b""})
    left.chmod(0o700)
    assert run(*runner, "true").returncode == 0
    wait_until(lambda: not left.exists(), "it has gone")  # Another test's run may be at it.
    assert Path(path, "a").exists()


def test_a_directory_that_others_could_have_moved_there_is_not_removed(runner, scratch):
    (shared := write_tree(scratch / "shared", {"private/x": b""})).chmod(0o770)
    moved = shared.rename(f"/tmp/plasmid-inputs-{scratch.name}")
    assert run(*runner, "true").returncode == 0
    assert (moved.rename(shared) / "private/x").exists()


def test_a_command_keeps_its_files_when_the_node_dies(start, cluster):
    process, _ = start("echo ready; read _; cat $INDEX/a")
    cluster.nodes[1].kill()
    assert process.communicate("\n")[0] == "alpha\n" and process.returncode == 0


def test_more_files_than_descriptors_is_a_clear_error(cluster, here, scratch):
    many = files.put(here, write_tree(scratch / "many", {str(i): b"x" for i in range(200)}))
    words = [PROGRAM, "run", "--socket", cluster.nodes[1].socket, "-i", f"x={many}", "--"]
    script = "cat $x/199; ulimit -n"
    assert run("prlimit", "--nofile=64:400", *words, "sh", "-c", script).stdout == "x64\n"
    refused = run("prlimit", "--nofile=64", *words, "true")
    assert refused.returncode == 125 and "ulimit -Hn" in refused.stderr
