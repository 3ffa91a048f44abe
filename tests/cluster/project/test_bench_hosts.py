"""The main job across machines, with processes on loopback for machines."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks import needs_root
from plasmid import machine
from plasmid_bench.hosts import Hosts
from plasmid_bench.network import Network

JOB = [sys.executable, "-m", "plasmid", "bench", "job", "--profile=larkspur", "--scale=0.005"]
HOSTS = 13  # The driver, ten tasks and two producers.
ENDLESS = "--runs=100000"


class Launcher:
    def __init__(self, directory: Path, cleanup: contextlib.ExitStack):
        self._cleanup = cleanup
        self.command = JOB
        self.host_file, self.secret = directory / "hosts", directory / "secret"
        ports = machine.claim_ports(3 * HOSTS, cleanup)
        pairs = [port for port in ports if port % 2 == 0 and port + 1 in ports][:HOSTS]
        self.host_file.write_text("".join(f"127.0.0.1:{port}\n" for port in pairs))
        self.secret.touch(mode=0o600)
        self.secret.write_text("a secret that is long enough for a node")

    def start(self, rank: int, *options: str) -> subprocess.Popen:
        place = [f"--hosts={self.host_file}", f"--rank={rank}", f"--secret-file={self.secret}"]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        command = [*self.command, *place, *options]
        host = self._cleanup.enter_context(subprocess.Popen(command, **pipes))
        self._cleanup.callback(host.kill)
        return host

    def start_all(self, *options: str) -> list[subprocess.Popen]:
        return [self.start(rank, *options) for rank in range(HOSTS)]


@pytest.fixture
def launcher(tmp_path):
    with contextlib.ExitStack() as cleanup:
        yield Launcher(tmp_path, cleanup)


def wait_for_line(host: subprocess.Popen, text: str) -> None:
    assert any(text in line for line in host.stderr)


def assert_all_report(hosts: list[subprocess.Popen], text: str) -> None:
    for host in hosts:
        assert text in host.stderr.read()
        assert host.wait() == 1


def test_hosts_run_the_job_cold_and_warm_and_rank_0_reports(launcher, tmp_path):
    options = ["--runs=2", "--rate=1Gbit", "--batch=30"]
    others = [launcher.start(rank, *options) for rank in range(1, HOSTS)]
    first = launcher.start(0, *options, f"--json={tmp_path}/out", f"--node-log={tmp_path}/log")
    assert "larkspur: 13 hosts, 1 Gbit/s" in first.communicate()[0]
    assert [(host.communicate()[0], host.wait()) for host in others] == [("", 0)] * len(others)
    assert (tmp_path / "log").exists()

    results = json.loads((tmp_path / "out").read_text())
    for cold, warm in zip(results["cold"]["runs"], results["warm"]["runs"], strict=True):
        assert cold["checked_bytes"] == warm["checked_bytes"] == cold["delivered_bytes"]
        assert cold["delivered_bytes"] - warm["delivered_bytes"] == 10 * 15_000_000
        assert cold["over_wire_limit"] == cold["seconds"] / cold["wire_limit_seconds"] > 0


def test_rank_0_says_where_the_time_went(launcher, tmp_path):
    options = ["--runs=1", "--mode=cold", "--batch=30", "--timeline"]
    others = [launcher.start(rank, *options) for rank in range(1, HOSTS)]
    said = launcher.start(0, *options, f"--json={tmp_path}/out").communicate()[0]
    assert [(host.communicate()[0], host.wait()) for host in others] == [("", 0)] * len(others)

    (run,) = json.loads((tmp_path / "out").read_text())["cold"]["runs"]
    assert [len(host["call_seconds"]) for host in run["hosts"][-2:]] == [4, 4]
    last = next(line for line in said.splitlines() if line.startswith("the job")).split()[-1]
    assert last == f"{run['seconds']:.2f}"
    states = said.partition("percent of the time\n")[2].partition("\n\n")[0].splitlines()[1:]
    assert sum(float(line.split()[-1]) for line in states) == pytest.approx(100, abs=0.1)


@pytest.mark.parametrize("rank", [0, 3, HOSTS - 1])
def test_a_host_that_dies_is_named_by_all_the_others(launcher, rank):
    hosts = launcher.start_all(ENDLESS)
    wait_for_line(hosts[rank], "the clock runs")
    hosts.pop(rank).kill()
    assert_all_report(hosts, f"lost touch with rank {rank} ")


def test_all_hosts_say_why_one_could_not_start_its_node(launcher, tmp_path):
    log = {4: [f"--node-log={tmp_path}/missing/log"]}
    hosts = [launcher.start(rank, *log.get(rank, [])) for rank in range(HOSTS)]
    assert_all_report(hosts, "missing/log")


def test_a_frozen_host_is_named_when_patience_ends(launcher):
    hosts = launcher.start_all(ENDLESS, "--patience=20s")
    wait_for_line(hosts[5], "the clock runs")
    os.kill(hosts.pop(5).pid, signal.SIGSTOP)
    assert_all_report(hosts, "rank 5 (")


def test_hosts_with_different_options_do_not_run(launcher):
    hosts = [launcher.start(rank, f"--seed={int(rank == 2)}") for rank in range(HOSTS)]
    assert_all_report(hosts, "seed is 0 here, but 1 on rank 2 ")


def test_strangers_are_turned_away_and_the_job_goes_on(launcher, tmp_path):
    options = ["--runs=1", "--mode=cold"]
    first = launcher.start(0, *options)
    with Hosts(launcher.host_file, 1, launcher.secret).connect(0, 60) as stranger:
        stranger.sendall(b"GET / HTTP/1.0\r\n\r\n")
        stranger.shutdown(socket.SHUT_WR)
    (tmp_path / "wrong").write_text("another secret")
    assert_all_report([launcher.start(1, f"--secret-file={tmp_path}/wrong")], "another secret")
    others = [launcher.start(rank, *options) for rank in range(1, HOSTS)]
    assert [host.wait() for host in [first, *others]] == [0] * HOSTS


@pytest.mark.parametrize(
    ("rank", "option", "complaint"),
    [
        (HOSTS, "--runs=1", "there is no rank 13"),
        (0, "--jobs=2", "for one machine"),
        (0, "--patience=1s", "and 7 more did not finish joining"),
        (1, "--patience=1s", "could not reach rank 0"),
    ],
)
def test_a_host_that_cannot_begin_says_why(launcher, rank, option, complaint):
    assert_all_report([launcher.start(rank, option)], complaint)


def test_a_wave_takes_whole_machines_and_fails_no_other_task(launcher, tmp_path):
    ports = [line.partition(":")[2] for line in launcher.host_file.read_text().split()]
    lines = (f"127.0.0.{1 + rank % 10}:{port}\n" for rank, port in enumerate(ports))
    launcher.host_file.write_text("".join(lines))
    launcher.command = [*JOB[:4], "wave", "--runs=1", "--scale=0.02", "--pace=0.1", "--no-cuts"]
    launcher.command += ["--variant=silent"]
    others = [launcher.start(rank) for rank in range(1, HOSTS)]
    said, errors = launcher.start(0, f"--json={tmp_path}/out").communicate()
    assert "in 5 racks on 10 machines" in said, errors
    assert [(host.communicate()[0], host.wait()) for host in others] == [("", 0)] * len(others)

    (run,) = json.loads((tmp_path / "out").read_text())["silent"]["runs"]
    # Machines 0 and 5 go, with the driver and the tasks of ranks 5 and 10.
    assert (run["surviving_tasks"], run["failed_tasks"]) == (8, 0)


def test_the_job_is_compared_with_bare_tcp(launcher, tmp_path):
    options = ["--runs=1", "--mode=cold", "--against=tcp"]
    others = [launcher.start(rank, *options) for rank in range(1, HOSTS)]
    said, errors = launcher.start(0, *options, f"--json={tmp_path}/out").communicate()
    assert "bare TCP, cold" in said, errors
    assert [(host.communicate()[0], host.wait()) for host in others] == [("", 0)] * len(others)
    assert json.loads((tmp_path / "out").read_text())["tcp"]["cold"]["worst"]["seconds"] > 0


@needs_root
@pytest.mark.skipif(not shutil.which("etcd"), reason="needs etcd")
@pytest.mark.parametrize("variant", ["silent", "notice"])
def test_hosts_and_the_leading_catalog_go_during_writes(launcher, tmp_path, variant):
    launcher.command = [*JOB[:4], "wave", "--writes", "--etcd", "--leader", "--against=tcp"]
    launcher.command += [f"--variant={variant}", "--runs=1", "--scale=0.02", "--pace=0.2"]
    with Network([100e6] * HOSTS) as network:
        launcher.host_file.write_text("".join(f"{network.address(n)}\n" for n in range(HOSTS)))
        hosts = []
        for rank in range(HOSTS):
            with network.inside(rank):
                hosts.append(launcher.start(rank, f"--each-run={tmp_path}/runs"))
        said = [host.communicate() for host in hosts]
    assert [host.returncode for host in hosts] == [0] * HOSTS, said[0]

    run = json.loads((tmp_path / "runs").read_text())
    assert (run["errors"], run["calm_errors"]) == ([], [])
    assert run["joined_seconds"] > 0 and run["tcp_seconds"] > 0
