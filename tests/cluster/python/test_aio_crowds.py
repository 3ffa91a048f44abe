"""An AsyncStore with many calls at once, in a new loop or child, and as its program ends."""

import asyncio
import contextlib
import time

import pytest

import plasmid
from faults import TIMEOUT, raises_in_time
from plasmid.aio import AsyncStore
from support import MIB, PATIENCE_SECONDS, frozen, wait_until, wait_until_empty, wait_until_queued


def test_a_store_works_in_a_new_loop_though_the_last_left_a_get_waiting(cluster, here, there):
    store, refs = AsyncStore(here), there.put_many([b"first", b"second"])

    async def get_once_thawed():
        asyncio.get_running_loop().call_later(0.01, cluster.nodes[1].thaw)
        return await store.get(refs[1], timeout=60)

    with contextlib.closing(asyncio.new_event_loop()) as loop, frozen(cluster.nodes[1]):
        left = loop.create_task(store.get(refs[0]))
        assert not loop.run_until_complete(asyncio.wait([left], timeout=0))[0]
        assert asyncio.run(get_once_thawed()) == b"second"
        assert loop.run_until_complete(left) == b"first"


def test_calls_fail_in_a_forked_child(cluster, start_worker):
    script = """
        import asyncio
        store = plasmid.aio.AsyncStore(plasmid.connect(sys.argv[1]))
        ref = asyncio.run(store.put(b"parent's"))
        asyncio.run(store.stats())
        if os.fork() == 0:
            for call in (store.put(b"child's", 20), store.stats(20), store.get(ref, 20)):
                try:
                    asyncio.run(call)
                except plasmid.NodeUnreachable as error:
                    print("fork" in str(error))
            store.close()
    """
    assert start_worker(script, cluster.nodes[0].socket).communicate() == ("True\n" * 3, "")


def test_puts_that_wait_for_room_do_not_hold_up_one_that_fits(here, there):
    store, ref, large = AsyncStore(here), there.put(bytes(58 * MIB)), bytes(7 * MIB)

    async def put_and_free():
        await store.free(await store.put(large))

    async def main():
        with await store.get(ref):
            others = asyncio.gather(*(put_and_free() for _ in range(30)))
            await asyncio.to_thread(wait_until_queued, here, 8)
            await store.put(b"a small result", timeout=30)
        await others

    asyncio.run(main())


@pytest.mark.parametrize("case", ["many", "after_a_timeout"])
def test_all_calls_hear_of_their_nodes_silence_in_time(start_testbed, case):
    testbed = start_testbed(1)
    store = AsyncStore(testbed.connect(0))
    ref = store.store.put(b"AC")

    async def main():
        if case == "many":
            calls = [call for _ in range(30) for call in (store.put_many([b""]), store.free(ref))]
        else:
            with pytest.raises(plasmid.Timeout):
                await store.get(ref, timeout=0.2)
            calls = [store.get(ref)]
        with raises_in_time(plasmid.NodeUnreachable, testbed):
            errors = await asyncio.gather(*calls, return_exceptions=True)
            raise errors[0]
        return errors

    with frozen(testbed.nodes[0]):
        errors = asyncio.run(main())
    assert {type(error) for error in errors} == {plasmid.NodeUnreachable}
    assert case != "many" or all(len(error.results) == 1 for error in errors[::2])


@pytest.mark.parametrize("ending", ["put.cancel()", "put.cancel(); await asyncio.wait([put])", ""])
@pytest.mark.parametrize("closing", ["store.close()", "store.store.__exit__()", ""])
def test_a_detached_put_that_its_program_gives_up_leaves_nothing(
    cluster, here, start_worker, ending, closing
):
    script = f"""
        import asyncio

        async def main():
            store = await plasmid.aio.connect(sys.argv[1])
            homes = [store.node, sys.argv[2]]
            put = asyncio.create_task(store.scatter([bytes(1 << 20)] * 2, homes, detached=True))
            while (await store.stats())["detached_objects"] < 2:
                await asyncio.sleep(0.001)
            {ending}
            {closing}
            put.add_done_callback(lambda put: put.cancelled() or put.exception())

        asyncio.run(main())
    """
    with frozen(cluster.nodes[1]):
        worker = start_worker(script, cluster.nodes[0].socket, cluster.names[1])
        assert (*worker.communicate(), worker.returncode) == ("", "", 0)
    wait_until_empty(here)


