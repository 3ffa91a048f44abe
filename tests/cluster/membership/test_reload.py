"""The secret file and --peers: what they may hold, and changing them while a cluster works."""

import contextlib
import fcntl
import os
import secrets
import signal
import threading
from collections.abc import Iterable
from pathlib import Path

import pytest

import plasmid
from faults import TIMEOUT
from plasmid import launch, machine
from support import (
    PATIENCE_SECONDS,
    PROGRAM,
    acts_as_others,
    needs_user_namespaces,
    plain_and_encrypted,
    random_bytes,
    restart_under,
    run,
    run_small_job,
    wait_until,
)
from watching import events, running

GOOD = "a secret that is long enough"
BAD_SECRET_FILES = {
    "empty": (b"", "empty"),
    "blank lines": (b"\n \n\t\r\n", "empty"),
    "only a comment": (b"# the secret of our cluster\n", "only comments"),
    "short": (b"open sesame", "line 1 has under 16 characters"),
    "a short line": (f"{GOOD}\n\nAA==\n".encode(), "line 3 has under 16 characters"),
    "binary": (bytes(range(255, -1, -1)), "line 1 is not printable"),
    "a PEM file": (f"-----BEGIN PRIVATE KEY-----\n{GOOD}".encode(), "line 1 is the armour"),
    "too many": (f"{GOOD}\n".encode() * 17, "over 16 secrets"),
}


def write_lines(path: Path, lines: Iterable[str]) -> None:
    path.write_text("".join(f"{line}\n" for line in lines))


def reload(node: launch.Node) -> list[dict[str, str]]:
    """Gives what the node has logged about its two files."""

    def verdicts() -> list[dict[str, str]]:
        return [event for event in events(node.log) if "reload" in event["event"]]

    before = len(verdicts())
    node.process.send_signal(signal.SIGHUP)
    wait_until(lambda: len(verdicts()) == before + 2, "both files have been read")
    return verdicts()[before:]


def give(node: launch.Node, path: Path, *lines: str) -> None:
    """The nodes of a local cluster share their files, but each reads them only when told to."""
    write_lines(path, lines)
    assert [event["event"] for event in reload(node)] == ["secrets_reloaded", "peers_reloaded"]


def add_node(cluster: plasmid.LocalCluster, cleanup: contextlib.ExitStack) -> launch.Node:
    [name] = launch.claim_names(1, cleanup)
    model = cluster.nodes[0].command
    node = launch.Node(
        cluster.directory, len(cluster.nodes), name, model[model.index("--socket") + 2 :]
    )
    node.start()
    node.wait_until_ready()
    cluster.nodes.append(node)
    return node


def start_and_fail(scratch: Path, *options: object) -> str:
    ended = run(
        machine.native_binary(), "node", "--socket", scratch / "s", "--store=8MiB", *options
    )
    assert ended.returncode == 1
    return ended.stderr


@pytest.mark.parametrize("text, complaint", BAD_SECRET_FILES.values(), ids=BAD_SECRET_FILES)
def test_a_node_does_not_start_with_a_weak_secret(scratch, text, complaint):
    (scratch / "secret").write_bytes(text)
    said = start_and_fail(scratch, "--listen=127.0.0.1:0", "--secret-file", scratch / "secret")
    assert complaint in said and GOOD not in said and "sesame" not in said


def test_blank_lines_and_comments_are_no_secrets(start_cluster):
    cluster = start_cluster(2, timeout=TIMEOUT)
    ours, theirs = cluster.nodes
    comment = "# since the first of January"
    write_lines(cluster.directory / "secret", ["", comment, f"  {GOOD}\r", ""])
    assert reload(ours)[0]["secrets"] == "1"
    ref = cluster.connect(0).put(b"confidential")

    give(theirs, cluster.directory / "secret", GOOD)
    assert cluster.connect(1).get(ref) == b"confidential"


def test_a_bad_file_is_logged_and_changes_nothing(start_cluster):
    cluster = start_cluster(2)
    node, (here, there) = cluster.nodes[0], map(cluster.connect, range(2))
    write_lines(cluster.directory / "peers", [node.name, "no port"])
    for text, complaint in [BAD_SECRET_FILES["a short line"], BAD_SECRET_FILES["empty"]]:
        (cluster.directory / "secret").write_bytes(text)
        of_secrets, of_peers = reload(node)
        assert of_secrets["event"] == of_peers["event"] == "reload_failed"
        assert complaint in of_secrets["error"] and "no port" in of_peers["error"]
    (cluster.directory / "secret").unlink()
    write_lines(cluster.directory / "peers", ["192.0.2.1:7000"])
    of_secrets, of_peers = reload(node)
    assert "No such file" in of_secrets["error"] and "loopback" in of_peers["error"]

    assert here.nodes() == cluster.names
    assert there.get(here.put(b"as before", copies=2)) == b"as before"


