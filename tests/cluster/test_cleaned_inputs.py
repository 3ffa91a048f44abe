"""Programs that are using a dataset when a cleaner of /dev/shm comes."""

import contextlib
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import plasmid
from plasmid import datasets
from plasmid.commands import datasets as commands
from support import (
    MIB,
    PATIENCE_SECONDS,
    PROGRAM,
    acts_as_others,
    contents_of,
    frozen,
    is_running,
    read_dataset,
    restart_under,
    run,
    wait_until,
    wait_until_empty,
    with_own_shm,
    write_tree,
)

INTRUDER = 60011  # No test runs a node as this user, since a node would sweep his directories.
TREE = {"a": b"1", "later": None, "later/b": b"2", "later/c": b"3"}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, store="8MiB", timeout="10m")


@pytest.fixture
def master(scratch):
    return write_tree(scratch / "master", TREE)


def remove(path: Path) -> None:
    run("chmod", "-R", "u+w", path, check=True)
    shutil.rmtree(path)


def as_intruder(script: str, path: Path) -> int:
    identity = {"user": INTRUDER, "group": INTRUDER, "extra_groups": []}
    return run("sh", "-ec", script, path, cwd="/", **identity).returncode


@contextlib.contextmanager
def taken_over(node, path: Path):
    """By an intruder who is quicker than the node."""
    home = path.parents[1]
    with frozen(node):
        wait_until(lambda: all(map(is_stopped, Path(f"/proc/{node.pid}/task").iterdir())), "it is")
        remove(home)
        assert as_intruder('mkdir -p "$0"; echo forged >"$0/a"', path) == 0
    try:
        yield
    finally:
        shutil.rmtree(home)


def is_stopped(thread: Path) -> bool:
    try:
        return (thread / "stat").read_text().rpartition(")")[2].split()[0] == "T"
    except (FileNotFoundError, ProcessLookupError):
        return True


def test_a_node_takes_the_name_of_its_directory_again_after_each_cleaning(here, master):
    with datasets.open(here, master) as dataset:
        path = dataset.path
        for _ in range(3):
            remove(home := path.parents[1])
            wait_until(home.exists, "the node has made it again")
            assert os.geteuid() != 0 or as_intruder('mkdir -p "$0"', path) != 0
        with datasets.open(here, master) as again:
            assert again.path.parents[1] == home and contents_of(again.path) == TREE


@acts_as_others
def test_an_open_dataset_gives_no_path_that_has_become_another_users(cluster, here, master):
    with datasets.open(here, master) as dataset, taken_over(cluster.nodes[0], dataset.path):
        assert not (dataset.path / "a").exists() and not Path(dataset, "a").exists()


@acts_as_others
def test_a_command_is_killed_when_another_user_takes_its_inputs_name(cluster, master):
    script = 'sleep 1000 & echo $!; echo "$X"; read -r _; cat "$X/a"'
    command = [PROGRAM, "run", "--socket", cluster.nodes[0].socket, "-i", f"X={master}"]
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen([*command, "sh", "-c", script], text=True, **pipes) as runner:
        try:
            child, path = int(runner.stdout.readline()), Path(runner.stdout.readline().strip())
            with taken_over(cluster.nodes[0], path):
                assert runner.wait(PATIENCE_SECONDS) == 125
        finally:
            runner.kill()
        assert "another user took its name" in runner.stderr.read() and not is_running(child)


@pytest.mark.parametrize("then", ["true", '"$@" true'], ids=["missing", "made again"])
def test_a_command_that_has_lost_one_file_of_an_input_saves_nothing(cluster, master, scratch, then):
    runner = [PROGRAM, "run", "--socket", cluster.nodes[0].socket, "-i", f"X={master}"]
    script = f'chmod u+w "$X/later"; rm -f "$X/later/b"; cat "$X"/later/* >"$OUT"; {then}'
    ran = run(*runner, "-o", f"OUT={scratch}/out", "sh", "-c", script, "sh", *runner)
    assert ran.returncode == 125 and "removed X from /dev/shm" in ran.stderr
    assert "OUT=" not in ran.stderr


def test_a_get_gives_no_directory_that_lacks_a_file(cluster, here, master, scratch, monkeypatch):
    name, copy_file = datasets.put(here, master), commands._copy_file

    def copy_and_clean(source: Path, *arguments, **options) -> None:
        copy_file(source, *arguments, **options)
        if source.name == "a":
            (source.parent / "later").chmod(0o755)
            (source.parent / "later/b").unlink()

    arguments = ["--socket", str(cluster.nodes[0].socket), name, "-o", f"{scratch}/copy"]
    with monkeypatch.context() as patched, pytest.raises(plasmid.Error, match="removed"):
        patched.setattr(commands, "_copy_file", copy_and_clean)
        commands.get(arguments)
    assert not (scratch / "copy").exists()
    assert commands.get(arguments) == 0 and contents_of(scratch / "copy") == TREE


