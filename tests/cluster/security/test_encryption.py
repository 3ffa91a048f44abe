"""What someone on the path between nodes can see, and can do, and which nodes encrypt."""

import contextlib
import socket
import threading
from collections.abc import Callable

import pytest

import plasmid
from faults import TIMEOUT
from relay import ANSWER_BYTES, HELLO_BYTES, PROOF_BYTES
from support import (
    IS_SANITIZED,
    KIB,
    MIB,
    PROGRAM,
    build_preload,
    plain_and_encrypted,
    random_bytes,
    restart_under,
    run,
    run_small_job,
)
from watching import events

RECORD_HEADER_BYTES, TAG_BYTES = 4, 16
HOLDER, READER = 0, 1


@plain_and_encrypted
def test_only_a_plain_cluster_shows_payloads_refs_and_reports_on_the_wire(start_testbed, encrypt):
    testbed = start_testbed(3, timeout="10m")
    owner, reader, other = map(testbed.connect, range(3))
    gene = random_bytes(16)
    refs = owner.put_many([gene, gene * KIB, gene * 200_000])
    reader.get_many(refs)
    refs += other.scatter([gene], [reader.node])
    assert owner.overview()["states"]["down"] == 0

    wires = [wire for row in testbed.wires for wire in row]
    captured = b"".join(stream for wire in wires for stream in wire.streams + wire.view_streams)
    owner_ids = [bytes(ref)[:8] for ref in refs]
    for secret in (gene, *owner_ids, b"store_used_bytes"):
        assert (secret in captured) != encrypt, secret


class Meddler(threading.local):
    """A Wire's `tamper` that replaces two neighbouring records of a connection.

    `attack` takes the records from number `at` on, and gives what to deliver in their place. Each
    connection has a thread of its own, and so its own fields, but all share the list `attacked`.
    """

    def __init__(self, attack: Callable[..., bytes], at: int, times: int, attacked: list) -> None:
        self._attack, self._at, self._times, self._attacked = attack, at, times, attacked
        self._pending = bytearray()
        self._held: list[bytes] = []
        self._records = 0
        self._preamble = 0

    def __call__(self, chunk: bytes, offset: int) -> bytes:
        if offset == 0:
            is_dialer = len(chunk) == HELLO_BYTES
            self._preamble = HELLO_BYTES + PROOF_BYTES if is_dialer else ANSWER_BYTES
        passed = chunk[: self._preamble]
        self._preamble -= len(passed)
        self._pending += chunk[len(passed) :]
        while len(self._pending) >= RECORD_HEADER_BYTES:
            size = RECORD_HEADER_BYTES + int.from_bytes(self._pending[:2], "little") + TAG_BYTES
            if len(self._pending) < size:
                break
            passed += self._on_record(bytes(self._pending[:size]))
            del self._pending[:size]
        return passed

    def _on_record(self, record: bytes) -> bytes:
        self._records += 1
        is_in_pair = self._records > self._at and len(self._held) < 2
        if not is_in_pair:
            return record
        if len(self._attacked) >= self._times:  # Perhaps since this connection's first was held.
            return (self._held.pop() if self._held else b"") + record
        self._held.append(record)
        if len(self._held) < 2:
            return b""
        self._attacked.append(self._records)
        return self._attack(*self._held)


ATTACKS = {
    "alters": lambda first, second: first + second[:-20] + bytes([second[-20] ^ 1]) + second[-19:],
    "replays": lambda first, second: first + first + second,
    "reorders": lambda first, second: second + first,
    "drops": lambda first, second: second,
    "truncates": lambda first, second: first[:-10] + second,
}


def rejections(node) -> int:
    return sum(event["event"] == "tls_failed" for event in events(node.log))


@pytest.mark.parametrize("at", [0, 50], ids=["in the first frames", "in the payload"])
@pytest.mark.parametrize("attack", ATTACKS)
def test_a_relay_that_meddles_for_a_while_costs_only_time(start_testbed, attack, at):
    testbed = start_testbed(2, timeout=10, encrypt=True)
    holder, reader = testbed.connect(HOLDER), testbed.connect(READER)
    testbed.wires[HOLDER][READER].tamper = Meddler(ATTACKS[attack], at, 2, attacked := [])
    ref = holder.put(data := random_bytes(8 * MIB))
    assert reader.get(ref) == data
    assert len(attacked) == 2 and rejections(testbed.nodes[READER]) == 2
    assert reader.stats()["bad_blocks"] == 0, "damage got through, for a checksum to catch"


@pytest.mark.parametrize("attack", ATTACKS)
def test_a_relay_that_meddles_with_every_connection_gives_an_error(start_testbed, attack):
    testbed = start_testbed(2, encrypt=True)
    holder, reader = testbed.connect(HOLDER), testbed.connect(READER)
    testbed.wires[HOLDER][READER].tamper = Meddler(ATTACKS[attack], 6, 10**9, attacked := [])
    ref = holder.put(random_bytes(200 * KIB))  # One block, which no connection lives to deliver.
    with pytest.raises((plasmid.ObjectLost, plasmid.OwnerDied)):
        reader.get(ref, timeout=10 * TIMEOUT)
    assert attacked and rejections(testbed.nodes[READER]) and not reader.contains(ref)


