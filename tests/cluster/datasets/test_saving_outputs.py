"""Promises 10d and 10g, for a put or a run that is interrupted, fails, or must make room."""

import _thread
import functools
import operator
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import plasmid
from plasmid import datasets
from sites import sharing_options
from support import MIB, PROGRAM, contents_of, frozen, run, wait_until, write_tree


@pytest.fixture
def cluster(start_cluster, scratch, monkeypatch):
    cluster = start_cluster(2, store="32MiB", timeout="1m", full_timeout=3, **sharing_options())
    monkeypatch.setenv("PLASMID_SOCKET", cluster.nodes[0].socket)
    monkeypatch.chdir(scratch)
    return cluster


def puts_on(store: plasmid.Store) -> list[dict]:
    return [each for each in datasets.ls(store) if each["name"]]


def test_a_put_that_succeeds_before_it_has_noticed_a_signal_leaves_nothing(here, scratch):
    """No line of Python runs between the signal and the put, which is too short to look for one."""
    path = str(write_tree(scratch, {"calls": b"chr1"}) / "calls")
    before = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    steps = [
        functools.partial(_thread.interrupt_main, signal.SIGUSR1),
        functools.partial(plasmid._native.put_datasets, here, [path], 1, b""),
    ]
    try:
        with pytest.raises(KeyboardInterrupt):
            list(map(operator.call, steps))
    finally:
        signal.signal(signal.SIGUSR1, before)
    wait_until(lambda: puts_on(here) == [], "the put has been freed")


def test_a_signal_that_comes_with_a_failure_leaves_no_output(here):
    """The signal's handler has not yet run when the step raises, as after a native call."""
    unlucky = f"""import _thread, functools, operator, os, plasmid.commands.run as r
steps = [functools.partial(_thread.interrupt_main, {signal.SIGTERM})]
steps += [functools.partial(os.stat, "")]
r._write_names = lambda *arguments: list(map(operator.call, steps))
r.run(["-o", "A=a", "touch", "a"])"""
    done = run("env", "--default-signal", sys.executable, "-c", unlucky)
    assert done.returncode == -signal.SIGTERM, done.stderr
    assert puts_on(here) == []


def test_a_failed_run_frees_all_its_outputs_without_waiting_for_a_silent_node(
    start_cluster, scratch
):
    cluster = start_cluster(2, store="8MiB", timeout="10m")
    here = cluster.connect(0)
    unlucky = """import sys, plasmid.commands.run as r
def wait_and_fail(*arguments):
    print(flush=True)
    input()
    raise OSError("no names")
r._write_names = wait_and_fail
r.run(sys.argv[1:])"""
    command = [sys.executable, "-c", unlucky, "--socket", cluster.nodes[0].socket]
    command += ["-oA=a", "-oB=b", "touch", "a", "b"]
    pipes = dict.fromkeys(["stdin", "stdout"], subprocess.PIPE)
    with subprocess.Popen(command, cwd=scratch, **pipes) as runner:
        runner.stdout.readline()
        with frozen(cluster.nodes[1]):
            runner.stdin.write(b"\n")
            runner.stdin.close()
            wait_until(lambda: here.stats()["dataset_primaries"] == 0, "both have been freed")
    assert runner.returncode == 125


@pytest.fixture
def spool(cluster, scratch, monkeypatch):
    """With an input that leaves no room for an output of 15 MiB."""
    write_tree(scratch / "ref", {"large": bytes(20 * MIB), "index/small": b"GATTACA"})
    (scratch / "ref/index/small").chmod(0o755)
    (scratch / "tmp").mkdir()
    monkeypatch.setenv("TMPDIR", str(scratch / "tmp"))
    return scratch / "tmp"


@pytest.fixture
def put(spool, there):
    """That input as a put, of which the command's node has only a cached copy."""
    return datasets.put(there, "ref", copies=1)


def outputs_on(store: plasmid.Store) -> list[dict]:
    return [each for each in puts_on(store) if not each["label"].endswith("/ref")]


LARGE_OUTPUT = "mkdir out; head -c 15M /dev/zero >out/large; "


@pytest.mark.parametrize("outputs", [["out/large", "out/index"], ["out/"]], ids=["after", "beside"])
@pytest.mark.parametrize("kind", ["path", "put"])
def test_a_link_to_an_input_is_saved_with_an_output_that_needs_its_room(
    here, spool, put, outputs, kind
):
    source = f"-iREF={put}" if kind == "put" else "-sREF=ref"
    script = LARGE_OUTPUT + "ln -s $REF/index out/index; touch -d @1000 out out/large"
    options = ["--copies=1", *(f"-o{n}={path}" for n, path in enumerate(outputs))]
    done = run(PROGRAM, "run", source, *options, "--names=names", "sh", "-c", script)
    assert done.returncode == 0, done.stderr
    Path("out/index").unlink()
    Path("out/index").symlink_to("../ref/index")
    os.utime("out", (1000, 1000))
    labels = {each["name"]: each["label"] for each in puts_on(here)}
    for line, output in zip(Path("names").read_text().split(), map(Path, outputs), strict=True):
        assert labels[line[2:]] == str(output.absolute())
        with datasets.open(here, line[2:]) as saved:
            assert saved.path.name == output.name
            for copy in [saved.path, *saved.path.rglob("*")]:
                original = output / copy.relative_to(saved.path)
                assert copy.stat().st_mtime_ns == original.stat().st_mtime_ns
                assert copy.stat().st_mode & 0o100 == original.stat().st_mode & 0o100
                if copy.is_dir():
                    assert sorted(os.listdir(copy)) == sorted(os.listdir(original))
                else:
                    assert copy.read_bytes() == original.read_bytes()
    assert contents_of(spool) == {}


