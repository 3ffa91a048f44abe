"""What root can do to the datasets of a node that has --immutable-datasets, as a service does."""

import os
import shlex

import pytest

from plasmid import datasets
from sites import skip_unless_files_can_be_immutable
from support import (
    MIB,
    PROGRAM,
    ROOT,
    contents_of,
    read_dataset,
    restart_under,
    run,
    wait_until,
    wait_until_empty,
    write_tree,
)

TREE = {"genome": bytes(MIB), "more": None, "more/small": b"1"}


@pytest.fixture
def master(scratch):
    return write_tree(scratch / "master", TREE)


@pytest.fixture
def service(start_cluster):
    """A cluster whose node has the unit's options, and no capability but the unit's."""
    skip_unless_files_can_be_immutable()
    lines = (ROOT / "deploy/plasmid.service").read_text().splitlines()
    unit = dict(line.split("=", 1) for line in lines if "=" in line)
    cluster = start_cluster(1, store="8MiB", timeout="10m")
    cluster.nodes[0].command += shlex.split(unit["ExecStart"].partition("node.toml")[2])
    granted = unit["AmbientCapabilities"].removeprefix("CAP_").lower()
    restart_under(cluster.nodes[0], "setpriv", f"--bounding-set=-all,+{granted}", "--inh-caps=-all")
    return cluster


@pytest.mark.parametrize(
    "deed",
    [
        'echo half >"$X/genome.fai"',
        'echo half >"$X/../beside"',
        'mkdir "$X/more/work"',
        ': >"$X/genome"',
        'echo 2 >"$X/more/small"',
        'chmod u+w "$X"',
    ],
)
def test_a_job_sees_nothing_that_another_does_as_root(service, master, deed):
    with datasets.open(service.connect(0), master) as earlier:
        assert run("env", f"X={earlier._copy}", "sh", "-c", deed).returncode != 0
        assert contents_of(earlier._copy) == TREE
        assert os.listdir(earlier._copy.parent) == [master.name]


def test_a_cleaner_frees_no_path_for_another_user(service, master):
    with datasets.open(store := service.connect(0), master) as dataset:
        home = (path := dataset._copy).parents[1]
        before = home.stat()
        assert run("sh", "-c", 'chmod -R u+w "$0"; rm -rf "$0"', home).returncode != 0
        assert os.path.samestat(home.stat(), before) and contents_of(path) == TREE
    assert read_dataset(store, master) == TREE


def test_immutable_files_go_at_a_free(service, master):
    name = datasets.put(store := service.connect(0), master, copies=1)
    with datasets.open(store, name) as dataset:
        home = dataset._copy.parents[1]
    datasets.free(store, name)
    wait_until_empty(store)
    assert os.listdir(home) == []


def test_a_sweep_removes_the_immutable_files_of_a_killed_node_unless_they_are_open(service, master):
    store = service.connect(0)
    with datasets.open(store, __file__) as closed:
        unused = closed._copy
    with datasets.open(store, master) as dataset:
        path = dataset._copy
        service.nodes[0].kill()
        wait_until(lambda: run(PROGRAM, "sweep", check=True) and not unused.exists(), "it has gone")
        assert contents_of(path) == TREE
        assert run("rm", "-rf", path).returncode != 0
    wait_until(lambda: run(PROGRAM, "sweep") and not path.parents[1].exists(), "all has gone")


@pytest.mark.parametrize(
    "deed",
    [
        "chattr -i more/small; echo 2 >more/small",
        "chattr -i . genome; rm genome; chattr +i .",
        "chattr -i .; touch added",
        "chattr -R -i .; touch added",
    ],
)
def test_a_tree_whose_flags_root_has_cleared_is_mended_and_immutable_again(service, master, deed):
    name = datasets.put(store := service.connect(0), master, copies=1)
    with datasets.open(store, name) as dataset:
        run("sh", "-ec", deed, cwd=dataset._copy, check=True)
    with datasets.open(store, name) as dataset:
        assert contents_of(dataset._copy) == TREE
        for each in [".", *TREE]:
            with pytest.raises(PermissionError):
                (dataset._copy / each).chmod(0o755)


def test_a_node_that_cannot_make_datasets_immutable_says_so_and_serves_them(start_cluster, master):
    cluster = start_cluster(1, store="8MiB", timeout="10m")
    (node := cluster.nodes[0]).command.append("--immutable-datasets")
    powerless = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] if os.geteuid() == 0 else []
    restart_under(node, *powerless)
    assert read_dataset(cluster.connect(0), master) == TREE
    wait_until(lambda: "event=datasets_mutable" in node.log.read_text(), "it has warned")
