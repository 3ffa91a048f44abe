"""Master copies in tmpfs whose writers leave no sign in the files' times."""

import contextlib
import ctypes
import grp
import mmap
import os
import socket
import struct
import subprocess
import tempfile
from pathlib import Path

import pytest

import plasmid
from support import (
    IS_SANITIZED,
    PROGRAM,
    acts_as_others,
    build_preload,
    descriptors,
    link_of,
    pin_counts,
    pins_pages,
    read_dataset,
    restart_under,
    run,
    wait_until,
    write_tree,
)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, store="8MiB", timeout="10m")


@pytest.fixture
def master():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield Path(directory)


def test_files_whose_writer_goes_back_and_forth_are_of_one_moment(here, master, scratch):
    """`b` is 1 only while `a` is."""
    (scratch / "writer.cc").write_text("""
        #include <fcntl.h>
        #include <sys/mman.h>
        #include <unistd.h>
        char* map(const char* name) {
          return (char*)mmap(0, 1, PROT_READ | PROT_WRITE, MAP_SHARED, open(name, O_RDWR), 0);
        }
        void set(char* byte, char value, int times) {
          while (times-- > 0) __atomic_store_n(byte, value, __ATOMIC_SEQ_CST);
        }
        int main() {
          char *a = map("a"), *b = map("b");
          for (alarm(2);;) set(a, 1, 1), set(b, 1, 50), set(b, 0, 1), set(a, 0, 50);
        }""")
    run("c++", "-o", scratch / "writer", scratch / "writer.cc", check=True)
    write_tree(master, {"a": b"\0", "b": b"\0"})
    with subprocess.Popen([scratch / "writer"], cwd=master) as writer:
        while writer.poll() is None:
            with contextlib.suppress(plasmid.InvalidArgument):
                assert read_dataset(here, master) != {"a": b"\0", "b": b"\1"}


@pytest.mark.xfail(reason="journal/bugs/datasets-writer-in-step-with-the-hashing.md", strict=False)
@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer must be the first library")
def test_files_whose_writer_keeps_step_with_the_hashing_are_of_one_moment(cluster, master, scratch):
    write_tree(master, {"a": b"0", "b": b"0"})
    preload = f"LD_PRELOAD={build_preload('unlucky_hasher.cc', scratch)}"
    runner = ["env", preload, PROGRAM, "run", "--socket", cluster.nodes[0].socket]
    assert run(*runner, "-i", "X=.", "cat", "{X}/a", "{X}/b", cwd=master).stdout != "01"


def test_a_frozen_writer_keeps_no_path_from_being_opened(here, master, start_worker):
    """To an open, this writer looks like one that keeps step with the hashing."""
    write_tree(master, {"a": b"0", "b": b"1"})
    script = """
        import mmap, signal
        mappings = [mmap.mmap(os.open(path, os.O_RDWR), 1) for path in sys.argv[1:]]
        os.kill(os.getpid(), signal.SIGSTOP)
    """
    os.waitpid(start_worker(script, master / "a", master / "b").pid, os.WUNTRACED)
    assert read_dataset(here, master) == {"a": b"0", "b": b"1"}


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer must be the first library")
def test_one_unlucky_scan_does_not_pass_an_earlier_version_for_current(cluster, master, scratch):
    write_tree(master, {"a": b"0", "b": b"1"})
    preload = f"LD_PRELOAD={build_preload('unlucky_hasher.cc', scratch)}"
    task = [
        PROGRAM,
        "run",
        "--socket",
        cluster.nodes[0].socket,
        "-i",
        "X=.",
        "cat",
        "{X}/a",
        "{X}/b",
    ]
    assert run("env", preload, "TURNS=0", *task, cwd=master).stdout == "01"
    with (master / "b").open("r+b") as file, mmap.mmap(file.fileno(), 1) as memory:
        memory[0] -= 1
    assert run("env", preload, "TURNS=2", *task, cwd=master).stdout in ("00", "10", "11")


def watch_of(node) -> bytes:
    """The number of the inotify instance that a node offers."""
    homes = {link_of(each) for each in descriptors(node.pid)}
    for home in (home for home in homes if home.startswith("/dev/shm/plasmid-datasets-")):
        with socket.socket(socket.AF_UNIX) as caller, contextlib.suppress(FileNotFoundError):
            caller.connect(f"{home}/watch")
            return caller.recv(8)
    return b""


@acts_as_others
@pytest.mark.usefixtures("turn_at_pins")
def test_nodes_of_different_groups_share_no_watch(start_cluster, master):
    """A member of one group could make it deaf, and so give the other's users old bytes."""
    write_tree(master, {"a": b"1"})

    def start_and_ask(group: int | None) -> bytes:
        options = {"group": grp.getgrgid(group).gr_name} if group else {}
        cluster = start_cluster(1, store="8MiB", timeout="10m", **options)
        store, node = cluster.connect(0), cluster.nodes[0]
        return wait_until(lambda: read_dataset(store, master) and watch_of(node), "it has a watch")

    assert len(set(map(start_and_ask, [None, 1, 2]))) == 3


