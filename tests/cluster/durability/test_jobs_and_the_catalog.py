"""The catalog knows which jobs live and what was freed, whoever else has crashed."""

import os
import signal
import time

import pytest

import plasmid
from faults import TIMEOUT
from support import KIB, MIB, frozen, wait_until


def restart_together(processes) -> None:
    for process in processes:
        process.kill()
    for process in processes:
        process.restart()


def test_a_free_and_an_end_outlast_the_crash_of_all_that_heard_them(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    holder, caller = cluster.connect(0), cluster.connect(1)
    living, ended = (caller.job(label, copies=1, detached=True) for label in ("living", "ended"))
    freed, kept = caller.scatter([b"GATTACA", b"ACGT"], [holder.node] * 2, job=living)
    (of_ended,) = caller.scatter([b"TTAGGG"], [holder.node], job=ended)
    with frozen(cluster.nodes[0]):
        wait_until(lambda: len(caller.nodes()) == 2, "the holder is down")
        cluster.catalog.restart()  # So no notice waits in the holder's socket.
        caller.free(freed)
        caller.end_job(ended)
        restart_together([cluster.catalog, *cluster.nodes[1:]])
    for store in (holder, cluster.connect(2)):
        for ref in (freed, of_ended):
            with pytest.raises(plasmid.ObjectFreed):
                store.get(ref)
        with pytest.raises(plasmid.JobEnded):
            store.put(b"ACGT", job=ended)
        assert store.get(kept) == b"ACGT"
    wait_until(lambda: holder.stats()["objects"] == 1, "the holder has dropped the others")


def test_what_was_freed_during_a_racks_outage_is_neither_listed_nor_served(start_cluster):
    cluster = start_cluster(6, timeout=TIMEOUT)
    driver, *rack = (cluster.connect(index) for index in (0, 4, 5))
    job = driver.job("cohort", detached=True)
    refs = [ref for store in rack for ref in store.put_many([b"GATTACA"] * 20, job=job)]
    assert len(driver.refs(job)) == 40
    with frozen(cluster.nodes[4]), frozen(cluster.nodes[5]):
        wait_until(lambda: len(driver.nodes()) == 4, "the rack is down")
        cluster.catalog.restart()
        driver.free(refs[::2])
        restart_together(cluster.nodes[:4])
    for store in [*rack, cluster.connect(0)]:
        for ref in refs[::2]:
            with pytest.raises(plasmid.ObjectFreed):
                store.get(ref)
    wait_until(lambda: len(rack[0].nodes()) == 6, "the rack is back")
    assert set(rack[0].refs(job)) == set(refs[1::2])


def test_a_job_lives_on_after_every_process_has_restarted(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    job = cluster.connect(0).job("cohort", copies=2, quota="1MiB")
    restart_together([cluster.catalog, *cluster.nodes])
    store = cluster.connect(1)
    assert store.jobs() == [job]
    assert store.get(store.put(b"GATTACA", job=job)) == b"GATTACA"
    with pytest.raises(plasmid.StoreFull, match="cohort"):
        store.put(bytes(2 * MIB), job=job)


@pytest.mark.parametrize("call", ["free", "end_job", "job"])
def test_without_the_catalog_a_call_raises_and_drops_nothing(start_cluster, call):
    cluster = start_cluster(3, timeout=TIMEOUT)
    driver, reader = cluster.connect(0), cluster.connect(2)
    job = driver.job("cohort", detached=True)
    ref = driver.put(b"GATTACA", job=job)
    cluster.catalog.kill()
    with pytest.raises(plasmid.NodeUnreachable, match="catalog"):
        getattr(driver, call)({"free": ref, "end_job": job, "job": "second"}[call])
    assert reader.get(ref) == b"GATTACA"
    cluster.catalog.restart()
    if call == "job":
        assert driver.jobs() == [job]
    else:
        wait_until(lambda: not reader.contains(ref), "its node has gone on trying")


def test_a_holder_that_returns_serves_without_the_catalog(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    holder, reader = cluster.connect(0), cluster.connect(1)
    ref = holder.put(b"GATTACA", job=holder.job("cohort", copies=1))
    with frozen(cluster.nodes[0]):
        wait_until(lambda: len(reader.nodes()) == 2, "the holder is down")
        cluster.catalog.kill()
    assert holder.get(ref) == reader.get(ref) == b"GATTACA"


def test_a_put_that_fails_without_the_catalog_leaves_nothing(start_cluster):
    cluster = start_cluster(2, timeout=TIMEOUT)
    driver = cluster.connect(0)
    job = driver.job("cohort", copies=2)
    first = driver.put(b"GATTACA", job=job)
    cluster.catalog.kill()
    cluster.nodes[1].kill()
    with pytest.raises(plasmid.NodeUnreachable):
        driver.put(bytes(64 * KIB), job=job)
    wait_until(lambda: driver.stats()["objects"] == 1, "its copy is gone")
    cluster.catalog.restart()
    assert driver.refs(job) == [first]


def test_a_job_whose_driver_exits_without_the_catalog_ends_on_its_return(start_cluster):
    cluster = start_cluster(2, timeout=TIMEOUT)
    driver, holder = cluster.connect(0), cluster.connect(1)
    ref = holder.put(b"GATTACA", job=driver.job("cohort"))
    cluster.catalog.kill()
    driver.close()
    time.sleep(TIMEOUT)
    assert holder.contains(ref)
    cluster.catalog.restart()
    wait_until(lambda: not holder.contains(ref), "the job has ended")


def test_an_outage_of_the_catalog_makes_no_orphans(start_cluster):
    cluster = start_cluster(3, store="4MiB", timeout=TIMEOUT, orphan_time=4, full_timeout=2)
    driver, holder = cluster.connect(0), cluster.connect(1)
    ref = holder.put(bytes(2 * MIB), job=driver.job("driven", copies=1))
    cluster.catalog.kill()
    cluster.nodes[0].kill()
    time.sleep(6)
    for _ in range(2):
        with pytest.raises(plasmid.StoreFull):
            holder.put(bytes(3 * MIB))
        cluster.catalog.restart()
    assert holder.contains(ref)


def test_only_a_ref_of_this_cluster_is_ever_called_freed(start_cluster):
    ours, theirs = (start_cluster(2, timeout=TIMEOUT) for _ in range(2))
    stranger, driver = theirs.connect(0), ours.connect(0)
    foreign = stranger.put(b"GATTACA", job=stranger.job("cohort"))
    with driver.job("cohort") as job:
        ended = driver.put(b"GATTACA", job=job)
    restart_together([ours.catalog, *ours.nodes])
    with pytest.raises(plasmid.ObjectLost):
        ours.connect(1).get(foreign)
    store = ours.connect(1)
    wait_until(lambda: len(store.nodes()) == 2, "both have joined")
    with pytest.raises(plasmid.ObjectFreed):
        store.get(ended)


def test_only_a_job_of_this_cluster_can_be_ended(start_cluster):
    ours, theirs = (start_cluster(2, timeout=TIMEOUT) for _ in range(2))
    stranger, driver = theirs.connect(0), ours.connect(0)
    foreign, own = stranger.job("cohort"), driver.job("cohort")
    driver.end_job(own)
    restart_together([ours.catalog, *ours.nodes])
    store = ours.connect(1)
    store.end_job(own)
    with pytest.raises(plasmid.InvalidArgument, match="another cluster"):
        store.end_job(foreign)
    with pytest.raises(plasmid.JobEnded, match="another cluster"):
        store.refs(foreign)
    assert stranger.jobs() == [foreign]


def test_an_ended_jobs_objects_are_called_freed_while_nodes_restart(start_cluster, background):
    cluster = start_cluster(5, timeout=2 * TIMEOUT)
    refs = []
    for index in range(1, 5):
        with cluster.connect(index) as store:
            for _ in range(20):
                with store.job("request") as job:
                    refs.append(store.put(b"GATTACA", job=job))
    restart_together(cluster.nodes)
    reader = cluster.connect(0)

    def roll() -> None:
        for node in cluster.nodes[1:] * 4:
            os.kill(node.pid, signal.SIGTERM)
            wait_until(lambda node=node: not node.running, "it has left")
            node.restart()

    rolling = background(roll)
    while refs and not rolling.done():
        with pytest.raises(plasmid.ObjectFreed):
            reader.get(refs.pop(len(refs) // 2))
        time.sleep(0.05)
    rolling.result()


def test_a_freed_object_is_not_called_lost_while_the_catalog_restarts(start_cluster, background):
    cluster = start_cluster(2, timeout=30)
    with cluster.connect(0) as driver:
        freed, _ = driver.put_many([b"GAT", b"TACA"], job=driver.job("cohort", detached=True))
        driver.free(freed)
    for node in cluster.nodes:
        node.process.terminate()
        node.process.wait()
        node.restart()
        wait_until(lambda: len(cluster.connect(0).nodes()) == 2, "it is back")
    readers = [cluster.connect(0), cluster.connect(1)]
    cluster.catalog.kill()
    gets = [background(reader.get, freed) for reader in readers]
    time.sleep(1)
    cluster.catalog.restart()
    assert [type(get.exception()) for get in gets] == [plasmid.ObjectFreed] * 2
