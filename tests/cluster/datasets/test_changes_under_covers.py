"""What changes while a dataset is in use gives an error, and never an old or a mixed answer."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

import plasmid
from plasmid import datasets
from sites import needs_mounts
from support import MIB, PATIENCE_SECONDS, PROGRAM, run, wait_until, write_tree

pytestmark = needs_mounts

MANY = {f"many/{number}": b"x" for number in range(4200)}  # So that it is covered whole.
PIPES = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE) | {"text": True}
both_ways = pytest.mark.parametrize("many", [{}, MANY], ids=["file by file", "whole"])


@pytest.fixture
def cluster(start_cluster, monkeypatch):
    cluster = start_cluster(1, timeout="10s", full_timeout="10m")
    monkeypatch.setenv("PLASMID_SOCKET", cluster.nodes[0].socket)
    return cluster


@pytest.fixture
def master(cluster, scratch, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(scratch))
    return write_tree(scratch / "master", {"status": b"running\n", "lock": b""})


@pytest.fixture
def locker(scratch):
    """`flock`, under a name that does not give it away."""
    (scratch / "locker").symlink_to(shutil.which("flock"))
    return scratch / "locker"


@pytest.mark.parametrize("checks", [False, True])
def test_an_answer_of_no_is_checked_too(here, master, checks):
    with (master / "status").open() as file, datasets.cover(here, master) as cover:
        script = f"echo done >/dev/stdin; grep -q done {master}/status"
        with pytest.raises(plasmid.Error, match="status changed"):
            cover.run(script, shell=True, stdin=file, check=checks)
        script = script.replace("done", "over")
        assert run(PROGRAM, "run", "-i", master, "sh", "-c", script, stdin=file).returncode == 125


@pytest.mark.parametrize("keeps_time", [False, True])
@both_ways
def test_a_file_that_is_added_is_seen_or_fails_the_program(here, master, many, keeps_time):
    before = write_tree(master, many).stat()
    with datasets.cover(here, master) as cover:
        (master / "new").touch()
        if keeps_time:
            os.utime(master, ns=(before.st_atime_ns, before.st_mtime_ns))
        fails = pytest.raises(plasmid.Error, match="master changed")
        with fails if many else contextlib.nullcontext():
            cover.run(["test", "-e", master / "new"], check=True)


@pytest.mark.parametrize("how", ["plasmid run", "popen", "run"])
def test_a_program_that_waits_for_a_change_is_ended(here, master, background, how):
    script = f"touch {master}/../began; tail -f {master}/status | grep -q done"

    def wait_for_change() -> str:
        if how == "plasmid run":
            done = run(PROGRAM, "run", "-i", master, "sh", "-c", script)
            return done.stderr * (done.returncode == 125)
        with datasets.cover(here, master) as cover:
            try:
                cover.run(script, shell=True) if how == "run" else cover.popen(
                    script, shell=True
                ).wait()
                cover.check()
            except plasmid.Error as error:
                return str(error)
        return ""

    said = background(wait_for_change)
    wait_until(master.with_name("began").exists, "it has begun")
    (master / "status").write_text("done\n")
    assert "status changed" in said.result(PATIENCE_SECONDS)


@pytest.mark.filterwarnings("ignore:.*master cop")
@pytest.mark.parametrize("name", ["lock", "status"])
@pytest.mark.parametrize("is_locked_first", [True, False])
@both_ways
def test_a_lock_on_the_master_keeps_a_program_out(
    here, master, many, name, is_locked_first, locker
):
    with (write_tree(master, many) / name).open() as file:
        fcntl.flock(file, fcntl.LOCK_EX if is_locked_first else fcntl.LOCK_UN)
        with datasets.cover(here, master) as cover:
            fcntl.flock(file, fcntl.LOCK_EX)
            assert cover.run([locker, "-ns", master / name, "true"]).returncode == 1


@pytest.mark.parametrize(("inside", "outside"), [("-s", fcntl.LOCK_EX), ("-x", fcntl.LOCK_UN)])
def test_a_program_whose_lock_has_kept_nobody_out_is_ended(master, locker, inside, outside):
    command = [PROGRAM, "run", "-i", master, locker, inside, master / "status", "-c", "echo; cat"]
    with subprocess.Popen(command, **PIPES) as job, (master / "status").open() as file:
        job.stdout.readline()
        fcntl.flock(file, outside)
        assert job.wait(PATIENCE_SECONDS) == 125 and "keeps nobody else out" in job.stderr.read()


def test_a_lock_on_one_file_leaves_a_program_in_its_directory(here, master, locker):
    script = f"echo; read _; {locker} -n status true; echo $?; stat -fc%T ../master/many/0"
    with (
        datasets.cover(here, write_tree(master, MANY)) as cover,
        (master / "status").open() as file,
    ):
        program = cover.popen(script, shell=True, cwd=master, **PIPES)
        program.stdout.readline()
        fcntl.flock(file, fcntl.LOCK_SH)
        cover._native.refresh()
        assert program.communicate("\n")[0].split() == ["1", "tmpfs"]
        cover.check()


def test_a_lock_on_a_copy_that_has_been_uncovered_fails_too(here, master, locker):
    script = f"exec 3<{master}/status; echo; read _; {locker} -s 3; echo; read _"
    with (
        datasets.cover(here, master) as cover,
        (master / "status").open() as file,
        cover.popen(script, shell=True, **PIPES) as program,
    ):
        program.stdout.readline()
        fcntl.flock(file, fcntl.LOCK_EX)
        cover._native.refresh()
        print(file=program.stdin, flush=True)
        program.stdout.readline()
        with pytest.raises(plasmid.Error, match="keeps nobody else out"):
            cover._native.refresh()


@pytest.mark.parametrize("way", ["", "unshare -rm"], ids=["as it is", "in a container"])
def test_what_a_command_leaves_running_keeps_its_files_and_its_way_up(cluster, master, way):
    script = """mkfifo ../in; exec 3<&0
        $0 sh -c "echo >../in; read _ <&3; cat status ../*/status" & cat ../in"""
    command = [PROGRAM, "run", "-i", write_tree(master, MANY), "env", "-C", master]
    with subprocess.Popen([*command, "sh", "-c", script, way], **PIPES) as job:
        assert job.wait() == 0
        cluster.nodes[0].restart()  # It removes all that nobody keeps.
        assert job.communicate("\n")[0].split() == ["running"] * 2


@pytest.mark.parametrize("kind", ["path", "put", "whole", "cleaned", "node killed"])
@pytest.mark.parametrize("name", ["status", "large"])
def test_a_write_to_the_nodes_copy_through_a_mapping_is_noticed(cluster, here, master, kind, name):
    write_tree(master, {"large": bytes(17 * MIB)} | (MANY if kind == "whole" else {}))
    source = datasets.put(here, master, copies=1) if kind == "put" else master
    with datasets.open(here, source) as dataset:
        copy = dataset._copy / name
        if not os.access(copy, os.W_OK):
            pytest.skip("only root can write to it")
        with datasets.cover(here, source) as cover:
            with copy.open("r+") as file, mmap.mmap(file.fileno(), 0) as memory:
                if kind == "cleaned":
                    copy.unlink()
                if kind == "node killed":
                    cluster.nodes[0].kill()
                cover.check()
                memory[-1] += 1
            with pytest.raises(plasmid.SystemFailure, match=f"changed master/{name}"):
                cover.check()


@pytest.mark.xfail(
    reason="journal/bugs/covers-undone-write-to-a-copy-goes-unseen.md", raises=AssertionError
)
def test_a_write_to_the_nodes_copy_that_is_undone_is_noticed(here, master):
    with datasets.open(here, master) as dataset, datasets.cover(here, master) as cover:
        if not os.access(copy := dataset._copy / "status", os.W_OK):
            pytest.skip("only root can write to it")
        with copy.open("r+") as file, mmap.mmap(file.fileno(), 0) as memory:
            memory[0] += 1
            read = cover.popen(["cat", master / "status"], **PIPES).communicate()[0]
            memory[0] -= 1
        with contextlib.suppress(plasmid.Error):
            cover.check()
            assert read == "running\n"


def test_a_run_that_read_a_replaced_master_fails(cluster, scratch):
    write_tree(scratch, {"ref": b"hg38\n", "other": b"hg19\n"})
    script = "cat ref >out; echo; read _; cat ref >>out; echo; cat"
    command = [PROGRAM, "run", "--socket", cluster.nodes[0].socket, "-i", "ref", "-o", "OUT=out"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen([*command, "--", "sh", "-c", script], cwd=scratch, **pipes) as runner:
        runner.stdout.readline()
        (scratch / "ref").rename(scratch / "aside")
        (scratch / "other").rename(scratch / "ref")
        runner.stdin.write(b"\n")
        runner.stdout.readline()
        (scratch / "aside").rename(scratch / "ref")
        runner.communicate()
    assert runner.returncode == 125 or (scratch / "out").read_text() == "hg38\nhg38\n"


@both_ways
@pytest.mark.parametrize("name", ["master/ref/status", "master/ref", "master"])
def test_a_directory_that_was_away_for_a_while_fails_the_check_too(here, master, many, name):
    ref = write_tree(master / "ref", {"status": b"1"} | many)
    with datasets.cover(here, ref) as cover:
        made = time.time_ns()
        wait_until(lambda: time.time_ns() > made + 5e7, "the clock has ticked")
        run("chmod", "-R", "u+r", ref, check=True)
        cover.check()
        wait_until(lambda: time.time_ns() > (ref / "status").stat().st_ctime_ns + 5e7, "a tick")
        (master.parent / name).rename(master.with_name("aside")).rename(master.parent / name)
        with pytest.raises(plasmid.Error, match=f"{name} changed"):
            cover.check()


@pytest.mark.parametrize(
    "deed",
    [
        "chmod -R u+r ..",
        "ln status ../staged; rm ../staged",
        "ln status ../staged; mv ../staged ../renamed",
        "ln status staged; mv staged renamed",
        "touch STATUS; mv STATUS namesake; ln status link",
    ],
)
def test_a_new_ctime_in_a_busy_directory_is_no_rename(here, master, deed):
    libc = ctypes.CDLL(None)
    events = libc.fanotify_init(0x200, 0)
    is_watched = libc.fanotify_mark(events, 1, ctypes.c_uint64(0x800), -1, bytes(master)) == 0
    libc.close(events)
    if not is_watched:
        pytest.skip("renames cannot be watched here")
    with datasets.cover(here, master) as cover:
        run("sh", "-ec", f"{deed}; touch log ../log", cwd=master, check=True)
        cover.check()


def test_another_name_of_an_input_may_be_renamed(here, master, scratch):
    with datasets.cover(here, master) as cover:
        wait_until(lambda: time.time_ns() > master.stat().st_ctime_ns + 5e7, "the clock has ticked")
        (scratch / "staged").hardlink_to(master / "status")
        (scratch / "staged").rename(scratch / "renamed")
        cover.check()


def test_a_rename_fails_the_check_though_a_forked_child_has_heard_of_it(master, start_worker):
    script = """
        import time
        cover = plasmid.datasets.cover(plasmid.connect(), name := sys.argv[1] + "/status")
        while time.time_ns() < os.stat(name).st_ctime_ns + 5e7:
            pass
        os.rename(name, name + "~"), os.rename(name + "~", name)
        if child := os.fork():
            os.waitpid(child, 0)
        try:
            cover.check()
        except plasmid.InvalidArgument:
            print("changed")
        cover.close() if child else os._exit(0)
    """
    assert start_worker(script, master).communicate()[0].split() == ["changed"] * 2


def test_a_directory_that_is_locked_is_not_covered_whole(master, locker):
    lock = [locker, "-n", write_tree(master, MANY)]
    assert run(*lock, PROGRAM, "run", "-i", master, *lock, "true").returncode == 1


@pytest.mark.parametrize(
    "is_foreseen",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                reason="journal/bugs/covers-brief-locks-go-unseen.md", raises=AssertionError
            ),
        ),
    ],
)
def test_a_lock_that_is_taken_in_mid_run_keeps_a_program_out_at_once(master, locker, is_foreseen):
    script = f"echo; read _; {'flock' if is_foreseen else locker} -ns {master}/status true"
    command = [PROGRAM, "run", "-i", master, "sh", "-c", script]
    with subprocess.Popen(command, **PIPES) as job, (master / "status").open() as file:
        job.stdout.readline()
        fcntl.flock(file, fcntl.LOCK_EX)
        job.communicate("\n")
    assert job.returncode != 0


@pytest.mark.xfail(
    reason="journal/bugs/covers-engine-keeps-stale-results.md", raises=AssertionError
)
def test_what_a_failed_run_made_from_an_old_input_is_not_newer_than_that_input(master, scratch):
    script = f"echo; read _; cp {master}/status {scratch}/made"
    with subprocess.Popen([PROGRAM, "run", "-i", master, "sh", "-c", script], **PIPES) as job:
        job.stdout.readline()
        (master / "status").write_text("done\n")
        job.communicate("\n")
    run("cp", "--update", master / "status", scratch / "made", check=True)
    assert (scratch / "made").read_text() == "done\n"


def test_make_is_given_the_master_copy(master, scratch):
    (scratch / "Makefile").write_text("made: master/status\n\t@cp $< $@\n")
    (scratch / "job").write_text("echo; read _\nmake\n")
    command = [PROGRAM, "run", "-i", master, "sh", "job"]
    with subprocess.Popen(command, cwd=scratch, **PIPES) as job:
        job.stdout.readline()
        (master / "status").write_text("done\n")
        job.communicate("\n")
    assert ((scratch / "made").read_text(), job.returncode) == ("done\n", 0)
    (scratch / "job").write_text("# no flock; make sure\n: .snakemake/x; stat -fc%T master/status")
    assert run(*command, cwd=scratch).stdout == "tmpfs\n"


def test_a_covers_program_that_would_pass_over_mounts_reads_the_masters(here, master):
    options = {"cwd": master.parent, "capture_output": True, "text": True}
    with datasets.cover(here, master) as cover, pytest.warns(RuntimeWarning, match="du -sx"):
        covered = cover.run(iter(["du", "-sx", "master"]), **options)
    assert covered.stdout == run("du", "-sx", "master", cwd=master.parent).stdout


def test_such_a_program_finds_a_put_on_disk(here, master):
    options = {"cwd": master.parent, "capture_output": True, "text": True}
    with datasets.cover(here, [master, datasets.put(here, master, copies=1)]) as cover:
        script = f"du -sx master; cat {cover.paths[1]}/status"
        with pytest.warns(RuntimeWarning, match="du -sx"):
            covered = [cover.run(script, shell=True, **options).stdout for _ in range(2)]
        assert cover.run(["stat", "-fc%T", cover.paths[1]], **options).stdout == "tmpfs\n"
    assert covered == [run("du", "-sx", "master", cwd=master.parent).stdout + "running\n"] * 2
    assert os.listdir(master.parent) == ["master"]


def test_a_file_that_is_being_written_is_followed_in_its_master(master):
    command = [PROGRAM, "run", "-i", master, "sh", "-c", f"echo; read _; cat {master}/status"]
    with (master / "status").open("ab", 0) as log, subprocess.Popen(command, **PIPES) as job:
        job.stdout.readline()
        log.write(b"done\n")
        assert (job.communicate("\n")[0], job.returncode) == ("running\ndone\n", 0)


@pytest.mark.parametrize("keeps_time", [False, True])
@pytest.mark.parametrize("kind", ["path", "put"])
def test_a_write_to_the_nodes_copy_is_noticed_though_the_node_mends_it(
    here, master, kind, keeps_time
):
    source = datasets.put(here, master / "status", copies=1) if kind == "put" else master / "status"
    with datasets.open(here, source) as dataset, datasets.cover(here, source) as cover:
        before = (copy := dataset._copy).stat()
        wait_until(lambda: time.time_ns() > before.st_ctime_ns + 2e7, "the clock has ticked")
        copy.chmod(0o644)
        copy.write_text("RUNNING\n")
        copy.chmod(before.st_mode)
        if keeps_time:
            os.utime(copy, ns=(before.st_atime_ns, before.st_mtime_ns))
        if kind == "path" or not keeps_time:
            datasets.open(here, source).close()
        with pytest.raises(plasmid.SystemFailure, match="changed status in /dev/shm"):
            cover.check()


@pytest.mark.parametrize("deed", ["rm $P/status", "echo >$P/status"])
def test_a_change_to_a_puts_copy_on_disk_fails_the_command(here, master, deed):
    runner = [PROGRAM, "run", "--no-mount", "-i", f"P={datasets.put(here, master, copies=1)}"]
    done = run(*runner, "sh", "-c", f"chmod -R u+w $P; {deed}")
    assert done.returncode == 125 and "changed master/status" in done.stderr


def test_no_copy_is_made_of_a_file_that_the_node_is_making_again(here, master, scratch):
    with datasets.open(here, datasets.put(here, master, copies=1)) as dataset:
        (dataset._copy / "status").chmod(0o600)  # As the node has it until it is whole.
        os.truncate(dataset._copy / "status", 3)
        with pytest.raises(plasmid.SystemFailure, match="try again"):
            dataset._copy_to(scratch / "copy")


@pytest.mark.parametrize("kind", ["path", "put"])
@pytest.mark.parametrize(
    "end", ["cover.close()", "os.kill(os.getpid(), 9)"], ids=["closed", "killed"]
)
def test_a_process_that_is_left_in_a_directory_keeps_its_files(
    cluster, here, master, start_worker, kind, end
):
    source = datasets.put(here, master, copies=1) if kind == "put" else write_tree(master, MANY)
    script = f"""
        cover = plasmid.datasets.cover(plasmid.connect(), sys.argv[1])
        left = cover.popen("read _; cat stat*", shell=True, cwd=cover.paths[0])
        {end}
    """
    worker = start_worker(script, source)
    worker.wait()
    with datasets.open(here, source) as dataset:
        copy = dataset._copy
    cluster.nodes[0].restart()  # It removes all that nobody keeps.
    assert worker.communicate("\n")[0] == "running\n"
    wait_until(lambda: run(PROGRAM, "sweep") and not copy.exists(), "nothing keeps the files")


def test_a_process_that_is_left_behind_finds_no_empty_put(here, master):
    with datasets.cover(here, datasets.put(here, master, copies=1)) as cover:
        script = f"read _; ls {cover.paths[0]}"
        left = subprocess.Popen(script, shell=True, preexec_fn=cover._native.enter, **PIPES)
        cover._native.release()  # No watching thread may run beside this.
        assert "No such file" in left.communicate("\n")[1]


def test_an_open_dataset_has_no_file_of_a_later_version(here, master):
    write_tree(master, {"set-uid": b"1"}).joinpath("set-uid").chmod(0o4755)
    with datasets.open(here, master) as dataset:
        write_tree(master, {"added": b"2", "more/added": b"2", "set-uid": b"22"})
        (master / "link").symlink_to("/etc/passwd")
        for name in ("added", "more/added", "link"):
            with pytest.raises(FileNotFoundError):
                dataset.open(name)
        with pytest.raises(OSError, match="Stale"):
            dataset.open("set-uid")


@pytest.mark.parametrize("kind", ["too large", "in memory", "parent"])
def test_nor_has_it_under_a_link_to_a_directory_that_has_no_copy(here, master, scratch, kind):
    with tempfile.TemporaryDirectory(dir="/dev/shm" if kind == "in memory" else scratch) as made:
        shared = write_tree(scratch if kind == "parent" else Path(made), {"a/b": b"1", "c": b"1"})
        os.truncate(shared / "c", 999 * MIB if kind == "too large" else 1)
        (scratch / "current").symlink_to(shared)
        (master / "ref").symlink_to("../current")
        (master / "dangling").symlink_to(shared / "a/added")
        with datasets.open(here, master) as before, datasets.open(here, master) as dataset:
            listed = before.files()
            write_tree(shared, {"a/b": b"22", "a/added": b"2"})
            (scratch / "current").unlink()
            assert dataset.files() == listed and "ref/a/b" in listed
            with dataset.open("ref/c") as file:
                assert file.read(1) == b"1"
            for name, error in [
                ("ref/a/b", "Stale"),
                ("ref/a/added", "No such"),
                ("dangling", "No such"),
            ]:
                with pytest.raises(OSError, match=error):
                    dataset.open(name)


def test_a_directory_that_goes_during_a_scan_fails_no_open(here, master):
    script = "import os, sys\nwhile True: os.mkdir(sys.argv[1]); os.rmdir(sys.argv[1])"
    with subprocess.Popen([sys.executable, "-c", script, master / "temporary"]) as neighbour:
        try:
            wait_until((master / "temporary").exists, "it has begun")
            until = time.monotonic() + 2
            while time.monotonic() < until:
                datasets.open(here, master).close()
        finally:
            neighbour.kill()


@pytest.fixture
def shards(scratch):
    return sorted(
        write_tree(scratch / "shards", {f"{n}": bytes(20 * MIB) for n in range(5)}).iterdir()
    )


def test_a_run_does_not_wait_for_the_room_that_its_own_inputs_hold(start_cluster, shards):
    cluster = start_cluster(2, timeout="10m", full_timeout="10m")
    put = datasets.put(cluster.connect(1), shards[0], copies=1)
    runner = [PROGRAM, "run", "--socket", cluster.nodes[0].socket, "--inputs", *shards]
    done = run(*runner, "-i", f"P={put}", "--", "stat", "-fc%T", "{P}", *shards)
    assert [word == "tmpfs" for word in done.stdout.split()] == [True] * 3 + [False] * 3


def test_a_run_waits_only_once_for_the_room_that_others_hold(start_cluster, shards):
    cluster = start_cluster(1, timeout="10m", full_timeout=1)
    (here := cluster.connect()).put(bytes(50 * MIB))
    with pytest.warns(RuntimeWarning) as notes:
        datasets.cover(here, shards).close()
    assert ["no room left" in str(note.message) for note in notes] == [False] + [True] * 4
