"""Nodes under a limit that others share: default sizes, the start, and the kernel's OOM killer."""

import contextlib
import mmap
import re
import subprocess
import sys
from pathlib import Path

import pytest
from test_memory_limits import inside

import plasmid
from plasmid import machine
from support import (
    IS_SANITIZED,
    KIB,
    MIB,
    PROGRAM,
    build_preload,
    measures_memory,
    process_status,
    restart_under,
    run,
    wait_until,
)
from watching import running

NODE = [machine.native_binary(), "node"]


def set_limit(group: Path, size: int) -> None:
    [limit] = [*group.glob("memory.limit_in_bytes"), *group.glob("memory.max")]
    limit.write_text(str(size))
    for swap in (*group.glob("memory.swappiness"), *group.glob("memory.swap.max")):
        swap.write_text("0")


def has_limit(group: Path) -> bool:
    names = ("memory.limit_in_bytes", "memory.max", "memory.high")
    limits = [(group / name).read_text().strip() for name in names if (group / name).exists()]
    return any(limit != "max" and int(limit) < 2**62 for limit in limits)


def kills(group: Path) -> int:
    [events] = [*group.glob("memory.oom_control"), *group.glob("memory.events")]
    return int(re.search(r"oom_kill (\d+)", events.read_text())[1])


def score(pid: int) -> int:
    return int(Path(f"/proc/{pid}/oom_score_adj").read_text())


def wait_until_ranked(job: int, node: int, limit: int) -> None:
    """Until the job outranks the node even without memory of its own, by the kernel's arithmetic.

    A smaller raise may be inherited, from a large node that this process has used.
    """
    point = limit // mmap.PAGESIZE // 1000 * mmap.PAGESIZE

    def is_ranked() -> bool:
        return score(job) > score(node) + process_status(node, "VmRSS") * KIB / point

    wait_until(is_ranked, "the newcomer has been ranked")


