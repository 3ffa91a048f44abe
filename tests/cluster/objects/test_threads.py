"""A node whose links are read and written by several threads."""

import contextlib
import random
import time

import pytest

import plasmid
from support import (
    KIB,
    MIB,
    PATIENCE_SECONDS,
    process_status,
    random_buffers,
    random_bytes,
    run_small_job,
    wait_until,
    wait_until_empty,
)


@pytest.fixture
def crewed(start_cluster):
    return start_cluster(4, threads=3, timeout="10m")


def test_small_objects_start_no_thread(cluster, here, there):
    threads = [process_status(node.pid, "Threads") for node in cluster.nodes]
    for ref in here.put_many(random_buffers(500)):
        there.get(ref)
    assert [process_status(node.pid, "Threads") for node in cluster.nodes] == threads


def test_jobs_run_on_several_threads(crewed):
    stores = list(map(crewed.connect, range(4)))
    for _ in range(10):
        run_small_job(stores)
    wait_until(lambda: process_status(crewed.nodes[0].pid, "Threads") >= 3, "all have started")
    wait_until_empty(*stores)


def test_the_room_of_a_freed_object_is_not_written_by_its_fetch(crewed, background):
    reader, *holders = stores = list(map(crewed.connect, range(4)))
    data, other = random_bytes(4 * MIB), random_bytes(4 * MIB)
    delays = random.Random(0)
    for _ in range(100):
        refs = [holder.put(data) for holder in holders]
        gets = [background(reader.get, ref) for ref in refs]
        time.sleep(delays.random() / 500)
        reader.free(refs)
        successors = reader.put_many([other] * len(refs))
        for get in gets:
            with contextlib.suppress(plasmid.ObjectFreed):
                assert bytes(get.result(PATIENCE_SECONDS)) == data
        assert all(bytes(view) == other for view in reader.get_many(successors))
        reader.free(successors)
    del gets, get
    wait_until_empty(*stores)


def test_a_wide_scatter_outlasts_a_restart(start_cluster, background):
    cluster = start_cluster(7, threads=2)
    driver, reader = cluster.connect(0), cluster.connect(1)
    buffers, homes = (
        random_buffers(3000, KIB // 2),
        [node.name for node in cluster.nodes[1:6]] * 600,
    )
    pushed, delays = driver.put_many(buffers), random.Random(0)
    for _ in range(5):
        driver.push(pushed, cluster.nodes[6].name)
        scatter = background(driver.scatter, buffers, homes)
        time.sleep(delays.random() / 200)
        cluster.nodes[6].restart()
        refs = scatter.result(PATIENCE_SECONDS)
        assert reader.get_many(refs) == buffers
        driver.free(refs)


def test_links_that_break_under_their_threads_cost_no_bytes(crewed, background):
    owner, *readers = map(crewed.connect, range(3))
    relay, data = crewed.nodes[3], random_bytes(24 * MIB)
    delays = random.Random(0)
    for _ in range(10):
        ref = owner.put(data)
        owner.push(ref, relay.name).wait()
        gets = [background(reader.get, ref) for reader in readers]
        time.sleep(delays.random() / 100)
        relay.restart()
        assert all(bytes(get.result(PATIENCE_SECONDS)) == data for get in gets)
        del gets
        owner.free(ref)
