"""What another user of the machine can do with its ports, its /tmp and a careless secret."""

import contextlib
import os
import re
import shutil
import signal
import stat
import struct
import subprocess
import sys
import tempfile
from pathlib import Path
from socket import (
    AF_INET6,
    AF_UNIX,
    MSG_WAITALL,
    SO_BINDTODEVICE,
    SO_PEERCRED,
    SOL_SOCKET,
    create_connection,
    create_server,
)
from socket import socket as Socket

import pytest

import plasmid
from plain_noise import PlainNoise
from plasmid import launch, machine
from relay import ANSWER_BYTES, HELLO_BYTES, Relays, split_name
from support import (
    PATIENCE_SECONDS,
    PROGRAM,
    ROOT,
    acts_as_others,
    build_preload,
    needs_user_namespaces,
    run,
    wait_until,
)
from watching import events, running

DAEMON, VICTIM, INTRUDER = 1, 60001, 60002


@pytest.fixture
def start_node(scratch):
    """Starts a node without a secret, in a directory like /tmp. Gives its socket and its log."""
    scratch.chmod(0o1777)
    program = shutil.copy(machine.native_binary(), scratch)
    with contextlib.ExitStack() as nodes:

        def start(name: str, *options: str, listen: str = "127.0.0.1:0", **identity):
            socket, log = scratch / f"{name}.sock", scratch / f"{name}.log"
            command = [program, "node", f"--listen={listen}", f"--socket={socket}", *options]
            with log.open("w") as output:
                nodes.enter_context(
                    running(*command, "--store=8MiB", "--timeout=2s", stderr=output, **identity)
                )
            wait_until(lambda: re.search("event=ready|cannot join", log.read_text()), "a start")
            return socket, log

        yield start


@pytest.fixture
def join_as(scratch, start_node):
    """Starts a user's catalog without a secret, and gives its --join. All have one cluster's id."""
    program = scratch / Path(machine.native_binary()).name
    run(program, "catalog", f"--dir={scratch}/first", "--init", check=True)
    with contextlib.ExitStack() as catalogs:

        def start(user: int = os.geteuid()) -> str:
            copy, log = scratch / f"catalog-{user}", scratch / f"catalog-{user}.log"
            for path in shutil.copytree(scratch / "first", copy), *copy.iterdir():
                os.chown(path, user, -1)
            command = [program, "catalog", f"--dir={copy}", "--listen=127.0.0.1:0"]
            with log.open("w") as output:
                catalogs.enter_context(running(*command, stderr=output, user=user))
            return f"--join={wait_until(lambda: events(log), 'it is ready')[0]['catalog']}"

        yield start


@acts_as_others
def test_a_catalog_is_not_made_in_a_directory_that_another_user_has_planted(scratch):
    scratch.chmod(0o1777)
    program, planted = shutil.copy(machine.native_binary(), scratch), scratch / "planted"
    planted.mkdir()
    os.chown(planted, INTRUDER, -1)
    for directory in planted, planted / "records":
        refused = run(program, "catalog", f"--dir={directory}", "--init")
        assert refused.returncode == 1 and "another user could write" in refused.stderr
    run(program, "catalog", f"--dir={scratch}/own", "--init", user=VICTIM, check=True)


def test_one_users_nodes_need_no_secret_on_loopback(start_node, join_as):
    join = join_as()
    a, b = (start_node(name, join)[0] for name in "ab")
    with plasmid.connect(a) as here, plasmid.connect(b) as there:
        assert there.get(here.put(b"shared")) == b"shared"


@acts_as_others
def test_another_users_node_cannot_join_a_cluster_that_has_no_secret(start_node, join_as):
    _, log = start_node("theirs", join_as(), user=INTRUDER)
    assert "cannot join" in log.read_text() and "uid=0" in log.read_text()


