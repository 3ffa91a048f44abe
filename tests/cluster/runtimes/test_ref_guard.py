"""A ref that no search can find raises when a task uses it as a value. Known refs work as usual."""

import asyncio
import collections
import contextlib
import contextvars
import copy
import dataclasses
import datetime
import functools
import itertools
import multiprocessing
import queue
import threading
import types
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import greenlet
import numpy as np
import polars as pl
import pytest

import plasmid


def on_a_thread(call):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(call).result()


def caught(call):
    with contextlib.suppress(TypeError):
        return call()


USES = {
    "id": lambda it: it.id,
    "home": lambda it: it.home,
    "in NumPy, which catches errors": lambda it: np.array_equal([0], it),
    "caught on a thread": lambda it: on_a_thread(lambda: caught(lambda: bool(it))),
    "in a greenlet": lambda it: greenlet.greenlet(bool).switch(it),
    "in a new context": lambda it: contextvars.Context().run(bool, it),
    "==": lambda it: it == "A",
    "reflected !=": lambda it: "A".__ne__(it) is NotImplemented and it != "A",
    "<": lambda it: it < "A",
    "bool": bool,
    "in a set": lambda it: it in {"A"},
    "Counter": lambda it: collections.Counter([it]),
    "str": str,
    "repr": repr,
    "f-string": lambda it: f"{it}",
    "bytes": bytes,
    "size": lambda it: it.size,
    "hasattr": lambda it: hasattr(it, "upper"),
    "isinstance": lambda it: isinstance(it, str),
    "copy": copy.deepcopy,
    "on a thread": lambda it: on_a_thread(lambda: it == "A"),
    "on a thread's thread": lambda it: on_a_thread(lambda: on_a_thread(lambda: str(it))),
    "in asyncio": lambda it: asyncio.run(asyncio.to_thread(hash, it)),
}


def in_another_package(it):
    registry = types.ModuleType("registry")
    registry.__file__, registry.latest = "/site-packages/registry.py", it
    exec("def look_up(_): return latest", vars(registry))
    return [(registry.look_up(each) for each in "1")], lambda given: next(given[0])


def found_later(it):
    inbox = []
    return [(each for each in inbox)], lambda given: inbox.append(it) or next(given[0])


# Each gives an argument, and the way from that argument to what it hides.
PLACES = {
    "lazy frame": lambda it: (
        pl.DataFrame({"base": pl.Series([it], dtype=pl.Object)}).lazy(),
        lambda given: given.collect().item(),
    ),
    "another package": in_another_package,
    "found later": found_later,
    "callback": lambda it: (lambda: it, lambda given: given()),
    "closure": lambda it: (None, lambda _: it),
}


@pytest.fixture
def job(cluster, here, monkeypatch):
    monkeypatch.setenv("PLASMID_SOCKET", str(cluster.nodes[1].socket))
    return here.job("samples")


@pytest.mark.parametrize("kind", ["ref", "handle"])
def test_a_hidden_ref_raises_however_it_is_used(here, job, kind):
    handle = plasmid.Driver(here, job).put("A")
    hidden = handle if kind == "handle" else handle.result()
    silent = []
    for (place, hide), (name, use) in itertools.product(PLACES.items(), USES.items()):
        argument, take = hide(hidden)
        try:
            plasmid.task(lambda given, use=use, take=take: use(take(given)))(argument, job=job)
            silent.append((place, name))
        except TypeError:
            pass
    assert silent == []


def test_a_ref_that_an_iterator_finds_only_later_is_refused(here, job):
    inbox = []

    def is_adenine(bases):
        inbox.append(here.put_value("A", job=job))
        return next(bases[0]) == "A"

    with pytest.raises(TypeError, match="`unread`"):
        plasmid.task(is_adenine)([(each for each in inbox)], job=job)


def test_a_ref_that_the_driver_makes_while_the_task_runs_is_refused(here, job):
    inbox, has_begun = queue.SimpleQueue(), threading.Event()
    count = plasmid.task(lambda bases: has_begun.set() or collections.Counter(bases[0])["A"])
    with ThreadPoolExecutor(1) as pool:
        counted = pool.submit(count, [iter(inbox.get, None)], job=job)
        has_begun.wait()
        ref = here.put_value("A", job=job)
        assert use_as_a_ref(ref)  # The driver is not in the task.
        inbox.put(ref)
        inbox.put(None)
        with pytest.raises(TypeError, match="cannot be read"):
            counted.result()


@pytest.mark.parametrize("maker", ["task", "put"])
def test_a_ref_that_an_iterator_makes_on_the_tasks_thread_is_refused(here, job, maker):
    make = functools.partial(plasmid.task(abs) if maker == "task" else here.put_value, job=job)
    for argument, use in itertools.product(
        [lambda: [map(make, [0])], lambda: (map(make, [0]) for _ in "1")], [all, set, list]
    ):
        task = plasmid.task(lambda given, use=use: str(use(next(iter(given)))))
        with pytest.raises(TypeError, match="cannot be read"):
            task(argument(), job=job)


def test_a_ref_from_another_process_is_refused(here, job):
    near, far = multiprocessing.Pipe()
    with near, far:
        near.send(here.put_value(0, job=job))
        with pytest.raises(TypeError, match="cannot be read"):
            plasmid.task(lambda pipe: bool(pipe.recv()))(far, job=job)


