"""Promise 10a where `stat` alone would mislead: a path gives its own files, of one moment."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import platform
import signal
import struct
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import wait
from functools import partial
from pathlib import Path

import pytest

import plasmid
from plasmid.datasets import put
from support import (
    IS_SANITIZED,
    MIB,
    PROGRAM,
    build_preload,
    contents_of,
    on_nodes_copy,
    read_dataset,
    run,
    wait_until,
    wait_until_empty,
    write_tree,
)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(2, store="16MiB", timeout="10m")


@pytest.fixture
def master(scratch):
    return write_tree(scratch, {"master": None}) / "master"


@pytest.fixture(params=["path", "put"])
def read(request, here):
    """Gives the files of a master copy's dataset."""

    def read_put(source: Path) -> dict[str, bytes | None]:
        name = plasmid.datasets.put(here, source, copies=1)
        files = read_dataset(here, name)
        plasmid.datasets.free(here, name)
        return files

    return partial(read_dataset, here) if request.param == "path" else read_put


@pytest.fixture
def unlucky(scratch):
    if IS_SANITIZED:
        pytest.skip("a sanitizer must be the first library")
    preload = f"LD_PRELOAD={build_preload('unlucky_loader.cc', scratch)}"
    return ["env", preload]


def bytes_in_memory(dataset: plasmid.Dataset) -> list[bytes]:
    paths = dataset._copy.parent.rglob("*") if dataset._copy else []
    return [path.read_bytes() for path in paths if path.is_file()]


def test_files_at_one_path_of_two_private_filesystems_are_told_apart(cluster, unlucky, scratch):
    """They get the same device, inode and times."""
    (scratch / "private").mkdir()
    inside = ["unshare", "-m", "sh", "-c", 'mount -o loop $0.disk private && exec "$@"']
    for patient in ("ann", "bob"):
        files = write_tree(scratch / patient, {"sample": patient.encode()})
        run("/sbin/mkfs.ext4", "-d", files, f"{files}.disk", "4M", check=True)
        if run(*inside, patient, "true", cwd=scratch).returncode != 0:
            pytest.skip("cannot mount a disk image")
        cat = on_nodes_copy(cluster.nodes[0].socket, "private/sample", "cat", "{X}")
        done = run(*inside, patient, *unlucky, *cat, cwd=scratch)
        assert done.stdout == patient, done.stderr


def test_a_link_that_flips_and_flips_back_mixes_no_versions(cluster, here, unlucky, scratch):
    for link, release in (("current", "1"), ("other", "2")):
        write_tree(scratch / release, dict.fromkeys(["a", "flipped"], release.encode()))
        (scratch / link).symlink_to(release)
    cat = ["env", "-i", "cat", "{X}/a", "{X}/flipped"]  # It must not flip the links itself.
    done = run(*unlucky, *on_nodes_copy(cluster.nodes[0].socket, "current", *cat), cwd=scratch)
    assert done.stdout == "11", done.stderr
    putter = [*unlucky, PROGRAM, "put", "--socket", cluster.nodes[0].socket]
    name = run(*putter, "current", cwd=scratch, check=True).stdout.strip()
    assert read_dataset(here, name) == {"a": b"1", "flipped": b"1"}


