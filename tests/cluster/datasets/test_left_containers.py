"""What is left running in a mount namespace of its own, or after its cover's maker."""

import subprocess
import sys

import pytest

from plasmid import datasets
from sites import needs_mounts
from support import PROGRAM, run, write_tree

pytestmark = needs_mounts

MANY = {f"many/{number}": b"x" for number in range(4200)}  # So that it is covered whole.
PIPES = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE) | {"text": True}
CONTAINER = "unshare -rm --propagation slave"
KEEPS_ITS_MOUNTS = pytest.mark.xfail(
    reason="journal/bugs/covers-left-container-keeps-old-bytes.md", raises=AssertionError
)


@pytest.fixture
def cluster(start_cluster, monkeypatch):
    cluster = start_cluster(1, timeout="10s")
    monkeypatch.setenv("PLASMID_SOCKET", cluster.nodes[0].socket)
    return cluster


@pytest.fixture
def master(cluster, scratch):
    return write_tree(scratch, {"master/status": b"running\n", "other": b"1"}) / "master"


@pytest.mark.parametrize("many", [{}, MANY], ids=["file by file", "whole"])
@pytest.mark.parametrize(
    "way",
    [
        f"{PROGRAM} run -i master -i other --",
        CONTAINER,
        pytest.param("unshare -rm", marks=KEEPS_ITS_MOUNTS),
    ],
    ids=["a nested run", "a container", "with private mounts"],
)
def test_what_is_left_running_in_a_further_namespace_sees_the_master(master, many, way):
    script = """mkfifo in; exec 3<&0
        $0 sh -c "echo >in; read _ <&3; cat master/status" & cat in"""
    command = [PROGRAM, "run", "-i", write_tree(master, many), "sh", "-c", script, way]
    with subprocess.Popen(command, cwd=master.parent, **PIPES) as job:
        assert job.wait() == 0
        (master / "status").write_text("done\n")
        assert job.communicate("\n")[0].split() == ["done"]


def test_so_does_a_container_that_has_nothing_of_the_root_filesystem(master):
    (master.parent / "container").write_text("""mount -t tmpfs image root; cd root
        mkdir usr data old; mount --rbind /usr usr; mount --rbind ../master data
        ln -s usr/bin usr/sbin usr/lib usr/lib64 .; mkdir proc; mount --rbind /proc proc
        exec 4>../in; pivot_root . old; umount -l /old /proc; echo >&4
        read _ <&3; cat /data/status""")
    job = "exec 3<&0; unshare -m --propagation slave sh -e container & read _ <in"
    script = f"""mkdir root; mkfifo in; mount --bind master master; mount --bind /usr /usr
        PATH=$PATH:/usr/sbin {PROGRAM} run -i master -- sh -c '{job}'; echo done >master/status"""
    probe = "mount -t tmpfs x master; mkdir master/old; /usr/sbin/pivot_root master master/old"
    if run("unshare", "-m", "sh", "-ec", probe, cwd=master.parent).returncode != 0:
        pytest.skip("this user cannot give a process another root")
    command = ["unshare", "-m", "sh", "-ec", script]
    with subprocess.Popen(command, cwd=master.parent, **PIPES) as outer:
        assert outer.wait() == 0
        assert outer.communicate("\n") == ("done\n", "")


@pytest.mark.parametrize("kind", ["path", "put"])
def test_a_container_that_is_left_in_a_directory_keeps_its_files(cluster, here, master, kind):
    source = datasets.put(here, master, copies=1) if kind == "put" else write_tree(master, MANY)
    script = f"""mkfifo in; exec 3<&0
        {CONTAINER} sh -c "cd $P; echo >$PWD/in; read _ <&3; cat status" & cat in"""
    command = [PROGRAM, "run", "-i", f"P={source}", "sh", "-c", script]
    with subprocess.Popen(command, cwd=master.parent, **PIPES) as job:
        assert job.wait() == 0
        cluster.nodes[0].restart()  # It removes all that nobody keeps.
        assert job.communicate("\n")[0].split() == ["running"]


@pytest.mark.parametrize(
    "end",
    ["", pytest.param("os.kill(os.getpid(), 9)", marks=KEEPS_ITS_MOUNTS)],
    ids=["exits", "is killed"],
)
def test_a_program_sees_the_master_once_its_covers_maker_has_gone(master, start_worker, end):
    script = f"""
        cover = plasmid.datasets.cover(plasmid.connect(), sys.argv[1])
        left = cover.popen(["sh", "-c", "read _; cat $0/status", sys.argv[1]])
        {end}
    """
    worker = start_worker(script, master)
    worker.wait()
    (master / "status").write_text("done\n")
    assert worker.communicate("\n")[0] == "done\n"


def test_an_exit_function_can_still_use_its_cover(here, master):
    script = """if True:
        import atexit, sys
        atexit.register(lambda: (child.communicate(b"\\n"), cover.check()))
        import plasmid
        cover = plasmid.datasets.cover(plasmid.connect(), sys.argv[1])
        child = cover.popen(["sh", "-c", "read _; cat $0/status", *cover.paths], stdin=-1)
    """
    done = run(sys.executable, "-c", script, datasets.put(here, master, copies=1))
    assert (done.stdout, done.stderr) == ("running\n", "")


def test_another_covers_program_costs_a_close_no_unmounts(here, master):
    """Each takes half a millisecond. The open namespace shows whether there were any."""
    with (
        datasets.cover(here, master) as other,
        other.popen(["cat"], stdin=subprocess.PIPE),
        datasets.cover(here, master) as cover,
    ):
        with cover.popen(["cat"], stdin=subprocess.PIPE) as program:
            mounts = open(f"/proc/{program.pid}/mountinfo")  # noqa: SIM115
        with mounts:
            cover.close()
            assert f"{master}/status" in mounts.read()


@pytest.mark.xfail(
    reason="journal/bugs/covers-unmounted-jail-takes-a-put.md", raises=AssertionError
)
def test_root_may_unmount_a_recursive_bind_of_a_puts_place(here, master, scratch):
    if run("unshare", "-m", "true").returncode != 0:
        pytest.skip("only root can mount under a cover")
    runner = [PROGRAM, "run", "-i", f"P={datasets.put(here, master, copies=1)}"]
    script = "mkdir jail; mount --rbind $TMPDIR jail; umount -l jail; cat $P/status"
    caller = ["unshare", "-m", "env", f"TMPDIR={master}"]
    assert run(*caller, *runner, "sh", "-c", script, cwd=scratch).stdout == "running\n"
