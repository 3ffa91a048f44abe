"""A command saves all that it was given or fails, and harms no file that it could not replace."""

import contextlib
import os
import pty
import select
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import plasmid
from plasmid import datasets
from support import (
    MIB,
    PATIENCE_SECONDS,
    PROGRAM,
    contents_of,
    is_running,
    random_bytes,
    run,
    wait_until,
    wait_until_queued,
    write_tree,
)


@pytest.fixture
def cluster(start_cluster, scratch, monkeypatch):
    cluster = start_cluster(1, store="32MiB", timeout="10m", full_timeout="10m")
    monkeypatch.setenv("PLASMID_SOCKET", cluster.nodes[0].socket)
    monkeypatch.chdir(scratch)
    return cluster


@pytest.fixture
def start(cluster):
    """Starts `plasmid ARGUMENTS` as a group of its own, with no signal ignored."""
    with contextlib.ExitStack() as processes:

        def start(*arguments: str, **streams) -> subprocess.Popen:
            streams = {"stdout": subprocess.PIPE, **streams}
            command = ["env", "--default-signal", PROGRAM, *arguments]
            process = subprocess.Popen(command, text=True, process_group=0, **streams)
            processes.enter_context(process)
            processes.callback(process.kill)
            return process

        yield start


def bytes_of(store, name: str) -> bytes:
    with datasets.open(store, name.strip()) as dataset:
        return dataset.path.read_bytes()


def test_a_pause_in_a_non_blocking_input_is_not_its_end(start, here):
    reading, writing = os.pipe()
    os.set_blocking(reading, False)
    with open(reading, "rb") as theirs, open(writing, "wb", 0) as ours:
        ours.write(b"chr1\n")
        put = start("put", "-", stdin=theirs)
        wait_until(lambda: not select.select([theirs], [], [], 0)[0], "it has read the first line")
        with contextlib.suppress(subprocess.TimeoutExpired):
            put.wait(0.5)
        ours.write(b"chr2\n")
    assert bytes_of(here, put.communicate()[0]) == b"chr1\nchr2\n"


def test_a_get_waits_for_a_non_blocking_output(start, here):
    ref = here.put(data := random_bytes(MIB))
    reading, writing = os.pipe()
    os.set_blocking(writing, False)
    with open(reading, "rb") as ours:
        with open(writing, "wb") as theirs:
            get = start("get", str(ref), stdout=theirs)
            wait_until(lambda: not select.select([], [theirs], [], 0)[1], "the pipe is full")
        assert ours.read() == data and get.wait() == 0


def test_a_put_that_cannot_print_its_name_fails_and_saves_nothing(here):
    assert run("sh", "-c", f"{PROGRAM} put {__file__} >&-").returncode == 1
    assert datasets.ls(here) == []


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP])
@pytest.mark.parametrize("step", ["progress", "janitor"])
def test_a_put_that_gets_a_signal_as_it_cleans_up_is_saved_only_if_it_gave_its_name(
    here, step, number
):
    unlucky = f"""import contextlib, signal, sys, plasmid.__main__, plasmid.commands.datasets as d
@contextlib.contextmanager
def then_signal(*arguments, real=d.{step}):
    with real(*arguments):
        yield
    signal.raise_signal({number})
d.{step} = then_signal
sys.exit(plasmid.__main__.main(["put", "-"]))"""
    done = run("env", "--default-signal", sys.executable, "-c", unlucky, input="chr1")
    if step == "janitor":
        assert done.returncode == 0 and bytes_of(here, done.stdout) == b"chr1"
    else:
        assert done.returncode in (-number, 128 + number)
        assert done.stdout == "" and datasets.ls(here) == []


def test_a_put_of_a_stream_waits_for_room_that_is_about_to_come_back(here, start, scratch):
    (scratch / "calls").write_bytes(data := random_bytes(20 * MIB))
    with datasets.open(here, old := datasets.put(here, "calls", copies=1)), open("calls") as stream:
        datasets.free(here, old)
        putting = start("put", "-", stdin=stream)
        wait_until(lambda: here.stats()["waiting_for_room"] or putting.poll(), "it has no room")
    assert bytes_of(here, putting.communicate(timeout=PATIENCE_SECONDS)[0]) == data


def test_a_spool_in_a_relative_directory_is_removed(here, scratch):
    (scratch / "tmp").mkdir()
    done = run(PROGRAM, "put", "-", input="chr1", env=os.environ | {"TMPDIR": "tmp"})
    assert bytes_of(here, done.stdout) == b"chr1"
    assert contents_of(scratch) == {"tmp": None}