@pytest.mark.parametrize("source", ["current/index", "links"])
def test_a_directory_on_the_way_that_keeps_changing_places_mixes_no_versions(here, master, source):
    names = ["a", "b"]
    for directory, release in (("current", b"1"), ("other", b"2")):
        write_tree(master / directory / "index", dict.fromkeys(names, release))
    (master / "links").mkdir()
    for name in names:
        (master / "links" / name).symlink_to(master / "current/index" / name)
    script = """import ctypes, time
exchange, end = ctypes.CDLL(None).renameat2, time.monotonic() + 1
while time.monotonic() < end: exchange(-100, b"current", -100, b"other", 2)"""
    with subprocess.Popen([sys.executable, "-c", script], cwd=master) as flipper:
        while flipper.poll() is None:
            with contextlib.suppress(plasmid.InvalidArgument):
                name = put(here, master / source)
                assert len(set(read_dataset(here, name).values())) == 1
                plasmid.datasets.free(here, name)
            with plasmid.datasets.open(here, master / source) as dataset:
                assert len(set(bytes_in_memory(dataset))) <= 1
    assert len(set(read_dataset(here, master / source).values())) == 1


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer must be the first library")
@pytest.mark.parametrize("second", ["current", "other"])
def test_a_busy_directory_that_changes_places_mixes_no_versions(cluster, scratch, second):
    """Its times then look as if it had stayed. The links lead through one of its names, or both."""
    for directory, release in (("current", b"1"), ("other", b"2")):
        write_tree(scratch / directory / "index", dict.fromkeys("ab", release))
    (scratch / "links").mkdir()
    (scratch / "links/a").symlink_to(scratch / "current/index/a")
    (scratch / "links/b").symlink_to(f"../{second}/index/b")
    preload = f"LD_PRELOAD={build_preload('flipping_releases.cc', scratch)}"
    socket = ["--socket", cluster.nodes[0].socket]
    done = run("env", preload, PROGRAM, "put", *socket, "links", cwd=scratch)
    assert (done.stdout, done.returncode) == ("", 1) and "kept changing" in done.stderr
    script = "import sys, plasmid; plasmid.datasets.open(plasmid.connect(sys.argv[2]), 'links')"
    run("env", preload, sys.executable, "-c", script, *socket, cwd=scratch, check=True)
    wait_until_empty(cluster.connect())


def test_links_may_lead_up_and_through_others_and_through_proc(here, master):
    write_tree(master / "deep/release", {"a": b"1"})
    (master / "current").symlink_to("./deep//release/")
    (links := master / "links").mkdir()
    (links / "up").symlink_to("../current/../release/a")
    (links / "top").symlink_to(f"/../..{master}/current")
    with tempfile.TemporaryFile(dir=master, buffering=0) as nameless:
        nameless.write(b"2")
        (links / "nameless").symlink_to(f"/dev/fd/{nameless.fileno()}")
        (links / "root").symlink_to(f"/proc/self/root/..{master}/current/a")
        expected = {"up": b"1", "top": None, "top/a": b"1", "nameless": b"2", "root": b"1"}
        assert read_dataset(here, put(here, links)) == expected
        with plasmid.datasets.open(here, links) as dataset:
            assert contents_of(dataset._copy) == expected


def test_links_may_lead_deeper_than_one_path_can_name(here, scratch):
    way, last = "/".join(["n" * 200] * 15), "."
    for hop in ("first", "second", "third"):
        (scratch / last / way).mkdir(parents=True)
        (scratch / hop).symlink_to(f"{last}/{way}")
        last = hop
    (scratch / last / "genome").write_bytes(b"GATTACA")
    (links := scratch / "links").mkdir()
    (links / "genome").symlink_to(f"../{last}/genome")
    assert read_dataset(here, put(here, links)) == {"genome": b"GATTACA"}
    with plasmid.datasets.open(here, links) as dataset:
        assert bytes_in_memory(dataset) == [b"GATTACA"]


def test_files_that_come_and_go_beside_a_master_copy_fail_no_open(read, master, background):
    index = write_tree(master / "index", {"a": b"1"})
    opened = background(read, index)
    while not opened.done():
        (master / "neighbour").touch()
        (master / "neighbour").unlink()
    assert opened.result() == {"a": b"1"}


@pytest.mark.parametrize("source", ["index/a", "index", "links"])
def test_a_chmod_of_a_directory_on_the_way_fails_no_open(here, master, background, source):
    project = master / "project"
    write_tree(project / "index", {"a": bytes(MIB)})
    (project / "links").mkdir()
    (project / "links/a").symlink_to(project / "index/a")

    def read() -> list[bytes]:
        with plasmid.datasets.open(here, project / source) as dataset:
            return bytes_in_memory(dataset)

    opened = background(read)
    while not opened.done():
        project.chmod(0o750)
        master.touch()
    assert opened.result() == [bytes(MIB)]


@pytest.mark.parametrize("flushes", [False, True])
def test_writes_through_a_mapping_are_seen(here, there, master, flushes):
    write_tree(master, {"index": bytes(MIB)})
    with (master / "index").open("r+b") as file, mmap.mmap(file.fileno(), MIB) as memory:
        for store, version in ((here, b"A"), (there, b"B"), (here, b"C")):
            memory[:] = version * MIB
            if flushes:
                memory.flush()
            assert read_dataset(store, master) == {"index": version * MIB}


