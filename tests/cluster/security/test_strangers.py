"""Those who lack the secret, other users, workers that misbehave, and a shortage of descriptors."""

import contextlib
import fcntl
import grp
import os
import random
import resource
import socket
import struct
import termios
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import pytest

import plasmid
from faults import TIMEOUT
from relay import ANSWER_BYTES, HELLO_BYTES, PROOF_BYTES, split_name
from support import (
    KIB,
    MIB,
    PATIENCE_SECONDS,
    acts_as_others,
    descriptors,
    measures_memory,
    plain_and_encrypted,
    process_status,
    random_bytes,
    run_small_job,
    store_file,
    wait_for_view_links,
    wait_until,
    wait_until_empty,
)

PING, PONG, WELCOME, ALLOCATE, SEAL, GET, RELEASE, ASK_STATS = 1, 2, 64, 65, 66, 67, 68, 72
STATS = 77


def read_to_end(connection: socket.socket) -> bytes:
    """Fails unless the node hangs up."""
    connection.settimeout(PATIENCE_SECONDS)
    heard = b""
    with contextlib.suppress(ConnectionResetError):
        while chunk := connection.recv(64 * KIB):
            heard += chunk
    return heard


def counters(store) -> dict:
    """All but the heap, which any connection changes for a moment."""
    restless = ("heap_bytes", "busy_microseconds")  # Even to ask for them changes these.
    return {key: value for key, value in store.stats().items() if key not in restless}


def say_to(node, said: bytes) -> bytes:
    with socket.create_connection(split_name(node.name)) as connection:
        with contextlib.suppress(ConnectionError):
            connection.sendall(said)
        return read_to_end(connection)


def processor_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def few_descriptors(node, spare: int) -> Iterator[None]:
    usual = resource.prlimit(node.pid, resource.RLIMIT_NOFILE)
    limit = len(descriptors(node.pid)) + spare if spare else 0
    resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (limit, usual[1]))
    try:
        yield
    finally:
        resource.prlimit(node.pid, resource.RLIMIT_NOFILE, usual)


@contextlib.contextmanager
def strangers(node, count: int, trickling: bool) -> Iterator[list[socket.socket]]:
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with contextlib.ExitStack() as stack:
        address, done = split_name(node.name), threading.Event()
        crowd = [stack.enter_context(socket.create_connection(address)) for _ in range(count)]

        def trickle() -> None:
            for byte in b"PLSM".ljust(HELLO_BYTES - 1, b"\xff"):
                for stranger in crowd:
                    with contextlib.suppress(OSError):
                        stranger.send(bytes([byte]))
                if done.wait(0.1):
                    return

        if trickling:
            (thread := threading.Thread(target=trickle)).start()
            stack.callback(thread.join)
            stack.callback(done.set)
        yield crowd


@plain_and_encrypted
def test_a_node_without_the_secret_learns_nothing_and_changes_nothing(start_cluster):
    ours, theirs = start_cluster(1), start_cluster(1, timeout=TIMEOUT)
    owner, outsider = ours.connect(), theirs.connect()
    ref = owner.put(b"confidential")
    before = counters(owner)
    for call in (outsider.get, outsider.free, outsider.locations):
        with pytest.raises(plasmid.Error, match="secret"):
            call(ref)
    with pytest.raises(plasmid.NodeUnreachable, match="secret"):
        outsider.scatter([b"planted"], [owner.node])
    assert counters(owner) == before
    assert owner.get(ref) == b"confidential"


def test_a_hello_that_has_come_by_another_way_before_is_not_answered(start_testbed):
    """Each answer costs a question to the kernel for each of the machine's interfaces."""
    testbed = start_testbed(2)
    testbed.settle()
    owner, reader = testbed.connect(0), testbed.connect(1)
    reader.get(owner.put(b"first"))
    hello = next(iter(testbed.wires[1][0].streams))[:HELLO_BYTES]
    say_to(testbed.nodes[0], hello)
    assert say_to(testbed.nodes[0], hello) == b""
    assert reader.get(owner.put(b"second")) == b"second"


