"""A job's objects, frees and end when stewards die, return, restart or are cut off."""

import time

import pytest

import plasmid
from faults import TIMEOUT
from listings import found_by
from plasmid.machine import MIB
from support import cache_on, frozen, random_buffers, wait_until, wait_until_empty


def objects_on(stores) -> int:
    return sum(store.stats()["objects"] for store in stores)


def primary_bytes_on(stores) -> int:
    return sum(store.stats()["store_primary_bytes"] for store in stores)


def read_all(store, refs) -> list[bytes]:
    return [bytes(view) for view in store.get_many(refs)]


@pytest.mark.parametrize("fault", ["killed", "frozen"])
def test_heirs_repair_and_list_a_share_while_its_nodes_are_lost_one_by_one(start_testbed, fault):
    testbed = start_testbed(5)
    stores = [testbed.connect(index) for index in range(5)]
    job = stores[0].job("heirs", copies=2, detached=True)
    data = random_buffers(300)
    refs = stores[0].put_many(data, job=job)
    saved = primary_bytes_on(stores)
    for index in range(3):
        testbed.strike(index, fault)
        left = stores[index + 1 :]
        wait_until(lambda left=left: primary_bytes_on(left) == saved, "all are repaired")
        assert sorted(stores[4].refs(job), key=refs.index) == refs
    assert read_all(stores[4], refs) == data
    assert [(j.label, j.objects) for j in stores[3].jobs()] == [("heirs", 300)]


def test_a_returning_steward_removes_the_surplus_and_hears_of_frees(start_testbed):
    testbed = start_testbed(5)
    stores = [testbed.connect(index) for index in range(5)]
    job = stores[1].job("return", copies=2)
    refs = stores[0].put_many([bytes(1000)] * 200, job=job)
    saved = primary_bytes_on(stores)
    heal = testbed.strike(0, "cut")
    wait_until(lambda: primary_bytes_on(stores[1:]) == saved, "the heir has repaired all")
    stores[2].free(refs[::2])
    heal()
    wait_until(lambda: not any(map(stores[0].contains, refs[::2])), "the frees have reached it")
    wait_until(lambda: primary_bytes_on(stores) == saved // 2, "no surplus is left")
    assert read_all(stores[3], refs[1::2]) == [bytes(1000)] * 100


def test_a_free_just_after_the_stewards_death_reaches_every_copy(start_cluster):
    cluster = start_cluster(7, timeout=TIMEOUT)
    first, *others = (cluster.connect(index) for index in range(7))
    ref = first.put(b"freed", job=others[0].job("free", copies=2))
    for store in others:
        cache_on(store, ref)
    cluster.nodes[0].kill()
    others[0].free([ref])
    assert objects_on(others) == 0


def test_a_free_and_an_end_outlast_a_restart_of_all_who_heard_them(start_cluster):
    cluster = start_cluster(4, timeout=TIMEOUT)
    maker, away = cluster.connect(0), cluster.connect(3)
    kept, ended = (maker.job(label, copies=1, detached=True) for label in ("kept", "ended"))
    live, freed = maker.scatter([b"live", b"freed"], [away.node] * 2, job=kept)
    maker.scatter([b"ended"], [away.node], job=ended)
    with frozen(cluster.nodes[3]):
        wait_until(lambda: away.node not in maker.nodes(), "it is down")
        maker.end_job(ended)
        maker.free([freed])
        maker.close()
        for index in range(3):
            cluster.nodes[index].process.terminate()
            cluster.nodes[index].process.wait()
            cluster.nodes[index].restart()
            store = cluster.connect(index)
            wait_until(lambda s=store: found_by(s.jobs) == [kept], "it has caught up")
    wait_until(lambda: objects_on([away]) == 1, "it has heard of both")
    assert cluster.connect(1).get(live) == b"live"


def test_a_job_outlasts_a_crash_of_its_creators_node_until_it_is_ended(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    driver, worker, other = (cluster.connect(index) for index in range(3))
    ref = worker.put(b"result", job=(job := driver.job("driven")))
    cluster.nodes[0].restart()
    driver = cluster.connect(0)
    assert driver.get_many([ref, other.put(b"later", job=job)]) == [b"result", b"later"]
    driver.end_job(job)
    wait_until_empty(worker, other)
    assert worker.jobs() == []


def test_leaving_a_job_ends_it_though_its_node_has_restarted(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    driver, worker, other = (cluster.connect(index) for index in range(3))
    with driver.job("driven") as job:
        worker.put(b"result", job=job)
        cluster.nodes[0].restart()
    assert worker.jobs() == []
    wait_until_empty(worker, other)


@pytest.mark.parametrize("use", ["put", "get"])
def test_a_job_in_use_is_no_orphan_on_any_node(start_cluster, background, use):
    cluster = start_cluster(3, store="4MiB", timeout=TIMEOUT, orphan_time=8, full_timeout=12)
    driver, holder, user = (cluster.connect(index) for index in range(3))
    job = driver.job("driven", copies=1)
    result, argument = holder.put(bytes(2 * MIB), job=job), user.put(b"GATTACA", job=job)
    cluster.nodes[0].restart()
    rival = background(holder.put, bytes(3 * MIB))
    while not rival.done():
        user.put(b"GATTACA", job=job) if use == "put" else user.get(argument).release()
        time.sleep(0.05)
    assert isinstance(rival.exception(), plasmid.StoreFull) and holder.contains(result)
