"""`plasmid up`, `down` and `status`, LocalCluster, and what they leave behind."""

import json
import os
import signal
import stat
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import plasmid
from plasmid import layout
from support import MIB, is_running, measures_memory, process_status, wait_until


def up(command, *options) -> list[int]:
    """Runs `plasmid up`, and returns its nodes' pids."""
    started = command("up", *options)
    assert started.returncode == 0, started.stderr
    return [int(line.split()[0]) for line in record_of_processes().read_text().splitlines()]


def record_of_processes() -> Path:
    return Path(layout.cluster_directory(), "processes")


def store_files(pid: int) -> list[str]:
    links = (str(link.readlink()) for link in Path(f"/proc/{pid}/fd").iterdir())
    return [link for link in links if link.startswith("/dev/shm/")]


def assert_nothing_left(pids: list[int]) -> None:
    assert not any(map(is_running, pids))
    assert os.listdir(layout.state_directory()) == []


def test_up_status_and_down(command):
    pids = up(command, "--nodes", 20, "--store", "8MiB", "--timeout", "1m")
    assert stat.S_IMODE(os.stat(layout.cluster_directory()).st_mode) == 0o700
    with plasmid.connect() as store:
        store.scatter([b"hello"] * 20, store.nodes())
        assert "20 of 20 up" in command("status").stdout
        nodes = json.loads(command("status", "--json").stdout)["nodes"]
        assert [node["node"] for node in nodes] == store.nodes()
        assert all(node["stats"]["objects"] >= 1 for node in nodes)
    assert "plasmid down" in command("up").stderr

    os.kill(pids[0], signal.SIGSTOP)
    assert command("down").stdout == "Stopped 20 nodes.\n"
    assert_nothing_left(pids)
    assert command("down").returncode == 0
    assert "plasmid up" in command("status").stderr


def test_nodes_killed_outright_hold_no_memory_and_down_clears_the_rest(command):
    pids = up(command, "--nodes", 3, "--store", "8MiB")
    for pid in pids:
        # A file with no name is given back by the kernel, however its process ends.
        assert store_files(pid) and all(name.endswith("(deleted)") for name in store_files(pid))
    for pid in pids[1:]:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, pids[1:])), "the nodes have died")

    status = command("status")
    assert status.returncode == 1 and "1 of 3 up" in status.stdout
    assert command("down").stdout == "Stopped 1 node.\n"
    assert_nothing_left(pids)


def test_down_spares_a_process_that_has_a_dead_nodes_pid(command, start_worker):
    (pid,) = up(command, "--nodes", 1, "--store", "8MiB")
    os.kill(pid, signal.SIGKILL)
    bystander = start_worker("input()")
    _, birth = record_of_processes().read_text().split()
    record_of_processes().write_text(f"{bystander.pid} {birth}\n")
    assert command("down").returncode == 0
    assert bystander.poll() is None


def test_a_failed_up_says_why_and_leaves_nothing(command):
    failed = command("up", "--store", "15TiB")
    assert failed.returncode == 1 and "/dev/shm" in failed.stderr
    assert_nothing_left([])


def test_a_state_directory_that_others_can_write_to_is_refused(command):
    os.mkdir(layout.state_directory())
    os.chmod(layout.state_directory(), 0o777)
    assert "PLASMID_STATE_DIR" in command("up").stderr


def test_options_come_from_a_config_file_and_flags_override_them(command, scratch):
    config = scratch / "node.toml"
    config.write_text('# A comment\nstore = "12 MiB"  # Another\nfull-timeout = 30\n')
    for flags, size in (([], 12 * MIB), (["--store=8MiB"], 8 * MIB)):
        up(command, "--nodes=1", "--config", config, *flags)
        with plasmid.connect() as store:
            assert store.stats()["store_capacity_bytes"] == size
        command("down")
    config.write_text('stor = "12MiB"\n')
    assert "stor" in command("up", "--config", config).stderr


