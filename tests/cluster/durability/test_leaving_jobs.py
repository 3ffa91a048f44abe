"""Leaving a detached job's `with` ends it, or says that it could not."""

import asyncio

import pytest

import plasmid
from plasmid.aio import AsyncStore
from support import wait_until_empty


def lose_connection(store, fault) -> None:
    fault()
    with pytest.raises(plasmid.NodeUnreachable):
        store.stats()


@pytest.mark.parametrize("is_async", [False, True], ids=["with", "async with"])
def test_leaving_a_detached_job_ends_it_though_its_node_has_restarted(start_cluster, is_async):
    cluster = start_cluster(3)
    driver, worker, other = (cluster.connect(index) for index in range(3))

    def work(job):
        worker.put(b"result", job=job)
        lose_connection(driver, cluster.nodes[0].kill)
        cluster.nodes[0].restart()

    async def main():
        async with AsyncStore(driver).job("driven", detached=True) as job:
            work(job)

    if is_async:
        asyncio.run(main())
    else:
        with driver.job("driven", detached=True) as job:
            work(job)
    wait_until_empty(worker, other)


def test_leaving_a_detached_job_raises_if_no_node_can_end_it(start_cluster):
    cluster = start_cluster(1)
    driver = cluster.connect(0)
    job = driver.job("driven", detached=True)
    lose_connection(driver, cluster.nodes[0].kill)
    with pytest.raises(plasmid.NodeUnreachable), job:
        pass
