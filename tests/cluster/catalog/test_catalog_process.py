"""`plasmid catalog` as a process: its directory, its port, and its signals."""

import contextlib
import re
import shutil
import signal
import socket
import sqlite3
import subprocess
from pathlib import Path

import pytest

import plasmid
from catalogs import SECRET, Catalog
from support import MIB, PATIENCE_SECONDS, ROOT, plain_and_encrypted, random_bytes, run, wait_until


@pytest.fixture
def catalog(scratch, encrypt):
    with contextlib.ExitStack() as cleanup:
        yield Catalog(scratch, cleanup, "--timeout=2s", f"--encrypt={encrypt}")


def wait_for_log(node, text: str):
    wait_until(lambda: text in node.log.read_text(), f"the node logs {text}")


def test_a_missing_or_empty_directory_is_an_error(catalog):
    assert "--init" in catalog.refusal()
    catalog.dir.mkdir()
    assert "--init" in catalog.refusal()
    assert not any(catalog.dir.iterdir())


def test_init_changes_nothing_in_a_directory_that_is_not_empty(catalog):
    before = (catalog.init().dir / "catalog.db").read_bytes()
    assert "is not empty" in catalog.refusal("--init")
    assert (catalog.dir / "catalog.db").read_bytes() == before


def test_an_interrupted_init_can_be_repeated(catalog):
    catalog.dir.mkdir()
    (catalog.dir / "catalog.new").write_bytes(random_bytes(5000))
    assert "--init" in catalog.refusal()
    catalog.init().start()


def test_two_catalogs_cannot_share_a_directory(catalog):
    catalog.init().start()
    second = run(*catalog.program, "--listen=127.0.0.1:0")
    assert second.returncode == 1
    assert "another catalog is using" in second.stderr


@pytest.mark.parametrize(
    ("change", "complaint"),
    [
        ("PRAGMA user_version = 2", "it has format 2"),
        ("PRAGMA application_id = 7", "not a catalog"),
        ("UPDATE rows SET value = value || x'00'", "fails its checksum"),
        ("DELETE FROM rows", "no cluster's id"),
    ],
)
def test_a_damaged_or_newer_directory_is_refused(catalog, change, complaint):
    with contextlib.closing(sqlite3.connect(catalog.init().dir / "catalog.db")) as database:
        database.executescript(change)
    assert complaint in catalog.refusal()


def test_beyond_loopback_it_needs_a_secret(catalog):
    refused = run(*catalog.init().program, "--listen=192.0.2.1:7000")
    assert "--secret-file" in refused.stderr


@plain_and_encrypted
def test_nodes_may_start_first_and_come_back_after_a_crash(catalog):
    nodes = catalog.init().start_nodes(2)
    wait_for_log(nodes[0], "event=catalog_away")
    catalog.start().wait_for_nodes(2)
    catalog.kill()
    catalog.start().wait_for_nodes(2)
    assert catalog.get("/health") == (200, '{"status":"ok"}')


def test_a_node_notices_a_stopped_catalog(catalog):
    (node,) = catalog.init().start().start_nodes(1)
    catalog.wait_for_nodes(1)
    catalog.process.send_signal(signal.SIGSTOP)
    wait_for_log(node, "event=catalog_away")
    catalog.process.send_signal(signal.SIGCONT)
    wait_for_log(node, "event=catalog_back")
    catalog.wait_for_nodes(1)


def test_a_directory_that_was_made_anew_is_refused_and_refs_still_work(catalog):
    nodes = catalog.init().start().start_nodes(2)
    catalog.wait_for_nodes(2)
    with plasmid.connect(nodes[0].socket) as here, plasmid.connect(nodes[1].socket) as there:
        ref = here.put(b"GATTACA", detached=True, copies=1)
        catalog.kill()
        shutil.rmtree(catalog.dir)
        catalog.init().start()
        for node in nodes:
            wait_for_log(node, "made anew")
        assert catalog.metric("nodes") == 0
        assert bytes(there.get(ref)) == b"GATTACA"


