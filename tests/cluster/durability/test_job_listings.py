"""What `refs` and `jobs` say of a job is whole and true, or they raise."""

import pytest

import plasmid
from support import KIB, wait_until


def test_a_put_that_waits_for_its_second_copy_is_not_listed(start_cluster, background):
    cluster = start_cluster(2, store="32MiB")
    driver, task, other = (cluster.connect(index) for index in (0, 0, 1))
    job = driver.job("cohort")
    saved = task.put(b"GATTACA", job=job)
    filler = []
    with pytest.raises((plasmid.StoreFull, plasmid.Timeout)):
        while True:
            filler.append(other.put(bytes(128 * KIB), timeout=2))
    put = background(task.put, bytes(200 * KIB), job=job)
    wait_until(lambda: driver.stats()["store_primary_bytes"] >= 200 * KIB, "it has one copy")
    assert driver.refs(job) == [saved]
    other.free(filler)
    assert {put.result(), saved} == set(driver.refs(job))


def test_lost_objects_are_listed_until_they_are_freed(start_cluster):
    cluster = start_cluster(3, timeout=2)
    store = cluster.connect(0)
    refs = store.scatter([b"GATTACA"] * 10, [cluster.names[1]] * 10, detached=True)
    cluster.nodes[1].restart()
    with pytest.raises(plasmid.ObjectLost):
        store.get_many(refs)
    (standing,) = store.jobs()
    listed = store.refs(standing)
    assert (standing.objects, sorted(listed)) == (10, sorted(refs))
    with pytest.raises(plasmid.ObjectLost):
        cluster.connect(2).get(listed[0])
    store.free(listed)
    wait_until(lambda: store.jobs() == [], "the standing job is empty")