@plain_and_encrypted
def test_a_replayed_connection_learns_nothing_and_changes_nothing(start_testbed, encrypt):
    testbed = start_testbed(2)
    testbed.settle()
    owner, reader = testbed.connect(0), testbed.connect(1)
    ref = owner.put(b"confidential")
    reader.get(ref)
    reader.push(reader.put(b"planted"), owner.node).wait()
    [recorded], [answered] = (
        list(wire.streams) for wire in (testbed.wires[1][0], testbed.wires[0][1])
    )
    assert (b"confidential" in answered) != encrypt
    wait_until(lambda: owner.stats()["inflight_bytes"] == 0, "all is acknowledged")
    before = counters(owner)

    for length in (HELLO_BYTES, HELLO_BYTES + PROOF_BYTES, len(recorded)):
        heard = say_to(testbed.nodes[0], recorded[:length])
        assert len(heard) <= ANSWER_BYTES and heard != answered[:ANSWER_BYTES]
    assert counters(owner) == before
    assert reader.get(owner.put(b"still linked")) == b"still linked"
    assert len(testbed.wires[1][0].streams) == 4  # The replays did not displace the real link.


@plain_and_encrypted
def test_a_node_says_nothing_more_to_one_that_replays_an_answer(start_testbed):
    testbed = start_testbed(2)
    testbed.settle()
    sender, destination = testbed.connect(0), testbed.connect(1)
    sender.push(sender.put(b"first"), destination.node).wait()
    recorded = bytes(testbed.wires[1][0].streams[0])
    testbed.wires[1][0].tamper = lambda chunk, at: recorded[at : at + len(chunk)]
    earlier = len(testbed.wires[0][1].streams)  # On a busy machine, a probe link is among them.
    testbed.relays.break_connections()
    with pytest.raises(plasmid.NodeUnreachable):
        sender.push(sender.put(b"confidential"), destination.node).wait()
    assert max(map(len, testbed.wires[0][1].streams[earlier:])) == HELLO_BYTES


@pytest.mark.parametrize("start", [b"", b"PLSM", b"PLSM\1\0\0\0", b"GET / HTTP/1.1\r\n"])
@plain_and_encrypted
def test_garbage_gets_at_most_a_refusal(cluster, here, start):
    before = counters(here)
    heard = say_to(cluster.nodes[0], start + random_bytes(64 * KIB))
    assert len(heard) <= ANSWER_BYTES and not any(heard[8:])
    assert counters(here) == before


@pytest.mark.parametrize("trickling", [False, True], ids=["idle", "trickling"])
@pytest.mark.parametrize("spare_descriptors", [2000, 200])
@plain_and_encrypted
def test_a_thousand_strangers_do_not_stop_a_job(start_cluster, trickling, spare_descriptors):
    cluster = start_cluster(4)
    node = cluster.nodes[0]
    with few_descriptors(node, spare_descriptors), strangers(node, 1000, trickling):
        run_small_job([cluster.connect(index) for index in range(4)])


@measures_memory
@pytest.mark.parametrize("trickling", [False, True], ids=["idle", "trickling"])
@plain_and_encrypted
def test_strangers_get_little_memory_and_little_time(start_cluster, trickling):
    [node] = start_cluster(1, timeout=TIMEOUT).nodes
    memory, open_files = process_status(node.pid, "RssAnon"), len(descriptors(node.pid))
    with strangers(node, 1000, trickling) as crowd:
        assert not any(map(read_to_end, crowd))
        wait_until(lambda: len(descriptors(node.pid)) <= open_files, "all are closed")
    assert process_status(node.pid, "RssAnon") - memory < 4 * 1000  # KiB.


NOBODY = """
    import pwd
    nobody = pwd.getpwnam("nobody")
    os.setgroups(list(map(int, sys.argv[3:]))); os.setgid(nobody.pw_gid); os.setuid(nobody.pw_uid)
    try:
        open(sys.argv[2]).close()
        print("opened the store")
    except PermissionError:
        pass
    try:
        store = plasmid.connect(sys.argv[1])
        print(bytes(store.get(store.put(b"admitted"))).decode())
    except plasmid.NodeUnreachable:
        print("refused")
"""


