"""Promises 10c, 10f and 10g, when a process or a node fails halfway."""

import contextlib
import fcntl
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

import plasmid
from faults import TIMEOUT
from plasmid import datasets
from support import (
    MIB,
    PATIENCE_SECONDS,
    PROGRAM,
    acts_as_others,
    is_running,
    link_of,
    on_nodes_copy,
    read_dataset,
    run,
    total_of,
    wait_until,
    wait_until_empty,
    wait_until_queued,
    write_tree,
)


def test_a_stopped_loader_keeps_no_room_from_its_successor(start_cluster, scratch):
    cluster = start_cluster(1, store="128MiB", timeout=TIMEOUT, full_timeout=20)
    with (path := scratch / "index").open("wb") as file:
        file.seek(100 * MIB), file.write(b"end")
    command = on_nodes_copy(cluster.nodes[0].socket, path, "tail", "-c3", "{X}")
    here = cluster.connect(0)
    with subprocess.Popen(command, stdout=subprocess.PIPE) as loader:
        try:
            wait_until(lambda: here.stats()["dataset_read_bytes"] > 0, "it is loading")
            loader.send_signal(signal.SIGSTOP)
            with datasets.open(here, path) as dataset:
                assert run("cmp", dataset._copy, path).returncode == 0
        finally:
            loader.send_signal(signal.SIGCONT)
        assert loader.stdout.read() == b"end"


def test_a_load_that_a_cleaner_cuts_short_does_not_pass_for_whole(start_cluster, scratch):
    cluster = start_cluster(1, store="128MiB", timeout="10m")
    with (path := scratch / "index").open("wb") as file:
        file.seek(100 * MIB), file.write(b"end")
    here, command = cluster.connect(0), [PROGRAM, "put", "--socket", cluster.nodes[0].socket, path]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True) as loader:
        wait_until(lambda: here.stats()["dataset_read_bytes"] > 0, "it is loading")
        with contextlib.suppress(OSError):  # It may have finished.
            for link in map(link_of, Path(f"/proc/{loader.pid}/task").glob("*/fd/*")):
                if link.endswith(".parts/0"):
                    os.unlink(link)
        if name := loader.stdout.read().strip():
            with datasets.open(here, name) as dataset:
                assert run("cmp", dataset._copy, path).returncode == 0
        else:
            assert "removed its files from /dev/shm" in loader.stderr.read()


def test_a_restart_of_the_node_between_two_outputs_leaves_neither(start_cluster, scratch):
    cluster = start_cluster(2, store="8MiB", timeout="10m", full_timeout="10m")
    here, there = cluster.connect(0), cluster.connect(1)
    here.put(bytes(5 * MIB))
    command = [PROGRAM, "run", "--socket", cluster.nodes[0].socket, "--copies=2"]
    command += ["-o", "A=a", "-o", "B=b", "sh", "-c", "echo GATTACA >a; truncate -s 5M b"]
    with subprocess.Popen(command, cwd=scratch) as runner:
        wait_until_queued(here)
        cluster.nodes[0].restart()
        assert runner.wait(PATIENCE_SECONDS) == 125
    wait_until(lambda: datasets.ls(there) == [], "the first output has been freed")


def test_an_output_that_a_drain_has_moved_is_freed_after_a_restart(start_cluster, scratch):
    cluster = start_cluster(2, store="8MiB", timeout="10m")
    unlucky = """import sys, plasmid.commands.run as r
def wait_and_fail(*arguments):
    print(flush=True)
    input()
    raise OSError("no names")
r._write_names = wait_and_fail
r.run(sys.argv[1:])"""
    command = [sys.executable, "-c", unlucky, "--socket", cluster.nodes[0].socket]
    pipes = dict.fromkeys(["stdin", "stdout"], subprocess.PIPE)
    with subprocess.Popen([*command, "-o", "A=a", "touch", "a"], cwd=scratch, **pipes) as runner:
        runner.stdout.readline()
        cluster.connect(0).drain()
        cluster.nodes[0].restart()
        runner.communicate(b"\n", PATIENCE_SECONDS)
    assert runner.returncode == 125 and datasets.ls(cluster.connect(1)) == []


