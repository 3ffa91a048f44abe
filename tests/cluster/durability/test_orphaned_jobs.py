"""A job whose driver's node is gone gives way only if nobody has used it for --orphan-time."""

import contextlib
import time

import pytest

import plasmid
from listings import found_by
from support import KIB, MIB, demand_all_room, frozen, wait_until


def test_a_job_that_a_stream_reads_is_no_orphan(start_cluster):
    cluster = start_cluster(3, store="4MiB", timeout=2, orphan_time=8, full_timeout=2)
    driver, holder, reader = map(cluster.connect, range(3))
    refs = holder.put_many([bytes(20 * KIB)] * 150, job=driver.job("driven", copies=1))
    cluster.nodes[0].restart()
    items = iter(reader.stream(refs))
    for _ in range(55):
        next(items)
        time.sleep(0.2)
    with contextlib.suppress(plasmid.StoreFull):
        holder.put(bytes(3 * MIB))
    assert sum(1 for _ in items) == 95


@pytest.mark.soak
def test_a_nodes_first_get_restarts_the_orphan_time(start_cluster):
    cluster = start_cluster(3, store="4MiB", timeout=2, orphan_time=16, full_timeout=2)
    driver, holder, reader = map(cluster.connect, range(3))
    job = driver.job("driven", copies=1)
    summary, result = holder.put_many([b"GATTACA", bytes(2 * MIB)], job=job)
    cluster.nodes[0].restart()
    time.sleep(15)
    reader.get(summary).release()
    time.sleep(5)  # Under a third of the orphan time.
    with contextlib.suppress(plasmid.StoreFull):
        holder.put(bytes(3 * MIB))
    assert reader.get(result) == bytes(2 * MIB)


@pytest.mark.soak
def test_a_holder_that_was_paused_learns_that_a_job_is_in_use(start_cluster):
    cluster = start_cluster(3, store="4MiB", timeout=2, orphan_time=16, full_timeout=2)
    driver, holder, user = map(cluster.connect, range(3))
    job = driver.job("driven", copies=1)
    result = holder.put(bytes(2 * MIB), job=job)
    cluster.nodes[0].restart()
    time.sleep(11)
    with frozen(cluster.nodes[1]):
        time.sleep(3)
        user.put(b"GATTACA", job=job)
    time.sleep(9)
    with contextlib.suppress(plasmid.StoreFull):
        holder.put(bytes(3 * MIB))
    assert user.get(result) == bytes(2 * MIB)


@pytest.mark.soak
def test_a_put_from_a_node_that_was_away_restarts_the_orphan_time(start_cluster):
    cluster = start_cluster(4, store="4MiB", timeout=2, orphan_time=32, full_timeout=1)
    driver, user, *holders = map(cluster.connect, range(4))
    job = driver.job("driven")
    cluster.nodes[0].kill()
    with frozen(cluster.nodes[1]):
        time.sleep(40)
    wait_until(lambda: all(len(each.nodes()) == 3 for each in [user, *holders]), "it is back")
    result = user.put(bytes(MIB // 2), job=job)
    time.sleep(0.5)
    for holder in holders:
        with contextlib.suppress(plasmid.StoreFull):
            holder.put(bytes(15 * MIB // 4))
    cluster.nodes[1].kill()  # One crash, and the put has confirmed two copies.
    assert any(holder.contains(result) for holder in holders)


def test_a_job_is_in_use_until_its_last_view_is_released(start_cluster):
    cluster = start_cluster(3, store="4MiB", timeout=2, orphan_time=2, full_timeout=8)
    driver, holder, reader = map(cluster.connect, range(3))
    job = driver.job("driven", copies=1)
    index, result = holder.put_many([b"GATTACA", bytes(2 * MIB)], job=job)
    with reader.get(index):
        reader.get(reader.adopt(index)).release()  # It has the same pages.
        cluster.nodes[0].restart()
        with pytest.raises(plasmid.StoreFull):
            holder.put(bytes(3 * MIB))
        assert holder.contains(result)
    time.sleep(3)
    demand_all_room(holder)


def test_a_put_does_not_take_the_room_of_its_own_job(start_cluster):
    cluster = start_cluster(3, store="4MiB", timeout=2, orphan_time=2, full_timeout=4)
    driver, holder, _ = map(cluster.connect, range(3))
    job = driver.job("driven", copies=1)
    result = holder.put(bytes(2 * MIB), job=job)
    cluster.nodes[0].restart()
    time.sleep(3)
    with pytest.raises(plasmid.StoreFull):
        holder.put(bytes(3 * MIB), job=job)
    assert holder.contains(result)


def test_a_connected_driver_keeps_its_job_whatever_its_nodes_orphan_time(start_cluster):
    cluster = start_cluster(3, store="4MiB", timeout=2, full_timeout=5)
    cluster.nodes[1].command += ["--orphan-time", "2s"]
    cluster.nodes[1].restart()
    driver, holder, _ = map(cluster.connect, range(3))
    result = holder.put(bytes(2 * MIB), job=driver.job("driven", copies=1))
    with pytest.raises(plasmid.StoreFull):
        holder.put(bytes(3 * MIB))
    assert holder.contains(result)


@pytest.mark.parametrize("use", ["put", "get", "refs"])
def test_a_driver_that_has_connected_again_keeps_its_job(start_cluster, use):
    cluster = start_cluster(3, store="4MiB", timeout=2, orphan_time=2, full_timeout=2)
    holder = cluster.connect(1)
    job = cluster.connect(0).job("driven", copies=1)
    summary, result = holder.put_many([b"GATTACA", bytes(2 * MIB)], job=job)
    cluster.nodes[0].restart()
    with cluster.connect(0) as driver:
        wait_until(lambda: job in found_by(driver.jobs), "its node knows the job")
        {
            "put": lambda: driver.put(b"GATTACA", job=job),
            "get": lambda: driver.get(summary).release(),
            "refs": lambda: found_by(driver.refs, job),
        }[use]()
        time.sleep(3)
        with pytest.raises(plasmid.StoreFull):
            holder.put(bytes(3 * MIB))
        assert holder.contains(result)
    time.sleep(3)
    demand_all_room(holder)


@pytest.mark.soak
@pytest.mark.parametrize("connects_again", [True, False])
def test_an_idle_driver_that_has_connected_again_keeps_its_job(start_cluster, connects_again):
    cluster = start_cluster(2, store="4MiB", timeout=2, orphan_time=16, full_timeout=2)
    driver, holder = map(cluster.connect, range(2))
    result = holder.put(bytes(2 * MIB), job=driver.job("driven", copies=1))
    cluster.nodes[0].restart()
    if connects_again:
        driver.stats()
    time.sleep(24)
    with contextlib.suppress(plasmid.StoreFull):
        holder.put(bytes(3 * MIB))
    assert holder.contains(result) == connects_again
