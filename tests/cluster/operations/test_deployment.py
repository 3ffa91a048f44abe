"""Starting a node as operators do: from a file, under systemd, and under Slurm. And its log."""

import os
import re
import socket
import struct
import tomllib

import pytest

import plasmid
from plasmid import machine
from relay import HELLO_BYTES, split_name
from support import MIB, PATIENCE_SECONDS, ROOT, run, run_small_job
from watching import events, get_json, running

NODE = [machine.native_binary(), "node"]


@pytest.mark.parametrize(
    "text, complaint",
    [
        ('store = "1MiB\n', "line 1 of --config"),
        ('store = "1MiB"\nstore = "2MiB"', "line 2 of --config.*redefine"),
        ('\nstor = "1MiB"', "line 2 of --config: stor is not an option"),
        ('[node]\nstore = "1MiB"', "node is not an option"),
        ('rack = ["a", "b"]', "rack takes a string or a number"),
        ('peers = "/etc/plasmid/peers"', "`peers`.*plasmid catalog.*--join"),
        ('encrypt = "yes"', "encrypt takes true or false"),
        ('store = "plenty"', "--store.*plenty"),
        ("join = []", "join is an empty list"),
    ],
)
def test_a_mistake_in_the_file_is_pointed_out(text, complaint):
    refused = run(*NODE, "--config", "/dev/stdin", input=text)
    assert refused.returncode == 2 and re.search(complaint, refused.stderr), refused.stderr


@pytest.mark.parametrize(
    "words, complaint",
    [
        (["--join=catalog"], "in --join"),
        (["--timeout=1ms"], "--timeout must be"),
        (["--spill-limit=1GB"], "needs a --spill-dir"),
        (["--inflight=64"], "--inflight must be"),
        (["--http=9100"], "in --http"),
        (["--advertise=host:x"], "in --advertise"),
        (["--rack", "--join=127.0.0.1:1"], "--rack: it has no value"),
        (["--rack=", "--join=catalog"], "in --join"),
    ],
)
def test_a_mistake_that_no_restart_mends_has_the_status_that_stops_systemd(
    scratch, words, complaint
):
    refused = run(*NODE, "--listen=127.0.0.1:0", f"--socket={scratch}/s", *words)
    assert refused.returncode == 2 and complaint in refused.stderr, refused.stderr


@pytest.mark.parametrize(
    "words", [["--dir=d"], ["--listen=127.0.0.1:0"], ["--listen=127.0.0.1:0", "--etcd=host:1"]]
)
def test_such_a_mistake_stops_a_catalog_too(words):
    assert run(NODE[0], "catalog", *words).returncode == 2


def test_a_worker_that_has_not_spoken_does_not_pass_for_an_older_release(cluster, here):
    with socket.socket(socket.AF_UNIX) as silent:
        silent.connect(str(cluster.nodes[0].socket))
        assert silent.recv(1)
        stats = here.overview(here.node)["stats"]
    assert stats["oldest_protocol"] == stats["newest_protocol"]


def test_the_sample_file_starts_a_node_that_reports_to_systemd_and_stops_cleanly(scratch):
    options = tomllib.loads((ROOT / "deploy/node.toml").read_text())
    (scratch / "secret").touch(0o600)
    (scratch / "secret").write_text("open sesame, and long enough")
    local = {"listen": "127.0.0.1:0", "http": "127.0.0.1:0", "socket": f"{scratch}/no#de.sock"}
    local |= {"secret-file": f"{scratch}/secret", "join": "127.0.0.1:1", "group": ""}
    local |= {"store": "8MiB", "spill-dir": str(scratch)}
    assert local.keys() == options.keys()
    lines = [f"{key} = '{value}'\n" for key, value in local.items() if key != "join"]
    (scratch / "node.toml").write_text(
        "".join(lines) + "spill_limit = 4_000_000\ntimeout = 2.5\nencrypt = true"
    )

    with (
        socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd,
        (scratch / "log").open("w") as log,
    ):
        systemd.bind(f"{scratch}/notify")
        systemd.settimeout(PATIENCE_SECONDS)
        environment = {**os.environ, "NOTIFY_SOCKET": f"{scratch}/notify"}
        with running(*NODE, "--config", scratch / "node.toml", env=environment, stderr=log) as node:
            assert systemd.recv(100) == b"READY=1"
            store = plasmid.connect(local["socket"])
            assert events(scratch / "log")[0]["encrypt"] == "yes"
            assert store.stats()["spill_limit_bytes"] == 4_000_000
            assert get_json(events(scratch / "log")[0]["http"], "/cluster")["states"]["down"] == 0
        assert systemd.recv(100) == b"STOPPING=1"
    assert node.returncode == 0 and not os.path.exists(local["socket"])
    with pytest.raises(plasmid.NodeUnreachable):
        store.put(b"too late")


