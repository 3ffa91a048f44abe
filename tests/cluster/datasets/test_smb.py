"""Master copies on a real SMB server. A change in the shared directory is another client's."""

import contextlib
import mmap
import socket

import pytest

from plasmid import datasets
from support import KIB, read_dataset, run, wait_until, write_tree
from watching import running

pytestmark = pytest.mark.guest

PORT = 4450


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(2, store="16MiB", timeout="10m")


def is_listening() -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", PORT)) == 0


@pytest.fixture(params=["strict", "loose"])
def client(request, scratch):
    """The mount of `served`. Samba does not tell it of a write that bypasses the server."""
    write_tree(scratch, {"served/refs/db": b"1" * 64 * KIB, "client": None})
    (scratch / "smb.conf").write_text(f"""[global]
        smb ports = {PORT}
        interfaces = 127.0.0.1
        bind interfaces only = yes
        map to guest = bad user
        guest account = root
        pid directory = {scratch}
        [share]
        path = {scratch}/served
        guest ok = yes
        read only = no
        """)
    with running("smbd", "--foreground", f"--configfile={scratch}/smb.conf"):
        wait_until(is_listening, "the server is ready")
        options = f"guest,port={PORT},cache={request.param},actimeo=3600"
        mount = ["mount", "-t", "cifs", "-o", options, "//127.0.0.1/share", scratch / "client"]
        run(*mount, check=True)
        try:
            yield scratch / "client"
        finally:
            run("umount", "--lazy", scratch / "client", check=True)


@pytest.mark.parametrize("is_mapped", [False, True], ids=["read", "mapped"])
@pytest.mark.parametrize("how", ["path", "put"])
def test_pages_that_an_smb_client_has_cached_are_not_saved_as_the_new_version(
    here, there, client, scratch, how, is_mapped
):
    with contextlib.ExitStack() as held:
        file = held.enter_context((client / "refs/db").open("rb", 0))
        if is_mapped:
            memory = held.enter_context(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
        assert (memory[:] if is_mapped else file.read()) == b"1" * 64 * KIB
        with (scratch / "served/refs/db").open("r+b", 0) as served:
            served.write(b"2" * 64 * KIB)
        source = client / "refs" if how == "path" else datasets.put(here, client / "refs", copies=1)
        for store in (here, there):
            assert read_dataset(store, source) == {"db": b"2" * 64 * KIB}