@acts_as_others
@pytest.mark.parametrize("user", [INTRUDER, 0])
def test_a_node_without_a_secret_talks_to_no_other_users_node(
    start_node, join_as, user, monkeypatch
):
    def connect(socket, trusted: int) -> plasmid.Store:
        monkeypatch.setenv("PLASMID_NODE_UID", str(trusted))
        return plasmid.connect(socket)

    socket, log = start_node("ours", join_as(VICTIM), user=VICTIM)
    with (
        connect(socket, VICTIM) as ours,
        connect(start_node("theirs", join_as(user), user=user)[0], user) as theirs,
    ):
        with pytest.raises(plasmid.Error, match="secret"):
            theirs.get(ours.put(b"confidential"))
        with pytest.raises(plasmid.NodeUnreachable, match="secret"):
            ours.scatter([b"confidential"], [theirs.node])
    assert str(user) in {event.get("uid") for event in events(log)}


def visit_without_a_secret(log) -> bytes:
    """Shakes hands as a survey does, whoever answers. Gives what the node then says."""
    host, port = split_name(events(log)[0]["node"])
    version = re.search(r"kProtocolVersion = (\d+)", (ROOT / "src/wire/codec.h").read_text())[1]
    name = struct.pack("<10x6BH", 255, 255, 127, 0, 0, 1, port)
    hello = struct.pack("<4sI18x18sH22x", b"PLSM", int(version), name, int(version))
    noise = PlainNoise(hello, secret=b"")
    with create_connection((host, port)) as connection, connection.makefile("rb") as heard:
        connection.sendall(hello + noise.first_message())
        connection.sendall(noise.proof(heard.read(ANSWER_BYTES)[8:]))
        return heard.read()


@acts_as_others
def test_a_node_without_a_secret_tells_another_users_program_nothing(start_node):
    assert b"stats" in visit_without_a_secret(start_node("ours")[1])
    assert visit_without_a_secret(start_node("theirs", user=VICTIM)[1]) == b""


@pytest.mark.parametrize(
    "secret, mode, complaint",
    [("x" * 44, 0o644, "every user"), ("x" * 44, 0o640, None)],
)
def test_a_secret_that_others_could_read_is_pointed_out(
    start_node, scratch, secret, mode, complaint
):
    (path := scratch / "secret").write_text(secret)
    path.chmod(mode)
    _, log = start_node("node", f"--secret-file={path}")
    *warnings, _ = events(log)
    assert [complaint in warning["msg"] for warning in warnings] == [True] * bool(complaint)
    assert secret not in log.read_text()


@acts_as_others
def test_a_worker_does_not_trust_another_users_socket_in_a_public_directory(
    start_node, start_worker, monkeypatch
):
    socket, _ = start_node("squatter", "--group=daemon", user=INTRUDER, extra_groups=["daemon"])
    script = f"""
        import grp
        os.setgroups([grp.getgrnam("daemon").gr_gid]); os.setuid({VICTIM})
        try:
            plasmid.connect(sys.argv[1]).close()
            print("connected")
        except plasmid.NodeUnreachable as error:
            print(error)
    """
    assert f"PLASMID_NODE_UID={INTRUDER}" in start_worker(script, socket).communicate()[0]
    monkeypatch.setenv("PLASMID_NODE_UID", str(INTRUDER))
    assert start_worker(script, socket).communicate() == ("connected\n", "")


@acts_as_others
def test_root_does_not_trust_another_users_socket_in_a_public_directory(start_node):
    with pytest.raises(plasmid.NodeUnreachable, match=f"PLASMID_NODE_UID={INTRUDER}"):
        plasmid.connect(start_node("squatter", user=INTRUDER)[0])


@acts_as_others
@pytest.mark.parametrize(
    ("user", "own_session", "is_trusted"),
    [(INTRUDER, True, False), (INTRUDER, False, True), (DAEMON, True, False)],
    ids=["a stranger's", "started here", "a service account's"],
)
def test_root_trusts_no_strangers_directory_in_a_public_one(
    start_node, start_worker, scratch, user, own_session, is_trusted
):
    (planted := scratch / "planted").mkdir()
    os.chown(planted, user, user)
    socket, _ = start_node("planted/squatter", user=user, start_new_session=own_session)
    complaint = start_worker("plasmid.connect(sys.argv[1])", socket).communicate()[1]
    assert complaint == "" if is_trusted else f"PLASMID_NODE_UID={user}" in complaint
    plasmid.connect(socket).close()  # It is this process's own child.


