"""What was freed or has ended never comes back, and the records of that stay small."""

import contextlib
import time

import pytest

import plasmid
from support import in_parallel, wait_until


def test_any_number_of_short_jobs_can_follow_each_other(start_cluster):
    store = start_cluster(2, heap="8MiB", full_timeout=3).connect(0)

    def serve() -> None:
        for _ in range(1200):
            with store.job("request") as job:
                store.put(b"reply", job=job)

    in_parallel(*[serve] * 8)


@pytest.mark.soak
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


def test_a_drain_ends_behind_one_cut_link(start_testbed):
    testbed = start_testbed(5)
    leaver = testbed.connect(0)
    wait_until(lambda: len(leaver.nodes()) == 5, "all have joined")
    testbed.separate(0, [1])
    leaver.free(leaver.put(b"GATTACA", job=leaver.job("cohort", copies=1, detached=True)))
    leaver.drain(force=True)