def test_an_output_may_link_to_the_directory_that_an_input_is_in(here, spool, put):
    script = "ln -s $(dirname $REF) out"
    options = f"-iREF={put}", "-oOUT=out", "--copies=1", "--names=names"
    done = run(PROGRAM, "run", *options, "sh", "-c", script)
    assert done.returncode == 0, done.stderr
    with datasets.open(here, Path("names").read_text().strip().removeprefix("OUT=")) as saved:
        assert contents_of(saved.path / "ref") == contents_of(Path("ref"))


@pytest.mark.parametrize("place", ["missing", "out"])
def test_a_run_whose_puts_have_nowhere_to_appear_says_so(here, spool, put, monkeypatch, place):
    monkeypatch.setenv("TMPDIR", place)
    script = LARGE_OUTPUT + "ln -s $REF/index out/index"
    done = run(PROGRAM, "run", f"-iREF={put}", "-oOUT=out", "sh", "-c", script)
    assert done.returncode == 125 and "$TMPDIR" in done.stderr and outputs_on(here) == []


@pytest.mark.parametrize("link", ["out/tmp", "other/tmp"], ids=["linking", "other"])
def test_no_output_is_saved_that_links_to_where_puts_appear(here, spool, put, link):
    script = LARGE_OUTPUT + f"ln -s $REF/index out/index; mkdir other; ln -s $TMPDIR {link}"
    done = run(PROGRAM, "run", f"-iREF={put}", "-oOTHER=other", "-oOUT=out", "sh", "-c", script)
    assert done.returncode == 125 and f"{spool} is part of an output" in done.stderr, done.stderr
    assert outputs_on(here) == []


def test_nothing_is_saved_of_a_linked_input_that_is_cleaned_after_the_command(here, spool, put):
    with datasets.open(here, put) as dataset:
        unlucky = f"""import os, sys, plasmid.commands.run as r
def clean_first(path, real=r.link_targets):
    os.system("chattr -Rf -i {dataset._copy}/index")
    os.chmod("{dataset._copy}/index", 0o755)
    os.unlink("{dataset._copy}/index/small")
    return real(path)
r.link_targets = clean_first
r.run(sys.argv[1:])"""
    script = "mkdir out; ln -s $REF/index out/index"
    done = run(sys.executable, "-c", unlucky, f"-iREF={put}", "-oOUT=out", "sh", "-c", script)
    assert done.returncode == 125 and "changed or removed" in done.stderr, done.stderr
    assert outputs_on(here) == []


def test_a_signal_that_comes_as_linked_files_have_been_copied_stops_the_saving(here, spool, put):
    unlucky = """import os, signal, sys, plasmid.commands.run as r
def signal_last(*arguments, real=r._copy_linked):
    status = real(*arguments)
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    os.kill(os.getppid(), signal.SIGTERM)
    signal.sigwait([signal.SIGTERM])
    return status
r._copy_linked = signal_last
r.run(sys.argv[1:])"""
    script = "mkdir out; ln -s $REF/index out/index"
    command = [sys.executable, "-c", unlucky, f"-iREF={put}", "-oOUT=out", "sh", "-c", script]
    assert run("env", "--default-signal", *command).returncode == -signal.SIGTERM
    assert outputs_on(here) == [] and contents_of(spool) == {}


@pytest.mark.parametrize("order", [1, -1])
def test_no_output_stays_if_only_one_cannot_get_its_copies(start_cluster, scratch, order):
    cluster = start_cluster(2, store="32MiB", quota="10MiB", full_timeout=3)
    here, there = cluster.connect(0), cluster.connect(1)
    files = write_tree(scratch, {"small": b"chr1", "large": bytes(6 * MIB)})
    in_the_way = datasets.put(there, files / "large", copies=1)
    outputs = [str(files / "small"), str(files / "large")][::order]
    with pytest.raises(plasmid.StoreFull, match=r"large: .* datasets have used up"):
        plasmid._native.put_datasets(here, outputs, 2, b"")
    wait_until(
        lambda: [each["name"] for each in puts_on(here)] == [in_the_way], "both have been freed"
    )