@pytest.mark.parametrize("kind", ["object", "dataset"])
def test_a_get_replaces_a_file_only_with_all_the_bytes(here, scratch, kind):
    data = random_bytes(MIB)
    before = {"source": data, "kept": b"precious"}
    write_tree(scratch, before)
    name = here.put(data) if kind == "object" else datasets.put(here, "source", copies=1)
    for output in ("kept", "new"):
        assert run("prlimit", "--fsize=9999", PROGRAM, "get", name, "-o", output).returncode == 1
    assert contents_of(scratch) == before

    Path("kept").chmod(0o640)
    Path("link").symlink_to("kept")
    assert run(PROGRAM, "get", name, "-o", "link").returncode == 0
    assert Path("kept").read_bytes() == data and Path("kept").stat().st_mode & 0o777 == 0o640
    with open("kept", "w+b") as file:
        subprocess.run([PROGRAM, "get", str(name), "-o", "/dev/stdout"], stdout=file, check=True)
        assert os.pread(file.fileno(), 2 * MIB, 0) == data


def test_names_on_standard_output_are_added_to_a_log_and_do_not_wipe_it(cluster):
    task = f"{PROGRAM} run -o OUT=result --names /dev/stdout sh -c 'echo during | tee $OUT'"
    assert run("sh", "-ec", f"exec >log; echo before; {task}; echo after").returncode == 0
    lines = [line.split("=")[0] for line in Path("log").read_text().splitlines()]
    assert lines == ["before", "during", "OUT", "after"]


def test_a_get_writes_to_no_descriptor_that_it_was_not_given_for_writing(here, scratch):
    ref = here.put(b"new")
    write_tree(scratch, {"input": b"precious"})
    assert run("sh", "-c", f"{PROGRAM} get {ref} -o /dev/stdin <input").returncode == 1
    assert Path("input").read_bytes() == b"precious"
    for own in range(3, 8):
        assert run(PROGRAM, "get", ref, "-o", f"/dev/fd/{own}").returncode == 1
    assert here.get(ref) == b"new"


@pytest.fixture
def late_writer(start):
    """A run whose command has ended, and has left a process that writes once its input ends."""
    script = "exec 3<&0; touch $OUT; (cat <&3 >$OUT) & echo $$ $!"
    runner = start(
        "run", "-o", "OUT=out", "--names=names", "sh", "-c", script, stdin=subprocess.PIPE
    )
    command, writer = map(int, runner.stdout.readline().split())
    wait_until(lambda: not is_running(command), "the command has ended")
    return runner, writer


def test_an_output_is_saved_only_once_the_commands_descendants_have_ended(late_writer, here):
    runner, _ = late_writer
    with contextlib.suppress(subprocess.TimeoutExpired):
        runner.wait(0.5)
    runner.communicate("late")
    assert runner.returncode == 0
    assert bytes_of(here, Path("names").read_text().removeprefix("OUT=")) == b"late"


@pytest.mark.parametrize("kill", [os.kill, os.killpg])
def test_a_signal_ends_the_wait_for_descendants_and_saves_nothing(late_writer, here, kill):
    runner, writer = late_writer
    kill(runner.pid, signal.SIGTERM)
    assert runner.wait() == -signal.SIGTERM
    assert not is_running(writer) and datasets.ls(here) == []


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGUSR1, signal.SIGKILL])
def test_a_signal_between_two_outputs_leaves_neither(start, here, number):
    here.put(bytes(20 * MIB))
    script = "echo GATTACA >a; truncate -s 20M b"
    runner = start("run", "-o", "A=a", "-o", "B=b", "sh", "-c", script)
    wait_until_queued(here)
    assert here.stats()["dataset_bytes"] > 0
    os.killpg(runner.pid, number)
    assert runner.wait() == -number
    wait_until(lambda: here.stats()["dataset_bytes"] == 0, "the first output has been freed")
    assert datasets.ls(here) == []


def test_a_signal_after_the_names_were_given_frees_no_output(here):
    unlucky = """import contextlib, os, signal, sys, plasmid.__main__, plasmid.commands.files as f
@contextlib.contextmanager
def then_signal(*arguments, real=f.janitor):
    with real(*arguments):
        yield
        os.kill(os.getpid(), signal.SIGTERM)
f.janitor = then_signal
plasmid.__main__.main(["run", "-o", "A=a", "--names", "names", "sh", "-c", "echo GATTACA >a"])"""
    done = run("env", "--default-signal", sys.executable, "-c", unlucky)
    [saved] = datasets.ls(here)
    assert done.returncode == 0 and Path("names").read_text() == f"A={saved['name']}\n"