def test_the_sample_file_keeps_the_page_off_the_network():
    options = tomllib.loads((ROOT / "deploy/node.toml").read_text())
    assert split_name(options["http"])[0] == "127.0.0.1"


def test_systemd_accepts_the_unit(tmp_path):
    unit = (ROOT / "deploy/plasmid.service").read_text()
    (tmp_path / "plasmid.service").write_text(unit.replace("/usr/local/bin/plasmid", NODE[0]))
    verified = run("systemd-analyze", "verify", tmp_path / "plasmid.service")
    assert verified.returncode == 0 and "plasmid" not in verified.stdout + verified.stderr


def test_the_unit_keeps_the_directory_that_containers_bind_across_restarts():
    assert "\nRuntimeDirectoryPreserve=yes\n" in (ROOT / "deploy/plasmid.service").read_text()


def test_the_log_is_structured_and_quiet_while_all_is_well(cluster):
    stores = [cluster.connect(index) for index in range(3)]
    run_small_job(stores)
    stores[0].overview()
    for node in cluster.nodes:
        event, joined = events(node.log)
        assert (joined["level"], joined["event"]) == ("info", "joined")
        assert (event["level"], event["event"], event["node"]) == ("info", "ready", node.name)
        assert re.fullmatch(r"\d{4}-\d\d-\d\dT[\d:.]{12}Z", event["time"])


def test_strangers_cannot_fill_the_log(cluster):
    for _ in range(200):
        with socket.create_connection(split_name(cluster.names[0])) as stranger:
            stranger.sendall(b"PLSM".ljust(HELLO_BYTES, b"\xff"))
            stranger.recv(1)
    assert 1 < len(events(cluster.nodes[0].log)) <= 21


def test_nodes_of_different_versions_refuse_each_other_and_all_are_told_why(start_testbed):
    testbed = start_testbed(2)
    ours, theirs = testbed.connect(0), testbed.connect(1)

    def as_version_999(chunk: bytes, offset: int) -> bytes:
        return (
            chunk[:4] + struct.pack("<I", 999) + chunk[8:] if len(chunk) == HELLO_BYTES else chunk
        )

    testbed.wires[0][1].tamper = testbed.wires[1][0].tamper = as_version_999
    testbed.relays.break_connections()  # The nodes may have greeted each other already.
    for size in (10, MIB):
        with pytest.raises(plasmid.Error, match=f"{theirs.node}.*another protocol version"):
            ours.get(theirs.put(bytes(size)))
    with pytest.raises(plasmid.NodeUnreachable, match="another protocol version"):
        ours.scatter([b"x"], [theirs.node])

    # Each node also dials the other for its view.
    dialed, accepted = (
        [line for line in events(node.log) if line["event"] == event][-1]
        for node, event in zip(testbed.nodes, ("peer_unreachable", "peer_refused"), strict=True)
    )
    assert (dialed["event"], dialed["peer"]) == ("peer_unreachable", theirs.node)
    assert (accepted["event"], accepted["its_protocol"]) == ("peer_refused", "999")
    assert "another protocol version" in dialed["msg"] and dialed["msg"] == accepted["msg"]
