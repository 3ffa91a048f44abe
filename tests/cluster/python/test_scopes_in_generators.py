"""A generator's scope frees what the generator put, and not what others put meanwhile."""

import asyncio
import contextlib
import functools
import itertools
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from plasmid.aio import AsyncStore
from support import wait_until_empty

has_eager_tasks = pytest.mark.skipif(sys.version_info < (3, 12), reason="new in Python 3.12")


def eager_starter():
    """It has no frame of its own, so the task runs directly on top of its creator."""
    return functools.partial(asyncio.Task, loop=asyncio.get_running_loop(), eager_start=True)


@has_eager_tasks
@pytest.mark.parametrize("kind", ["coroutine", "step of a generator"])
def test_a_generators_scope_spares_an_eager_task_that_runs_on_top_of_it(here, kind):
    async def load():
        return here.put(b"index")

    async def loads():
        yield here.put(b"index")

    async def producer():
        with here.scope():
            yield eager_starter()(load() if kind == "coroutine" else anext(loads()))

    async def main():
        return await asyncio.gather(*[task async for task in producer()])

    assert here.contains(*asyncio.run(main()))


@has_eager_tasks
def test_an_eager_task_has_a_scope_of_its_own_after_its_creator_has_yielded(here):
    async def work():
        with here.scope():
            first = here.put(b"x")
            await asyncio.sleep(0)
            return first, here.put(b"x")

    async def producer():
        with here.scope():
            yield eager_starter()(work())

    async def main():
        async for task in producer():
            assert not any(map(here.contains, await task))

    asyncio.run(main())


def test_a_generators_scope_follows_it_to_another_thread(here):
    def batches():
        with here.scope():
            while True:
                yield here.put(b"batch")

    def step():
        with here.scope():
            return next(rest)

    next(rest := batches())
    with ThreadPoolExecutor(1) as thread:
        assert here.contains(thread.submit(step).result())
    rest.close()
    wait_until_empty(here)


@pytest.mark.parametrize("adds", [False, True])
@pytest.mark.parametrize("is_shared", [False, True])
def test_what_a_generator_keeps_passes_only_to_a_scope_around_all_its_steps(
    here, there, is_shared, adds
):
    def batches():
        with here.scope() as outer, here.scope():
            for _ in range(2):
                yield outer.keep(outer.add(there.put(b"batch")) if adds else here.put(b"batch"))

    with ThreadPoolExecutor(1) as thread, here.scope():
        next(rest := batches())
        [last] = thread.submit(list, rest).result() if is_shared else rest
    assert (there if adds else here).contains(last) == is_shared


def test_the_scope_of_an_abandoned_async_generator_takes_nothing_before_it_is_closed(here):
    async def batches():
        with here.scope():
            while True:
                yield here.put(b"batch")

    async def main():
        async for batch in batches():  # noqa: B007
            break
        return batch, here.put(b"result")

    assert list(map(here.contains, asyncio.run(main()))) == [False, True]


def test_a_scope_in_a_function_that_a_generator_calls_covers_its_block(here):
    def work():
        with here.scope():
            asyncio.run(put())
            here.put(b"x")

    async def put():
        here.put(b"x")

    def results():
        yield work()

    list(results())
    wait_until_empty(here)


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
