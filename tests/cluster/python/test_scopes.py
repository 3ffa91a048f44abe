"""A scope frees what its own thread or task put, and nothing else."""

import asyncio
import contextlib
import contextvars
import threading
import types
from concurrent.futures import ThreadPoolExecutor

import pytest

import plasmid
from plasmid.aio import AsyncStore
from support import frozen, wait_until_empty


@pytest.mark.parametrize("is_blocking", [False, True], ids=["async", "blocking"])
def test_a_scope_spares_a_task_that_was_started_inside_it(here, is_blocking):
    store = AsyncStore(here)

    async def load():
        return here.put(b"index") if is_blocking else await store.put(b"index")

    async def main():
        async with store.scope():
            return await asyncio.create_task(load()), await store.put(b"scratch")

    assert list(map(here.contains, asyncio.run(main()))) == [True, False]


def test_a_scope_spares_a_thread_that_has_its_context(here):
    refs = []
    with here.scope():
        run = contextvars.copy_context().run
        thread = threading.Thread(target=run, args=[lambda: refs.append(here.put(b"x"))])
        thread.start()
        thread.join()
    assert here.contains(refs[0])


def test_keep_returns_the_refs_of_an_iterator(here):
    with here.scope() as scope:
        refs = scope.keep(map(here.put, [b"GAT", b"TACA"]))
        assert scope.keep(refs) is refs
    assert here.get_many(refs) == [b"GAT", b"TACA"]


def test_a_threads_scope_covers_the_event_loop_that_runs_inside_it(here):
    with here.scope():
        asyncio.run(AsyncStore(here).put(b"brief"))
    wait_until_empty(here)


def test_a_threads_scope_covers_what_an_older_runner_is_given_but_not_its_older_tasks(here):
    store, go = AsyncStore(here), asyncio.Event()

    async def load():
        await go.wait()
        return await store.put(b"index")

    async def step(loader):
        go.set()
        return here.put(b"a"), *await asyncio.gather(store.put(b"b"), loader)

    with asyncio.Runner() as runner:
        loader = runner.get_loop().create_task(load())
        with here.scope():
            refs = runner.run(step(loader))
        with ThreadPoolExecutor(1) as thread, here.scope():
            refs += (thread.submit(asyncio.run, load()).result(),)
    assert list(map(here.contains, refs)) == [False, False, True, True]


def test_a_scope_frees_what_it_is_given_from_any_thread(here, there):
    with ThreadPoolExecutor(2) as pool, here.scope() as scope:
        refs = scope.add(pool.map(here.put, [b"GAT", b"TACA"]))
        kept = scope.keep(pool.submit(lambda: scope.add(here.put(b"kept"))).result())
        scope.add(there.put(b"another owner's"))
    assert [*map(here.contains, [*refs, kept])] == [False, False, True]
    wait_until_empty(there)
    with pytest.raises(plasmid.InvalidArgument, match="only inside"):
        scope.add(kept)


def test_a_scope_spares_the_other_tasks_of_a_loop_that_is_not_asyncios(here):
    @types.coroutine
    def switch():
        yield

    async def in_a_scope():
        with here.scope():
            await switch()
            refs.append(here.put(b"scratch"))

    async def other():
        refs.append(here.put(b"result"))

    refs, first = [], in_a_scope()
    for task in (first, other(), first):
        with contextlib.suppress(StopIteration):
            task.send(None)
    assert list(map(here.contains, refs)) == [True, False]


def test_overlapping_scopes_do_not_pile_up(cluster, start_worker):
    script = """
        import threading
        store = plasmid.connect(sys.argv[1])

        def overlap():
            last = store.scope().__enter__()
            for _ in range(20_000):
                scope = store.scope().__enter__()
                last.__exit__(None, None, None)
                last = scope
            last.__exit__(None, None, None)

        threading.stack_size(256 << 10)
        threading.Thread(target=overlap).start()
    """
    worker = start_worker(script, cluster.nodes[0].socket)
    assert (*worker.communicate(), worker.returncode) == ("", "", 0)


def test_an_outer_scope_keeps_what_was_put_in_an_inner_one(here):
    with here.scope() as outer, here.scope(), here.scope():
        kept, ended = outer.keep(here.put(b"kept")), here.put(b"ended")
    assert here.contains(kept) and not here.contains(ended)


