"""An heir keeps to its heap however many shares it inherits, and repairs them all."""

import random
import time

import pytest

import plasmid
from support import KIB, MIB, measures_memory, total_of, wait_until


@pytest.mark.soak
def test_an_heir_of_many_jobs_keeps_to_its_heap_and_repairs_them(start_cluster):
    cluster = start_cluster(4, store="32MiB", timeout=4, heap=32 * MIB)
    stores = [cluster.connect(index) for index in range(4)]
    jobs = [stores[0].job(f"sample-{i}", copies=2, detached=True) for i in range(1400)]
    refs = [store.put(b"GATTACA", job=job) for job in jobs for store in stores]
    cluster.nodes[1].kill()
    del stores[1]

    def is_repaired():
        stats = [store.stats() for store in stores]
        assert max(each["heap_bytes"] for each in stats) <= 32 * MIB
        return sum(each["objects"] for each in stats) >= 2 * len(refs)

    wait_until(is_repaired, "every object has two copies again")
    cluster.nodes[2].kill()
    assert all(stores[0].contains(ref) or stores[2].contains(ref) for ref in refs)


def put_into_new_jobs(maker, stores, objects: int) -> list[plasmid.Ref]:
    """Until each of the stores has been refused."""
    refs, stores = [], list(stores)
    while stores:
        job = maker.job("sample", detached=True)
        for store in list(stores):
            try:
                refs += store.put_many([bytes(50)] * objects, job=job)
            except plasmid.StoreFull as error:
                refs += [ref for ref in error.results or [] if isinstance(ref, plasmid.Ref)]
                stores.remove(store)
    return refs


@measures_memory
@pytest.mark.parametrize("objects", [2, 600], ids=["small shares", "large shares"])
def test_repairs_finish_though_jobs_have_filled_all_heaps_but_two(start_cluster, objects):
    cluster = start_cluster(6, store="32MiB", heap="12MiB", timeout=2, full_timeout=0.5)
    for roomy in cluster.nodes[4:]:
        roomy.kill()
        roomy.command = [part for part in roomy.command if "--heap" not in str(part)]
        roomy.restart()
    stores = [cluster.connect(index) for index in range(6)]
    wait_until(lambda: all(len(store.nodes()) == 6 for store in stores), "all are up")
    refs = put_into_new_jobs(stores[4], stores[:4], objects)
    cluster.nodes[0].kill()

    def is_repaired() -> bool:
        stats = [store.stats() for store in stores[1:]]
        assert max(each["heap_bytes"] for each in stats[:3]) <= 12 * MIB
        if sum(each["objects"] for each in stats) < 2 * len(refs):
            return False
        # That sum also has the copies that are surplus, or still arriving.
        short[:] = [ref for ref in short if sum(store.contains(ref) for store in stores[1:]) < 2]
        return not short

    short = list(refs)
    wait_until(is_repaired, "every object has two copies again")


@measures_memory
@pytest.mark.parametrize("objects", [3, 600], ids=["small shares", "large shares"])
def test_full_heaps_count_every_object_that_lacks_a_copy(start_cluster, objects):
    cluster = start_cluster(5, store="32MiB", heap="12MiB", timeout=2, full_timeout=0.5)
    stores = [cluster.connect(index) for index in range(5)]
    refs = put_into_new_jobs(stores[0], stores, objects)
    for node in cluster.nodes[3:]:
        node.kill()
    del stores[3:]

    def counts() -> tuple[int, int]:
        stats = [store.stats() for store in stores]
        lacking = sum(each["objects_short_of_copies"] + each["objects_lost"] for each in stats)
        return lacking, sum(each["objects"] for each in stats)

    def are_all_counted() -> bool:
        lacking, _ = counts()
        held = [sum(store.contains(ref) for store in stores) for ref in refs]
        return sum(count < 2 for count in held) <= lacking <= len(refs)

    wait_until(are_all_counted, "all that lack a copy are counted")
    for job in stores[0].jobs():
        stores[0].end_job(job)
    wait_until(lambda: counts() == (0, 0), "nothing is counted")


@measures_memory
def test_an_idle_share_takes_little_heap_however_many_members_there_are(start_cluster):
    cluster = start_cluster(24, store="4MiB", heap="32MiB", timeout=60)
    store = cluster.connect(0)
    jobs = [store.job("sample", detached=True) for _ in range(500)]
    store.put(b"the first", job=jobs.pop())
    before = store.stats()["heap_bytes"]
    for job in jobs:
        store.put(b"GATTACA", job=job)
    wait_until(lambda: store.stats()["heap_bytes"] - before < len(jobs) * 9 * KIB, "it is idle")


@pytest.mark.soak
def test_crashes_ten_timeouts_apart_lose_nothing_of_many_jobs_in_small_heaps():
    options = {"store": "32MiB", "heap": "16MiB", "timeout": 2, "full_timeout": 2}
    for seed in range(6):
        with plasmid.LocalCluster(6, **options) as cluster:
            stores = [cluster.connect(index) for index in range(6)]
            jobs = [stores[5].job("sample", detached=True) for _ in range(600)]
            refs = [store.put(bytes(50), job=job) for job in jobs for store in 2 * stores[:5]]
            random.Random(seed).shuffle(refs)
            for node, timeouts in zip(cluster.nodes, (4, 10), strict=False):
                node.kill()
                stores[4].free(refs[:500])
                del refs[:500]
                time.sleep(timeouts * options["timeout"])
            cluster.nodes[2].kill()
            assert all(any(store.contains(ref) for store in stores[3:]) for ref in refs)


def test_lost_objects_are_still_counted_once_their_founder_is_back_empty(start_cluster):
    cluster = start_cluster(3, timeout=2)
    job = cluster.connect(0).job("sample", copies=1, detached=True)
    cluster.connect(2).put_many([b"GATTACA"] * 20, job=job)
    stores = [cluster.connect(index) for index in range(2)]
    assert len(stores[0].refs(job)) == 20
    cluster.nodes[2].kill()
    wait_until(lambda: total_of("objects_lost", stores) == 20, "an heir counts them")
    cluster.nodes[2].restart()
    founder = cluster.connect(2)
    wait_until(lambda: founder.stats()["objects_lost"] == 20, "the next steward counts them")
    wait_until(lambda: total_of("objects_lost", stores) == 0, "only that one does")
