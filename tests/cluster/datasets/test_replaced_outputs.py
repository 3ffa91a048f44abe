"""A file that `plasmid get -o` replaces is open to nobody who could not read the old one."""

import os
import struct

import pytest

from plasmid import datasets
from support import PROGRAM, acts_as_others, run, write_tree

ACCESS, DEFAULT = "system.posix_acl_access", "system.posix_acl_default"
# Its owner may do anything, and one more user may read. `stat` shows that as 0740.
ENTRIES = [(0x01, 7, -1), (0x02, 4, 60011), (0x04, 0, -1), (0x10, 4, -1), (0x20, 0, -1)]
ACL = struct.pack("I", 2) + b"".join(struct.pack("HHi", *entry) for entry in ENTRIES)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, store="8MiB")


@pytest.fixture
def out(scratch):
    (path := write_tree(scratch, {"results/out": b"old"}) / "results/out").chmod(0o640)
    return path


@pytest.fixture
def get(cluster, here, scratch, out):
    name = datasets.put(here, write_tree(scratch, {"calls": b"new"}) / "calls", copies=1)
    return [PROGRAM, "get", "--socket", cluster.nodes[0].socket, name, "-o", out]


@pytest.mark.parametrize("holder", ["file", "directory"])
def test_a_replaced_file_has_the_access_list_of_the_old_one(get, out, holder):
    try:
        os.setxattr(*((out, ACCESS) if holder == "file" else (out.parent, DEFAULT)), ACL)
    except OSError:
        pytest.skip("this filesystem has no access lists")
    run(*get, check=True)
    kept = os.getxattr(out, ACCESS) if ACCESS in os.listxattr(out) else None
    assert out.read_bytes() == b"new" and kept == (ACL if holder == "file" else None)


@acts_as_others
def test_a_file_that_cannot_keep_its_group_is_not_opened_to_another(get, out):
    os.chown(out, 0, 60011)
    run("setpriv", "--bounding-set=-chown", "--inh-caps=-chown", *get, check=True)
    assert out.read_bytes() == b"new" and out.stat().st_mode & 0o777 == 0o600


@acts_as_others
@pytest.mark.parametrize("barred", ["group", "user"])
def test_a_file_that_cannot_keep_its_group_is_not_opened_to_those_it_barred(get, out, barred):
    os.chown(out, 0, 60011)
    out.chmod(0o604)
    if barred == "user":
        entries = [(0x01, 6, -1), (0x02, 0, 60011), (0x04, 4, -1), (0x10, 4, -1), (0x20, 4, -1)]
        try:
            os.setxattr(out, ACCESS, ACL[:4] + b"".join(struct.pack("HHi", *e) for e in entries))
        except OSError:
            pytest.skip("this filesystem has no access lists")
    run("setpriv", "--bounding-set=-chown", "--inh-caps=-chown", *get, check=True)
    assert out.read_bytes() == b"new" and out.stat().st_mode & 0o777 == 0o600
