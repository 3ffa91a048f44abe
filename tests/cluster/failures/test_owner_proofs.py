"""What a holder and an owner believe of each other must not outlast the facts."""

import contextlib
import signal
import socket
import threading
import time

import pytest

import plasmid
from load import primary_bytes
from plasmid import datasets, launch
from support import (
    IS_SANITIZED,
    build_preload,
    cache_on,
    demand_all_room,
    frozen,
    read_dataset,
    restart_under,
    wait_until,
    write_tree,
)


def node_with_name(cluster, name: str, cleanup: contextlib.ExitStack) -> launch.Node:
    [address] = launch.claim_names(1, cleanup)
    options = [*cluster.nodes[0].command[6:], "--advertise", name]
    second = launch.Node(cluster.directory, len(cluster.nodes), address, options)
    cleanup.callback(launch.stop, [second])
    return second


def start_beside(rightful: launch.Node, second: launch.Node, cleanup) -> plasmid.Store:
    """The second stays though it is refused its name, since a worker has made an object there."""
    with frozen(rightful):  # Or else the second would be refused at once.
        second.start()
        second.wait_until_ready()
        worker = cleanup.enter_context(plasmid.connect(second.socket))
        worker.put(b"its own")
    return worker


def test_a_node_does_not_start_under_the_name_of_one_that_runs(cluster):
    with contextlib.ExitStack() as cleanup:
        second = node_with_name(cluster, cluster.names[1], cleanup)
        second.start()
        with pytest.raises(launch.ClusterError, match="another node answers"):
            second.wait_until_ready()


def test_a_drain_does_not_count_on_a_second_node_with_a_copied_name(start_cluster):
    cluster = start_cluster(3, timeout=2)
    owner, leaving = map(cluster.connect, range(2))
    [ref] = owner.scatter([b"a result"], [leaving.node])
    owner.drain(force=True)  # So that the destination is not the owner's node.
    with contextlib.ExitStack() as cleanup:
        call_under_the_name_of(cluster, 2, owner, cleanup, ref)
        leaving.drain(timeout=20)
        cluster.nodes[1].kill()
    assert owner.get(ref, timeout=20) == b"a result"


def call_under_the_name_of(cluster, rightful: int, called, cleanup, ref=None) -> plasmid.Store:
    """Gives a worker on a second node, which has tried to take the link of the called node."""
    second = node_with_name(cluster, cluster.names[rightful], cleanup)
    worker = start_beside(cluster.nodes[rightful], second, cleanup)
    greeting = ref or called.put(b"a greeting")
    with pytest.raises(plasmid.NodeUnreachable, match="has not joined"):
        worker.locations(greeting)
    if ref is None:
        called.free(greeting)
    return worker


@pytest.mark.parametrize("call", ["scatter", "put"])
def test_a_second_node_with_a_copied_name_is_given_no_primary(start_cluster, call):
    cluster = start_cluster(2, timeout=2)
    owner, rightful = map(cluster.connect, range(2))
    with contextlib.ExitStack() as cleanup:
        second = call_under_the_name_of(cluster, 1, owner, cleanup)
        if call == "scatter":
            [ref] = owner.scatter([b"a result"], [rightful.node])
        else:
            ref = owner.put(b"a result", copies=2)
        assert not second.contains(ref)
    assert rightful.contains(ref)


def test_the_name_of_a_node_that_is_down_gets_a_second_node_no_primary(start_cluster):
    cluster = start_cluster(2, timeout=2)
    owner = cluster.connect(0)
    with contextlib.ExitStack() as cleanup:
        call_under_the_name_of(cluster, 1, owner, cleanup)
        cluster.nodes[1].kill()
        with pytest.raises(plasmid.NodeUnreachable):
            owner.scatter([b"a result"], [cluster.names[1]])


@contextlib.contextmanager
def forwarded_to(name: str):
    """Gives an address that leads to the node. At the end, the connections through it break."""
    host, port = name.split(":")
    sockets = [socket.create_server((host, 0))]

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while chunk := source.recv(65536):
                sink.sendall(chunk)

    def serve():
        with contextlib.suppress(OSError):
            while near := sockets[0].accept()[0]:
                sockets.extend([near, far := socket.socket()])
                if far.connect_ex((host, int(port))) != 0:
                    near.close()
                for ends in (near, far), (far, near):
                    threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    try:
        yield f"{host}:{sockets[0].getsockname()[1]}"
    finally:
        for each in sockets:
            with each, contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)