def add_after_each_open(mode: int) -> None:
    """Stands for jobs that share each tree. The node's check may hide the directory's new time."""

    def open_and_add(*arguments, open_dataset=datasets.open) -> plasmid.Dataset:
        (path := (dataset := open_dataset(*arguments)).path).chmod(0o755)  # Root need not.
        (path / "index").touch(mode)
        if mode == 0o644:
            os.utime(path, ns=(0, 0))
        return dataset

    datasets.open = open_and_add


@pytest.mark.parametrize("mode", [0o644, 0o444])
def test_jobs_that_keep_adding_files_fail_no_command_and_spoil_no_copy(
    cluster, here, master, scratch, mode
):
    def beside_them(*arguments):
        script = f"""import sys, plasmid.__main__, test_cleaned_inputs as tests
tests.add_after_each_open({mode})
sys.exit(plasmid.__main__.main(sys.argv[1:]))"""
        return run(sys.executable, "-c", script, *arguments, cwd=Path(__file__).parent)

    name, socket = datasets.put(here, master), f"--socket={cluster.nodes[0].socket}"
    ran = beside_them("run", socket, "-i", f"X={name}", "true")
    assert ran.returncode == 0, ran.stderr
    got = beside_them("get", socket, name, "-o", scratch / "copy")
    if mode == 0o644 or got.returncode == 0:
        assert contents_of(scratch / "copy") == TREE, got.stderr


@pytest.mark.parametrize("strays", [0, 1, 2])
def test_a_get_has_a_file_that_was_cleaned_away_just_after_the_open(
    cluster, here, master, scratch, monkeypatch, strays
):
    name, open_dataset = datasets.put(here, master), datasets.open

    def open_and_clean(*arguments) -> plasmid.Dataset:
        monkeypatch.setattr(datasets, "open", open_dataset)
        (later := (dataset := open_dataset(*arguments)).path / "later").chmod(0o755)
        (later / "b").unlink()
        for number in range(strays):
            (later / f"b.{number}").touch(0o444)
        os.utime(later, ns=(0, 0))  # As systemd-tmpfiles does, it leaves an old time.
        return dataset

    monkeypatch.setattr(datasets, "open", open_and_clean)
    assert commands.get([f"--socket={cluster.nodes[0].socket}", name, f"-o{scratch}/copy"]) == 0
    assert contents_of(scratch / "copy") == TREE


def test_what_a_tool_has_added_to_a_dataset_is_not_given_to_the_next(here, master):
    def facts_of(root: Path) -> dict:
        found = {path.relative_to(root): path.stat() for path in root.rglob("*")}
        return {name: (status.st_mode, status.st_mtime_ns) for name, status in found.items()}

    with datasets.open(here, master) as dataset:
        facts = facts_of(path := dataset.path)
        run("chmod", "-R", "u+w", path.parent, check=True)  # Root need not.
        write_tree(path, {"a.fai": b"index", "later/temporary/x": b"", "../beside": b""})
        (path / "a").touch()
        datasets.open(here, master).close()
        assert (path / "a.fai").exists()  # The tool is still running.
    with datasets.open(here, master) as dataset:
        assert contents_of(dataset.path) == TREE and facts_of(dataset.path) == facts
        assert os.listdir(dataset.path.parent) == ["master"]


@acts_as_others
def test_a_put_can_be_opened_after_a_tool_has_given_its_files_away(cluster, master):
    restart_under(cluster.nodes[0], "setpriv", "--bounding-set=-fowner", "--inh-caps=-fowner")
    name = datasets.put(store := cluster.connect(0), master)
    with datasets.open(store, name) as dataset:
        os.chown(dataset.path / "a", INTRUDER, INTRUDER)
        (dataset.path / "a").touch()
    assert read_dataset(store, name) == TREE


def test_a_command_succeeds_though_another_job_removes_its_own_file(cluster, here, master):
    runner = [PROGRAM, "run", "--socket", cluster.nodes[0].socket, "-i", f"X={master}"]
    with datasets.open(here, master) as dataset:
        dataset.path.chmod(0o755)  # Root need not.
        write_tree(dataset.path, {"index.tmp": b"half"})
        ran = run(*runner, "rm", dataset.path / "index.tmp")
    assert ran.returncode == 0, ran.stderr


