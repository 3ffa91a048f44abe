"""SIGTERM drains a node before it exits, and SIGINT stops it at once."""

import os
import random
import signal
import subprocess

import pytest

import plasmid
from load import load, mixed_buffers, primary_bytes, reading
from support import (
    MIB,
    PATIENCE_SECONDS,
    cache_on,
    frozen,
    random_bytes,
    read_dataset,
    wait_until,
    write_tree,
)

LEFT_LAST_COPIES = 3


def terminate(*nodes, status=0):
    for node in nodes:
        node.process.terminate()
    for node in nodes:
        assert node.process.wait(PATIENCE_SECONDS) == status


def test_a_node_saves_the_objects_of_workers_elsewhere_before_it_exits(start_cluster):
    cluster = start_cluster(3, drain_time="1h")
    owner, buffers = cluster.connect(0), mixed_buffers(300)
    refs = owner.scatter(buffers, [cluster.names[1]] * len(buffers))
    terminate(cluster.nodes[1])
    assert "event=drained" in cluster.nodes[1].log.read_text()
    assert owner.get_many(refs) == buffers


@pytest.mark.parametrize("end", ["its worker leaves", "SIGINT"])
def test_it_serves_its_workers_and_cannot_be_put_back_in_service(start_cluster, end):
    cluster = start_cluster(2, drain_time="1h")
    owner, worker, node = cluster.connect(0), cluster.connect(1), cluster.nodes[1]
    node.process.terminate()
    wait_until(lambda: worker.stats()["draining"], "the drain has begun")
    node.process.terminate()
    worker.drain()
    with pytest.raises(plasmid.NodeUnreachable, match="is stopping"):
        worker.resume()
    assert worker.get(owner.put(b"GATTACA")) == b"GATTACA"
    node.process.send_signal(signal.SIGINT) if end == "SIGINT" else worker.close()
    assert node.process.wait(PATIENCE_SECONDS) == 0


def test_an_idle_worker_does_not_keep_it(start_cluster):
    cluster = start_cluster(2, drain_time="1h")
    worker = cluster.connect(1)
    ref = worker.put(b"a result", detached=True)
    terminate(cluster.nodes[1])
    assert cluster.connect(0).get(ref) == b"a result"


def test_a_quiet_task_that_holds_a_view_has_time_to_save_its_result(start_cluster):
    cluster = start_cluster(2, drain_time="1h")
    driver, task = cluster.connect(0), cluster.connect(1)
    argument = task.get(driver.put(b"GATTACA"))
    cluster.nodes[1].process.terminate()
    with pytest.raises(subprocess.TimeoutExpired):
        cluster.nodes[1].process.wait(6)
    ref = task.put(argument[:3], detached=True)
    del argument
    assert cluster.nodes[1].process.wait(PATIENCE_SECONDS) == 0
    assert driver.get(ref) == b"GAT"


def test_it_exits_at_its_deadline_and_says_what_is_left(start_cluster):
    cluster = start_cluster(3, drain_time="200ms")
    cluster.connect(0).scatter([b"x"], [cluster.names[1]])
    with frozen(cluster.nodes[0]):
        terminate(cluster.nodes[1], status=LEFT_LAST_COPIES)
    [line] = [line for line in cluster.nodes[1].log.read_text().splitlines() if "undrained" in line]
    assert "objects=1" in line and "last_copies=1" in line
    cluster.nodes[1].restart()


def test_it_stays_past_the_usual_time_for_a_last_copy_and_says_why(start_cluster):
    cluster = start_cluster(2, store="8MiB")
    node, other, data = cluster.nodes[0], cluster.connect(1), random_bytes(2 * MIB)
    filler = other.put(bytes(7 * MIB))
    [ref] = put_and_leave(cluster, 0, [data])
    node.process.terminate()
    wait_until(lambda: node.log.read_text().count("event=staying") >= 4, "it has stayed for 33 s")
    assert f"no member has taken them; of {other.node}" in node.log.read_text()
    other.free(filler)
    assert node.process.wait(PATIENCE_SECONDS) == 0
    assert other.get(ref) == data


def test_a_whole_cluster_does_not_wait_for_the_deadline(start_cluster):
    cluster = start_cluster(3, drain_time="1h")
    for index in range(3):
        cluster.connect(index).put(b"x", copies=3, detached=True)
    for node in cluster.nodes:
        node.process.terminate()
    statuses = {node.process.wait(PATIENCE_SECONDS) for node in cluster.nodes}
    assert statuses - {0} == {LEFT_LAST_COPIES}  # One may have been vouched for by the next.
    for node in cluster.nodes:
        node.restart()


def put_and_leave(cluster, index, buffers, copies=1):
    with cluster.connect(index) as store:
        return store.put_many(buffers, job=store.job("results", copies=copies, detached=True))