@pytest.mark.parametrize("link", ["ln -s $REF out/ref", "ln -s $REF by/ref; ln -s ../by out/by"])
def test_an_output_that_links_to_an_input_is_saved_though_that_was_freed(start, here, link):
    Path("ref").write_text("GATTACA")
    name = datasets.put(here, "ref", copies=1)
    script = f"mkdir out by; {link}; echo; read -r _"
    arguments = ["-i", f"REF={name}", "-o", "OUT=out", "--names", "names", "sh", "-c", script]
    runner = start("run", *arguments, stdin=subprocess.PIPE)
    runner.stdout.readline()
    datasets.free(here, name)
    runner.communicate("\n")
    assert runner.returncode == 0
    with datasets.open(here, Path("names").read_text().strip().partition("=")[2]) as saved:
        assert [file.read_text() for file in saved.path.rglob("ref")] == ["GATTACA"]


def test_an_output_gets_the_room_of_an_input_that_another_links_to(start):
    Path("ref").mkdir()
    Path("ref/large").write_bytes(bytes(40 * MIB))
    Path("ref/small").write_text("GATTACA")
    script = "mkdir a; ln -s $REF/small a/small; head -c 30M /dev/zero >b"
    with plasmid.LocalCluster(1, store=64 * MIB, full_timeout=3) as tight:
        arguments = ["--socket", str(tight.nodes[0].socket), "-i", "REF=ref", "-oA=a", "-oB=b"]
        assert start("run", *arguments, "--names", "names", "sh", "-c", script).wait() == 0
        saved = {each["name"] for each in datasets.ls(tight.connect()) if each["name"]}
        assert saved == {line[2:] for line in Path("names").read_text().split()}


@pytest.mark.parametrize(
    ("command", "number", "status"),
    [("mkdir -p a/b/c", signal.SIGTERM, -signal.SIGTERM), ("mkdir a; ln -s / a/z", 0, 125)],
)
def test_the_look_for_links_ends_at_a_signal_and_follows_no_loop(here, command, number, status):
    Path("ref").write_text("GATTACA")
    name = datasets.put(here, "ref", copies=1)
    script = f"""
import os, plasmid.__main__
def scandir(path, original=os.scandir):
    assert os.path.basename(path) == "a"
    os.kill(os.getpid(), {number:d})
    return original(path)
os.scandir = scandir
plasmid.__main__.main(["run", "-i", "REF={name}", "-o", "A=a", "sh", "-c", "{command}"])
"""
    assert subprocess.run([sys.executable, "-c", script], check=False).returncode == status


def test_kill_9_of_the_group_ends_processes_in_other_groups(start):
    runner = start("run", "timeout", "300", "sh", "-c", "echo $$; exec sleep 300")
    tool = int(runner.stdout.readline())
    os.killpg(runner.pid, signal.SIGKILL)
    wait_until(lambda: not is_running(tool), "the tool has gone")


def test_a_command_in_a_group_of_its_own_stops_and_continues_with_the_runner(start):
    def is_stopped(pid: int) -> bool:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "T"

    runner = start("run", "timeout", "300", "sh", "-c", "echo $$; exec sleep 300")
    tool = int(runner.stdout.readline())
    os.killpg(runner.pid, signal.SIGTSTP)
    wait_until(lambda: is_stopped(tool) and is_stopped(runner.pid), "both have stopped")
    os.killpg(runner.pid, signal.SIGCONT)
    wait_until(lambda: not is_stopped(tool), "the tool goes on")


def test_ctrl_c_reaches_a_command_in_a_group_of_its_own(cluster):
    script = """if True:
        import os, signal
        os.setpgid(0, 0)
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
        print("ready", flush=True)
        signal.sigwait([signal.SIGINT])
        exit(7)
    """
    ours, theirs = pty.openpty()
    command = ["env", "--default-signal", "setsid", "--ctty", PROGRAM, "run"]
    with (
        open(ours, "r+b", 0) as terminal,
        subprocess.Popen(
            [*command, sys.executable, "-c", script], stdin=theirs, stdout=theirs
        ) as runner,
    ):
        try:
            os.close(theirs)
            terminal.readline()
            terminal.write(b"\x03")
            assert runner.wait(PATIENCE_SECONDS) == 7
        finally:
            runner.kill()