@acts_as_others
@pytest.mark.parametrize("socket_mode", [None, 0o666], ids=["as made", "socket open to all"])
def test_another_user_can_neither_connect_nor_open_the_store(cluster, start_worker, socket_mode):
    node = cluster.nodes[0]
    cluster.directory.chmod(0o755)
    if socket_mode:
        os.chmod(node.socket, socket_mode)
    assert start_worker(NOBODY, node.socket, store_file(node.pid)).communicate() == (
        "refused\n",
        "",
    )


@acts_as_others
@pytest.mark.parametrize("socket_mode", [None, 0o666], ids=["as made", "socket open to all"])
@pytest.mark.parametrize("name", ["daemon", "60103"], ids=["name", "number"])
def test_a_group_admits_its_members_and_no_others(start_cluster, start_worker, socket_mode, name):
    number = int(name) if name.isdigit() else grp.getgrnam(name).gr_gid
    cluster = start_cluster(1, group=name)
    [node] = cluster.nodes
    cluster.directory.chmod(0o755)
    if socket_mode:
        os.chmod(node.socket, socket_mode)
    for groups, verdict in [([], "refused\n"), ([number], "admitted\n")]:
        worker = start_worker(NOBODY, node.socket, store_file(node.pid), *groups)
        assert worker.communicate() == (verdict, "")


def message(kind: int, *words: int) -> bytes:
    return struct.pack(f"<II{len(words)}Q", kind, 8 * len(words), *words)


def allocate(tag: int, page_size: int = 0) -> bytes:
    return message(ALLOCATE, tag, page_size, 0, 0, 0, 0, MIB)


def raw_worker(node) -> socket.socket:
    worker = socket.socket(socket.AF_UNIX)
    worker.connect(node.socket)
    return worker


def next_kind(replies: BinaryIO) -> int:
    """Reads one whole message."""
    kind, length = struct.unpack("<II", replies.read(8))
    replies.read(length + -length % 8)
    return kind


@pytest.mark.parametrize(
    "breach",
    [
        message(9999),
        message(ALLOCATE),
        allocate(2, page_size=3),
        allocate(1),
        message(SEAL, 1, 0, 0, MIB, *[0] * 6),
        message(SEAL, 2),
        message(RELEASE, 0),
        struct.pack("<II", ALLOCATE, 2**32 - 1),
    ],
    ids=[
        "unknown kind",
        "too short",
        "odd page size",
        "tag used twice",
        "seals another's ref",
        "seals no draft",
        "releases another's view",
        "endless",
    ],
)
def test_a_worker_that_breaks_the_protocol_is_dropped_and_harms_no_other(cluster, here, breach):
    view = here.get(ref := here.put(b"untouched"))
    here.free(ref)
    with raw_worker(cluster.nodes[0]) as worker:
        worker.sendall(allocate(1))
        wait_until(lambda: here.stats()["store_used_bytes"] > MIB, "a sound request is served")
        worker.sendall(breach)
        read_to_end(worker)
    here.free(here.put(b"overwrite"))
    assert view == b"untouched"
    del view
    wait_until_empty(here)


def test_workers_that_talk_nonsense_crash_no_node(cluster, here, there):
    chance = random.Random(1)
    ref = here.put(data := random_bytes(MIB))
    values = [0, 1, 2, 64, 4096, MIB, 2**32, 2**44, 2**63, 2**64 - 1]
    for _ in range(3000):
        with raw_worker(cluster.nodes[0]) as worker, contextlib.suppress(ConnectionError):
            worker.recv(KIB)
            for _ in range(5):  # No addresses can be made of these values, so nothing is dialed.
                words = chance.choices(values, k=chance.choice([0, 1, 2, 3, 3, 3, 4, 5]))
                worker.sendall(message(chance.choice([PING, *range(64, 80)]), *words))
    assert there.get(ref) == data
    here.free(ref)
    wait_until_empty(here, there)