@measures_memory
def test_a_smaller_process_that_fills_the_cgroup_is_killed_in_the_nodes_place(cgroup):
    set_limit(cgroup, 128 * MIB)
    with plasmid.LocalCluster(1, store="90MiB", inflight="1MiB") as cluster:
        restart_under(node := cluster.nodes[0], *inside(cgroup))
        store = cluster.connect()
        ref = store.put(b"GATTACA")
        hog = [*inside(cgroup), "sh", "-c", "echo; read go; exec tail /dev/zero"]
        with running(*hog, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
            job.stdout.readline()
            wait_until_ranked(job.pid, node.pid, 128 * MIB)
            job.communicate(b"\n")
        assert job.returncode == -9 and store.get(ref) == b"GATTACA"


@measures_memory
def test_a_node_with_a_small_share_outlives_a_crowd_of_smaller_processes(cgroup, scratch):
    set_limit(cgroup, 512 * MIB)
    crowd = """echo; read go; { for each in $(seq 128); do
        (dd if=/dev/zero bs=5M count=1 2> /dev/null || touch killed) &
    done; wait; } | until test -e killed; do sleep 0.1; done"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "cwd": scratch}
    with plasmid.LocalCluster(1, store="2MiB", inflight="1MiB") as cluster:
        restart_under(node := cluster.nodes[0], *inside(cgroup))
        with running(*inside(cgroup), "sh", "-c", crowd, **pipes) as job:
            job.stdout.readline()
            wait_until_ranked(job.pid, node.pid, 512 * MIB)
            job.communicate(b"\n")
        assert kills(cgroup) > 0 and node.running


@measures_memory
def test_nodes_in_one_cgroup_rank_last_even_if_started_by_a_process_that_was_raised(cgroup):
    job = """if True:
        import os, time, plasmid
        score = lambda pid: int(open(f"/proc/{pid}/oom_score_adj").read())
        with plasmid.LocalCluster(2, store="16MiB", inflight="1MiB") as cluster:
            for _ in range(3):
                while score(os.getpid()) <= max(score(node.pid) for node in cluster.nodes):
                    time.sleep(0.01)
                cluster.nodes[0].restart()
            print(*(score(node.pid) for node in cluster.nodes))
    """
    first, second = map(int, run(*inside(cgroup), sys.executable, "-c", job).stdout.split())
    assert first == second <= score("self")


@measures_memory
def test_no_score_changes_with_keep_oom_scores(cgroup):
    if any(map(has_limit, cgroup.parents)):
        pytest.skip("other tests' nodes share a limit with this one, and may change its scores")
    with (
        plasmid.LocalCluster(1, store="90MiB", inflight="1MiB", keep_oom_scores=True) as cluster,
        running(*inside(cgroup), "sleep", "1000") as neighbour,
    ):
        restart_under(node := cluster.nodes[0], *inside(cgroup))
        assert run(*inside(cgroup), "sleep", "0.3").returncode == 0
        assert score(neighbour.pid) == score(node.pid) == score("self")


@measures_memory
def test_a_node_with_much_of_the_machine_ranks_its_workers_before_itself(scratch):
    (scratch / "meminfo").write_text("MemTotal: 131072 kB\nMemAvailable: 131072 kB\n")
    small_machine = ["unshare", "-m", "sh", "-c", 'mount --bind "$0" /proc/meminfo && exec "$@"']
    if run(*small_machine, scratch / "meminfo", "true").returncode != 0:
        pytest.skip("cannot make a mount namespace")
    worker = "import plasmid, sys; plasmid.connect(sys.argv[1]); print(open(sys.argv[2]).read())"
    with plasmid.LocalCluster(1, store="64MiB", inflight="1MiB") as cluster:
        restart_under(node := cluster.nodes[0], *small_machine, str(scratch / "meminfo"))
        ran = run(sys.executable, "-c", worker, node.socket, "/proc/self/oom_score_adj")
        assert int(ran.stdout) > score(node.pid) + 500


@measures_memory
@pytest.mark.parametrize(
    "start",
    [
        '"$0" -c "import plasmid; c = plasmid.LocalCluster()\n'
        'assert c.connect(1).get(c.connect(0).put(bytes(2**20))) == bytes(2**20)"',
        '"$1" up; status=$?; "$1" down; exit $status',
        '"$1" node --listen 127.0.0.1:0 --socket s --exit-with $$ & '
        "while kill -0 $! && ! test -S s; do sleep 0.01; done; kill -INT $! && wait $!",
    ],
    ids=["LocalCluster", "up", "node"],
)
def test_default_sizes_fit_the_cgroup(cgroup, scratch, monkeypatch, start):
    set_limit(cgroup, 160 * MIB)
    monkeypatch.setenv("PLASMID_STATE_DIR", str(scratch))
    ran = run(*inside(cgroup), "sh", "-c", start, sys.executable, PROGRAM, cwd=scratch)
    assert ran.returncode == 0 and kills(cgroup) == 0, ran.stderr


@measures_memory
def test_nodes_that_start_together_and_do_not_all_fit_refuse_and_none_is_killed(cgroup):
    set_limit(cgroup, 512 * MIB)
    job = "import plasmid; plasmid.LocalCluster(8, store='300MiB', inflight='1MiB')"
    ran = run(*inside(cgroup), sys.executable, "-c", job)
    assert "smaller --store" in ran.stderr and kills(cgroup) == 0, ran.stderr


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer's library must be loaded first")
def test_a_node_finds_its_port_taken_by_one_that_is_still_starting(scratch):
    """A look-up holds the first up between taking its port and committing its store."""
    with contextlib.ExitStack() as stack:
        [port] = machine.claim_ports(1, stack)
        options = [f"--listen=127.0.0.1:{port}", "--store=1MiB"]
        slow = ["env", f"LD_PRELOAD={build_preload('slow_resolver.cc', scratch)}", *NODE]
        stack.enter_context(running(*slow, *options, "--http=slow.test:1", f"--socket={scratch}/s"))
        claim = f"plasmid-node-127.0.0.1:{port}"
        wait_until(lambda: claim in Path("/proc/net/unix").read_text(), "it has taken its port")
        second = run(*NODE, *options, f"--socket={scratch}/second")
        assert second.returncode == 1 and "already in use" in second.stderr
