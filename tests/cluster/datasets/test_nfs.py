"""Master copies on a real NFS server. A change in the exported directory is another client's."""

import contextlib
import mmap
from pathlib import Path

import pytest

from plasmid import datasets
from sites import site_of
from support import KIB, MIB, random_bytes, read_dataset, run, write_tree

pytestmark = pytest.mark.guest


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(2, store="64MiB", timeout="10m")


@pytest.fixture
def export(scratch):
    path = write_tree(scratch / "export", {"refs": None, "home": None})
    run("exportfs", "-o", "rw,no_root_squash,no_subtree_check", f"127.0.0.1:{path}", check=True)
    yield path
    run("exportfs", "-u", f"127.0.0.1:{path}", check=True)


@pytest.fixture(params=["3", "4.2"])
def mounted(request, export, scratch):
    """A context in which a directory of the export is mounted. Its cache outlasts the test."""

    @contextlib.contextmanager
    def mount(name: str):
        (place := scratch / name).mkdir(exist_ok=True)
        options = f"vers={request.param},nolock,actimeo=3600"
        run("mount", "-t", "nfs", "-o", options, f"127.0.0.1:{export / name}", place, check=True)
        try:
            yield place
        finally:
            run("umount", "--lazy", place, check=True)

    return mount


def rewrite(path: Path, data: bytes) -> None:
    with path.open("r+b", 0) as file:
        file.write(data)


@pytest.mark.parametrize("is_mapped", [False, True], ids=["read", "mapped"])
@pytest.mark.parametrize("how", ["path", "put"])
def test_pages_that_a_client_has_cached_are_not_saved_as_the_new_version(
    here, there, export, mounted, how, is_mapped
):
    """A client that has a file open for writing, as SQLite does, takes changes for its own."""
    write_tree(export, {"refs/db": b"1" * 64 * KIB})
    with mounted("refs") as refs, contextlib.ExitStack() as held:
        file = held.enter_context((refs / "db").open("r+b", 0))
        if is_mapped:
            memory = held.enter_context(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
        assert (memory[:] if is_mapped else file.read()) == b"1" * 64 * KIB
        rewrite(export / "refs/db", b"2" * 64 * KIB)
        source = refs if how == "path" else datasets.put(here, refs, copies=1)
        for store in (here, there):
            assert read_dataset(store, source) == {"db": b"2" * 64 * KIB}


@pytest.mark.parametrize("how", ["path", "put"])
@pytest.mark.parametrize("source", ["hg38", "hg38/index", "current", "alias/index"])
def test_a_directory_or_link_that_was_replaced_is_seen_at_once(here, export, mounted, source, how):
    served = write_tree(export / "refs", {"hg38/index/a": b"1", "next/index/a": b"2"})
    for name, text in {"current": "hg38", "later": "next", "alias": "current"}.items():
        (served / name).symlink_to(text)
    with mounted("refs") as refs:

        def read() -> set[bytes]:
            opened = refs / source if how == "path" else datasets.put(here, refs / source, copies=1)
            return set(read_dataset(here, opened).values()) - {None}

        assert read() == {b"1"}
        if source.startswith("hg38"):
            (served / "hg38").rename(served / "old")
            (served / "next").rename(served / "hg38")
        else:
            (served / "later").rename(served / "current")
        assert read() == {b"2"}


def test_a_replaced_directory_behind_a_link_of_the_dataset_is_seen(here, export, mounted, scratch):
    served = write_tree(export / "refs", {"hg38/a": b"1", "next/a": b"22"})
    with mounted("refs") as refs:
        (links := scratch / "links").mkdir()
        (links / "a").symlink_to(refs / "hg38/a")
        datasets.open(here, links).close()
        (served / "hg38").rename(served / "old")
        (served / "next").rename(served / "hg38")
        datasets.open(here, links).close()
        assert here.stats()["dataset_read_bytes"] == 3


def test_a_file_that_was_missing_is_found_at_once(here, export, mounted):
    with mounted("refs") as refs:
        assert not (refs / "new").exists()
        write_tree(export, {"refs/new/a": b"1"})
        assert read_dataset(here, refs / "new") == {"a": b"1"}


def test_other_mounts_of_the_server_do_not_change_a_key(here, there, export, mounted):
    write_tree(export, {"refs/index": bytes(MIB)})
    with mounted("refs") as refs:
        datasets.open(here, refs).close()
    with mounted("home"), mounted("refs") as refs:
        datasets.open(there, refs).close()
    assert there.stats()["dataset_read_bytes"] == 0


def test_files_of_any_size_are_read_whole_and_this_clients_own_writes_too(here, mounted):
    sizes = [0, 1, 4 * KIB, 4 * KIB + 1, 16 * MIB, 16 * MIB + 5]
    tree = {str(size): random_bytes(size) for size in sizes}
    with (
        mounted("refs") as refs,
        (write_tree(refs, tree) / "1").open("r+b") as file,
        mmap.mmap(file.fileno(), 1) as byte,
    ):
        for value in range(3):
            byte[0] = value
            assert read_dataset(here, refs) == tree | {"1": bytes([value])}


@pytest.fixture
def site(scratch):
    with site_of("ordinary user", scratch) as site:
        yield site


def test_an_ordinary_users_command_reads_nfs_from_memory(site, export, mounted):
    served = write_tree(export / "refs", {"0": b"1", "1": b"1"})
    with mounted("refs") as refs:
        look = "cat $R/0; stat -fc%T $R/1; ls -U $R | md5sum"

        def look_in_snapshot() -> str:
            with site.started(f"plasmid run --snapshot R={refs} -- sh -c '{look}'") as job:
                printed, said = job.communicate()
            assert (job.returncode, said) == (0, "")
            return printed

        assert look_in_snapshot() == site.output(f"R={refs}; {look}").replace("nfs", "tmpfs")
        rewrite(served / "0", b"2")
        assert look_in_snapshot().startswith("2tmpfs")


@pytest.mark.parametrize("change", ["rewritten", "renamed over", "directory replaced"])
def test_a_command_fails_if_another_client_changes_its_input(site, export, mounted, change):
    served = write_tree(export / "refs", {"hg38/a": b"1", "next/a": b"2"})
    with (
        mounted("refs") as refs,
        site.started(f"plasmid run --snapshot R={refs}/hg38 -- sh -c 'echo; read _'") as job,
    ):
        job.stdout.readline()
        if change == "rewritten":
            rewrite(served / "hg38/a", b"2")
        elif change == "renamed over":
            (served / "next/a").rename(served / "hg38/a")
        else:
            (served / "hg38").rename(served / "old")
            (served / "next").rename(served / "hg38")
        assert "changed while its snapshot was in use" in job.communicate("\n")[1]
        assert job.returncode == 125