def test_a_mapping_that_came_and_went_between_two_opens_is_seen(here, master):
    """It reads each page before it writes."""
    write_tree(master, {"counts": bytes(MIB)})
    for count in range(3):
        assert read_dataset(here, master)["counts"][0] == count
        with (master / "counts").open("r+b") as file, mmap.mmap(file.fileno(), MIB) as memory:
            memory[0] += 1


@contextlib.contextmanager
def stalling(memory: mmap.mmap, start: int) -> Iterator[None]:
    """Whoever touches the memory from `start` on waits until the block ends, and then has zeros."""
    userfaultfd = {"x86_64": 323, "aarch64": 282}.get(platform.machine())
    faults = ctypes.CDLL(None).syscall(userfaultfd, os.O_CLOEXEC) if userfaultfd else -1
    if faults < 0:
        pytest.skip("cannot stall the kernel's page faults")
    try:
        address = ctypes.addressof(ctypes.c_char.from_buffer(memory)) + start
        fcntl.ioctl(faults, 0xC018AA3F, struct.pack("3Q", 0xAA, 0, 0))  # UFFDIO_API
        fcntl.ioctl(faults, 0xC020AA00, struct.pack("4Q", address, len(memory) - start, 1, 0))
        yield
    finally:
        os.close(faults)


def test_a_write_that_is_under_way_is_waited_for(here, there, master, background):
    write_tree(master, {"matrix": b"O" * 8 * MIB})
    new = mmap.mmap(-1, 8 * MIB, mmap.MAP_PRIVATE)
    new[: 4 * MIB] = b"N" * 4 * MIB
    with (master / "matrix").open("r+b", 0) as file, (master / "matrix").open("rb", 0) as watched:
        with stalling(new, 4 * MIB):
            written = background(file.write, new)
            if run("stat", "-fc%T", master).stdout != "xfs\n":  # There, a read would wait too.
                wait_until(lambda: os.pread(watched.fileno(), 1, 0) == b"N", "the write has begun")
            opened = background(read_dataset, here, master)
            wait([opened], timeout=0.5)
        assert written.result() == 8 * MIB
    assert opened.result()["matrix"] in (new[:], b"O" * 8 * MIB)
    assert read_dataset(there, master) == {"matrix": new[:]}


def test_an_open_waits_for_the_holder_of_a_write_lease(here, master, background):
    """Samba and the kernel's NFS server take one for a client that may have changes to send."""
    path = write_tree(master, {"calls": b"old"}) / "calls"
    with path.open("r+b", 0) as file:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        try:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        except OSError:
            pytest.skip("this filesystem gives no lease")
        opened = background(read_dataset, here, master)
        wait_until(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "it is recalled")
        wait([opened], timeout=0.2)
        file.write(b"new")
    assert opened.result() == {"calls": b"new"}


@pytest.mark.skipif(platform.machine() != "x86_64", reason="it knows the calls by number")
@pytest.mark.parametrize("error", [errno.ENODATA, errno.EAGAIN], ids=["Lustre", "GPFS"])
def test_a_filesystem_that_fails_sendfile_and_splice_can_be_read(here, cluster, master, error):
    script = f"""if True:
        import ctypes, struct, sys, plasmid
        steps = [(0x20, 0, 0, 0), (0x15, 1, 0, 40), (0x15, 0, 1, 275), (6, 0, 0, 0x50000 | {error})]
        steps.append((6, 0, 0, 0x7FFF0000))
        code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in steps))
        program = struct.pack("HP", len(steps), ctypes.addressof(code))
        prctl = ctypes.CDLL(None).prctl
        assert prctl(38, 1, 0, 0, 0) == prctl(22, 2, program, 0, 0) == 0  # A seccomp filter.
        plasmid.datasets.open(plasmid.connect(sys.argv[1]), sys.argv[2]).close()
    """
    write_tree(master, tree := {"index": os.urandom(MIB)})
    run(sys.executable, "-c", script, cluster.nodes[0].socket, master, check=True)
    assert here.stats()["dataset_read_bytes"] == MIB and read_dataset(here, master) == tree


def test_a_directory_that_is_touched_all_the_time_fails_no_open(here, master, background):
    write_tree(master, {"index": bytes(4 * MIB)})
    opened = background(lambda: plasmid.datasets.open(here, master).close())
    while not opened.done():
        os.utime(master)
    opened.result()
