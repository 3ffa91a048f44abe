"""Open bugs of nodes with very many jobs. `pytest --runxfail` shows how each fails."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import plasmid


@pytest.mark.soak
@pytest.mark.xfail(reason="journal/bugs/drains-many-jobs-overload-the-cluster.md")
def test_a_drain_of_very_many_jobs_ends():
    """A short timeout stands for a slow link, or slow machines."""
    with plasmid.LocalCluster(5, store="64MiB", timeout=0.4) as cluster:
        driver, leaver, other = (cluster.connect(index) for index in (0, 1, 4))
        jobs = [driver.job(f"j{number}", copies=2) for number in range(32_000)]
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda job: leaver.put(b"x", job=job, copies=1), jobs))
            list(pool.map(lambda job: other.scatter([b"x"], [leaver.node], job=job), jobs))
            list(pool.map(lambda job: other.put(b"x", job=job), jobs))
        leaver.close()
        os.kill(cluster.nodes[1].pid, signal.SIGTERM)
        deadline = time.monotonic() + 30
        while cluster.nodes[1].running and time.monotonic() < deadline:
            time.sleep(0.1)
        assert not cluster.nodes[1].running
