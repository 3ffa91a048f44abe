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
from sites import OWNER, site_of
from support import (
    IS_SANITIZED,
    MIB,
    PROGRAM,
    acts_as_others,
    build_preload,
    read_dataset,
    run,
    write_tree,
)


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
            with datasets.open(here, links) as dataset, dataset.open("counts") as counts:
                assert counts.read() == count and os.listdir(dataset._copy) == ["on disk"]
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


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer must be the first library")
def test_a_put_whose_unseen_writer_keeps_step_is_of_one_moment(cluster, here, master, scratch):
    write_tree(master, {"a": b"0", "b": b"0"})
    preload = f"LD_PRELOAD={build_preload('unlucky_hasher.cc', scratch)}"
    done = run("env", preload, PROGRAM, "put", "--socket", cluster.nodes[0].socket, ".", cwd=master)
    assert done.returncode or read_dataset(here, done.stdout.strip()) != {"a": b"0", "b": b"1"}


@pytest.mark.parametrize("keeps", ["os.open(path, os.O_RDWR)", "map_and_close(path)"])
def test_a_put_is_refused_while_even_a_frozen_process_could_write_unseen(
    here, master, start_worker, keeps
):
    """To the put, it looks just like one that writes in step with the readings."""
    write_tree(master, {"a": b"0", "b": b"1"})
    script = f"""
        import ctypes, signal
        def map_and_close(path):
            ctypes.CDLL(None).mmap(None, 1, 3, 1, file := os.open(path, os.O_RDWR), 0)
            os.close(file)
        path = sys.argv[1]
        {keeps}
        os.kill(os.getpid(), signal.SIGSTOP)
    """
    os.waitpid((writer := start_worker(script, master / "b")).pid, os.WUNTRACED)
    with pytest.raises(plasmid.InvalidArgument, match=r"/b: .* open for writing: close it"):
        datasets.put(here, master, copies=1)
    assert datasets.ls(here) == []
    writer.kill(), writer.wait()
    assert read_dataset(here, datasets.put(here, master, copies=1)) == {"a": b"0", "b": b"1"}


@acts_as_others
def test_a_put_of_another_users_file_in_memory_is_refused(master, scratch):
    write_tree(master, {"calls": b"1"}).chmod(0o755)
    with site_of(OWNER, scratch) as site:
        done = site.sh("plasmid put $1", master)
        assert done.returncode == 1 and "only its owner can tell" in done.stderr
        site.output("cp -r $1 copy; plasmid put copy", master)


def test_a_put_in_memory_needs_a_descriptor_for_each_file_but_only_the_hard_limit_counts(
    cluster, master
):
    write_tree(master, {str(number): b"1" for number in range(200)})
    put = [PROGRAM, "put", "--socket", cluster.nodes[0].socket, master]
    assert run("prlimit", "--nofile=64:999", *put).returncode == 0
    assert "raise `ulimit" in run("prlimit", "--nofile=64:64", *put).stderr


def test_a_put_from_an_overlay_in_memory_is_refused_since_a_lease_misses_its_mappings(
    cluster, scratch
):
    script = """mount -t tmpfs x .; cd "$PWD"; mkdir lower upper work merged
        mount -t overlay x -o lowerdir=lower,upperdir=upper,workdir=work merged
        printf a >merged/counts; exec "$@" """
    inside = ["unshare", "-rm", "sh", "-ec", script, "sh"]
    if run(*inside, "true", cwd=scratch).returncode != 0:
        pytest.skip("cannot mount it")
    put = [PROGRAM, "put", "--socket", cluster.nodes[0].socket, "merged"]
    done = run(*inside, *put, cwd=write_tree(scratch, {"private": None}) / "private")
    assert done.returncode == 1 and "its filesystem cannot tell" in done.stderr