def test_a_tilde_in_a_config_file_is_the_home_directory(command, scratch, monkeypatch):
    monkeypatch.setenv("HOME", str(scratch))
    monkeypatch.chdir(scratch)
    config = scratch / "node.toml"
    config.write_text('spill-dir = "~/spill"\n')
    up(command, "--nodes=1", "--store=8MiB", "--config", config)
    assert (scratch / "spill").is_dir()
    command("down")
    config.write_text('spill-dir = "~nobody/spill"\n')
    assert "whole path" in command("up", "--config", config).stderr


def test_connect_and_status_find_any_node_by_the_environment(cluster, command, monkeypatch):
    assert cluster.names[1] in command("status", "--socket", cluster.nodes[1].socket).stdout
    monkeypatch.setenv("PLASMID_SOCKET", cluster.nodes[2].socket)
    assert cluster.names[2] in command("status").stdout
    with plasmid.connect() as store:
        assert store.node == cluster.names[2]


def test_help_and_version(command):
    assert command("--version").stdout == f"plasmid {plasmid.__version__}\n"
    for name in ("node", "up", "down", "status", "bench"):
        assert name in command("--help").stdout
        assert f"plasmid {name}" in command(name, "--help").stdout
        assert command("help", name).stdout == command(name, "--help").stdout
    assert command("nonsense").returncode == command("help", "nonsense").returncode == 2


@measures_memory
def test_an_idle_node_is_small(start_cluster):
    cluster = start_cluster(10, store="8MiB")
    for node in cluster.nodes:
        assert process_status(node.pid, "RssAnon") * 1024 <= 8_000_000
        assert process_status(node.pid, "Threads") <= 8


def test_clusters_that_start_at_once_take_different_ports(start_cluster):
    with ThreadPoolExecutor(4) as pool:
        clusters = list(pool.map(lambda _: start_cluster(4, store="8MiB"), range(4)))
    assert len({name for cluster in clusters for name in cluster.names}) == 16


def test_a_restarted_node_has_its_name_and_an_empty_store(cluster, here):
    here.put(b"gone")
    cluster.nodes[0].restart()
    store = cluster.connect(0)
    assert (store.node, store.stats()["objects"]) == (here.node, 0)


@pytest.mark.parametrize("ending", ["cluster.close()", "pass", "os.kill(os.getpid(), 9)"])
def test_a_local_cluster_leaves_nothing_however_its_process_ends(start_worker, ending):
    script = f"""
        cluster = plasmid.LocalCluster(3, store="8MiB")
        if os.fork() == 0:
            sys.exit()
        os.wait()
        cluster.connect(0).put(b"the child's exit did not stop the cluster")
        cluster.nodes[1].freeze()
        print(cluster.directory, *(node.pid for node in cluster.nodes))
        {ending}
    """
    output, errors = start_worker(script).communicate()
    assert errors == ""
    directory, *pids = output.split()
    wait_until(lambda: not any(map(is_running, pids)), "the nodes have ended")
    wait_until(lambda: not os.path.exists(directory), "the files are gone")


def test_the_commands_and_a_local_cluster_work_on_a_python_without_pidfd_functions(
    command, scratch, monkeypatch, start_worker
):
    """Conda's builds of Python lack them."""
    (scratch / "sitecustomize.py").write_text(
        "import os, signal\n"
        "vars(os).pop('pidfd_open', None), vars(signal).pop('pidfd_send_signal', None)\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(scratch))
    local = start_worker("plasmid.LocalCluster(1, store='8MiB').close()")
    assert (*local.communicate(), local.returncode) == ("", "", 0)
    pids = up(command, "--nodes", 1, "--store", "8MiB")
    for arguments in (["run", "--", "true"], ["down"]):
        assert (ran := command(*arguments)).returncode == 0, ran.stderr
    assert_nothing_left(pids)
