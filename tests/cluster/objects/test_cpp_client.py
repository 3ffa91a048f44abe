"""The C++ client, as an outside project meets it: examples/cpp."""

import os
import subprocess
from pathlib import Path

import pytest

import plasmid
from sites import sharing_options
from support import MIB, ROOT, random_bytes, run, write_tree

STRESS = Path(os.environ.get("PLASMID_CLIENT_STRESS", ROOT / "build/release/tests/client_stress"))


def build_outside_project(directory: Path) -> Path:
    prefix, build = directory / "prefix", directory / "build"
    source = ROOT / "examples/cpp"
    for arguments in (
        ["--install", ROOT / "build/release", "--component", "client", "--prefix", prefix],
        ["-S", source, "-B", build, "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={prefix}"],
        ["--build", build],
    ):
        step = run("cmake", *arguments)
        assert step.returncode == 0, step.stdout + step.stderr
    return build / "reverse"


def test_an_outside_project_builds_against_the_installed_client(cluster, here, scratch):
    data = random_bytes(MIB)
    ref = here.put(data)
    command = [build_outside_project(scratch), cluster.nodes[1].socket, str(ref)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program:
        answer = plasmid.Ref.parse(program.stdout.readline().decode().strip())
        assert here.get(answer) == data[::-1]
    assert program.returncode == 0

    freed = here.put(b"freed")
    here.free(freed)
    assert run(*command[:2], freed).stderr.startswith("ObjectFreed: ")


def test_an_outside_project_runs_a_command_on_a_snapshot(start_cluster, scratch):
    cluster = start_cluster(2, timeout="10m", **sharing_options())
    program = build_outside_project(scratch).with_name("snapshot")
    master = write_tree(scratch / "ref", {"genome": b"GATTACA\n"})
    for source in (master, plasmid.datasets.put(cluster.connect(0), master, copies=1)):
        script = 'cat "$0/genome"; stat -fc%T "$0"'
        done = run(program, cluster.nodes[1].socket, source, "sh", "-ec", script)
        assert (done.returncode, done.stdout, done.stderr) == (0, "GATTACA\ntmpfs\n", "")


def test_threads_share_a_client_to_its_end(start_cluster):
    cluster = start_cluster(2, timeout=4)
    command = [STRESS, *(node.socket for node in cluster.nodes), "20"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as stress:
        stress.stdout.readline()
        cluster.nodes[0].kill()
    assert stress.returncode == 0


@pytest.mark.parametrize("spills", [False, True], ids=["memory", "spilling"])
def test_random_calls_on_full_and_fragmented_stores_give_the_right_bytes(
    start_cluster, scratch, spills
):
    disk = {"spill_dir": scratch, "spill_limit": "64MiB"} if spills else {}
    nodes = start_cluster(2, store="32MiB", timeout=20, full_timeout=0.1, **disk).nodes
    done = run(STRESS.with_name("client_churn"), 1, 100, *(node.socket for node in nodes))
    assert done.returncode == 0, done.stderr
