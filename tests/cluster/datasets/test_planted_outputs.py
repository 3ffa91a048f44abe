"""Another user has put something where a command is to write, in a directory like /tmp."""

import os
import stat

import pytest

from plasmid import datasets
from support import PROGRAM, acts_as_others, needs_user_namespaces, run, write_tree

INTRUDER = 60002


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, store="8MiB")


@pytest.fixture(params=["get", "run"])
def write_to(request, cluster, here, scratch):
    source = write_tree(scratch, {"calls": b"private"}) / "calls"
    words = ["get", datasets.put(here, source, copies=1), "-o"]
    if request.param == "run":
        words = ["run", "-o", f"OUT={source}", "--names"]
    socket, rest = f"--socket={cluster.nodes[0].socket}", ["true"] * (request.param == "run")
    scratch.chmod(0o1777)
    return lambda path: run(PROGRAM, *words, path, socket, *rest)


@acts_as_others
def test_another_users_link_gets_no_file_replaced(write_to, scratch):
    thesis = write_tree(scratch, {"home/thesis": b"years of work"}) / "home/thesis"
    (scratch / "out").symlink_to(thesis)
    os.lchown(scratch / "out", INTRUDER, INTRUDER)
    (scratch / "home/own-link").symlink_to(scratch / "out")
    for path in ("out", "home/own-link"):
        assert "another user's" in write_to(scratch / path).stderr
    assert thesis.read_bytes() == b"years of work"
    os.lchown(scratch / "out", 0, 0)
    assert write_to(scratch / "home/own-link").returncode == 0
    assert thesis.read_bytes() != b"years of work"


@acts_as_others
@pytest.mark.parametrize("kind", [stat.S_IFREG, stat.S_IFIFO], ids=["file", "pipe"])
def test_another_users_file_gets_no_data(write_to, scratch, kind):
    os.mknod(out := scratch / "out", kind | 0o666)
    os.chown(out, INTRUDER, INTRUDER)
    with open(os.open(out, os.O_RDONLY | os.O_NONBLOCK), "rb") as intruders:
        assert "another user's" in write_to(out).stderr
        assert not intruders.read() and out.stat().st_size == 0


@acts_as_others
@needs_user_namespaces
@pytest.mark.parametrize("own_id", ["0", "65534"], ids=["as root", "as nobody"])
def test_a_user_namespace_does_not_pass_a_planted_link_off_as_the_directorys_owners(
    cluster, here, scratch, own_id
):
    thesis = write_tree(scratch, {"thesis": b"years of work", "calls": b"private"}) / "thesis"
    (public := scratch / "public").mkdir()
    public.chmod(0o1777)
    (public / "out").symlink_to(thesis)
    os.chown(public, INTRUDER + 1, INTRUDER + 1)
    os.lchown(public / "out", INTRUDER, INTRUDER)
    get = ["unshare", f"--map-user={own_id}", "env", f"PLASMID_NODE_UID={own_id}", PROGRAM, "get"]
    get += [
        datasets.put(here, scratch / "calls", copies=1),
        f"--socket={cluster.nodes[0].socket}",
        "-o",
    ]
    assert "another user's" in run(*get, public / "out").stderr
    assert thesis.read_bytes() == b"years of work"
    assert [run(*get, public / "new").returncode for _ in range(2)] == [0, 0]
    (public / "theirs").touch(0o666)
    os.chown(public / "theirs", INTRUDER, INTRUDER)
    assert "another user's" in run(*get, public / "theirs").stderr


@acts_as_others
@needs_user_namespaces
def test_a_user_namespace_does_not_pass_a_planted_directory_off_as_roots(scratch):
    (state := scratch / "planted/state").mkdir(0o700, parents=True)
    scratch.chmod(0o1777)
    os.chown(state.parent, INTRUDER, INTRUDER)
    # Only for a user other than root do / and the planted directory seem to have one owner.
    for own in (scratch, state):
        os.chown(own, INTRUDER + 1, INTRUDER + 1)
    down = ["unshare", "--map-root-user", "env", f"PLASMID_STATE_DIR={state}", PROGRAM, "down"]
    assert f"by way of {state.parent}:" in run(*down, user=INTRUDER + 1, cwd="/").stderr
