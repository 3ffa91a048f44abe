"""Both holders of a job's large object serve its broadcast."""

from concurrent.futures import ThreadPoolExecutor

from support import MIB, random_bytes, wait_for_view_links, wait_until

DATA = random_bytes(24 * MIB)


def test_the_second_holder_sends_blocks_too(start_cluster):
    cluster = start_cluster(5)
    driver, *others = (cluster.connect(node) for node in range(5))
    wait_for_view_links(cluster)
    job = driver.job("index", copies=2)

    def broadcast() -> int:
        with driver.create(len(DATA), job=job) as draft:
            draft.buffer[:] = DATA
        (second,) = (store for store in others if store.contains(draft.ref))
        before = second.stats()["sent_bytes"]
        with ThreadPoolExecutor(len(others)) as pool:
            assert all(pool.map(lambda store: bytes(store.get(draft.ref)) == DATA, others))
        driver.free(draft.ref)
        return second.stats()["sent_bytes"] - before

    wait_until(lambda: broadcast() > MIB, "readers have met, and turned to the second holder")