def test_a_worker_that_never_reads_its_replies_is_made_to_wait(cluster, here, there):
    with raw_worker(cluster.nodes[0]) as worker:
        worker.settimeout(1)
        with pytest.raises(TimeoutError):
            for _ in range(1000):  # The replies would take gigabytes.
                worker.sendall(message(ASK_STATS, 1) * 4096)
        run_small_job([here, there])


def test_thousands_of_nodes_that_refuse_at_once_do_not_make_a_node_deaf(start_cluster):
    """Dialing them all takes longer than a tick, after which each is due to be dialed again."""

    def ref_to_nowhere(index: int) -> bytes:
        nowhere = struct.pack("<10x6BH", 255, 255, 127, 77, *divmod(index, 256), 1)
        return struct.pack("<4Q", index, 1, 1, 0) + 2 * nowhere + bytes(4)

    get = struct.pack("<3Q", 1, 0, 0) + b"".join(map(ref_to_nowhere, range(3000)))
    [node] = start_cluster(1, timeout=0.4).nodes
    with raw_worker(node) as worker, worker.makefile("rb") as replies:
        assert next_kind(replies) == WELCOME
        worker.sendall(struct.pack("<II", GET, len(get)) + get)
        wait_until(lambda: not any(fcntl.ioctl(worker, termios.TIOCOUTQ, bytes(4))), "it is read")
        worker.sendall(message(PING))
        assert next_kind(replies) == PONG, "so it came before the get had failed"


def test_descriptors_that_a_worker_sends_are_not_kept(cluster, here):
    wait_for_view_links(cluster)
    with raw_worker(cluster.nodes[0]) as worker, worker.makefile("rb") as replies:
        assert next_kind(replies) == WELCOME
        here.stats()
        open_files = len(descriptors(cluster.nodes[0].pid))
        for _ in range(10):
            socket.send_fds(worker, [message(ASK_STATS, 1)], [0] * 100)
            assert next_kind(replies) == STATS
            assert len(descriptors(cluster.nodes[0].pid)) <= open_files


@plain_and_encrypted
def test_a_node_with_fewer_descriptors_than_peers_serves_them_all(start_cluster):
    cluster = start_cluster(12, store="16MiB")
    stores = [cluster.connect(index) for index in range(12)]
    with few_descriptors(cluster.nodes[0], spare=4):
        run_small_job(stores)
        run_small_job(stores[::-1])
        wait_until_empty(*stores)


def test_a_node_with_no_descriptors_says_so_rests_and_recovers(start_cluster, background):
    cluster = start_cluster(2, timeout=TIMEOUT)
    node, here, there = cluster.nodes[0], cluster.connect(0), cluster.connect(1)
    local, remote = here.put(b"local"), there.put(b"remote")

    with few_descriptors(node, spare=0):
        start, used = time.monotonic(), processor_seconds(node.pid)
        newcomer = background(cluster.connect, 0)
        with pytest.raises(plasmid.OwnerDied):
            there.get(local)
        with pytest.raises(plasmid.Error, match="descriptors"):
            here.get(remote)
        assert here.get(local) == b"local"
        assert processor_seconds(node.pid) - used < (time.monotonic() - start) / 10
    assert newcomer.result(PATIENCE_SECONDS).get(remote) == b"remote"
    assert there.get(local) == b"local"


@pytest.mark.parametrize("spare", range(3, 7))
def test_workers_beyond_the_descriptors_are_turned_away_until_others_leave(start_cluster, spare):
    [node] = (cluster := start_cluster(1)).nodes
    first = cluster.connect()
    wait_until(lambda: first.stats()["workers"] == 1, "only one worker is left")
    with few_descriptors(node, spare):
        admitted = []
        with pytest.raises((plasmid.NodeUnreachable, plasmid.Timeout)):
            while len(admitted) < 10:
                admitted.append(plasmid.connect(node.socket, timeout=TIMEOUT))
        for store in admitted:
            assert store.get(first.put(b"served")) == b"served"
            store.close()
        wait_until(lambda: first.stats()["workers"] == 1, "they have left")
        assert cluster.connect().get(first.put(b"again")) == b"again"