@acts_as_others
def test_roots_proxy_may_have_the_nodes_own_port(start_node, machines, scratch, monkeypatch):
    """As a transparent proxy has. This one gives a node that listens on IPv4 an IPv6 name."""
    try:
        create_server(("::1", 0), family=AF_INET6).close()
    except OSError:
        pytest.skip("there is no IPv6")
    os.chown(secret := machines.secret, VICTIM, VICTIM)
    monkeypatch.setenv("PLASMID_NODE_UID", str(VICTIM))
    with machines.inside(0), contextlib.ExitStack() as stack:
        [port] = machine.claim_ports(1, stack)
        stack.callback(Relays([f"::1:{port}"], [f"127.0.0.1:{port}"]).close)
        join = machines.start_catalog("--encrypt", host=0, address="127.0.0.1:7001")
        common = ["--encrypt", join, f"--secret-file={secret}"]
        options = [f"--advertise=[::1]:{port}", *common]
        socket, _ = start_node("behind", *options, listen=f"0.0.0.0:{port}", user=VICTIM)
        behind = stack.enter_context(plasmid.connect(socket))
        socket, _ = start_node("dialer", *common, listen="[::1]:0")
        dialer = stack.enter_context(plasmid.connect(socket))
        assert dialer.get(behind.put(b"through")) == b"through"


def test_a_link_in_the_sockets_place_gets_no_files_mode_changed(scratch):
    (target := scratch / "private").touch(0o400)
    trap = {
        "LD_PRELOAD": str(build_preload("swap_after_bind.cc", scratch)),
        "SWAP_FOR": str(target),
    }
    options = ["--listen=127.0.0.1:0", f"--socket={scratch}/node.sock", "--store=8MiB"]
    with running(
        machine.native_binary(), "node", *options, env=os.environ | trap, stderr=subprocess.PIPE
    ) as node:
        node.stderr.readline()
    assert stat.S_IMODE(target.stat().st_mode) == 0o400


def test_surveys_that_come_together_share_one_snapshot(start_node):
    _, log = start_node("ours")
    # A report has the node's uptime, so no two snapshots are alike.
    wait_until(
        lambda: len({visit_without_a_secret(log) for _ in range(10)}) < 3, "reports are shared"
    )


def test_a_dial_that_was_taken_while_a_node_was_down_cannot_be_passed_on(start_cluster, background):
    cluster = start_cluster(2, timeout="10m")
    node, store = cluster.nodes[1], cluster.connect(0)
    node.kill()
    with create_server(split_name(node.name)) as squatter:
        sending = background(store.scatter, [b"confidential"], [node.name])
        dialer = squatter.accept()[0]
    node.restart()
    with dialer, create_connection(split_name(node.name)) as acceptor:
        acceptor.sendall(dialer.recv(HELLO_BYTES, MSG_WAITALL))
        dialer.sendall(acceptor.recv(ANSWER_BYTES, MSG_WAITALL))
        assert dialer.recv(1) == b"", "the dialer has sent its Proof"
    assert cluster.connect(1).get(sending.result(PATIENCE_SECONDS)[0]) == b"confidential"


@acts_as_others
@pytest.mark.parametrize("device", [b"", b"lo"], ids=["plain", "bound to a device"])
def test_a_node_answers_no_dial_that_ends_at_another_users_socket_on_its_port(
    start_cluster, background, device
):
    """A socket that he keeps bound can get a dial later, by a simultaneous open.

    That takes guessing the dialer's port, so this test takes its dial in the simple way.
    """
    cluster = start_cluster(2, timeout="10m")
    node, store = cluster.nodes[1], cluster.connect(0)
    node.kill()
    with create_server(split_name(node.name)) as squatter:
        squatter.setsockopt(SOL_SOCKET, SO_BINDTODEVICE, device)
        sending = background(store.scatter, [b"confidential"], [node.name])
        dialer = squatter.accept()[0]
    os.fchown(dialer.fileno(), INTRUDER, INTRUDER)
    node.restart()
    with dialer, create_connection(split_name(node.name)) as acceptor:
        acceptor.sendall(dialer.recv(HELLO_BYTES, MSG_WAITALL))
        assert acceptor.recv(1) == b"", "the node has answered"
    wait_until(lambda: f"uid={INTRUDER}" in node.log.read_text(), "the node names him")
    assert cluster.connect(1).get(sending.result(PATIENCE_SECONDS)[0]) == b"confidential"