def test_a_connection_that_is_cut_in_the_middle_of_a_record_costs_only_time(start_testbed):
    testbed = start_testbed(2, timeout=10, encrypt=True)
    testbed.settle()
    holder, reader = testbed.connect(HOLDER), testbed.connect(READER)
    wire, end = testbed.wires[HOLDER][READER], MIB
    cuts = []  # Not every connection carries payload: both ends may dial at once, or probe.

    def cut_short(chunk: bytes, offset: int) -> bytes:
        if len(cuts) == 2:
            return chunk
        if offset == end:
            cuts.append(offset)
            raise ConnectionResetError
        return chunk[: end - offset]

    wire.tamper = cut_short
    assert reader.get(holder.put(data := random_bytes(8 * MIB))) == data
    assert [len(stream) for stream in wire.streams if len(stream) > 16 * KIB][:2] == [end, end]


def make_plain_and_alone(node) -> None:
    """Its catalog would refuse it."""
    node.command.remove("--encrypt=True")
    at = node.command.index("--join")
    del node.command[at : at + 2]


def test_nodes_that_differ_in_encrypt_refuse_each_other_and_all_are_told_why(start_testbed):
    testbed = start_testbed(2, encrypt=True)
    make_plain_and_alone(testbed.nodes[1])
    testbed.nodes[1].kill()
    wires = [wire for row in testbed.wires for wire in row]
    for wire in wires:  # Until now, both nodes encrypted.
        wire.streams.clear()
        wire.view_streams.clear()
    testbed.nodes[1].restart()
    stores = [testbed.connect(0), testbed.connect(1)]
    for ours, theirs in (stores, stores[::-1]):
        with pytest.raises(plasmid.Error, match=f"{theirs.node}.*other setting of --encrypt"):
            ours.get(theirs.put(b"confidential"))
        with pytest.raises(plasmid.NodeUnreachable, match="other setting of --encrypt"):
            ours.scatter([b"confidential"], [theirs.node])
    for node in testbed.nodes:
        told = {event["event"] for event in events(node.log) if "--encrypt" in event["msg"]}
        assert told == {"peer_unreachable", "peer_refused"}
    said = [stream for wire in wires for stream in wire.streams + wire.view_streams]
    assert max(map(len, said)) == HELLO_BYTES


def test_the_errors_of_datasets_name_a_node_that_differs_in_encrypt(start_cluster, tmp_path):
    cluster = start_cluster(2, encrypt=True, timeout=TIMEOUT)
    make_plain_and_alone(cluster.nodes[1])
    cluster.nodes[1].restart()
    ours, theirs = map(cluster.connect, range(2))
    (path := tmp_path / "genome").write_text("GATTACA")
    why = f"{theirs.node}.*other setting of --encrypt"
    with pytest.raises(plasmid.ObjectLost, match=why):
        plasmid.datasets.open(ours, plasmid.datasets.put(theirs, path, copies=1))
    with pytest.raises(plasmid.NodeUnreachable, match=why):
        plasmid.datasets.put(ours, path, copies=2)


def test_a_relay_cannot_talk_nodes_out_of_encrypting(start_testbed):
    testbed = start_testbed(2, encrypt=True)
    make_plain_and_alone(testbed.nodes[1])
    testbed.nodes[1].kill()
    sender, wire = testbed.connect(0), testbed.wires[0][1]
    wire.tamper = lambda chunk, offset: chunk[:6] + bytes(2) + chunk[8:] if offset == 0 else chunk
    wire.streams.clear()  # Those are from when both nodes encrypted.
    testbed.nodes[1].restart()
    with pytest.raises(plasmid.NodeUnreachable, match="different secret"):
        sender.scatter([b"confidential"], [testbed.nodes[1].name])
    assert {len(stream) for stream in wire.streams} <= {0, HELLO_BYTES}
    assert {stream[6] for stream in wire.streams if stream} == {0}


def test_several_threads_share_encrypted_links(start_cluster):
    cluster = start_cluster(4, threads=3, encrypt=True)
    stores = [cluster.connect(index) for index in range(4)]
    run_small_job(stores)
    run_small_job(stores[::-1])
    assert [len(events(node.log)) for node in cluster.nodes] == [2] * 4


def overhear(machines, sender: plasmid.Store, reader: plasmid.Store) -> bool:
    """Whether an object can be seen on the link of machine 1 while it travels."""
    gene, any_kind = random_bytes(32), socket.htons(3)
    with machines.inside(1), socket.socket(socket.AF_PACKET, socket.SOCK_RAW, any_kind) as tap:
        assert reader.get(sender.put(gene)) == gene
        tap.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            while True:
                if gene in tap.recv(MIB):
                    return True
    return False