def test_a_node_whose_address_has_been_taken_away_is_given_no_primary(start_cluster):
    cluster = start_cluster(2, timeout=1)
    owner, moved = cluster.connect(0), cluster.nodes[1]
    with forwarded_to(moved.name) as name:
        moved.command += ["--advertise", name]
        moved.restart()
        owner.free(owner.scatter([b"while the address leads there"], [name]))
    time.sleep(8)  # The proof of a name lasts for six timeouts.
    cluster.connect(1).locations(owner.put(b"a greeting"))
    with pytest.raises(plasmid.NodeUnreachable):
        owner.scatter([b"a result"], [name])


def test_a_drain_leaves_no_dataset_to_a_second_node_with_a_copied_name(start_cluster, scratch):
    cluster = start_cluster(2, timeout=2)
    leaving, rightful = map(cluster.connect, range(2))
    tree = {"calls": b"GATTACA"}
    name = datasets.put(leaving, write_tree(scratch / "calls", tree), copies=1)
    with contextlib.ExitStack() as cleanup:
        call_under_the_name_of(cluster, 1, leaving, cleanup)
        leaving.drain(timeout=20)
        cluster.nodes[0].kill()
    assert read_dataset(rightful, name) == tree


@pytest.mark.parametrize("copied", ["owner", "holder"])
def test_a_second_node_with_a_copied_name_destroys_nothing(start_cluster, copied):
    cluster = start_cluster(3, timeout=2)
    owner, holder, reader = map(cluster.connect, range(3))
    [ref] = owner.scatter([b"a result"], [reader.node])
    cache_on(holder, ref)
    reader.drain()  # So that the ref does not lead to the primary.
    reader.resume()
    cluster.nodes[2].restart()
    reader = cluster.connect(2)
    name, visited = (owner.node, holder) if copied == "owner" else (holder.node, owner)

    with contextlib.ExitStack() as cleanup:
        second = node_with_name(cluster, name, cleanup)
        worker = start_beside(cluster.nodes[cluster.names.index(name)], second, cleanup)
        until = time.monotonic() + 1
        while time.monotonic() < until:
            with contextlib.suppress(plasmid.Error):
                worker.scatter([b"one"], [visited.node], timeout=1)
                visited.locations(ref, timeout=1)
            time.sleep(0.01)

    assert holder.contains(ref)
    wait_until(lambda: holder.node in owner.locations(ref), "the owner knows its holder")
    assert reader.get(ref) == b"a result"


def test_an_owner_that_resumes_hears_that_its_primary_was_dropped(start_cluster, start_owner):
    cluster = start_cluster(2, timeout=1, orphan_time=1, store="4MiB", full_timeout=32)
    home = cluster.connect(1)
    owner, [ref], _ = start_owner(cluster.nodes[0], cluster.nodes[1], 1 << 20)
    owner.send_signal(signal.SIGSTOP)
    demand_all_room(home)
    wait_until(lambda: primary_bytes(home) == 0, "the home has given up on the owner")
    owner.send_signal(signal.SIGCONT)

    def is_forgotten() -> bool:
        with contextlib.suppress(plasmid.OwnerDied):
            return home.locations(ref) == []
        return False

    wait_until(is_forgotten, "the owner no longer counts on the home")


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer's library must be loaded first")
def test_a_lease_runs_out_while_the_machine_is_suspended(start_cluster, scratch):
    cluster = start_cluster(2, timeout=1.5)
    switch = scratch / "suspended"
    library = build_preload("suspended_clock.cc", scratch)
    restart_under(cluster.nodes[1], "env", f"LD_PRELOAD={library}", f"SUSPENDED_IF_EXISTS={switch}")
    owner, reader = map(cluster.connect, range(2))
    ref = owner.put(b"a result")
    cache_on(reader, ref)
    with frozen(cluster.nodes[0]):
        with frozen(cluster.nodes[1]):
            time.sleep(1.6)
            switch.touch()
        with pytest.raises(plasmid.OwnerDied):
            cluster.connect(1).get(ref)
