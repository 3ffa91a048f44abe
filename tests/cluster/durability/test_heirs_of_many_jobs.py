"""An heir keeps to its heap however many shares it inherits, and repairs them all."""

import pytest

from support import MIB, wait_until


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
