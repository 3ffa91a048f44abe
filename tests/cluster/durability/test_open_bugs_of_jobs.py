"""Open bugs of jobs."""

import contextlib
import time

import pytest

import plasmid
from faults import TIMEOUT


@pytest.mark.xfail(reason="journal/bugs/jobs-full-heaps-count-too-few.md", strict=False)
def test_full_heaps_count_every_object_that_lacks_a_copy(start_cluster):
    cluster = start_cluster(5, timeout=TIMEOUT, store="32MiB", heap="16MiB", full_timeout="1s")
    stores, saved = [cluster.connect(index) for index in range(5)], 0
    with contextlib.suppress(plasmid.StoreFull):
        while True:
            job = stores[saved % 5].job("cohort", detached=True)
            for store in stores:
                saved += len(store.put_many([bytes(2000)] * 3, job=job))
    for node in cluster.nodes[3:]:
        node.kill()
        time.sleep(4 * TIMEOUT)  # For the repairs that have room.
    stats = [store.stats() for store in stores[:3]]
    missing = 2 * saved - sum(each["objects"] for each in stats)
    assert sum(each["objects_short_of_copies"] for each in stats) >= missing


@pytest.mark.xfail(
    reason="journal/bugs/jobs-free-of-another-clusters-ref.md", raises=pytest.fail.Exception
)
def test_a_free_of_another_clusters_ref_raises(here, start_cluster):
    elsewhere = start_cluster(1).connect()
    ref = elsewhere.put(b"ACGT", job=elsewhere.job("other"))
    with pytest.raises(plasmid.Error):
        here.free(ref)
