"""Promise 10a where `stat` alone would mislead: a path gives its own files, of one moment."""

import contextlib
import ctypes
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
from pathlib import Path

import pytest

import plasmid
from support import (
    IS_SANITIZED,
    MIB,
    PROGRAM,
    build_preload,
    pin_counts,
    read_dataset,
    run,
    wait_until,
    write_tree,
)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(2, store="16MiB", timeout="10m")


@pytest.fixture(params=["/var/tmp", "/dev/shm"])
def master(request):
    """A directory on a disk, and one in memory."""
    with tempfile.TemporaryDirectory(dir=request.param) as directory:
        yield Path(directory)


@pytest.fixture
def unlucky_runner(cluster, scratch):
    if IS_SANITIZED:
        pytest.skip("a sanitizer must be the first library")
    preload = f"LD_PRELOAD={build_preload('unlucky_loader.cc', scratch)}"
    return ["env", preload, PROGRAM, "run", "--socket", cluster.nodes[0].socket]


def test_files_at_one_path_of_two_private_filesystems_are_told_apart(unlucky_runner, scratch):
    (private := scratch / "private").mkdir()
    script = f'mount -t tmpfs x {private} && echo $0 >{private}/sample && exec "$@"'
    if run("unshare", "-rm", "sh", "-c", script, "probe", "true").returncode != 0:
        pytest.skip("cannot make a mount namespace")
    for patient in ("ann", "bob"):
        task = [*unlucky_runner, "-i", f"X={private}/sample", "cat", "{X}"]
        done = run("unshare", "-rm", "sh", "-c", script, patient, *task)
        assert done.stdout == f"{patient}\n", done.stderr


def test_a_link_that_flips_and_flips_back_mixes_no_versions(unlucky_runner, scratch):
    for link, release in (("current", "1"), ("other", "2")):
        write_tree(scratch / release, dict.fromkeys(["a", "flipped"], release.encode()))
        (scratch / link).symlink_to(release)
    done = run(*unlucky_runner, "-i", "X=current", "cat", "{X}/a", "{X}/flipped", cwd=scratch)
    assert done.stdout == "11", done.stderr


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
                assert len(set(read_dataset(here, master / source).values())) == 1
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
    runner = ["env", preload, PROGRAM, "run", "--socket", cluster.nodes[0].socket]
    done = run(*runner, "-i", "X=links", "env", "-i", "cat", "{X}/a", "{X}/b", cwd=scratch)
    assert (done.stdout, done.returncode) == ("", 125) and "kept changing" in done.stderr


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
        assert read_dataset(here, links) == expected


def test_links_may_lead_deeper_than_one_path_can_name(here, scratch):
    way, last = "/".join(["n" * 200] * 15), "."
    for hop in ("first", "second", "third"):
        (scratch / last / way).mkdir(parents=True)
        (scratch / hop).symlink_to(f"{last}/{way}")
        last = hop
    (scratch / last / "genome").write_bytes(b"GATTACA")
    (links := scratch / "links").mkdir()
    (links / "genome").symlink_to(f"../{last}/genome")
    assert read_dataset(here, links) == {"genome": b"GATTACA"}


def test_files_that_come_and_go_beside_a_master_copy_fail_no_open(here, master, background):
    index = write_tree(master / "index", {"a": b"1"})
    opened = background(read_dataset, here, index)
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

    def read() -> bytes:
        with plasmid.datasets.open(here, project / source) as dataset:
            return (dataset.path / "a" if dataset.path.is_dir() else dataset.path).read_bytes()

    opened = background(read)
    while not opened.done():
        project.chmod(0o750)
        master.touch()
    assert opened.result() == bytes(MIB)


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
    """It reads each page before it writes, which in tmpfs changes neither mtime nor ctime."""
    write_tree(master, {"counts": bytes(MIB)})
    for count in range(3):
        assert read_dataset(here, master)["counts"][0] == count
        with (master / "counts").open("r+b") as file, mmap.mmap(file.fileno(), MIB) as memory:
            memory[0] += 1


def test_a_change_that_is_undone_during_a_load_is_not_kept_as_the_file(here):
    """The file has a writer, so its key is a checksum, which may be the same before and after."""
    script = """import mmap, sys, time
with open(sys.argv[1], "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
    end = time.monotonic() + 1
    while time.monotonic() < end:
        memory[0] = 1
        memory[0] = 0"""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory, contextlib.ExitStack() as files:
        flag = write_tree(Path(directory), {"flag": b"\0"}) / "flag"
        names = [flag.with_name(str(number)) for number in range(20)]
        for name in names:
            name.hardlink_to(flag)
        memory = files.enter_context(mmap.mmap(files.enter_context(flag.open("r+b")).fileno(), 1))
        memory[0] = 0  # Only the first write through a mapping sets the file's times.

        def read(path: Path) -> int:
            with plasmid.datasets.open(here, path) as dataset:
                return dataset.path.read_bytes()[0]

        with subprocess.Popen([sys.executable, "-c", script, flag]) as flipper:
            while flipper.poll() is None:
                for name in names:
                    with contextlib.suppress(plasmid.InvalidArgument):
                        read(name)
        for value in (0, 1):
            memory[0] = value
            assert set(map(read, names)) == {value}


