"""What a node does with its descriptors, and when it has few."""

import os
from pathlib import Path

import pytest

from support import (
    MIB,
    PATIENCE_SECONDS,
    PROGRAM,
    descriptors,
    frozen,
    link_of,
    random_bytes,
    restart_under,
    run,
    wait_until,
    wait_until_one_link_a_pair,
)


def test_the_probe_links_of_a_pause_are_closed_once_idle(start_cluster, background):
    cluster = start_cluster(2, timeout=4)
    here, there = cluster.connect(0), cluster.connect(1)
    wait_until(lambda: here.stats()["workers"] == there.stats()["workers"] == 1, "all is quiet")
    at_first = [len(descriptors(node.pid)) for node in cluster.nodes]
    small, large = there.put_many([b"small", data := random_bytes(MIB // 8)])
    here.get(small)
    with frozen(cluster.nodes[1]):
        reading = background(here.get, large)
        pid = cluster.nodes[0].pid
        wait_until(lambda: len(descriptors(pid)) > at_first[0] + 1, "a probe link is dialed")
    assert reading.result(PATIENCE_SECONDS) == data
    wait_until(lambda: len(descriptors(cluster.nodes[1].pid)) > at_first[1] + 1, "it is accepted")
    wait_until_one_link_a_pair(cluster, at_first)


def under(redirections: str) -> list[str]:
    return ["sh", "-c", f'exec "$@" {redirections}', "sh"]


def standard_descriptors(pid: int) -> set[str]:
    return {link_of(Path(f"/proc/{pid}/fd/{number}")) for number in range(3)}


def test_a_node_with_closed_standard_descriptors_logs_into_no_object(start_cluster, tmp_path):
    cluster = start_cluster(1, spill_dir=tmp_path)
    [node] = cluster.nodes
    restart_under(node, *under("<&- >&- 2>&-"))
    assert standard_descriptors(node.pid) == {os.devnull}
    store = cluster.connect()
    assert store.get(store.put(b"served")) == b"served"


def test_a_node_that_cannot_start_or_say_why_still_exits_with_its_status():
    assert run(*under("2>&-"), PROGRAM, "node", "--nonsense").returncode == 2


@pytest.mark.parametrize("closed", ["before", "after"])
def test_a_worker_with_closed_standard_descriptors_writes_into_nothing(
    cluster, here, start_worker, closed
):
    ref = here.put(data := random_bytes(MIB))
    script = """
        import contextlib
        if sys.argv[2] == "before":
            os.closerange(0, 3)
        store = plasmid.connect(sys.argv[1])
        if sys.argv[2] == "after":
            os.closerange(0, 3)
        dataset = plasmid.datasets.open(store, plasmid.__file__)
        taken = {os.path.realpath(f"/proc/self/fd/{number}") for number in range(3)}
        for number in range(3):
            with contextlib.suppress(OSError):
                os.write(number, b"a warning" * 10_000)
        os._exit(any(name.startswith("/dev/shm") or ":[" in name for name in taken))
    """
    assert start_worker(script, cluster.nodes[0].socket, closed).wait() == 0
    assert here.get(ref) == data


def test_a_command_with_closed_standard_descriptors_gives_them_to_no_file(cluster, scratch):
    source = scratch / "source"
    source.write_bytes(b"data")
    script = "ls -l /proc/$PPID/fd/[012] >seen"
    runner = [PROGRAM, "run", "--socket", cluster.nodes[0].socket, f"--input=IN={source}"]
    assert (
        run(*under("<&- >&- 2>&-"), *runner, "--", "sh", "-c", script, cwd=scratch).returncode == 0
    )
    assert (scratch / "seen").read_text().count(os.devnull) == 3