@acts_as_others
def test_a_survey_without_a_secret_believes_no_other_users_node(start_node, join_as, scratch):
    with contextlib.ExitStack() as stack:
        [name], join = launch.claim_names(1, stack), join_as()
        member = launch.Node(scratch, 0, name, [join, "--store=8MiB"])
        member.start()
        member.wait_until_ready()
        member.kill()
        store = stack.enter_context(plasmid.connect(start_node("ours", join)[0]))
        start_node("theirs", join_as(INTRUDER), listen=name, user=INTRUDER)
        shown = store.overview(name)
    assert shown["state"] == "down" and "another user's" in shown["note"]


@acts_as_others
def test_a_socket_whose_path_only_passes_through_a_public_directory_is_not_trusted(
    start_node, scratch
):
    with tempfile.TemporaryDirectory(dir="/run") as homes:
        os.chmod(homes, 0o755)
        os.mkdir(intruders := f"{homes}/intruder")
        os.chown(intruders, INTRUDER, INTRUDER)
        (scratch / "planted").symlink_to(intruders)
        os.symlink(scratch / "planted", f"{homes}/scratch")
        socket, _ = start_node("planted/squatter", user=INTRUDER, start_new_session=True)
        connect = [sys.executable, "-c", "import sys, plasmid; plasmid.connect(sys.argv[1])"]
        assert "another user's" in run(*connect, f"{homes}/scratch/{socket.name}").stderr
        assert run(*connect, f"{intruders}/{socket.name}").returncode == 0


@acts_as_others
@needs_user_namespaces
@pytest.mark.parametrize("mapping", [["--map-root-user"], []], ids=["as root", "unmapped"])
def test_a_worker_in_a_user_namespace_takes_no_stranger_for_a_known_user(start_node, mapping):
    socket, _ = start_node("squatter", user=INTRUDER)
    socket.chmod(0o666)
    complaint = run("unshare", "--user", *mapping, PROGRAM, "ls", f"--socket={socket}").stderr
    assert "every user outside" in complaint


def process_behind(path) -> int:
    with Socket(AF_UNIX) as probe:
        probe.connect(str(path))
        return struct.unpack("i", probe.getsockopt(SOL_SOCKET, SO_PEERCRED, 4))[0]


@acts_as_others
def test_a_node_removes_its_predecessors_files_once_another_users_job_has_ended(
    start_node, scratch, monkeypatch
):
    service = {"user": 60003, "group": "daemon"}  # No other test's node sweeps this user's files.
    monkeypatch.setenv("PLASMID_NODE_UID", str(service["user"]))
    (index := scratch / "index").write_bytes(b"ACGT")
    socket, log = start_node("first", "--group=daemon", **service)
    with plasmid.connect(socket) as store, plasmid.datasets.open(store, index) as dataset:
        home = dataset._copy.parents[1]
        os.kill(process_behind(socket), signal.SIGTERM)
        wait_until(lambda: "event=stopped" in log.read_text(), "it has stopped")
        start_node("second", "--group=daemon", **service)
        assert dataset._copy.read_bytes() == b"ACGT"
    wait_until(lambda: not home.exists(), "the files have gone")