WRITES = {
    "put": lambda store, _: store.put(b"x"),
    "put_many": lambda store, _: store.put_many([b"x"]),
    "put_joined": lambda store, _: store.put_joined([b"x"]),
    "put_value": lambda store, _: store.put_value("x"),
    "scatter": lambda store, _: store.scatter([b"x"], [store.node]),
    "adopt": lambda store, ref: store.adopt(ref),
    "run": lambda store, _: store.run(lambda: store.store.put(b"x")),
}


def test_a_scope_covers_its_tasks_calls_that_gather_or_wait_for_awaits(here):
    store, source = AsyncStore(here), here.put(b"x")

    async def main(write):
        async with store.scope():
            made = await asyncio.gather(*(write(store, source) for _ in range(2)))
            return [*made, await asyncio.wait_for(write(store, source), 60)]

    for name, write in WRITES.items():
        refs = [made[0] if isinstance(made, list) else made for made in asyncio.run(main(write))]
        assert not any(map(here.contains, refs)), name


@pytest.mark.parametrize("start", [asyncio.ensure_future, lambda call: call], ids=["task", "call"])
def test_a_write_goes_to_the_scope_of_its_call_whatever_scope_awaits_it(here, start):
    store, source = AsyncStore(here), here.put(b"x")

    async def in_a_scope(write):
        async with store.scope():
            made = await write
        return made[0] if isinstance(made, list) else made

    async def main(write):
        outside = await start(in_a_scope(write(store, source)))
        async with store.scope():
            inside = await start(in_a_scope(write(store, source)))
            assert here.contains(inside)
        assert here.contains(outside) and not here.contains(inside)

    for write in WRITES.values():
        asyncio.run(main(write))


def test_a_threads_scope_covers_what_it_runs_in_a_copy_of_its_context(here):
    with here.scope():
        ref = contextvars.copy_context().run(here.put, b"x")
    assert not here.contains(ref)


@pytest.mark.parametrize("fails", [True, False])
def test_a_scope_that_an_exception_ends_undoes_its_unfinished_writes(cluster, here, fails):
    store = AsyncStore(here)

    async def main():
        with frozen(cluster.nodes[0]), contextlib.suppress(KeyError), here.scope():
            writes = asyncio.gather(store.put(b"a"), store.put_many([b"b"]), return_exceptions=True)
            if fails:
                raise KeyError
        return await writes

    one, many = asyncio.run(main())
    if fails:
        assert type(one) is type(many.results[0]) is plasmid.Cancelled
        wait_until_empty(here)
    else:
        assert here.get_many([one, *many]) == [b"a", b"b"]


@pytest.mark.parametrize("fails", [False, True])
def test_a_write_that_outlasts_its_scope_passes_to_the_enclosing_one(cluster, here, fails):
    store = AsyncStore(here)

    async def main():
        with contextlib.suppress(KeyError), here.scope():
            with frozen(cluster.nodes[0]):
                with here.scope(), here.scope():
                    begun = asyncio.ensure_future(store.put(b"a"))
                    await asyncio.sleep(0)
                    writes = asyncio.gather(begun, store.put(b"b"), return_exceptions=True)
                if fails:
                    raise KeyError
            assert here.get_many(await writes) == [b"a", b"b"]
        assert [type(one) is plasmid.Cancelled for one in await writes] == [fails] * 2

    asyncio.run(main())
    wait_until_empty(here)


def test_a_gathers_first_error_leaves_nothing_in_an_async_scope(here):
    store = AsyncStore(here)

    async def main():
        with pytest.raises(plasmid.StoreFull):
            async with store.scope():
                await asyncio.gather(*(store.put(bytes(n << 20)) for n in [80] + [1] * 32))
        await asyncio.gather(
            *asyncio.all_tasks() - {asyncio.current_task()}, return_exceptions=True
        )

    asyncio.run(main())
    wait_until_empty(here)


def test_a_failed_scope_undoes_the_puts_of_a_call_that_it_runs(here):
    store, has_ended = AsyncStore(here), threading.Event()

    async def main():
        with contextlib.suppress(KeyError):
            async with store.scope():
                call = asyncio.create_task(store.run(lambda: has_ended.wait() and here.put(b"x")))
                await asyncio.sleep(0)
                raise KeyError
        has_ended.set()
        with pytest.raises(plasmid.Cancelled):
            await call

    asyncio.run(main())
    wait_until_empty(here)
