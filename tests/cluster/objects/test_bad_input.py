"""Bad input gets an error that says what to do, and loses nothing."""

import contextlib
import os
import socket
import subprocess

import numpy as np
import pytest

import plasmid
from plasmid import launch
from support import MIB, PATIENCE_SECONDS, PROGRAM


@pytest.fixture
def node(command, scratch):
    """Runs `plasmid node`, with workable options but for those given, and returns its complaint."""

    def complaint(**options) -> str:
        options = {"listen": free_name, "socket": scratch / "s", "store": "8MiB", **options}
        ended = command("node", *(f"--{k.replace('_', '-')}={v}" for k, v in options.items()))
        assert ended.returncode in (1, 2) and ended.stdout == ""
        return ended.stderr

    with contextlib.ExitStack() as claims:
        (free_name,) = launch.claim_names(1, claims)
        yield complaint


@pytest.mark.parametrize("text", ["", "hello", "plasmid:", "\0", "é" * 500])
def test_a_malformed_ref_is_a_value_error(text):
    with pytest.raises(ValueError, match="ref") as caught:
        plasmid.Ref.parse(text)
    assert isinstance(caught.value, plasmid.Error)


def test_a_store_larger_than_dev_shm_is_refused(node):
    complaint = node(store="15TiB")
    assert "/dev/shm" in complaint and "--store" in complaint


def test_a_port_in_use_is_named(node):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        address = f"127.0.0.1:{taken.getsockname()[1]}"
        complaint = node(listen=address)
    assert address in complaint and "--listen" in complaint


def test_a_second_node_does_not_take_over_a_live_socket(cluster, node):
    cluster.nodes[1].kill()
    assert "--socket" in node(listen=cluster.names[1], socket=cluster.nodes[0].socket)
    assert cluster.connect(0).node == cluster.names[0]


@pytest.mark.parametrize(
    ("options", "advice"),
    [
        ({"listen": "0.0.0.0:1"}, "--secret-file"),
        ({"listen": "nonsense"}, "HOST:PORT"),
        ({"listen": "7000"}, "in --listen"),
        ({"http": "192.0.2.1:7001"}, "give --http an address of this machine"),
        ({"store": "lots"}, "--store"),
        ({"store": "0"}, "--store"),
        ({"quota": "0"}, "--quota: it must be more than 0"),
        ({"spill_dir": "/tmp", "spill_limit": "0"}, "--spill-limit: it must be more than 0"),
        ({"inflight": "1"}, "--inflight"),
        ({"timeout": "soon"}, "--timeout"),
        ({"secret_file": "/no/such/secret"}, "/no/such/secret"),
        ({"encrypt": True}, "--encrypt needs a --secret-file"),
        ({"secret_file": "/dev/zero"}, "larger than"),
        ({"peers": "peers"}, "--peers"),
        ({"config": "/no/such/config"}, "/no/such/config"),
        ({"config": "/no/such/config"}, "--config"),
        ({"group": "no-such-group"}, "no-such-group"),
        ({"colour": "blue"}, "--colour"),
    ],
)
def test_a_bad_option_is_named(node, options, advice):
    assert advice in node(**options)


NOT_UTF8 = os.fsdecode(b"a\xff")


@pytest.mark.parametrize(
    ("arguments", "advice"),
    [
        (["put", __file__, "--copies", 10**20], "from 1 to 255"),
        (["run", "--copies", 10**20, "-o", f"A={__file__}", "true"], "from 1 to 255"),
        (["run", ""], "cannot run"),
        (["get", NOT_UTF8], "not UTF-8"),
        (["free", NOT_UTF8], "not UTF-8"),
        (["status", "--node", NOT_UTF8], "not UTF-8"),
        (["ls", "--socket", NOT_UTF8], "not UTF-8"),
        (["status", "--http", f"localhost:{10**20}"], "cannot ask"),
        (["up", "--config", "/bin/sh"], "not TOML"),
        (["up", "--config", "/dev/stdin"], "in a file"),
    ],
)
def test_a_bad_argument_gets_a_plain_sentence(command, cluster, monkeypatch, arguments, advice):
    monkeypatch.setenv("PLASMID_SOCKET", cluster.nodes[0].socket)
    refused = command(*arguments)
    assert refused.returncode != 0 and advice in refused.stderr
    assert "Traceback" not in refused.stderr


def test_a_socket_in_the_environment_that_is_not_utf8_is_refused(monkeypatch):
    monkeypatch.setenv("PLASMID_SOCKET", NOT_UTF8)
    with pytest.raises(plasmid.InvalidArgument, match="not UTF-8"):
        plasmid.connect()