def add_at_first_look(added: str, is_removed: bool) -> None:
    """Stands for a job that adds a file to the tree that this process has just opened."""
    listdir = os.listdir

    def add_and_list(path):
        if not str(path).startswith("/proc/self/fd/"):
            return listdir(path)
        os.listdir = listdir
        os.chmod(path, 0o755)  # Root need not.
        (write_tree(Path(path), {added: b"half"}) / added).chmod(0o444)
        names = listdir(path)
        if is_removed:
            run("rm", "-rf", os.path.realpath(Path(path, Path(added).parts[0])), check=True)
        print("added", flush=True)
        return names

    os.listdir = add_and_list


def run_unluckily(added: str, is_removed: bool, call: str, *arguments):
    script = f"""import sys, test_cleaned_inputs as tests
from plasmid.commands import datasets, run
tests.add_at_first_look({added!r}, {is_removed})
sys.exit({call}(sys.argv[1:]))"""
    return run(sys.executable, "-c", script, *arguments, cwd=Path(__file__).parent)


@pytest.mark.parametrize("is_removed", [True, False], ids=["removed", "kept"])
def test_a_command_succeeds_though_another_job_adds_a_file_as_it_starts(
    cluster, master, is_removed
):
    arguments = ["--socket", cluster.nodes[0].socket, "-i", f"X={master}", "ls", "{X}"]
    ran = run_unluckily("index.tmp", is_removed, "run.run", *arguments)
    assert (ran.returncode, ran.stdout.split()) == (0, ["added", "a", "later"]), ran.stderr


def test_a_command_succeeds_though_it_adds_a_directory_that_the_run_cannot_read(cluster, master):
    unprivileged = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] * (os.geteuid() == 0)
    runner = [PROGRAM, "run", "--socket", cluster.nodes[0].socket, "-i", f"X={master}"]
    ran = run(*unprivileged, *runner, "sh", "-ec", 'chmod u+w "$X"; mkdir -m 0 "$X/roots"')
    assert ran.returncode == 0, ran.stderr


def test_what_a_running_tool_has_added_to_a_dataset_is_not_given_to_another(here, master):
    with datasets.open(here, master) as dataset:
        dataset.path.chmod(0o755)  # Root need not.
        write_tree(dataset.path, {"a.fai": b"half"})
        assert read_dataset(here, master) == TREE
        assert contents_of(dataset.path) == TREE | {"a.fai": b"half"}


@pytest.mark.xfail(reason="journal/bugs/datasets-overlapping-jobs-see-added-files.md", strict=False)
def test_what_a_tool_adds_to_a_dataset_is_not_seen_by_a_job_that_began_earlier(here, master):
    with datasets.open(here, master) as earlier, datasets.open(here, master) as dataset:
        dataset.path.chmod(0o755)  # Root need not.
        write_tree(dataset.path, {"a.fai": b"half"})
        assert contents_of(earlier.path) == TREE


def test_an_unverified_open_whose_tree_has_gone_gets_a_new_one(here, master):
    with datasets.open(here, master) as dataset:
        remove(dataset.path.parent)
    with datasets.open(here, master, verify=False) as dataset:
        assert contents_of(dataset.path) == TREE


def test_jobs_that_each_add_an_index_share_the_files_and_leave_nothing(here, scratch):
    name = datasets.put(here, write_tree(scratch, {"genome": (genome := bytes(MIB))}) / "genome")
    with contextlib.ExitStack() as cleanup:
        paths = []
        for number in range(3):
            paths.append(path := cleanup.enter_context(datasets.open(here, name)).path)
            assert os.listdir(path.parent) == ["genome"] and path.samefile(paths[0])
            path.parent.chmod(0o755)  # Root need not.
            write_tree(path.parent, {"genome.fai": b"%d" % number})
        datasets.free(here, name)
        for number, path in enumerate(paths):
            assert contents_of(path.parent) == {"genome": genome, "genome.fai": b"%d" % number}
    wait_until_empty(here)
    assert os.listdir(paths[0].parents[1]) == []


def test_a_job_whose_temporary_files_come_and_go_is_left_a_tree_of_its_own(here, master):
    with datasets.open(here, master) as dataset:
        (path := dataset.path).chmod(0o755)  # Root need not.
        os.utime(path, ns=(0, 0))  # As a file that has come and gone, in whichever tick.
        with datasets.open(here, master) as later:
            write_tree(path, {"index.tmp": b"half"})
            assert contents_of(later.path) == TREE
    assert read_dataset(here, master) == TREE and not path.parent.exists()


