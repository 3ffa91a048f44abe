"""What a put that has raised leaves in its job's list."""

import asyncio
import contextlib
import time

import plasmid
from plasmid.aio import AsyncStore

TIMEOUT = 4


def test_a_list_calls_nothing_lost_that_a_failed_scatter_has_dropped(start_cluster):
    cluster = start_cluster(5, store="64MiB", timeout=TIMEOUT)
    writer, reader = cluster.connect(0), cluster.connect(1)
    job = reader.job("cohort", copies=2)
    saved = {writer.put(b"This opens the share.", job=job)}
    cluster.catalog.freeze()

    async def scatter_impatiently(store: AsyncStore) -> None:
        for step in range(1, 41):
            with contextlib.suppress(plasmid.Timeout):
                buffers = [bytes(20_000)] * 10
                saved.update(await store.scatter(buffers, cluster.names * 2, step / 5000, job=job))
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.3)
        cluster.nodes[0].kill()

    asyncio.run(scatter_impatiently(AsyncStore(writer)))
    cluster.catalog.thaw()
    time.sleep(2 * TIMEOUT)
    assert saved <= set(reader.refs(job))