def test_top_names_a_terminal_that_it_does_not_know(cluster, monkeypatch):
    monkeypatch.setenv("TERM", "nonsense")
    top = [PROGRAM, "top", "--socket", cluster.nodes[0].socket]
    ours, theirs = os.openpty()
    with open(ours), open(theirs) as terminal:
        refused = subprocess.run(
            top, stdout=terminal, stderr=subprocess.PIPE, text=True, timeout=PATIENCE_SECONDS
        )
    assert refused.stderr.startswith("plasmid top: ") and "TERM=nonsense" in refused.stderr


def test_a_mistyped_option_is_named_without_its_value(command):
    refused = command("up", "--stroe", "8MiB")
    assert refused.returncode == 1 and ": --stroe is not an option" in refused.stderr


def test_a_missing_file_is_named_plainly(command):
    refused = command("put", "/no/such/file")
    assert refused.stderr == "plasmid put: /no/such/file: No such file or directory\n"


def test_connecting_to_a_port_says_to_use_the_socket(cluster):
    with pytest.raises(plasmid.NodeUnreachable, match="not to a port"):
        plasmid.connect(cluster.names[0])


def test_copies_on_a_lone_node_say_to_add_nodes(start_cluster):
    with pytest.raises(plasmid.InvalidArgument, match="same --join"):
        start_cluster(1).connect().put(b"twice", copies=2)


def test_a_node_with_another_secret_says_so(start_cluster):
    ours, theirs = start_cluster(1, timeout=2), start_cluster(1, timeout=2)
    ref = theirs.connect().put(b"not for us")
    store = ours.connect()
    with pytest.raises(plasmid.Error, match="secret"):
        store.get(ref)
    with pytest.raises(plasmid.NodeUnreachable, match="secret"):
        store.push(store.put(b"nor this"), theirs.names[0]).wait()


def test_with_no_node_running_connect_says_how_to_start_one(command, scratch):
    with pytest.raises(plasmid.NodeUnreachable, match="plasmid up"):
        plasmid.connect()
    with pytest.raises(plasmid.NodeUnreachable, match=r"absent\.sock.*plasmid (up|node)"):
        plasmid.connect(scratch / "absent.sock")


def test_what_can_never_fit_fails_at_once(start_cluster):
    cluster = start_cluster(3, full_timeout="1h")
    stores = [cluster.connect(index) for index in range(3)]
    for size in (65 * MIB, 2**63 - 1):
        with pytest.raises(plasmid.StoreFull, match="--store"):
            stores[0].create(size)
    with pytest.raises(plasmid.StoreFull, match="--store"):
        stores[0].put(bytes(65 * MIB))
    halves = [store.put(bytes(40 * MIB)) for store in stores[:2]]
    with pytest.raises(plasmid.StoreFull, match="--store"):
        stores[2].get_many(halves)


def test_a_get_after_its_owners_end_says_how_to_keep_a_result(here, there):
    ref = here.put(b"brief")
    here.close()
    with pytest.raises(plasmid.OwnerDied, match="outlive its worker, put it with detached=True"):
        there.get(ref)


def test_a_get_after_a_free_says_that_it_was_freed(here, there):
    ref = here.put(b"brief")
    here.free(ref)
    for store in (here, there):
        with pytest.raises(plasmid.ObjectFreed, match="freed"):
            store.get(ref)


@pytest.mark.parametrize(
    ("error", "advice", "call"),
    [
        (ValueError, "2 buffers and 1 nodes", lambda s, ref: s.scatter([b"", b""], [s.node])),
        (ValueError, "HOST:PORT", lambda s, ref: s.scatter([b"", b""], [s.node, "nonsense"])),
        (ValueError, "HOST:PORT", lambda s, ref: s.push(ref, "nonsense")),
        (ValueError, "contiguous", lambda s, ref: s.put(np.arange(10)[::2])),
        (ValueError, "negative", lambda s, ref: s.create(-1)),
        (ValueError, "timeout", lambda s, ref: s.get(ref, timeout=-1)),
        (TypeError, "bytes-like", lambda s, ref: s.put("text")),
        (TypeError, "put_value", lambda s, ref: s.put({})),
        (TypeError, "get_many", lambda s, ref: s.get([ref])),
        (TypeError, "get_values", lambda s, ref: s.get_value((ref,))),
        (TypeError, "get and get_value take one", lambda s, ref: s.get_many(ref)),
        (TypeError, "Ref.parse", lambda s, ref: s.get(str(ref))),
        (TypeError, "Ref.parse", lambda s, ref: s.free([ref, None])),
        (TypeError, "list of node names", lambda s, ref: s.scatter([b""], s.node)),
        (TypeError, "HOST:PORT", lambda s, ref: s.scatter([b""], [1])),
    ],
)
def test_a_call_that_makes_no_sense_changes_nothing(here, error, advice, call):
    ref = here.put(b"safe")
    with pytest.raises(error, match=advice):
        call(here, ref)
    assert here.get(ref) == b"safe"
    assert here.stats()["objects"] == 1
