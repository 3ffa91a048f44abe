"""Nodes under a real systemd, with cgroups of version 2. They change the machine: `make guest`."""

import os
import re
import shutil
import sys
import textwrap
from pathlib import Path

import pytest

import plasmid
from support import MIB, PROGRAM, ROOT, run, wait_until

pytestmark = pytest.mark.guest


def in_unit(*properties: str) -> list[str]:
    settings = [f"--property={each}" for each in (*properties, "OOMPolicy=continue")]
    return ["systemd-run", "--quiet", "--pipe", "--wait", "--collect", *settings]


def test_a_store_above_memory_high_is_refused():
    node = [PROGRAM, "node", "--listen=127.0.0.1:0", "--socket=/tmp/high.sock", "--store=400MiB"]
    refused = run(*in_unit("MemoryHigh=200M"), *node)
    assert refused.returncode == 1 and "limit of 200.0 MiB" in refused.stderr, refused.stderr


@pytest.mark.parametrize("limit", ["MemoryHigh", "MemoryMax"])
def test_default_sizes_fit(limit):
    job = "import plasmid; print(plasmid.LocalCluster().connect().stats()['store_capacity_bytes'])"
    ran = run(*in_unit(f"{limit}=256M"), sys.executable, "-c", job)
    assert 8 * MIB < int(ran.stdout) <= 16 * MIB, ran.stderr


@pytest.mark.parametrize("user, score", [("root", -999), ("nobody", 0)])
def test_a_job_that_overruns_is_killed_in_the_nodes_place(user, score):
    job = """if True:
        import subprocess, time, plasmid
        score = lambda pid: int(open(f"/proc/{pid}/oom_score_adj").read())
        with plasmid.LocalCluster(1, store="150MiB", inflight="1MiB") as cluster:
            ref = (store := cluster.connect()).put(b"GATTACA")
            while score("self") <= score(cluster.nodes[0].pid):
                time.sleep(0.01)
            status = subprocess.run(["tail", "/dev/zero"]).returncode
            print(status, score(cluster.nodes[0].pid), bytes(store.get(ref)).decode())
    """
    ran = run(*in_unit("MemoryMax=256M", f"User={user}"), sys.executable, "-c", job)
    assert ran.stdout.split() == ["-9", str(score), "GATTACA"], ran.stderr


def test_the_documented_steps_install_a_service_that_restarts_and_reloads(scratch):
    section = (ROOT / "docs/operations.md").read_text().partition("### Under systemd")[2]
    steps = textwrap.dedent(re.search(r"(?:^    .*\n)+", section, re.M)[0])
    shutil.copytree(ROOT / "deploy", scratch / "deploy")
    options = scratch / "deploy/node.toml"
    options.write_text(options.read_text().replace("64GiB", "64MiB").replace("\njoin", "\n#"))
    (scratch / "secret").write_text(os.urandom(16).hex())
    Path("/usr/local/bin/plasmid").symlink_to(PROGRAM)
    installed = run("sh", "-ec", steps, cwd=scratch)
    assert installed.returncode == 0, installed.stderr + run("journalctl", "-uplasmid").stdout

    def main_pid() -> int:
        return int(run("systemctl", "show", "--value", "-pMainPID", "plasmid").stdout)

    first = main_pid()
    assert Path(f"/proc/{first}/oom_score_adj").read_text() == "-999\n"
    with plasmid.connect("/run/plasmid/node.sock") as store:
        ref = store.put(b"GATTACA")
        run("systemctl", "reload", "plasmid", check=True)
        wait_until(
            lambda: "secrets_reloaded" in run("journalctl", "-uplasmid").stdout, "it reloads"
        )
        assert store.get(ref) == b"GATTACA"
        plasmid.datasets.put(store, options, copies=1)
    run("systemctl", "kill", "--signal=KILL", "plasmid", check=True)
    wait_until(lambda: main_pid() not in (0, first), "systemd has started it again")
    wait_until(lambda: run("systemctl", "is-active", "plasmid").returncode == 0, "it is ready")
    assert not list(Path("/dev/shm").rglob("node.toml"))
    run("systemctl", "stop", "plasmid", check=True)
    assert run("systemctl", "show", "--value", "-pResult", "plasmid").stdout == "success\n"
