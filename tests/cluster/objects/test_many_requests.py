"""Calls that are too many for the node to keep at once wait their turn, and so do look-ups."""

import asyncio
import time
from pathlib import Path

import pytest

import plasmid
from faults import raises_in_time
from plasmid.aio import AsyncStore
from support import PATIENCE_SECONDS, build_preload, frozen, measures_memory, wait_until


@measures_memory
def test_gathers_beyond_the_nodes_allowance_wait_and_let_small_gets_pass(cluster, here, there):
    store, near = AsyncStore(here), here.put(b"near")
    refs = [there.put(b"far")] * 40_000

    async def gather() -> int:
        return len(await store.get_many(refs))

    async def main():
        with frozen(cluster.nodes[1]):
            gathers = [asyncio.create_task(gather()) for _ in range(36)]
            await asyncio.sleep(0)
            assert await store.get(near, PATIENCE_SECONDS) == b"near"
            gathers.pop(0).cancel()
            gathers.pop(-2).cancel()
        return await asyncio.gather(*gathers)

    assert asyncio.run(main()) == [len(refs)] * 34


@measures_memory
def test_streams_beyond_the_nodes_allowance_go_on(here):
    refs = [here.put(b"near")] * 200_000
    streams = [here.stream(refs) for _ in range(21)]
    while streams:
        assert next(streams.pop(0))[1] == b"near"


@measures_memory
def test_a_stream_in_parts_yields_each_object_and_has_one_timeout(start_testbed):
    testbed = start_testbed(2)
    here, there = testbed.connect(0), testbed.connect(1)
    refs = here.put_many([b"%d" % number for number in range(2500)])
    far = there.put(b"far")
    others = [here.stream(refs[:1] * 200_000) for _ in range(19)]

    got = [(ref, bytes(view)) for ref, view in here.stream(refs)]
    assert sorted(got, key=lambda item: int(item[1])) == [
        (ref, b"%d" % number) for number, ref in enumerate(refs)
    ]

    stream = here.stream([far] * 2500)
    with frozen(testbed.nodes[1]), raises_in_time(plasmid.OwnerDied, testbed):
        for _ in range(2499):
            with pytest.raises(plasmid.OwnerDied):
                next(stream)
        next(stream)
    assert next(others[0])[0] == refs[0]


def test_idle_streams_of_local_objects_cost_their_node_little(start_cluster):
    cluster = start_cluster(2, timeout=2)
    here, there = cluster.connect(0), cluster.connect(1)
    local, far = here.put(b"x"), there.put(b"x")

    def nanoseconds_used() -> int:
        return int(Path(f"/proc/{cluster.nodes[0].pid}/schedstat").read_text().split()[0])

    def cost_of_idling(later: plasmid.Ref) -> int:
        streams = [here.stream([local] * 30_000 + [later] * 20_000) for _ in range(20)]
        for stream in streams:
            next(stream)
        before = nanoseconds_used()
        time.sleep(4)
        return nanoseconds_used() - before

    assert cost_of_idling(local) < 0.4 * cost_of_idling(far)


def test_a_stalled_scatter_keeps_within_the_nodes_allowance(start_cluster, background):
    cluster = start_cluster(2, store="128MiB", timeout="10m")
    here, count = cluster.connect(0), 300_000
    with frozen(cluster.nodes[1]):
        scatter = background(here.scatter, [b""] * count, [cluster.names[1]] * count)
        wait_until(lambda: here.stats()["queued_pushes"] > 250_000, "it has run ahead")
        with pytest.raises(TimeoutError):
            scatter.result(0.5)
        assert here.stats()["queued_pushes"] < 280_000
    assert len(scatter.result()) == count


def test_a_slow_look_up_of_a_name_heeds_timeout_and_ctrl_c(
    cluster, start_worker, scratch, monkeypatch
):
    monkeypatch.setenv("LD_PRELOAD", str(build_preload("slow_resolver.cc", scratch)))
    script = """
        import signal
        store = plasmid.connect(sys.argv[1])
        try:
            store.scatter([b"AC"], ["slow.test:1"], timeout=0.05)
        except plasmid.Timeout as error:
            print("slow.test" in str(error))
        ref = store.put(b"AC")
        try:
            signal.signal(signal.SIGALRM, signal.default_int_handler)
            signal.setitimer(signal.ITIMER_REAL, 0.05)
            store.push(ref, "slow.test:1")
        except KeyboardInterrupt:
            store.push(ref, sys.argv[2].replace("127.0.0.1", "localhost")).wait()
            print("interrupted")
    """
    worker = start_worker(script, cluster.nodes[0].socket, cluster.names[1])
    assert worker.communicate(timeout=PATIENCE_SECONDS) == ("True\ninterrupted\n", "")