def test_a_secret_is_withdrawn_while_an_earlier_reload_hangs_on_the_peers(start_cluster):
    cluster = start_cluster(2, timeout=TIMEOUT)
    node, (owner, left_behind) = cluster.nodes[0], map(cluster.connect, range(2))

    def logged(name: str) -> int:
        return sum(event["event"] == name for event in events(node.log))

    with (cluster.directory / "peers").open() as peers:
        # A lease blocks the node's open(), as an outage of DNS would block its look-ups.
        fcntl.fcntl(peers, fcntl.F_SETSIG, signal.SIGURG)  # The default, SIGIO, would end the test.
        fcntl.fcntl(peers, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        node.process.send_signal(signal.SIGHUP)
        wait_until(lambda: fcntl.fcntl(peers, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "the node hangs")
        write_lines(cluster.directory / "secret", [GOOD])
        node.process.send_signal(signal.SIGHUP)
        wait_until(lambda: logged("secrets_reloaded") == 2, "the new secret is in force")
        assert logged("peers_reloaded") == 0
    with pytest.raises(plasmid.Error, match="different secret"):
        left_behind.get(owner.put(b"confidential"))
    wait_until(lambda: logged("peers_reloaded") == 2, "the peers have been read too")


def test_peers_that_came_through_a_pipe_are_kept(scratch):
    script = (
        f"exec $0 node --listen 127.0.0.1:0 --socket {scratch}/s --store 8MiB --peers <(echo $1)"
    )
    with (
        (scratch / "log").open("w") as log,
        running("bash", "-c", script, machine.native_binary(), "127.0.0.1:1", stderr=log) as node,
    ):
        wait_until(lambda: events(scratch / "log"), "the node is ready")
        node.send_signal(signal.SIGHUP)
        [failure] = wait_until(lambda: events(scratch / "log")[1:], "the node has answered")
        assert "regular file" in failure["error"]
        with plasmid.connect(scratch / "s") as store:
            assert store.nodes() == ["127.0.0.1:1"]


def test_a_node_on_loopback_with_peers_elsewhere_says_how_to_fix_that(scratch):
    write_lines(scratch / "peers", ["localhost:7000", "192.0.2.1:7000"])
    said = start_and_fail(scratch, "--listen=localhost:0", "--peers", scratch / "peers")
    assert all(word in said for word in ("loopback", "192.0.2.1:7000", "--listen", "/etc/hosts"))


@plain_and_encrypted
def test_a_connection_made_with_a_withdrawn_secret_is_closed_and_no_other(start_testbed):
    testbed = start_testbed(3)
    testbed.settle()
    path = Path(testbed.nodes[0].log).with_name("secret")
    old, new = path.read_text(), secrets.token_hex(32)
    give(testbed.nodes[0], path, old, new)
    give(testbed.nodes[1], path, new)
    owner, renewed, left_behind = map(testbed.connect, range(3))
    ref = owner.put(b"for all")
    assert renewed.get(ref) == left_behind.get(ref) == b"for all"

    give(testbed.nodes[0], path, new)
    ref = owner.put(b"for those with the new secret")
    with pytest.raises(plasmid.Error, match="different secret"):
        left_behind.get(ref)
    assert renewed.get(ref) == b"for those with the new secret"
    assert len(testbed.wires[1][0].streams) == 1


def test_workers_and_copies_and_surveys_follow_the_list_of_peers(start_cluster):
    cluster = start_cluster(2)
    first, second = cluster.nodes
    store = cluster.connect(0)
    assert set(store.locations(store.put(b"before", copies=2))) == {first.name, second.name}
    with contextlib.ExitStack() as cleanup:
        third = add_node(cluster, cleanup)
        give(first, cluster.directory / "peers", first.name, third.name)
        wait_until(lambda: store.nodes() == [first.name, third.name], "the worker knows")
        assert set(store.locations(store.put(b"after", copies=2))) == {first.name, third.name}
        assert [node["node"] for node in store.overview()["nodes"]] == store.nodes()
        assert cluster.connect(0).nodes() == store.nodes()


@plain_and_encrypted
def test_the_secret_and_the_nodes_change_under_the_main_job_and_no_call_fails(
    start_cluster, background
):
    cluster = start_cluster(5)
    secret_file, peers_file = cluster.directory / "secret", cluster.directory / "peers"
    old, new = secret_file.read_text(), secrets.token_hex(32)
    stores, leaving = [cluster.connect(index) for index in range(4)], cluster.nodes[4]
    kept = {stores[3].put(data, copies=2): data for data in map(random_bytes, [10, 500_000])}
    jobs, done = [], threading.Event()

    def work() -> None:
        while not done.is_set():
            run_small_job(stores.copy())
            jobs.append(len(stores))

    def let_a_job_end() -> None:
        before = len(jobs)
        wait_until(lambda: len(jobs) > before or working.done(), "a job has ended")

    def tell_all(path: Path, *lines: str) -> None:
        for node in cluster.nodes:
            give(node, path, *lines)
            let_a_job_end()

    working = background(work)
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(done.set)
        tell_all(secret_file, old, new)
        add_node(cluster, cleanup)
        tell_all(peers_file, *cluster.names)
        stores.append(cluster.connect(5))
        tell_all(secret_file, new, old)
        tell_all(secret_file, new)
        tell_all(peers_file, *(store.node for store in stores))
        cluster.connect(4).drain()
        launch.stop([leaving])
        let_a_job_end()
    working.result(PATIENCE_SECONDS)
    assert 5 in jobs and stores[-1].get_many(list(kept)) == list(kept.values())


def test_a_list_of_peers_that_has_become_empty_changes_nothing(cluster, here):
    write_lines(cluster.directory / "peers", ["# Being rewritten."])
    assert "names no node" in reload(cluster.nodes[0])[1]["error"]
    assert here.nodes() == cluster.names


def restart_with_hosts(node: launch.Node, scratch: Path, text: str = "") -> Path:
    """Gives the node's own /etc/hosts, which is all that it knows of names."""
    if run("unshare", "-rm", "true").returncode != 0:
        pytest.skip("cannot make a mount namespace")
    hosts, switch = scratch / "hosts", scratch / "switch"
    hosts.write_text(text)
    switch.write_text("hosts: files\n")
    script = 'mount --bind "$1" /etc/hosts && mount --bind "$2" /etc/nsswitch.conf && shift 2'
    restart_under(node, "unshare", "-rm", "sh", "-c", f'{script} && exec "$@"', "sh", hosts, switch)
    return hosts


def test_a_worker_follows_a_peer_to_its_new_address(start_cluster, scratch):
    cluster = start_cluster(1)
    node, name = cluster.nodes[0], "localhost:1"
    write_lines(cluster.directory / "peers", [node.name, name])
    hosts = restart_with_hosts(node, scratch, "127.0.0.1 localhost\n")
    ref = (store := cluster.connect(0)).put(b"GATTACA")
    for address in ("127.0.0.1", "127.0.0.2"):
        hosts.write_text(f"{address} localhost\n")
        reload(node)
        store.stats()  # Its answer comes after the news.
        with pytest.raises(plasmid.NodeUnreachable, match=f"{address}:1"):
            store.push(ref, name).wait()


def test_the_name_of_a_peer_that_is_down_is_looked_up_again(start_cluster, scratch):
    cluster = start_cluster(1, timeout=TIMEOUT)
    node = cluster.nodes[0]
    write_lines(cluster.directory / "peers", [node.name, "other:1"])
    hosts = restart_with_hosts(node, scratch, "127.0.0.2 other\n")
    hosts.write_text("127.0.0.3 other\n")
    wait_until(lambda: "event=peers_found" in node.log.read_text(), "it has looked again")
    store = cluster.connect(0)
    with pytest.raises(plasmid.NodeUnreachable, match=r"127\.0\.0\.3:1"):
        store.push(store.put(b"GATTACA"), "other:1").wait()


def test_a_name_in_join_stands_for_all_its_addresses(machines, scratch):
    other = machines.start(0, "--listen=10.99.0.1:7000")
    options = ["--store=16MiB", f"--secret-file={machines.secret}", "--join=all:7000"]
    node = launch.Node(scratch, 0, "10.99.0.2:7000", options)
    with machines.inside(1), contextlib.ExitStack() as cleanup:
        node.start()
        cleanup.callback(node.kill)
        restart_with_hosts(node, scratch, "10.99.0.2 all\n10.99.0.1 all\n")
        wait_until(lambda: node.name in other.nodes(), "it has joined")


def test_a_node_knows_its_own_host_name_though_that_resolves_to_loopback(start_cluster, scratch):
    cluster = start_cluster(1)
    node = cluster.nodes[0]
    port = node.name.split(":")[1]
    write_lines(cluster.directory / "peers", [name := f"own:{port}"])
    network = 'ip link set lo up && ip address add 192.0.2.1 dev lo && exec "$@"'
    if run(*(inside := ["unshare", "-rn", "sh", "-c", network, "sh"]), "true").returncode != 0:
        pytest.skip("cannot make a network namespace")
    node.command[:] = [
        *inside,
        *(word.replace(node.name, f"192.0.2.1:{port}") for word in node.command),
    ]
    restart_with_hosts(node, scratch, "127.0.1.1 own\n")
    for _ in range(2):
        assert run(PROGRAM, "status", "--socket", node.socket).returncode == 0
        [ref] = (store := cluster.connect(0)).scatter([b"GATTACA"], [name])
        assert store.locations(ref) == [store.node]
        reload(node)


def test_a_peer_that_was_unknown_at_the_start_is_found_without_a_reload(start_cluster, scratch):
    cluster = start_cluster(2)
    node, switch = cluster.nodes[0], scratch / "switch"
    write_lines(cluster.directory / "peers", [node.name, f"other:{cluster.names[1].split(':')[1]}"])
    hosts = restart_with_hosts(node, scratch)
    name = plasmid.datasets.put(cluster.connect(1), switch, copies=1)
    hosts.write_text(f"{machine.HOST} other\n")
    wait_until(lambda: "event=peers_found" in node.log.read_text(), "the name is looked up again")
    with plasmid.datasets.open(cluster.connect(0), name) as dataset:
        assert dataset.path.read_text() == switch.read_text()


@pytest.mark.parametrize("at_first", ["", "127.0.0.2 seed\n"], ids=["unknown", "stale"])
def test_a_seeds_name_is_looked_up_until_the_node_has_joined(start_cluster, scratch, at_first):
    cluster = start_cluster(1)
    with contextlib.ExitStack() as cleanup:
        node = add_node(cluster, cleanup)
        at = node.command.index("--peers")
        node.command[at : at + 2] = ["--join", f"seed:{cluster.names[0].split(':')[1]}"]
        # Or the seed, which has met the node, would find it by itself.
        cluster.nodes[0].kill()
        hosts = restart_with_hosts(node, scratch, at_first)
        cluster.nodes[0].restart()
        hosts.write_text(f"{machine.HOST} seed\n")
        store = cluster.connect(1)
        wait_until(lambda: sorted(store.nodes()) == sorted(cluster.names), "it has joined")


@acts_as_others
@pytest.mark.parametrize("taken", ["secret", "."], ids=["the file", "its directory"])
def test_a_secret_in_tmp_that_has_become_another_users_is_not_read(cluster, taken):
    os.chown(cluster.directory / taken, 60002, 60002)
    verdict = reload(cluster.nodes[0])[0]
    os.chown(cluster.directory / taken, 0, 0)
    assert verdict["event"] == "reload_failed" and "another user's" in verdict["error"]


@acts_as_others
@pytest.mark.parametrize("kind", ["symbolic", "hard"])
def test_a_link_that_has_taken_the_place_of_a_secret_in_tmp_is_not_read(cluster, kind):
    (known := cluster.directory / "roots-public-file").write_text(secrets.token_hex(16))
    (secret := cluster.directory / "secret").unlink()
    cluster.directory.chmod(0o1777)
    if kind == "hard":
        secret.hardlink_to(known)
    else:
        secret.symlink_to(known)
        os.lchown(secret, 60002, 60002)
    verdict = reload(cluster.nodes[0])[0]
    assert verdict["event"] == "reload_failed" and "another user" in verdict["error"]


def test_a_secret_in_tmp_may_be_replaced_by_its_owners_link(cluster):
    (secret := cluster.directory / "secret").rename(cluster.directory / "first")
    secret.symlink_to("first")
    assert reload(cluster.nodes[0])[0]["event"] != "reload_failed"


@needs_user_namespaces
def test_nobody_in_a_user_namespace_reloads_a_secret_of_its_own(cluster):
    restart_under(node := cluster.nodes[0], "unshare", "--map-user=65534", "--map-group=65534")
    assert "reload_failed" not in [verdict["event"] for verdict in reload(node)]