@pytest.mark.parametrize("copies", [1, 2])
def test_a_rolling_restart_under_load_loses_nothing(start_cluster, copies):
    cluster = start_cluster(4, drain_time="1h")
    saved = {}
    for index in range(4):
        buffers = mixed_buffers(200)
        saved.update(zip(put_and_leave(cluster, index, buffers, copies), buffers, strict=True))
    for index, node in enumerate(cluster.nodes):
        with cluster.connect((index + 1) % 4) as reader, load(reading(reader, saved)):
            terminate(node)
            node.restart()
    assert cluster.connect(0).get_many(saved) == list(saved.values())


@pytest.mark.parametrize("copies", [1, 2])
def test_a_rolling_restart_loses_no_dataset(start_cluster, command, scratch, copies):
    cluster = start_cluster(3, drain_time="1h")
    data, socket = random_bytes(MIB), cluster.nodes[0].socket
    (scratch / "index").write_bytes(data)
    name = command("put", "--socket", socket, f"--copies={copies}", scratch / "index").stdout
    for node in cluster.nodes:
        terminate(node)
        assert "event=drained" in node.log.read_text()
        node.restart()
    got = command("get", "--socket", socket, name.strip(), "-o", scratch / "copy")
    assert (scratch / "copy").read_bytes() == data, got.stderr


@pytest.mark.parametrize("copies", [1, 2])
def test_a_rolling_restart_under_load_moves_a_datasets_byte_few_times(
    start_cluster, scratch, copies
):
    cluster, size = start_cluster(8, drain_time="1h"), MIB // 4

    def put(store, data):
        path = write_tree(scratch / "tree", tree := {"calls": data})
        saved[plasmid.datasets.put(store, path, copies=copies)] = tree

    def put_and_read_small_ones(store):
        put(store, os.urandom(100))
        name = random.choice([name for name, tree in saved.items() if len(tree["calls"]) < size])
        assert read_dataset(store, name) == saved[name]

    def moved(index):
        with cluster.connect(index) as store:
            return store.stats()["received_bytes"]

    saved, received = {}, 0
    for index in range(8):
        with cluster.connect(index) as store:
            for _ in range(24):
                put(store, os.urandom(size))
    for index, node in enumerate(cluster.nodes):
        received += moved(index)
        with (
            cluster.connect((index + 1) % 8) as other,
            load(lambda s=other: put_and_read_small_ones(s)),
        ):
            terminate(node)
            node.restart()
    for index in range(8):
        received += moved(index)
    first_copies = 8 * 24 * size
    assert received - (copies - 1) * first_copies <= 2.5 * copies * first_copies
    reader = cluster.connect(0)
    assert {name: read_dataset(reader, name) for name in saved} == saved


def test_a_cached_dataset_that_has_become_the_last_is_handed_on(start_cluster, command, scratch):
    cluster = start_cluster(3, timeout=2, drain_time="1h")
    first, second, third = (f"--socket={node.socket}" for node in cluster.nodes)
    (scratch / "index").write_bytes(b"GATTACA")
    name = command("put", first, "--copies=1", scratch / "index").stdout.strip()
    command("get", second, name, "-o", scratch / "cached")
    with frozen(cluster.nodes[0]):
        terminate(cluster.nodes[1])
    cluster.nodes[0].kill()
    assert command("get", third, name, "-o", scratch / "copy").returncode == 0


def test_a_drain_waits_for_no_steward_and_passes_over_a_silent_node(start_cluster):
    cluster = start_cluster(4, timeout=20, drain_time="1h")
    buffers = mixed_buffers(100)
    with cluster.connect(0) as store:
        job = store.job("results", copies=2, detached=True)
        refs = store.scatter(buffers, [cluster.names[1]] * len(buffers), job=job)
    with frozen(cluster.nodes[0]):
        terminate(cluster.nodes[1])
        assert "event=drained" in cluster.nodes[1].log.read_text()
        assert all(map(cluster.connect(2).contains, refs))
        cluster.nodes[2].kill()
        assert cluster.connect(3).get_many(refs) == buffers


def test_a_cached_copy_that_has_become_the_last_is_handed_on(start_cluster):
    cluster = start_cluster(3, timeout=20, drain_time="1h")
    [ref] = put_and_leave(cluster, 0, [b"a result"])
    with cluster.connect(1) as reader:
        cache_on(reader, ref)
    with frozen(cluster.nodes[0]):
        terminate(cluster.nodes[1])
    cluster.nodes[0].kill()
    assert cluster.connect(2).get(ref) == b"a result"