def test_a_cache_may_have_refs_for_keys(here, job):
    load = functools.cache(lambda ref: plasmid.tasks.connection().get_value(ref))
    task, ref = plasmid.task(lambda ref: load(ref), unread="ref"), here.put_value("A", job=job)
    results = [task(plasmid.Ref.parse(str(ref)), job=job) for _ in range(2)]
    assert (here.get_values(results), load.cache_info().hits) == (["A", "A"], 1)


def test_a_task_may_take_the_ref_of_a_handle(here, job):
    handle = plasmid.Driver(here, job).put("A")
    assert here.get_value(plasmid.task(lambda: use_as_a_ref(handle.result()))(job=job)) is True


def test_a_checked_iterator_leaves_a_task_its_own_refs(here, job):
    task = plasmid.task(lambda reads: all(use_as_a_ref(here.put(read)) for read in reads))
    assert here.get_value(task((b"A" * n for n in (1, 2)), job=job)) is True


def test_a_built_in_function_may_be_the_one_that_uses_it(here, job):
    argument, _ = in_another_package(here.put_value("A", job=job))
    with pytest.raises(TypeError, match="cannot be read"):
        plasmid.task(lambda given: map(str, given[0]), split=True)(argument, job=job)


def use_as_a_ref(ref):
    assert ref and ref.size > 0 and not isinstance(ref, str) and not hasattr(ref, "upper")
    return {ref: 1}[plasmid.Ref.parse(str(ref))] == 1 and ref not in [None]


def test_the_refs_that_a_task_knows_work_as_usual(here, job):
    ref = here.put_value("A", job=job)
    inner = plasmid.task(lambda: "A")

    def run(given, stored, default=ref):
        store = plasmid.tasks.connection()
        made = [store.put(b"A", job=job), inner(job=job), on_a_thread(lambda: store.put(b"A"))]
        refs = [given.popleft(), stored[0], default, *made]
        return all(map(use_as_a_ref, refs)) and on_a_thread(lambda: all(map(use_as_a_ref, refs)))

    given, stored = collections.deque([copy.copy(ref)]), here.put_value([ref], job=job)
    task = plasmid.task(run, unread=["given", "default"])
    assert here.get_value(task(given, stored, job=job)) is True


def test_a_pool_that_an_earlier_task_started_serves_the_next(here, job):
    with ThreadPoolExecutor(1) as pool:
        task = plasmid.task(lambda: use_as_a_ref(pool.submit(here.put, b"A").result()))
        assert [here.get_value(task(job=job)) for _ in range(2)] == [True, True]


def test_an_unread_queue_may_bring_refs_and_other_things(here, job):
    inbox = queue.SimpleQueue()
    inbox.put(here.put(b"A"))
    inbox.put("done")
    task = plasmid.task(
        lambda inbox: all(map(use_as_a_ref, iter(inbox.get, "done"))), unread="inbox"
    )
    assert here.get_value(task(inbox, job=job)) is True


def test_a_hidden_ref_may_be_read_freed_or_passed_on(here, job):
    ref, inner = here.put_value("A", job=job), plasmid.task(lambda base: base + "C")

    def run():
        store = plasmid.tasks.connection()
        read = store.get_value(ref), store.get_values([ref]), store.get_value(inner(ref, job=job))
        store.free(ref)
        return read, ref

    assert here.get_value(plasmid.task(run)(job=job)) == (("A", ["A"], "AC"), ref)
    assert use_as_a_ref(ref)


def test_a_split_task_that_has_caught_a_misuse_leaves_no_part(here, job):
    ref = here.put_value(False)

    @plasmid.task(split=True)
    def parts():
        yield bytes(2 << 20)
        yield caught(lambda: bool(ref))

    with pytest.raises(TypeError, match="cannot be read"):
        parts(job=job)
    assert here.refs(job) == []


def test_only_what_can_bring_refs_under_unread_excuses_an_unknown_one(here, job):
    hidden, ref = here.put_value(False, job=job), here.put_value("A", job=job)
    pair = collections.namedtuple("Pair", "ref other")
    record = dataclasses.make_dataclass("Record", ["ref", "other"])
    for kind, other in itertools.product([pair, record], [Path(), job, datetime.date.min, len]):
        sound = plasmid.task(lambda given: use_as_a_ref(given.ref), unread="given")
        assert here.get_value(sound(kind(ref, other), job=job)) is True
        with pytest.raises(TypeError, match="cannot be read"):
            plasmid.task(lambda given: bool(hidden), unread="given")(kind(ref, other), job=job)
    (future := Future()).set_result(ref)
    for take in (future.result, lambda: ref, [ref].pop):
        task = plasmid.task(lambda take: use_as_a_ref(take()), unread="take")
        assert here.get_value(task(take, job=job)) is True


def test_a_greenlet_that_no_task_has_started_is_not_guarded(here, job):
    ref = here.put_value("A", job=job)
    worker = greenlet.greenlet(plasmid.task(lambda: greenlet.getcurrent().parent.switch()))
    worker.switch(job=job)
    assert use_as_a_ref(ref) and greenlet.greenlet(use_as_a_ref).switch(ref)
    assert here.get_value(worker.switch("A")) == "A"


def test_a_ref_that_a_task_makes_through_an_async_store_is_its_own(here, job):
    async def make():
        return await plasmid.aio.AsyncStore(here).run(lambda: here.put(b"A"))

    assert here.get_value(plasmid.task(lambda: use_as_a_ref(asyncio.run(make())))(job=job)) is True