def test_a_mapping_is_seen_in_an_overlay_on_tmpfs(cluster, scratch):
    (private := scratch / "private").mkdir()
    mounts = f"""mount -t tmpfs x {private}; cd {private}; mkdir lower upper work merged
        mount -t overlay x -o lowerdir=lower,upperdir=upper,workdir=work merged
        cd merged; printf a >counts; exec "$@" """
    inside = ["unshare", "-rm", "sh", "-ec", mounts, "sh"]
    if run(*inside, "true").returncode != 0:
        pytest.skip("cannot mount an overlay")
    script = """import mmap, subprocess, sys
for _ in range(3):
    subprocess.run(sys.argv[1:], check=True)
    with open("counts", "r+b") as file, mmap.mmap(file.fileno(), 1) as memory:
        memory[0] += 1"""
    task = [PROGRAM, "run", "--socket", cluster.nodes[0].socket, "-i", "X=counts", "cat", "{X}"]
    done = run(*inside, sys.executable, "-c", script, *task)
    assert done.stdout == "abc", done.stderr


def is_read(store: plasmid.Store, master: Path) -> bool:
    def bytes_read() -> int:
        return int(Path("/proc/thread-self/io").read_text().split()[1])

    before = bytes_read()
    plasmid.datasets.open(store, master).close()
    return bytes_read() - before >= MIB


@contextlib.contextmanager
def watched_by(*stores: plasmid.Store) -> Iterator[Path]:
    """A master copy in memory that these workers' nodes watch, and nobody has opened."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        first = write_tree(Path(directory) / "first", {"index": b"x" * MIB})
        for store in stores:
            # A node goes without the watch while another test's node is slow to pass it on.
            wait_until(lambda store=store: not is_read(store, first), "the node has the watch")
        yield write_tree(Path(directory) / "second", {"index": b"x" * MIB})


@pytest.fixture
def can_count_reads(turn_at_pins):
    if not Path("/proc/thread-self/io").exists():
        pytest.skip("the system does not count reads")


@pytest.fixture
def watched(can_count_reads, here, there):
    with contextlib.ExitStack() as cleanup:
        try:
            master = cleanup.enter_context(watched_by(here, there))
        except AssertionError:
            if len(set(pin_counts())) > 1:
                pytest.skip("a program that is no test keeps pages pinned, so nothing is watched")
            raise
        yield master


def print_which_opens_read(encrypt: bool) -> None:
    with plasmid.LocalCluster(2, store="16MiB", timeout="10m", encrypt=encrypt) as cluster:
        here, there = cluster.connect(0), cluster.connect(1)
        with watched_by(here, there) as master:
            reads = [is_read(store, master) for store in (here, there, here)]
            cluster.nodes[0].kill()
            print([*reads, is_read(there, master)])


def test_a_master_copy_in_memory_is_read_only_once(can_count_reads, encrypt):
    """Where it can, it hides the machine's other processes, their pinned pages and their watch."""
    hide = 'mount --bind /dev/null /proc/vmstat; mount -t tmpfs x /dev/shm; "$@"; exit'
    inside = ["unshare", "-rpf", "--kill-child", "--mount-proc", "sh", "-ec", hide, "sh"]
    if run(*inside, "true").returncode != 0:
        inside = []
    script = f"import test_master_copies as tests; tests.print_which_opens_read({encrypt})"
    done = run(*inside, sys.executable, "-c", script, cwd=Path(__file__).parent)
    assert done.stdout == "[True, False, False, False]\n", done.stderr


def test_each_node_sees_every_mapping_that_came_and_went(here, there, watched):
    for count, store in enumerate([here, there, there, here, there]):
        assert read_dataset(store, watched)["index"][0] == ord("x") + count
        with (watched / "index").open("r+b") as file, mmap.mmap(file.fileno(), MIB) as memory:
            memory[0] += 1


def test_a_mapping_is_seen_after_more_changes_than_the_kernel_queues(here, watched):
    most = int(Path("/proc/sys/fs/inotify/max_queued_events").read_text())
    if most > 20_000:
        pytest.skip("the queue is too long to fill")
    many = write_tree(watched.with_name("many"), {str(i): b"" for i in range(most // 8)})
    for _ in range(5):  # Each close makes two events.
        plasmid.datasets.open(here, many).close()
        for path in many.iterdir():
            path.open("r+b").close()
    test_a_mapping_that_came_and_went_between_two_opens_is_seen(here, watched)


def test_the_maker_of_a_memfd_counts_as_a_writer(here):
    with os.fdopen(os.memfd_create("counts"), "r+b") as file:
        file.truncate(MIB)
        with mmap.mmap(file.fileno(), MIB) as memory:
            for count in range(3):
                with plasmid.datasets.open(here, f"/proc/self/fd/{file.fileno()}") as dataset:
                    assert Path(dataset.path).read_bytes()[0] == count
                memory[0] += 1


@pytest.mark.xfail(reason="journal/bugs/datasets-tmpfs-master-with-a-writer-is-hashed.md")
def test_a_master_copy_in_memory_that_has_a_writer_is_read_only_once(here, watched):
    with (watched / "index").open("r+b"):
        assert [is_read(here, watched) for _ in range(2)] == [True, False]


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