@plain_and_encrypted
def test_the_secret_changes_without_a_restart(catalog):
    (node,) = catalog.init().start().start_nodes(1)
    catalog.wait_for_nodes(1)
    catalog.secret.write_text(SECRET.upper())
    catalog.process.send_signal(signal.SIGHUP)
    wait_for_log(node, "a different secret")
    assert catalog.metric("nodes") == 0
    node.process.send_signal(signal.SIGHUP)
    catalog.wait_for_nodes(1)


def test_strangers_are_dropped_and_change_nothing(catalog):
    host, port = catalog.init().start().address.split(":")
    for said in (b"", b"GET / HTTP/1.0\r\n\r\n", b"PLSM" + random_bytes(500)):
        with socket.create_connection((host, int(port))) as stranger:
            stranger.sendall(said)
            with contextlib.suppress(ConnectionResetError):
                while stranger.recv(4096):
                    pass
    assert (catalog.metric("nodes"), catalog.metric("revision")) == (0, 1)


def test_it_stops_with_the_process_that_it_watches(catalog):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as watched:
        catalog.command.append(f"--exit-with={watched.pid}")
        catalog.init().start()
    assert catalog.process.wait() == 0


def test_options_can_be_in_a_file(catalog, scratch):
    (scratch / "catalog.toml").write_text("exit-with = -1")
    assert "--exit-with" in catalog.init().refusal(f"--config={scratch}/catalog.toml")


def test_systemd_accepts_the_unit_and_is_told_when_the_catalog_is_ready(catalog, scratch):
    unit = (ROOT / "deploy/plasmid-catalog.service").read_text()
    (scratch / "a.service").write_text(unit.replace("/usr/local/bin/plasmid", catalog.program[0]))
    verified = run("systemd-analyze", "verify", scratch / "a.service")
    assert verified.returncode == 0 and "a.service" not in verified.stdout + verified.stderr

    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(f"{scratch}/notify")
        systemd.settimeout(PATIENCE_SECONDS)
        catalog.command.append(f"--config={ROOT}/deploy/catalog.toml")  # The flags override it.
        catalog.init().start("env", f"NOTIFY_SOCKET={scratch}/notify")
        assert systemd.recv(100) == b"READY=1"


def test_prometheus_accepts_the_metrics(catalog):
    catalog.init().start().start_nodes(1)
    checked = run("promtool", "check", "metrics", input=catalog.get("/metrics")[1])
    assert checked.returncode == 0, checked.stderr


def test_a_directory_of_format_1_still_loads(catalog):
    """Its three nodes are gone. Five objects were saved in "kept", and two of them freed."""
    shutil.copytree(Path(__file__).with_name("format_1"), catalog.dir)
    (node,) = catalog.start().start_nodes(1)
    with plasmid.connect(node.socket) as store:
        jobs = {job.label: job for job in store.jobs()}
        assert jobs.keys() == {"kept", "open"}
        assert (jobs["kept"].copies, jobs["kept"].quota, jobs["kept"].detached) == (2, MIB, True)
        assert len(store.nodes(all=True)) == 4
        with pytest.raises(plasmid.ObjectLost) as raised:
            store.refs(jobs["kept"])
        assert [re.search(r"-(\d+),", repr(ref))[1] for ref in raised.value.lost] == ["1", "4", "5"]


def test_a_directory_of_format_1_still_has_its_keys(catalog):
    """Forty were put, and all but the first and the last were freed."""
    first = (
        "plasmid:ArJR-Kj16hgBAAAAAAAAAAEAAAAAAAAAVRAku6fjghkAAAAAAAAAAAAA__9_AAABoHMAAAAAAAAAAAAA"
        "__9_AAABoHMBk9xE4YndBNn62EE"
    )
    shutil.copytree(Path(__file__).with_name("format_1_with_keys"), catalog.dir)
    (node,) = catalog.start().start_nodes(1)
    with plasmid.connect(node.socket) as store:
        (job,) = store.jobs()
        keys = store.keys(job)
        assert {key: ref.size for key, ref in keys.items()} == {"s7/é00": 1, "s7/é39": 2}
        assert str(keys["s7/é00"]) == first
