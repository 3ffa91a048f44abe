"""A scope frees what its own thread, task or generator put, and nothing else."""

import asyncio
import contextlib
import contextvars
import itertools
import threading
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


def test_a_generators_scope_covers_the_generator_and_not_its_consumer(here):
    def batches():
        with here.scope():
            for _ in range(3):
                yield here.put(b"batch")

    made, results = [], []
    for batch in batches():
        made.append(batch)
        results.append(here.put(b"result"))
    assert all(map(here.contains, results)) and not any(map(here.contains, made))


def test_a_consumers_scope_does_not_take_what_a_generator_puts_in_its_own(here):
    def batches():
        with here.scope():
            while True:
                yield here.put(b"batch")

    next(generator := batches())
    with here.scope():
        batch = next(generator)
    assert here.contains(batch)
    generator.close()
    wait_until_empty(here)


def test_an_async_generators_scope_spares_its_consumer(here):
    store = AsyncStore(here)

    async def batches():
        async with store.scope():
            yield await store.put(b"batch")

    async def main():
        return [(batch, await store.put(b"result")) async for batch in batches()]

    assert list(map(here.contains, *asyncio.run(main()))) == [False, True]


def test_a_scope_that_is_entered_on_behalf_of_a_block_covers_that_block(here):
    @contextlib.contextmanager
    def step():
        with here.scope():
            yield

    with step():
        here.put(b"x")
    with contextlib.ExitStack() as stack:
        tuple(stack.enter_context(store.scope()) for store in [here])
        here.put(b"x")
    wait_until_empty(here)


def test_tasks_of_a_loop_that_a_generator_runs_have_scopes_of_their_own(here):
    async def in_a_scope():
        with here.scope():
            await asyncio.sleep(0)
            await asyncio.sleep(0)

    async def outside():
        return here.put(b"x")

    async def main():
        return await asyncio.gather(in_a_scope(), outside())

    [(_, ref)] = (asyncio.run(main()) for _ in range(1))
    assert here.contains(ref)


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


def test_a_call_that_is_awaited_in_a_later_scope_goes_to_that_one(here):
    store = AsyncStore(here)

    async def in_a_scope(put):
        async with store.scope():
            return await put

    async def main():
        async with store.scope():
            assert not here.contains(await asyncio.create_task(in_a_scope(store.put(b"x"))))

    asyncio.run(main())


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


@pytest.mark.parametrize("kind", ["next", "for", "islice", "class"])
def test_a_generator_that_a_context_manager_reads_keeps_its_scope_to_itself(here, kind):
    def batches():
        with here.scope():
            yield here.put(b"batch")

    @contextlib.contextmanager
    def by_next():
        yield next(rest)

    @contextlib.contextmanager
    def by_for():
        for batch in rest:
            yield batch
            break

    @contextlib.contextmanager
    def by_islice():
        yield from itertools.islice(rest, 1)

    class ByClass(contextlib.nullcontext):
        def __enter__(self):
            return next(rest)

    rest = batches()
    with {"next": by_next, "for": by_for, "islice": by_islice, "class": ByClass}[kind]() as batch:
        mine = here.put(b"mine")
        list(rest)
    assert here.contains(mine) and not here.contains(batch)


def test_a_context_manager_may_delegate_to_a_generator_with_a_scope(here):
    def scoped():
        with here.scope():
            yield

    @contextlib.contextmanager
    def step():
        yield from scoped()

    for _ in range(100):  # Until the interpreter has specialized the code.
        with step():
            ref = here.put(b"x")
        assert not here.contains(ref)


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


def test_a_generator_that_was_peeked_at_still_puts_in_its_own_scope(here):
    def batches():
        with here.scope():
            while True:
                yield here.put(b"batch")

    @contextlib.contextmanager
    def first():
        yield from itertools.islice(rest, 1)

    rest = batches()
    with first(), here.scope():
        batch = next(rest)
    assert here.contains(batch)
    rest.close()
    wait_until_empty(here)


def test_a_generator_that_is_peeked_at_twice_keeps_its_objects_until_it_is_dropped(here):
    def batches():
        with here.scope():
            while True:
                yield here.put(b"batch")

    @contextlib.contextmanager
    def first(of):
        yield from itertools.islice(of, 1)

    rest = batches()
    with first(rest):
        pass
    with here.scope(), first(rest) as second:
        pass
    assert here.contains(second)
    del rest
    wait_until_empty(here)


def test_a_peeked_generator_keeps_what_its_own_delegate_puts(here):
    def puts():
        while True:
            yield here.put(b"batch")

    def batches():
        with here.scope():
            yield from puts()

    @contextlib.contextmanager
    def first():
        yield from itertools.islice(rest, 1)

    rest = batches()
    with first():
        pass
    with here.scope(), first() as second:
        pass
    assert here.contains(second)
    rest.close()