def test_locations_beyond_any_number_of_threads_hear_of_a_silent_owner_in_time(start_testbed):
    testbed = start_testbed(2)
    store, there = AsyncStore(testbed.connect(0)), testbed.connect(1)
    refs = there.put_many([b"AC"] * 20)

    async def main():
        with raises_in_time(plasmid.OwnerDied, testbed):
            raise (await asyncio.gather(*map(store.locations, refs), return_exceptions=True))[-1]

    with frozen(testbed.nodes[1]):
        asyncio.run(main())


def test_frees_beyond_any_number_of_threads_hear_of_a_silent_owner_in_time(start_testbed):
    testbed = start_testbed(2)
    store, there = AsyncStore(testbed.connect(0)), testbed.connect(1)
    refs = there.put_many([b"AC"] * 20)

    async def main():
        with raises_in_time(plasmid.OwnerDied, testbed):
            raise (await asyncio.gather(*map(store.free, refs), return_exceptions=True))[-1]

    with frozen(testbed.nodes[1]):
        asyncio.run(main())


def test_values_that_are_slow_to_pickle_take_turns(here):
    store, under_way, counts = AsyncStore(here), set(), []

    class Slow:
        def __reduce__(self):
            under_way.add(self)
            counts.append(len(under_way))
            time.sleep(0.2)
            under_way.remove(self)
            raise ValueError  # So that no call ever waits for the node, which would add threads.

    async def main():
        await asyncio.gather(*(store.put_value(Slow()) for _ in range(24)), return_exceptions=True)

    asyncio.run(main())
    assert len(counts) == 24 and max(counts) <= 8


def test_writes_beyond_the_most_threads_hold_up_no_other(cluster, here):
    store = AsyncStore(here)

    async def main():
        with frozen(cluster.nodes[1]):
            others = asyncio.gather(*(store.scatter([b"AC"], cluster.names[1:2]) for _ in range(8)))
            await asyncio.sleep(0)
            late, *_ = await asyncio.gather(store.put(b"AC", timeout=0.5), return_exceptions=True)
        await others
        return late

    assert isinstance(asyncio.run(main()), plasmid.Ref)


def test_close_undoes_all_detached_writes_together(start_testbed):
    testbed = start_testbed(1)
    store, other = AsyncStore(testbed.connect(0)), testbed.connect(0)

    async def main():
        puts = [asyncio.create_task(store.put(b"AC", detached=True)) for _ in range(24)]
        await asyncio.sleep(0)
        wait_until(lambda: other.stats()["detached_objects"] == 24, "no task has taken them")
        with frozen(testbed.nodes[0]):
            began = time.monotonic()
            store.close()
            seconds = time.monotonic() - began
        await asyncio.gather(*puts, return_exceptions=True)
        return seconds

    # In turns of eight it takes about three timeouts, and one after another over twenty.
    assert asyncio.run(main()) < 2.5 * TIMEOUT
    wait_until_empty(other)


@pytest.mark.xfail(reason="journal/bugs/client-a-million-errors-take-time.md")
def test_many_gathers_that_fail_together_all_hear_in_time(start_testbed):
    testbed = start_testbed(2)
    store, there = AsyncStore(testbed.connect(0)), testbed.connect(1)
    refs = there.put_many([b"AC"] * 4000)

    async def main():
        with raises_in_time(plasmid.OwnerDied, testbed):
            gathers = [store.get_many(refs) for _ in range(300)]
            raise (await asyncio.gather(*gathers, return_exceptions=True))[-1]

    with frozen(testbed.nodes[1]):
        asyncio.run(main())


@pytest.mark.parametrize("is_daemon", [True, False])
def test_only_a_loop_that_is_no_daemon_outlasts_the_main_thread(cluster, start_worker, is_daemon):
    script = """
        import asyncio, threading, plasmid.aio
        store = plasmid.aio.AsyncStore(plasmid.connect(sys.argv[1]))
        is_daemon, has_begun = sys.argv[2] == "True", threading.Event()

        async def publish():
            while is_daemon or threading.main_thread().is_alive():
                await store.free(await store.put(b"progress"))
                await store.stats()
                has_begun.set()
            assert await store.get(await store.put(b"last")) == b"last"

        async def main():
            await asyncio.gather(*(publish() for _ in range(20)))
            print("done")

        threading.Thread(target=asyncio.run, args=[main()], daemon=is_daemon).start()
        has_begun.wait()
    """
    worker = start_worker(script, cluster.nodes[0].socket, is_daemon)
    said, _ = worker.communicate(timeout=PATIENCE_SECONDS)
    assert (said, worker.returncode) == ("" if is_daemon else "done\n", 0)