@pytest.mark.parametrize(
    ("options", "config", "encrypts"),
    [
        ([], "", True),
        (["--no-encrypt"], "", False),
        ([], "encrypt = false", False),
        ([], "no-encrypt = true", False),
        ([], "no_encrypt = false", True),
        (["--encrypt"], "no-encrypt = true", True),
        (["--no-encrypt"], "encrypt = true", False),
    ],
)
def test_a_node_beyond_loopback_encrypts_unless_it_is_told_not_to(
    machines, scratch, options, config, encrypts
):
    (scratch / "config").write_text(config)
    options = [*options, f"--config={scratch}/config"]
    options.append(machines.start_catalog("--encrypt" if encrypts else "--no-encrypt"))
    wildcard = machines.start(0, "--listen=0.0.0.0:7000", *options)
    named = machines.start(1, "--listen=10.99.0.2:7000", *options)
    assert overhear(machines, wildcard, named) != encrypts
    assert wildcard.stats()["encrypts"] == named.stats()["encrypts"] == encrypts


def test_a_node_on_loopback_that_is_named_beyond_it_is_protected_likewise(machines):
    options = ["--listen=127.0.0.1:7000", "--advertise=10.99.0.1:7000"]
    assert machines.start(0, *options).stats()["encrypts"]
    machines.secret = ""
    assert "--secret-file" in machines.refusal(1, *options)


def test_the_defaults_on_and_beyond_loopback_do_not_mix_and_the_error_says_so(machines):
    ref = machines.start(0, "--listen=10.99.0.1:7000").put(b"confidential")
    with pytest.raises(plasmid.Error, match=r"only beyond loopback.*--no-encrypt"):
        machines.start(1, "--listen=127.0.0.1:7000", "--timeout=2s").get(ref)
    join = machines.start_catalog(host=0, address="0.0.0.0:7001").replace("0.0.0.0", "127.0.0.1")
    ref = machines.start(0, "--listen=10.99.0.1:7002", join).put(b"confidential")
    reader = machines.start(0, "--listen=127.0.0.1:7003", "--encrypt", join)
    assert reader.get(ref) == b"confidential"


@pytest.mark.parametrize("options", [{}, {"encrypt": True}, {"no_encrypt": True}])
def test_a_local_cluster_encrypts_only_if_it_is_asked_to(options):
    with plasmid.LocalCluster(1, store="8MiB", **options) as cluster:
        assert cluster.connect().stats()["encrypts"] == ("encrypt" in options)


@pytest.mark.parametrize(
    ("option", "complaint"),
    [("--config=/dev/stdin", "line 2 of --config"), ("--no-encrypt=perhaps", "perhaps")],
)
def test_a_setting_that_is_unclear_does_not_turn_encryption_off(scratch, option, complaint):
    node = [PROGRAM, "node", "--listen=127.0.0.1:0", f"--socket={scratch}/s", option]
    refused = run(*node, input="encrypt = true\nno-encrypt = true")
    assert refused.returncode == 2 and complaint in refused.stderr


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer must be the first library")
def test_nodes_whose_processors_differ_understand_each_other(start_cluster, scratch):
    cluster = start_cluster(3, encrypt=True)
    preload = f"LD_PRELOAD={build_preload('older_processor.cc', scratch)}"
    for node, bits in zip(cluster.nodes, (128, 256), strict=False):
        restart_under(node, "env", preload, f"WIDEST_VECTORS={bits}")
    oldest, older = (
        [event["aes"] for event in events(node.log) if event["event"] == "ready"][-1]
        for node in cluster.nodes[:2]
    )
    assert oldest == "openssl" and older != "vaes-avx512"
    run_small_job([cluster.connect(index) for index in range(3)])


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer must be the first library")
@pytest.mark.parametrize(
    "policy, is_allowed",
    [
        ("ssl_conf = b\n[b]\nsystem_default = c\n[c]\nCipherString = DEFAULT@SECLEVEL=4", True),
        ("alg_section = b\n[b]\ndefault_properties = provider=none", False),
    ],
    ids=["for TLS", "for ciphers"],
)
def test_under_a_policy_for_openssl_nodes_connect_or_do_not_start(
    start_cluster, scratch, monkeypatch, policy, is_allowed
):
    (scratch / "openssl.cnf").write_text(f"openssl_conf = a\n[a]\n{policy}\n")
    monkeypatch.setenv("LD_PRELOAD", str(build_preload("older_processor.cc", scratch)))
    monkeypatch.setenv("WIDEST_VECTORS", "128")  # Otherwise nodes may not use OpenSSL at all.
    monkeypatch.setenv("OPENSSL_CONF", str(scratch / "openssl.cnf"))
    if is_allowed:
        cluster = start_cluster(2, encrypt="true")
        assert cluster.connect(1).get(cluster.connect(0).put(b"GATTACA")) == b"GATTACA"
    else:
        with pytest.raises(plasmid.ClusterError, match="must allow AES-256-GCM"):
            start_cluster(1, encrypt="true")