def test_a_node_that_dies_for_good_between_two_outputs_leaves_neither(start_cluster, scratch):
    cluster = start_cluster(2, store="8MiB", timeout="10m", full_timeout="10m")
    here, there = cluster.connect(0), cluster.connect(1)
    here.put(bytes(5 * MIB))
    impatient = (
        "import sys, plasmid.commands.run as r; r.RESTART_SECONDS = 0.1; r.run(sys.argv[1:])"
    )
    command = [sys.executable, "-c", impatient, "--socket", cluster.nodes[0].socket, "--copies=2"]
    command += ["-o", "A=a", "-o", "B=b", "sh", "-c", "echo GATTACA >a; truncate -s 5M b"]
    with subprocess.Popen(command, cwd=scratch):
        wait_until_queued(here)
        cluster.nodes[0].kill()
    time.sleep(0.5)
    assert there.stats()["dataset_primaries"] == 0


@pytest.mark.parametrize("copies", [1, 2])
@pytest.mark.parametrize("drains_first", [True, False])
def test_a_drain_saves_no_output_before_all_are_loaded(
    start_cluster, scratch, background, drains_first, copies
):
    cluster = start_cluster(3, store="8MiB", timeout="10m")
    here, there = cluster.connect(0), cluster.connect(1)
    outputs = sorted(write_tree(scratch, {"a": b"GATTACA", "b": b"CATTAG"}).iterdir())
    if drains_first:
        here.drain()
    with outputs[1].open("r+") as leased:  # The loader waits for it.
        fcntl.fcntl(leased, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(leased, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        put = background(plasmid._native.put_datasets, cluster.connect(0), outputs, copies, b"")
        wait_until(lambda: fcntl.fcntl(leased, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "it is recalled")
        here.drain()
        cluster.nodes[0].kill()
    assert isinstance(put.exception(PATIENCE_SECONDS), plasmid.NodeUnreachable)
    assert total_of("dataset_primaries", [there, cluster.connect(2)]) == 0


def test_a_draining_node_saves_all_outputs_on_others(start_cluster, scratch):
    cluster = start_cluster(3, store="8MiB", timeout="10m")
    (here := cluster.connect(0)).drain()
    outputs = sorted(write_tree(scratch, {"a/x": b"1", "b/x": b"2"}).iterdir())
    names = plasmid._native.put_datasets(here, outputs, 2, b"")
    cluster.nodes[0].kill()
    assert [read_dataset(cluster.connect(1), name)["x"] for name in names] == [b"1", b"2"]


@acts_as_others
def test_a_process_that_a_killed_run_may_not_end_spares_no_other(start_cluster):
    node = start_cluster(1, store="8MiB").nodes[0]
    command = ["setpriv", "--bounding-set=-kill", "--inh-caps=-kill", PROGRAM, "run"]
    tool = "sh -c 'echo $$; exec sleep 300'"
    script = f"setpriv --reuid=60011 {tool} & read -r _; {tool} & wait"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(
        [*command, "--socket", node.socket, "sh", "-c", script], **pipes
    ) as runner:
        anothers = int(runner.stdout.readline())
        try:
            runner.stdin.close()
            ours = int(runner.stdout.readline())
            runner.kill()
            wait_until(lambda: not is_running(ours), "the tool has gone")
        finally:
            os.kill(anothers, signal.SIGKILL)


def test_a_node_that_waits_to_remove_an_open_dataset_fails_no_read_of_it(start_cluster, scratch):
    cluster = start_cluster(1, store="32MiB", timeout=TIMEOUT)
    store, other = cluster.connect(0), cluster.connect(0)
    name = datasets.put(
        store, write_tree(scratch, {str(number): b"" for number in range(20)}), copies=1
    )
    with datasets.open(store, name) as dataset:
        files = list(dataset._copy.iterdir())
        store.close()
        datasets.free(other, name)
        end = time.monotonic() + 2
        while time.monotonic() < end:
            for file in files:
                os.close(os.open(file, os.O_RDONLY | os.O_NONBLOCK))  # As `grep -r` does.
    wait_until_empty(other)
