"""What a node does with its descriptors, and when it has few."""

import contextlib
import os
import resource
import signal
import socket
from pathlib import Path

import pytest

import plasmid
from relay import split_name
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
    wait_for_view_links,
    wait_until,
    wait_until_one_link_a_pair,
)
from watching import events


def test_the_probe_links_of_a_pause_are_closed_once_idle(start_cluster, background):
    cluster = start_cluster(2, timeout=4)
    wait_for_view_links(cluster)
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


def leave_descriptors(node, store: plasmid.Store, spare: int) -> None:
    wait_until(lambda: store.stats()["workers"] == 1, "only one worker is left")
    limit = len(descriptors(node.pid)) + spare
    resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (limit, limit))


@pytest.mark.parametrize("port", ["node", "http"])
def test_strangers_leave_descriptors_for_a_reload_and_a_dataset(start_cluster, port):
    cluster = start_cluster(1, timeout="10m", http="127.0.0.1:0")
    [node], store = cluster.nodes, cluster.connect()
    leave_descriptors(node, store, 40)
    before, address = len(descriptors(node.pid)), split_name(events(node.log)[0][port])
    with contextlib.ExitStack() as crowd:
        for _ in range(100):
            crowd.enter_context(socket.create_connection(address))
        wait_until(lambda: len(descriptors(node.pid)) > before + 20, "many are accepted")
        node.process.send_signal(signal.SIGHUP)
        wait_until(lambda: len(events(node.log)) == 3, "the file has been tried")
        assert events(node.log)[-1]["event"] == "secrets_reloaded"
        plasmid.datasets.open(store, __file__).close()


def test_idle_links_leave_descriptors_for_a_dataset(start_cluster):
    cluster = start_cluster(13, store="4MiB", timeout="10m")
    wait_for_view_links(cluster)
    store = cluster.connect()
    leave_descriptors(cluster.nodes[0], store, 12)
    for name in cluster.names[1:]:
        store.scatter([b"GATTACA"], [name])
    plasmid.datasets.open(store, __file__).close()


def test_silent_peers_keep_no_descriptor_from_one_that_answers(start_cluster, background):
    cluster = start_cluster(4, store="4MiB", timeout=20)
    wait_for_view_links(cluster)
    here, *others = map(cluster.connect, range(4))
    *stuck, wanted = (other.put(b"wanted") for other in others)
    leave_descriptors(cluster.nodes[0], here, 4)  # Dials may have two of them.
    with frozen(cluster.nodes[1]), frozen(cluster.nodes[2]):
        before = len(descriptors(cluster.nodes[0].pid))
        waiting = background(here.get_many, stuck)
        wait_until(lambda: len(descriptors(cluster.nodes[0].pid)) == before + 2, "both are dialed")
        # Left alone, those two dials would last for 8 s.
        assert here.get(wanted, timeout=7) == b"wanted"
    assert waiting.result(PATIENCE_SECONDS) == [b"wanted"] * 2


def test_nodes_that_are_all_short_of_descriptors_still_accept_each_other(start_cluster, background):
    cluster = start_cluster(12, store="4MiB", timeout=20)
    wait_for_view_links(cluster)
    stores = [cluster.connect(index) for index in range(12)]
    refs = [store.put(b"wanted") for store in stores]
    for node, store in zip(cluster.nodes, stores, strict=True):
        leave_descriptors(node, store, 4)
    # Nodes that are stuck give up their dials only after 2 s, again and again.
    for gather in [background(store.get_many, refs, timeout=15) for store in stores]:
        assert gather.result(PATIENCE_SECONDS) == [b"wanted"] * 12


def test_a_node_with_too_few_descriptors_to_work_does_not_start(scratch):
    node = [PROGRAM, "node", "--listen=127.0.0.1:0", f"--socket={scratch}/sock", "--store=4MiB"]
    failed = run("sh", "-c", 'ulimit -n 9; exec "$@"', "sh", *node)
    assert failed.returncode == 1 and "ulimit -n" in failed.stderr
