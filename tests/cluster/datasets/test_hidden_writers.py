"""Master copies whose writers may leave no sign in the files' times, as in tmpfs."""

import contextlib
import mmap
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

import plasmid
from plasmid import datasets
from support import IS_SANITIZED, MIB, PROGRAM, build_preload, read_dataset, run, write_tree


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, store="8MiB", timeout="10m")


@pytest.fixture
def master():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield Path(directory)


def test_a_master_copy_in_memory_is_handed_over_unread(here, master):
    write_tree(master, {"larger than the store": bytes(9 * MIB)})
    with os.fdopen(os.memfd_create("counts")) as nameless:
        for source in (master, *master.iterdir(), f"/dev/fd/{nameless.fileno()}", "/proc/version"):
            datasets.open(here, source).close()
    assert here.stats()["datasets"] == here.stats()["dataset_read_bytes"] == 0


def test_a_link_into_memory_is_not_copied(here, master, scratch):
    write_tree(master, {"counts": b"0"})
    links = write_tree(scratch / "links", {"on disk": b"1" * 100})
    (links / "counts").symlink_to(master / "counts")
    with (master / "counts").open("r+b") as file, mmap.mmap(file.fileno(), 1) as memory:
        for count in (b"1", b"2"):
            memory[0] += 1
            assert read_dataset(here, links) == {"on disk": b"1" * 100, "counts": count}
    assert here.stats()["dataset_read_bytes"] == 100


@pytest.mark.parametrize(
    "mounts",
    [
        "mount -t ramfs x merged",
        """mount -t tmpfs x .; cd "$PWD"; mkdir lower upper work merged
        mount -t overlay x -o lowerdir=lower,upperdir=upper,workdir=work merged""",
    ],
    ids=["ramfs", "an overlay on tmpfs"],
)
def test_other_filesystems_in_memory_are_handed_over_too(cluster, here, scratch, mounts):
    private = write_tree(scratch / "private", {"merged": None})
    script = f'{mounts}\nprintf a >merged/counts; exec "$@"'
    inside = ["unshare", "-rm", "sh", "-ec", script, "sh"]
    if run(*inside, "true", cwd=private).returncode != 0:
        pytest.skip("cannot mount it")
    script = "import sys, plasmid; plasmid.datasets.open(plasmid.connect(sys.argv[1]), sys.argv[2])"
    task = [sys.executable, "-c", script, cluster.nodes[0].socket, "merged/counts"]
    run(*inside, *task, cwd=private, check=True)
    assert here.stats()["datasets"] == 0


def test_a_put_whose_writer_goes_back_and_forth_is_of_one_moment(here, master, scratch):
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
                name = datasets.put(here, master, copies=1)
                assert read_dataset(here, name) != {"a": b"\0", "b": b"\1"}
                datasets.free(here, name)


def test_a_frozen_writer_keeps_no_put_from_being_made(here, master, start_worker):
    write_tree(master, {"a": b"0", "b": b"1"})
    script = """
        import mmap, signal
        mappings = [mmap.mmap(os.open(path, os.O_RDWR), 1) for path in sys.argv[1:]]
        os.kill(os.getpid(), signal.SIGSTOP)
    """
    os.waitpid(start_worker(script, master / "a", master / "b").pid, os.WUNTRACED)
    assert read_dataset(here, datasets.put(here, master, copies=1)) == {"a": b"0", "b": b"1"}


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer must be the first library")
def test_a_put_does_not_save_what_one_unlucky_reading_saw(cluster, here, master, scratch):
    write_tree(master, {"a": b"0", "b": b"0"})
    preload = f"LD_PRELOAD={build_preload('unlucky_hasher.cc', scratch)}"
    put = [PROGRAM, "put", "--socket", cluster.nodes[0].socket, "."]
    name = run("env", preload, "TURNS=2", *put, cwd=master, check=True).stdout.strip()
    assert read_dataset(here, name) == {"a": b"1", "b": b"1"}


def test_a_put_is_refused_while_a_process_that_could_write_unseen_keeps_running(
    here, master, start_worker
):
    """To the put, it looks just like one that writes in step with the readings."""
    write_tree(master, {"a": b"0"})
    script = """
        import mmap
        mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 1)
        print()
        while True:
            mapping[0] = ord("0")
    """
    (writer := start_worker(script, master / "a")).stdout.readline()
    with pytest.raises(plasmid.InvalidArgument, match=f"pid {writer.pid} has it mapped"):
        datasets.put(here, master, copies=1)


@pytest.mark.xfail(
    reason="journal/bugs/datasets-put-misses-an-unseen-writer.md", raises=AssertionError
)
@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer must be the first library")
def test_a_put_whose_unseen_writer_keeps_step_is_of_one_moment(cluster, here, master, scratch):
    write_tree(master, {"a": b"0", "b": b"0"})
    preload = f"LD_PRELOAD={build_preload('unlucky_hasher.cc', scratch)}"
    done = run("env", preload, PROGRAM, "put", "--socket", cluster.nodes[0].socket, ".", cwd=master)
    assert done.returncode or read_dataset(here, done.stdout.strip()) != {"a": b"0", "b": b"1"}
