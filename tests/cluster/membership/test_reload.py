"""The secret file: what it may hold, and changing it while a cluster works."""

import contextlib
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


def reload(node: launch.Server) -> dict[str, str]:
    """Gives what the node has logged about the file."""

    def verdicts() -> list[dict[str, str]]:
        return [event for event in events(node.log) if "reload" in event["event"]]

    before = len(verdicts())
    node.process.send_signal(signal.SIGHUP)
    wait_until(lambda: len(verdicts()) == before + 1, "the file has been read")
    return verdicts()[-1]


def give(node: launch.Server, path: Path, *lines: str) -> None:
    """The nodes of a local cluster share their files, but each reads them only when told to."""
    write_lines(path, lines)
    assert reload(node)["event"] == "secrets_reloaded"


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
    assert reload(ours)["secrets"] == "1"
    ref = cluster.connect(0).put(b"confidential")

    give(theirs, cluster.directory / "secret", GOOD)
    assert cluster.connect(1).get(ref) == b"confidential"


def test_a_bad_file_is_logged_and_changes_nothing(start_cluster):
    cluster = start_cluster(2)
    node, (here, there) = cluster.nodes[0], map(cluster.connect, range(2))
    for text, complaint in [BAD_SECRET_FILES["a short line"], BAD_SECRET_FILES["empty"]]:
        (cluster.directory / "secret").write_bytes(text)
        verdict = reload(node)
        assert verdict["event"] == "reload_failed" and complaint in verdict["error"]
    (cluster.directory / "secret").unlink()
    assert "No such file" in reload(node)["error"]

    assert here.nodes() == cluster.names
    assert there.get(here.put(b"as before", copies=2)) == b"as before"


def test_a_secret_that_came_through_a_pipe_is_kept(scratch):
    script = f"exec $0 node --listen 127.0.0.1:0 --socket {scratch}/s --store 8MiB"
    script += " --secret-file <(echo $1)"
    with (
        (scratch / "log").open("w") as log,
        running("bash", "-c", script, machine.native_binary(), GOOD, stderr=log) as node,
    ):
        wait_until(lambda: events(scratch / "log"), "the node is ready")
        node.send_signal(signal.SIGHUP)
        [failure] = wait_until(lambda: events(scratch / "log")[1:], "the node has answered")
        assert "regular file" in failure["error"]
        assert run(PROGRAM, "status", "--socket", scratch / "s").returncode == 0


def test_a_node_on_loopback_with_a_catalog_elsewhere_says_how_to_fix_that(scratch):
    said = start_and_fail(scratch, "--listen=localhost:0", "--join=localhost:7000,192.0.2.1:7000")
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


def test_workers_and_copies_and_surveys_follow_the_members(start_cluster):
    cluster = start_cluster(2)
    first, second = cluster.nodes
    store = cluster.connect(0)
    assert set(store.locations(store.put(b"before", copies=2))) == {first.name, second.name}
    with contextlib.ExitStack() as cleanup:
        third = add_node(cluster, cleanup)
        launch.stop([second])
        wait_until(lambda: set(store.nodes()) == {first.name, third.name}, "the worker knows")
        assert set(store.locations(store.put(b"after", copies=2))) == {first.name, third.name}
        assert [node["node"] for node in store.overview()["nodes"]] == store.nodes()
        assert cluster.connect(0).nodes() == store.nodes()


@plain_and_encrypted
def test_the_secret_and_the_nodes_change_under_the_main_job_and_no_call_fails(
    start_cluster, background
):
    cluster = start_cluster(5)
    secret_file = cluster.directory / "secret"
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
        for node in cluster.catalog, *cluster.nodes:
            give(node, path, *lines)
            let_a_job_end()

    working = background(work)
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(done.set)
        tell_all(secret_file, old, new)
        add_node(cluster, cleanup)
        stores.append(cluster.connect(5))
        tell_all(secret_file, new, old)
        tell_all(secret_file, new)
        cluster.connect(4).drain()
        launch.stop([leaving])
        let_a_job_end()
    working.result(PATIENCE_SECONDS)
    assert 5 in jobs and stores[-1].get_many(list(kept)) == list(kept.values())


@acts_as_others
@pytest.mark.parametrize("taken", ["secret", "."], ids=["the file", "its directory"])
def test_a_secret_in_tmp_that_has_become_another_users_is_not_read(cluster, taken):
    os.chown(cluster.directory / taken, 60002, 60002)
    verdict = reload(cluster.nodes[0])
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
    verdict = reload(cluster.nodes[0])
    assert verdict["event"] == "reload_failed" and "another user" in verdict["error"]


def test_a_secret_in_tmp_may_be_replaced_by_its_owners_link(cluster):
    (secret := cluster.directory / "secret").rename(cluster.directory / "first")
    secret.symlink_to("first")
    assert reload(cluster.nodes[0])["event"] != "reload_failed"


@needs_user_namespaces
def test_nobody_in_a_user_namespace_reloads_a_secret_of_its_own(cluster):
    restart_under(node := cluster.nodes[0], "unshare", "--map-user=65534", "--map-group=65534")
    assert reload(node)["event"] == "secrets_reloaded"