class PinnedPage:
    """The first page of a file, which an io_uring keeps after it has been unmapped and closed."""

    SETUP, ENTER, REGISTER = 425, 426, 427
    READ_FIXED, ENTRIES = 4, 0x10000000

    def __init__(self, path: Path, cleanup: contextlib.ExitStack) -> None:
        self.call = lambda *words: ctypes.CDLL(None).syscall(*map(ctypes.c_long, words))
        self.parameters = ctypes.create_string_buffer(120)
        self.ring = self.call(self.SETUP, 1, ctypes.addressof(self.parameters))
        if self.ring < 0:
            pytest.skip("there is no io_uring")
        cleanup.callback(os.close, self.ring)
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 1) as memory:
            self.address = ctypes.addressof(ctypes.c_char.from_buffer(memory))
            span = (ctypes.c_uint64 * 2)(self.address, 1)
            if self.call(self.REGISTER, self.ring, 0, ctypes.addressof(span), 1) != 0:
                pytest.skip("cannot pin a page")

    def write_a_zero(self) -> None:
        [tail] = struct.unpack_from("I", self.parameters, 44)
        with (
            open("/dev/zero", "rb") as zeros,
            mmap.mmap(self.ring, mmap.PAGESIZE) as queue,
            mmap.mmap(self.ring, 64, offset=self.ENTRIES) as entry,
        ):
            struct.pack_into("B3xi8xQI", entry, 0, self.READ_FIXED, zeros.fileno(), self.address, 1)
            struct.pack_into("I", queue, tail, 1)
            self.call(self.ENTER, self.ring, 1, 1, 1, 0, 0)


@pins_pages
def test_a_write_through_a_page_that_outlasts_its_mapping_is_seen(here, master):
    write_tree(master, {"a": b"1"})
    with contextlib.ExitStack() as cleanup:
        page = PinnedPage(master / "a", cleanup)
        assert read_dataset(here, master) == {"a": b"1"}
        page.write_a_zero()
        assert read_dataset(here, master) == {"a": (master / "a").read_bytes()} == {"a": b"\0"}


@pins_pages
def test_a_write_through_a_page_that_is_no_longer_pinned_is_seen(here, master):
    write_tree(master, {"a": b"1"})
    with contextlib.ExitStack() as cleanup:
        page = PinnedPage(master / "a", cleanup)
        assert read_dataset(here, master) == {"a": b"1"}
        page.write_a_zero()
    assert read_dataset(here, master) == {"a": b"\0"}


@pins_pages
def test_a_page_that_another_process_has_pinned_is_seen(cluster, master):
    write_tree(master, {"a": b"1"})
    task = [
        PROGRAM,
        "run",
        "--socket",
        cluster.nodes[0].socket,
        "-i",
        f"X={master}/a",
        "cat",
        "{X}",
    ]
    with contextlib.ExitStack() as cleanup:
        page = PinnedPage(master / "a", cleanup)
        wait_until(lambda: len(set(pin_counts())) > 1, "the machine has counted the pin")
        assert run(*task).stdout == "1"
        page.write_a_zero()
        assert run(*task).stdout == "\0"


@pins_pages
@pytest.mark.parametrize("hidden", ["", "/proc/sys/vm"], ids=["as it is", "with lagging counts"])
def test_a_page_that_is_pinned_in_another_container_is_seen(cluster, master, hidden):
    """Only root can have the machine's counts brought up to date."""
    hide = f'[ -z "{hidden}" ] || mount -t tmpfs x {hidden}; exec "$@"'
    inside = ["unshare", "-rpf", "--kill-child", "--mount-proc", "sh", "-ec", hide, "sh"]
    if run(*inside, "true").returncode != 0:
        pytest.skip("cannot make a PID namespace")
    words = cluster.nodes[0].command  # In there, the node cannot see this process.
    words[:] = [word for word in words if not word.startswith("--exit-with=")]
    restart_under(cluster.nodes[0], "setpriv", "--pdeathsig=KILL", *inside)
    write_tree(master, {"a": b"1"})
    task = [
        PROGRAM,
        "run",
        "--socket",
        cluster.nodes[0].socket,
        "-i",
        f"X={master}/a",
        "cat",
        "{X}",
    ]
    with contextlib.ExitStack() as cleanup:
        page = PinnedPage(master / "a", cleanup)
        assert run(*inside, *task).stdout == "1"
        page.write_a_zero()
    given = run(*task).stdout
    cluster.nodes[0].kill()  # `unshare` passes on no signal.
    assert given == "\0"
