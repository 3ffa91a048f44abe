"""Open bugs of jobs and detached objects. `pytest --runxfail` shows how each fails."""

import contextlib
import time

import pytest

import plasmid
from faults import TIMEOUT
from plasmid import datasets
from plasmid.proxystore import Connector
from support import (
    KIB,
    MIB,
    PROGRAM,
    flip_bit,
    frozen,
    in_parallel,
    random_bytes,
    run,
    total_of,
    wait_until,
)

# With a short timeout, a stalled machine may also fail a call of the set-up.
WRONG = (AssertionError, plasmid.Error)


@pytest.mark.xfail(reason="journal/bugs/jobs-lists-omit-a-silent-node.md", raises=WRONG)
def test_refs_leaves_out_no_object_of_a_paused_node(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    store = cluster.connect(0)
    job = store.job("cohort", copies=1)
    ref = cluster.connect(2).put(b"GATTACA", job=job)
    with frozen(cluster.nodes[2]), contextlib.suppress(plasmid.NodeUnreachable):
        assert store.refs(job) == [ref]


@pytest.mark.xfail(reason="journal/bugs/jobs-lists-omit-a-silent-node.md", raises=WRONG)
def test_ls_leaves_out_no_dataset_of_a_paused_node(start_cluster, scratch):
    cluster = start_cluster(3, timeout=TIMEOUT)
    (path := scratch / "calls").write_bytes(b"GATTACA")
    name = datasets.put(cluster.connect(2), path, copies=1)
    with frozen(cluster.nodes[2]), contextlib.suppress(plasmid.NodeUnreachable):
        assert [each["name"] for each in datasets.ls(cluster.connect(0))] == [name]


@pytest.mark.soak
@pytest.mark.xfail(reason="journal/bugs/jobs-ends-and-frees-are-forgotten.md", raises=WRONG)
def test_a_node_that_was_cut_off_for_long_brings_no_ended_job_back(machines):
    names = ["10.99.0.1:7000", "10.99.0.1:7001", "10.99.0.1:7002", "10.99.0.2:7000"]
    options = [machines.peers(*names), "--timeout=1s", "--orphan-time=10s", "--full-timeout=2s"]
    driver, reader, _, far = (
        machines.start(index // 3, f"--listen={name}", *options) for index, name in enumerate(names)
    )
    wait_until(lambda: len(driver.nodes()) == 4, "all have joined")
    job = driver.job("cohort", detached=True)
    [ref] = driver.scatter([b"GATTACA"], [far.node], job=job)
    time.sleep(1)
    machines.ip(1, "link set eth0 down")
    time.sleep(4)  # Its connections have been given up by then, so none delivers the news later.
    driver.end_job(job)
    time.sleep(35)
    machines.ip(1, "link set eth0 up")
    wait_until(lambda: len(reader.nodes()) == 4, "it is back")
    time.sleep(4)
    assert not reader.jobs()
    with contextlib.suppress(plasmid.ObjectFreed):
        assert reader.get(ref) != b"GATTACA"


@pytest.mark.xfail(reason="journal/bugs/proxystore-cut-off-node-misses-an-evict.md", raises=WRONG)
def test_a_node_that_is_cut_off_serves_no_evicted_object(start_testbed, tmp_path):
    testbed = start_testbed(3)
    maker, reader = (Connector(testbed.nodes[at].socket, directory=tmp_path) for at in (0, 2))
    with maker, reader:
        reader.get(key := maker.put(b"GATTACA"))
        testbed.strike(2, "cut")
        maker.evict(key)
        time.sleep(2 * TIMEOUT)
        with contextlib.suppress(plasmid.Error):
            assert reader.get(key) is None


@pytest.mark.xfail(reason="journal/bugs/jobs-ended-ones-fill-the-heap.md", raises=plasmid.Error)
def test_any_number_of_short_jobs_can_follow_each_other(start_cluster):
    store = start_cluster(2, heap="8MiB", full_timeout=3).connect(0)

    def serve() -> None:
        for _ in range(1200):
            with store.job("request") as job:
                store.put(b"reply", job=job)

    in_parallel(*[serve] * 8)


@pytest.mark.xfail(reason="journal/bugs/jobs-damaged-home-is-called-unreachable.md", raises=WRONG)
def test_a_scatter_does_not_call_a_home_with_a_damaged_copy_unreachable(start_testbed, background):
    testbed = start_testbed(5)
    driver, home, *others = map(testbed.connect, range(5))
    wait_until(lambda: len(driver.nodes()) == 5, "all have joined")
    data, job = random_bytes(12 * MIB), driver.job("cohort", copies=3)
    driver.drain(force=True)  # So that the further copies go to other nodes.
    for sender in range(1, 5):
        testbed.slow_down(sender)
    scatter = background(driver.scatter, [data], [home.node], job=job)
    takers = wait_until(lambda: [s for s in others if s.stats()["received_bytes"]], "copying began")
    testbed.wires[1][others.index(takers[0]) + 2].bytes_a_second = None
    wait_until(lambda: takers[0].stats()["store_primary_bytes"], "there is a second copy")
    rest = [store for store in others if store is not takers[0]]
    wait_until(lambda: total_of("received_bytes", rest), "the third is under way")
    time.sleep(0.2 * TIMEOUT)
    flip_bit(testbed.nodes[1], data, len(data) - 1)
    with contextlib.suppress(plasmid.ObjectCorrupt):
        scatter.result()


@pytest.mark.xfail(reason="journal/bugs/commands-end-needs-a-whole-list.md", raises=WRONG)
def test_the_command_ends_a_job_by_its_label_though_the_list_is_incomplete(start_testbed):
    testbed = start_testbed(4)
    driver = testbed.connect(0)
    wait_until(lambda: len(driver.nodes()) == 4, "all have joined")
    driver.job("cohort", detached=True)
    testbed.separate(0, [3])
    ended = run(PROGRAM, "jobs", "--socket", testbed.nodes[0].socket, "--end", "cohort")
    assert ended.returncode == 0, ended.stderr


@pytest.mark.xfail(reason="journal/bugs/jobs-in-use-can-pass-for-orphans.md", raises=WRONG)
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
@pytest.mark.xfail(reason="journal/bugs/jobs-in-use-can-pass-for-orphans.md", raises=WRONG)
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
@pytest.mark.xfail(reason="journal/bugs/jobs-in-use-can-pass-for-orphans.md", raises=WRONG)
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