def test_a_drain_evicts_no_last_copy_of_a_job_whose_steward_has_just_died(start_cluster):
    cluster = start_cluster(4, store="8MiB", timeout=3, drain_time="1h")
    cached, moved = ([random_bytes(MIB) for _ in range(5)] for _ in range(2))
    refs = put_and_leave(cluster, 0, cached)
    reader = cluster.connect(2)
    cache_on(reader, *refs)
    cluster.connect(3).put(bytes(3 * MIB))
    refs += put_and_leave(cluster, 1, moved)
    with frozen(cluster.nodes[0]):
        terminate(cluster.nodes[1])
    cluster.nodes[0].restart()
    fresh = cluster.connect(0)
    assert all(fresh.get(ref) == data for ref, data in zip(refs, cached + moved, strict=True))


def test_one_of_two_nodes_does_not_wait_for_a_third(start_cluster):
    cluster = start_cluster(2, drain_time="1h")
    refs = [*put_and_leave(cluster, 0, [b"one"]), *put_and_leave(cluster, 0, [b"two"], copies=2)]
    for node in cluster.nodes:
        terminate(node)
        node.restart()
    assert cluster.connect(1).get_many(refs) == [b"one", b"two"]


@pytest.mark.parametrize("copies", [1, 2])
def test_a_task_that_ends_on_a_draining_node_saves_its_result_elsewhere(start_cluster, copies):
    cluster = start_cluster(3, drain_time="1h")
    driver, task = cluster.connect(0), cluster.connect(1)
    job, data = driver.job("results", copies=copies), random_bytes(MIB)
    cluster.nodes[1].process.terminate()
    wait_until(lambda: task.stats()["draining"], "the drain has begun")
    refs = [task.put(b"small", job=job), task.put(data, job=job)]
    refs.append(task.adopt(driver.put(data), job=job))
    assert primary_bytes(task) == 0
    cluster.nodes[1].kill()
    if copies == 2:
        cluster.nodes[2].kill()
    assert driver.get_many(refs) == [b"small", data, data]


def test_a_node_that_stops_right_after_its_start_knows_where_to_save_a_result(start_cluster):
    cluster = start_cluster(4, drain_time="1h")
    driver, node = cluster.connect(0), cluster.nodes[1]
    job = driver.job("results", copies=3)
    node.kill()
    node.restart()
    with cluster.connect(1) as task:
        node.process.terminate()
        wait_until(lambda: task.stats()["draining"], "the drain has begun")
        ref = task.put(b"GATTACA", job=job)
    assert node.process.wait(PATIENCE_SECONDS) == 0
    assert all(cluster.connect(index).contains(ref) for index in (0, 2, 3))


def test_a_rebooted_machines_worker_holds_up_no_drain(start_cluster):
    cluster = start_cluster(3, timeout=2)
    with cluster.connect(1) as reader:
        cache_on(reader, cluster.connect(0).put(b"an input"))
    cluster.nodes[0].kill()
    os.unlink(f"{cluster.nodes[0].socket}.lives")
    cluster.nodes[0].restart()
    terminate(cluster.nodes[1])
    assert "event=drained" in cluster.nodes[1].log.read_text()


def test_no_drain_command_calls_a_node_safe_while_objects_would_die(start_cluster, command):
    cluster = start_cluster(1)
    store, socket = cluster.connect(0), f"--socket={cluster.nodes[0].socket}"
    assert "No object would die" in command("drain", socket, "--dry-run").stdout
    ref = store.put(b"a result", detached=True)
    assert "would die with it: no other member" in command("drain", socket, "--dry-run").stdout
    store.free(ref)
    store.put(b"a worker's")
    assert "ends its workers' objects" in command("drain", socket, "--force").stdout


def test_a_home_vouches_for_the_cache_of_a_paused_worker(start_cluster, start_owner):
    cluster = start_cluster(3)
    owner, refs, _ = start_owner(cluster.nodes[0], cluster.nodes[2], 1000)
    with cluster.connect(1) as reader:
        cache_on(reader, *refs)
    owner.send_signal(signal.SIGSTOP)
    terminate(cluster.nodes[1])


def test_it_admits_leaving_a_cached_last_copy_of_a_silent_nodes_worker(start_cluster):
    cluster = start_cluster(3, timeout=2, drain_time="4s")
    refs = cluster.connect(0).scatter([b"an input"], [cluster.names[2]])
    with cluster.connect(1) as reader:
        cache_on(reader, *refs)
    with frozen(cluster.nodes[0]):
        cluster.nodes[2].kill()
        terminate(cluster.nodes[1], status=LEFT_LAST_COPIES)
    cluster.nodes[1].restart()


@pytest.mark.parametrize("worker", ["owns one here", "owns one elsewhere", "has freed all"])
def test_the_status_tells_if_a_workers_objects_end_with_the_node(start_cluster, worker):
    cluster = start_cluster(2, drain_time=5)
    store = cluster.connect(0)
    refs = store.scatter([b"GATTACA"], [cluster.names[worker == "owns one elsewhere"]])
    if worker == "has freed all":
        store.free(refs)
    terminate(cluster.nodes[0], status=0 if worker == "has freed all" else LEFT_LAST_COPIES)
    cluster.nodes[0].restart()