@acts_as_others
def test_relative_files_are_reloaded_below_a_directory_that_the_node_cannot_search(
    start_node, scratch
):
    (directory := scratch / "home/cluster").mkdir(parents=True)
    directory.parent.chmod(0o700)
    (directory / "secret").write_text(os.urandom(16).hex())
    os.chown(directory, DAEMON, DAEMON)
    socket, log = start_node("node", "--secret-file=secret", user=VICTIM, cwd=directory)
    os.chown(directory / "secret", DAEMON, DAEMON)  # As if the directory's owner had replaced it.
    os.kill(process_behind(socket), signal.SIGHUP)
    wait_until(lambda: "reload" in log.read_text(), "it has read the file")
    assert "event=secrets_reloaded" in log.read_text()


@needs_user_namespaces
def test_nobody_in_a_user_namespace_can_use_a_cluster_of_its_own():
    script = "import plasmid\nwith plasmid.LocalCluster(1, store='8MiB') as own: own.connect()"
    ran = run("unshare", "--map-user=65534", "--map-group=65534", sys.executable, "-c", script)
    assert ran.returncode == 0, ran.stderr


@needs_user_namespaces
def test_nobody_in_a_user_namespace_reaches_its_node_through_a_link(start_node, scratch):
    (link := scratch / "link").symlink_to(start_node("own")[0])
    ran = run("unshare", "--map-user=65534", PROGRAM, "ls", f"--socket={link}")
    assert ran.returncode == 0, ran.stderr


@needs_user_namespaces
def test_a_reused_process_id_passes_no_stranger_off_as_nobody(start_worker, scratch):
    """The worker listens while it is the stranger, so it has the listener's id itself."""
    scratch.chmod(0o1777)
    script = f"""
        import ctypes, socket
        os.seteuid({INTRUDER})
        (planted := socket.socket(socket.AF_UNIX)).bind(sys.argv[1])
        planted.listen()
        os.chmod(sys.argv[1], 0o666)
        os.seteuid(0); os.setuid({VICTIM})
        assert ctypes.CDLL(None).unshare(0x10000000) == 0  # CLONE_NEWUSER
        plasmid.connect(sys.argv[1], 1)
    """
    assert "every user outside" in start_worker(script, scratch / "socket").communicate()[1]


@needs_user_namespaces
def test_a_file_of_nobodys_that_takes_a_planted_sockets_place_does_not_vouch_for_it(
    start_worker, scratch, monkeypatch
):
    """As above, and the stranger also wins the race between the connect and the check."""
    scratch.chmod(0o777)
    (own := scratch / "own").touch()
    os.chown(own, VICTIM, VICTIM)
    monkeypatch.setenv("LD_PRELOAD", str(build_preload("swap_after_connect.cc", scratch)))
    monkeypatch.setenv("SWAP_FOR", str(own))
    monkeypatch.setenv("SWAP_PATH", str(scratch / "socket"))
    script = f"""
        import ctypes, socket
        os.seteuid({INTRUDER})
        (planted := socket.socket(socket.AF_UNIX)).bind(sys.argv[1])
        planted.listen()
        os.chmod(sys.argv[1], 0o666)
        os.seteuid(0); os.setuid({VICTIM})
        assert ctypes.CDLL(None).unshare(0x10000000) == 0  # CLONE_NEWUSER
        plasmid.connect(sys.argv[1], 1)
    """
    assert "every user outside" in start_worker(script, scratch / "socket").communicate()[1]
    assert not own.exists()


@needs_user_namespaces
def test_a_worker_in_a_user_namespace_trusts_no_socket_whose_user_is_hidden(
    start_node, monkeypatch
):
    socket, _ = start_node("service", "--group=root", user=DAEMON, extra_groups=[0])
    inside = ["unshare", "--map-current-user", PROGRAM, "ls", f"--socket={socket}"]
    monkeypatch.setenv("PLASMID_NODE_UID", str(DAEMON))
    assert "every user outside" in run(*inside).stderr


@needs_user_namespaces
def test_nobody_in_a_user_namespace_gets_no_node_without_a_secret(scratch):
    node = [PROGRAM, "node", "--listen=127.0.0.1:0", f"--socket={scratch}/s", "--store=8MiB"]
    assert "--secret-file" in run("unshare", "--map-user=65534", "--map-group=65534", *node).stderr
