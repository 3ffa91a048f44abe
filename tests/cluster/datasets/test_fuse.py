"""Master copies in a network filesystem whose client is a FUSE program. bindfs plays its part."""

import sys

import pytest

from support import KIB, run, write_tree

MOUNT = """bindfs -f -o subtype=glusterfs,kernel_cache served client & trap 'kill $!; wait' EXIT
until mountpoint -q client; do kill -0 $!; sleep 0.01; done; "$@" """
START = """import mmap, os, sys, plasmid
store = plasmid.connect(sys.argv[1])
def read():
    with plasmid.datasets.open(store, "client/db") as dataset:
        print(dataset._copy.read_text()[:3])
memory = mmap.mmap(os.open("client/db", os.O_RDWR), 0)
"""


@pytest.fixture
def as_client(start_cluster, scratch):
    write_tree(scratch, {"served/db": b"old" * 64 * KIB, "client": None})
    inside = ["unshare", "-m", "sh", "-ec", MOUNT, "sh"]
    if run(*inside, "true", cwd=scratch).returncode != 0:
        pytest.skip("cannot mount a FUSE filesystem")
    socket = start_cluster(1, store="8MiB", timeout="10m").nodes[0].socket

    def run_script(script: str) -> list[str]:
        done = run(*inside, sys.executable, "-c", START + script, socket, cwd=scratch)
        assert done.returncode == 0, done.stderr
        return done.stdout.split()

    return run_script


def test_a_write_through_a_mapping_is_seen_before_it_is_written_back(as_client):
    assert as_client("read(); memory[:3] = b'new'; read()") == ["old", "new"]


def test_pages_that_are_mapped_are_not_saved_as_the_new_version(as_client):
    script = "memory[:]; os.write(os.open('served/db', os.O_WRONLY), b'new'); read()"
    assert as_client(script) == ["new"]
