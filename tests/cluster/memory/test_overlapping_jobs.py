"""Jobs that together overfill the stores take turns, and leave their readers room."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import plasmid
from support import MIB, PATIENCE_SECONDS, wait_until, wait_until_empty

NODES, STORE, SIZE = 4, 16 * MIB, 16_384


def arguments(share: float) -> list[bytes]:
    return [os.urandom(SIZE) for _ in range(int(share * STORE / SIZE) * NODES)]


def scatter(store, cluster, buffers, **how) -> list[plasmid.Ref]:
    homes = cluster.names * (len(buffers) // NODES)
    return store.scatter(buffers, homes, timeout=PATIENCE_SECONDS, **how)


def read(cluster, refs, buffers, gather: int) -> None:
    for task, first in enumerate(range(0, len(refs), gather)):
        with cluster.connect(task % NODES) as store:
            views = store.get_many(refs[first : first + gather], timeout=PATIENCE_SECONDS)
            assert views == buffers[first : first + gather]
            del views


@pytest.mark.parametrize("copies", [1, 2])
@pytest.mark.parametrize(("share", "tasks"), [(0.15, 40), (0.124, 40), (0.15, NODES)])
def test_eight_jobs_that_each_scatter_in_one_call_all_finish(start_cluster, share, tasks, copies):
    cluster = start_cluster(NODES, store=STORE, timeout=20, full_timeout=60)

    def run_jobs(index: int) -> None:
        store, buffers = cluster.connect(index % NODES), arguments(share / copies)
        for _ in range(3):
            with store.job(f"job-{index}", copies=copies) as job:
                refs = scatter(store, cluster, buffers, job=job)
                read(cluster, refs, buffers, len(refs) // tasks)

    with ThreadPoolExecutor(8) as threads:
        list(threads.map(run_jobs, range(8)))
    wait_until_empty(*map(cluster.connect, range(NODES)))


@pytest.mark.parametrize("copies", [1, 2])
def test_of_jobs_of_many_calls_that_cannot_all_go_on_only_the_youngest_fails(start_cluster, copies):
    """It fails after a sixteenth of --full-timeout, and all of that would outlast the calls."""
    cluster = start_cluster(NODES, store=STORE, timeout=20, full_timeout=PATIENCE_SECONDS + 8)
    stores, halfway = [cluster.connect(index) for index in range(3)], threading.Barrier(3)
    jobs = [store.job(f"cohort-{index}", copies=copies) for index, store in enumerate(stores)]

    def run_job(store, job) -> str | None:
        buffers = arguments(0.05 / copies)
        try:
            with job:
                for call in range(8):
                    refs = scatter(store, cluster, buffers, job=job)
                    if call == 5:
                        halfway.wait(PATIENCE_SECONDS)
                read(cluster, refs, buffers, 10)
        except plasmid.StoreFull as error:
            return str(error)
        return None

    with ThreadPoolExecutor(3) as threads:
        oldest, middle, youngest = threads.map(run_job, stores, jobs)
    assert (oldest, middle) == (None, None)
    assert all(words in youngest for words in ("youngest", 'job "cohort-0"', 'job "cohort-1"'))


@pytest.mark.parametrize(("calls", "copies"), [(1, 1), (1, 2), (19, 1), (19, 2)])
def test_one_job_can_fill_the_stores_beside_a_small_one(start_cluster, calls, copies):
    cluster = start_cluster(NODES, store=STORE, timeout=20, full_timeout="10m")
    other, store = cluster.connect(1), cluster.connect(0)
    scatter(other, cluster, arguments(0.002))
    buffers = arguments(0.95 / calls / copies)
    with store.job("large", copies=copies) as job:
        for _ in range(calls):
            refs = scatter(store, cluster, buffers, job=job)
        read(cluster, refs, buffers, 20)


@pytest.mark.parametrize("in_job", [True, False])
def test_further_copies_go_where_their_room_was_booked(start_cluster, in_job):
    cluster = start_cluster(NODES, store=STORE, timeout=20, full_timeout="10m")
    store, counts = cluster.connect(0), zip(cluster.names, (600, 560, 480, 300), strict=True)
    homes = [name for name, count in counts for _ in range(count)]
    how = {"job": store.job("uneven", copies=2)} if in_job else {"copies": 2}
    store.scatter([bytes(SIZE)] * len(homes), homes, timeout=PATIENCE_SECONDS, **how)
    held = [cluster.connect(node).stats()["store_primary_bytes"] for node in range(NODES)]
    assert max(held) < 0.96 * STORE


def test_a_hot_homes_copies_leave_its_partners_room_to_read(start_cluster):
    cluster = start_cluster(20, store=STORE, timeout=20, full_timeout="10m")
    large = cluster.nodes[-1]
    large.command[large.command.index(f"--store={STORE}")] = f"--store={10 * STORE}"
    large.restart()
    store = cluster.connect(19)
    count = 7 * STORE // SIZE
    job = store.job("hot", copies=2)
    store.scatter([bytes(SIZE)] * count, [large.name] * count, job=job, timeout=PATIENCE_SECONDS)
    held = [cluster.connect(node).stats()["store_primary_bytes"] for node in range(19)]
    assert max(held) < 0.8 * STORE


def test_a_call_that_waits_for_one_node_saves_nothing_on_the_others(start_cluster, background):
    cluster = start_cluster(NODES, store=STORE, timeout=20, full_timeout="10m")
    full, buffers = cluster.connect(1), arguments(0.3)
    in_the_way = full.put(bytes(14 * MIB))
    call = background(scatter, cluster.connect(0), cluster, buffers)
    wait_until(lambda: full.stats()["waiting_for_room"], "the call waits")
    wait_until_empty(*map(cluster.connect, (0, 2, 3)))
    full.free(in_the_way)
    read(cluster, call.result(), buffers, 100)


def test_a_large_scatter_is_not_starved_by_small_ones_that_overlap(start_cluster, background):
    cluster = start_cluster(NODES, store=STORE, timeout=20, full_timeout=20)
    is_done, small = threading.Event(), arguments(0.1)

    def run_jobs(index: int) -> None:
        while not is_done.is_set():
            with cluster.connect(index % NODES) as store:
                scatter(store, cluster, small)
                is_done.wait(0.1 + 0.02 * index)

    loops, store = [background(run_jobs, index) for index in range(6)], cluster.connect(0)
    try:
        wait_until(lambda: store.stats()["store_primary_bytes"] > STORE / 3, "they overlap")
        store.free(scatter(store, cluster, arguments(0.9)))
    finally:
        is_done.set()
    for loop in loops:
        loop.result()


@pytest.mark.parametrize("way", ["single puts", "scatters to different nodes"])
def test_the_youngest_fails_however_the_jobs_ask_for_more(start_cluster, background, way):
    cluster = start_cluster(NODES, store=STORE, timeout=20, full_timeout=PATIENCE_SECONDS + 8)
    older, younger, data = cluster.connect(0), cluster.connect(0), bytes(3 * MIB)
    jobs = {store: store.job("cohort", copies=1) for store in (older, younger)}
    for store, job in jobs.items():
        homes = cluster.names[:1] if way == "single puts" else cluster.names[1:3]
        for _ in range(32):
            store.scatter([bytes(MIB * 7 // 32)] * len(homes), homes, job=job)

    def go_on(store, home: str) -> None:
        with jobs[store] as job:
            if way == "single puts":
                store.put(data, job=job, timeout=PATIENCE_SECONDS)
            else:
                store.scatter([data], [home], job=job, timeout=PATIENCE_SECONDS)

    first = background(go_on, older, cluster.names[1])
    with pytest.raises(plasmid.StoreFull, match="youngest"):
        go_on(younger, cluster.names[2])
    first.result()


def test_many_producers_fill_a_node_that_has_no_readers_without_waiting(start_cluster):
    cluster = start_cluster(2, store=STORE, timeout=20, full_timeout="10m")
    producers = [cluster.connect(0) for _ in range(33)]
    for store in producers:
        store.scatter([bytes(SIZE)] * 31, [cluster.names[1]] * 31, timeout=PATIENCE_SECONDS)
    assert cluster.connect(1).stats()["store_primary_bytes"] > 0.99 * STORE
