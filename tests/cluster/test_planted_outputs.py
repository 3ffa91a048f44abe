"""Another user has put something where a command is to write, in a directory like /tmp."""

import os
import stat

import pytest

from plasmid import datasets
from support import PROGRAM, acts_as_others, run, write_tree

INTRUDER = 60002


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, store="8MiB")


@pytest.fixture(params=["get", "run"])
def write_to(request, cluster, here, scratch):
    source = write_tree(scratch, {"calls": b"private"}) / "calls"
    words = ["get", datasets.put(here, source), "-o"]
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