@acts_as_others
def test_an_added_directory_that_the_node_cannot_remove_is_not_given_on(cluster, master):
    restart_under(cluster.nodes[0], "setpriv", "--bounding-set=-all", "--inh-caps=-all")
    with datasets.open(store := cluster.connect(0), master) as dataset:
        os.chown(write_tree(dataset.path / "work", {"x": b""}), INTRUDER, INTRUDER)
        path = dataset.path
    try:
        assert read_dataset(store, master) == TREE
    finally:
        remove_remains_of(path.parent)


@acts_as_others
@pytest.mark.xfail(
    reason="journal/bugs/datasets-added-directory-cannot-be-removed.md", strict=False
)
def test_a_directory_that_root_has_added_goes_with_the_dataset(cluster, master):
    restart_under(cluster.nodes[0], "setpriv", "--bounding-set=-all", "--inh-caps=-all")
    name = datasets.put(store := cluster.connect(0), master)
    with datasets.open(store, name) as dataset:
        os.chown(write_tree(dataset.path / "work", {"x": b""}), INTRUDER, INTRUDER)
        path = dataset.path
    try:
        datasets.free(store, name)
        wait_until_empty(store)
        assert os.listdir(path.parents[1]) == []
    finally:
        remove_remains_of(path.parent)


def remove_remains_of(tree: Path) -> None:
    for remains in tree.parent.glob(f"*{tree.name}"):
        shutil.rmtree(remains)


@acts_as_others
def test_a_tree_that_the_node_has_emptied_loses_its_name_though_it_cannot_be_removed(
    cluster, master
):
    """An open that was given that name, and has yet to lock it, asks again only if it is gone."""
    restart_under(cluster.nodes[0], "setpriv", "--bounding-set=-all", "--inh-caps=-all")
    with datasets.open(store := cluster.connect(0), master) as dataset:
        os.chown(write_tree(dataset.path / "work", {"x": b""}), INTRUDER, INTRUDER)
        path = dataset.path
    try:
        datasets.open(store, master).close()
        assert not path.parent.exists()
    finally:
        remove_remains_of(path.parent)


@pytest.mark.parametrize("where", ["later", "added"])
@pytest.mark.parametrize("then", ["open", "free"])
def test_files_that_are_mounted_in_a_dataset_are_not_removed(cluster, master, scratch, where, then):
    inside = with_own_shm("64m")
    restart_under(node := cluster.nodes[0], *inside)
    theses = write_tree(scratch / "theses", {"mine": b"years of work", "b": b"more"})
    script = """export PLASMID_SOCKET=$1; name=$("$0" put "$2")
        "$0" run -i X="$name" sh -ec 'mkdir -p "$X/$1"; mount --bind "$0" "$X/$1"' "$3" "$4" || true
        if [ "$5" = free ]; then "$0" free "$name"; sleep 0.5; fi
        "$0" run -i X="$name" true"""
    enter = ["nsenter", f"--target={node.pid}", "--user", "--mount", "--preserve-credentials"]
    ran = run(*enter, "sh", "-ec", script, PROGRAM, node.socket, master, theses, where, then)
    node.kill()
    assert contents_of(theses) == {"mine": b"years of work", "b": b"more"}, ran.stderr
    assert (theses / "mine").stat().st_mode & 0o200 and theses.stat().st_mode & 0o200


@pytest.mark.parametrize("is_removed", [True, False], ids=["removed", "kept"])
@pytest.mark.parametrize("added", ["index.tmp", "tmp/index"])
def test_a_get_leaves_out_what_another_job_adds_as_it_starts(
    cluster, here, master, scratch, added, is_removed
):
    name = datasets.put(here, master)
    arguments = ["--socket", cluster.nodes[0].socket, name, "-o", scratch / "copy"]
    ran = run_unluckily(added, is_removed, "datasets.get", *arguments)
    assert (ran.returncode, ran.stdout) == (0, "added\n"), ran.stderr
    assert contents_of(scratch / "copy") == TREE


def test_a_get_leaves_out_what_another_job_adds_while_it_copies(
    cluster, here, scratch, monkeypatch
):
    tree = {"a": None, "a/1": b"1", "b": None, "b/2": b"2"}
    name, copy_file = datasets.put(here, write_tree(scratch / "source", tree)), commands._copy_file

    def add_and_copy(source: Path, *arguments, **options) -> None:
        for directory in source.parents[1].iterdir():
            directory.chmod(0o755)  # Root need not.
            write_tree(directory, {"index": b"half"})
        copy_file(source, *arguments, **options)

    monkeypatch.setattr(commands, "_copy_file", add_and_copy)
    assert commands.get([f"--socket={cluster.nodes[0].socket}", name, f"-o{scratch}/copy"]) == 0
    assert contents_of(scratch / "copy") == tree
