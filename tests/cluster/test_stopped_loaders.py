"""Promises 10c and 10g, when a process or a node fails halfway."""

import signal
import subprocess

from faults import TIMEOUT
from plasmid import datasets
from support import MIB, PATIENCE_SECONDS, PROGRAM, run, wait_until, wait_until_queued


def test_a_stopped_loader_keeps_no_room_from_its_successor(start_cluster, scratch):
    cluster = start_cluster(1, store="128MiB", timeout=TIMEOUT, full_timeout=20)
    with (path := scratch / "index").open("wb") as file:
        file.seek(100 * MIB), file.write(b"end")
    command = [PROGRAM, "run", "--socket", cluster.nodes[0].socket, "-i", f"X={path}", "--"]
    here = cluster.connect(0)
    with subprocess.Popen([*command, "tail", "-c3", "{X}"], stdout=subprocess.PIPE) as loader:
        try:
            wait_until(lambda: here.stats()["dataset_read_bytes"] > 0, "it is loading")
            loader.send_signal(signal.SIGSTOP)
            with datasets.open(here, path) as dataset:
                assert run("cmp", dataset.path, path).returncode == 0
        finally:
            loader.send_signal(signal.SIGCONT)
        assert loader.stdout.read() == b"end"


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
