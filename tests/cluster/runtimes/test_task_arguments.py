"""A task and `Driver.get` give the value for each ref or handle, or else refuse the call."""

import argparse
import collections
import contextlib
import copy
import dataclasses
import functools
import gc
import inspect
import itertools
import logging
import pickle
import queue
import random
import sys
import types
import weakref
from collections.abc import Generator
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.pool import ThreadPool

import numpy as np
import pandas as pd
import pytest
import tqdm

import plasmid

Pair = collections.namedtuple("Pair", "tumour normal")


@dataclasses.dataclass(slots=True)
class Sample:
    passed: object


class Cohort:
    def __init__(self, passed):
        self.samples = [{"passed": passed}]


class Lanes(list):
    pass


READ = {
    "named tuple": lambda item: Pair(1, item),
    "defaultdict": lambda item: collections.defaultdict(list, a=[item]),
    "OrderedDict": lambda item: collections.OrderedDict(b=item, a=(item,)),
    "Counter": lambda item: collections.Counter({"a": item}),
}
REFUSED = {
    "set": lambda item: {item},
    "key": lambda item: {(item, 1): 2},
    "deque": lambda item: collections.deque([item]),
    "values": lambda item: {"a": item}.values(),
    "subclass": lambda item: Lanes([item]),
    "dataclass": lambda item: [Sample(item)],
    "instance": Cohort,
    "namespace": lambda item: types.SimpleNamespace(passed=item),
    "options": lambda item: argparse.Namespace(passed=item),
    "also elsewhere": lambda item: [Sample(shared := [item]), shared],
    "array": lambda item: np.fromiter([item], object),
    "frame": lambda item: pd.DataFrame({"passed": np.fromiter([item], object)}),
    "generator": lambda item: (each for each in [item]),
    "zip": lambda item: zip([item], [1], strict=True),
}


@pytest.fixture
def driver(cluster, here, monkeypatch):
    monkeypatch.setenv("PLASMID_SOCKET", str(cluster.nodes[1].socket))
    return plasmid.Driver(here, here.job("arguments"))


def as_given(driver, argument):
    given = []
    plasmid.task(given.append)(argument, job=driver.job)
    return given[0]


def test_named_tuples_and_the_standard_dicts_are_read(driver):
    handle = driver.put(False)
    for make in READ.values():
        got = driver.get(make(handle)), as_given(driver, make(handle.result()))
        assert repr(got) == repr((make(False),) * 2)


def test_a_ref_or_a_handle_anywhere_else_is_refused_unless_it_is_unread(driver):
    handle, task = driver.put(False), plasmid.task(lambda given: None)
    with ThreadPoolExecutor(1) as pool:
        for make in REFUSED.values():
            with pytest.raises(TypeError, match="cannot be read"):
                driver.get(make(handle))
            with pytest.raises(TypeError, match="cannot be read"):
                driver.get(driver.submit(pool.submit, task, make(handle)))
            with pytest.raises(TypeError, match="`unread`"):
                task(make(handle.result()), job=driver.job)
            plasmid.task(lambda given: None, unread="given")(make(handle.result()), job=driver.job)
            task([make(False), pool, logging.getLogger(), driver], job=driver.job)
    with pytest.raises(TypeError, match=r"Driver\.submit"):
        task(handle, job=driver.job)
    with pytest.raises(TypeError, match=r"Driver\.submit"):
        plasmid.task(functools.partial(lambda given: None, handle))(job=driver.job)


def test_a_handle_that_an_iterator_makes_later_is_refused(driver):
    def handles():
        yield driver.put(False)

    for lazy in handles(), enumerate(map(driver.put, [False])), itertools.chain(handles()):
        with pytest.raises(TypeError, match="cannot be read"):
            list(as_given(driver, lazy))
    with pytest.raises(TypeError, match="cannot be read"):
        plasmid.task(lambda *lazy: all(lazy[0]))(handles(), job=driver.job)
    assert list(as_given(driver, map(abs, [-1, 2]))) == [1, 2]


def test_an_iterator_that_can_make_no_ref_is_given_as_it_is(driver):
    for items in itertools.count(), enumerate("AC"), itertools.chain([1], itertools.repeat(2)):
        assert as_given(driver, items) is items


def test_an_iterator_whose_items_are_checked_behaves_as_itself(driver):
    reads = (read for read in "ACGT")
    given = as_given(driver, reads)
    assert isinstance(given, Generator)
    assert inspect.isgenerator(given)
    assert given in {reads}
    assert (next(given), given.send(None)) == ("A", "C")
    del given
    assert next(reads) == "G"

    given = as_given(driver, itertools.tee(read for read in "AC")[0])
    assert list(copy.copy(given)) == list(given) == ["A", "C"]
    assert type(pickle.loads(pickle.dumps(as_given(driver, map(abs, [-1]))))) is map


def test_a_ref_that_a_pool_gives_later_is_refused(driver):
    check = functools.partial(plasmid.task(lambda depth: depth > 30), job=driver.job)
    with ThreadPoolExecutor(1) as pool, pytest.raises(TypeError, match="cannot be read"):
        list(as_given(driver, enumerate(pool.map(check, [12]))))


VERDICTS = {}


def verdict_of(sample):
    return VERDICTS[sample]


class Verdicts:
    def __next__(self):
        return verdict_of("a")


def test_a_handle_from_an_iterator_inside_a_list_is_refused(driver, monkeypatch):
    monkeypatch.setitem(VERDICTS, "a", driver.put(False))
    check = functools.partial(plasmid.task(abs), job=driver.job)
    with ThreadPoolExecutor(1) as pool:
        for make in (
            lambda: map(driver.put, [False]),
            lambda: map(driver.store.put, [b""]),
            lambda: map(VERDICTS.get, "a"),
            lambda: map(check, [0]),
            lambda: pool.map(check, [0]),
            lambda: (verdict_of(sample) for sample in "a"),
            Verdicts,
        ):
            for nested, take in (
                ([make()], lambda given: given[0]),
                (Cohort(make()), lambda given: given.samples[0]["passed"]),
                ((each for _ in "a" for each in [[make()]]), lambda given: next(given)[0]),
            ):
                with pytest.raises(TypeError, match="cannot be read"):
                    plasmid.task(lambda given, take=take: bool(next(take(given))))(
                        nested, job=driver.job
                    )


def test_an_iterator_inside_a_list_that_can_make_no_ref_is_given_as_it_is(driver):
    with open(__file__) as file:
        for lazy in map(abs, [1]), (pd.Series(np.arange(n)) for n in [1]), file, iter([1]):
            assert as_given(driver, nested := [lazy]) is nested
    groups = as_given(driver, itertools.groupby(0 for _ in "ab"))
    assert [list(group) for _, group in groups] == [[0, 0]]


def test_a_dict_may_change_while_a_task_is_given_it(driver):
    """As it does if tasks on other threads share it."""
    counts = collections.Counter(range(9))
    sys.setprofile(lambda *_: len(counts) < 5000 and counts.setdefault(len(counts), 1))
    try:
        assert as_given(driver, counts) is counts
    finally:
        sys.setprofile(None)


def test_two_arguments_that_are_one_list_stay_one(driver):
    shared, are_same = [driver.put(0)], plasmid.task(lambda one, other: one is other)
    with ThreadPoolExecutor(1) as pool:
        assert driver.get(driver.submit(pool.submit, are_same, shared, other=shared))


def graph(seed, leaf):
    """Containers with shared parts and cycles."""
    dice = random.Random(seed)
    nodes = [leaf(0), leaf(1), 7, []]
    for _ in range(12):
        one, other = dice.choices(nodes, k=2)
        nodes.append(
            dice.choice([[one, other], (one, other), Pair(one, other), {1: one, 2: other}])
        )
    for node in nodes:
        if type(node) is list and dice.random() < 0.4:
            node.append(dice.choice(nodes))
    return nodes[-1]


def test_a_graph_is_the_same_as_if_it_had_been_made_of_the_values(driver):
    handles = [driver.put(0), driver.put(1)]
    for seed in range(100):
        expected = pickle.dumps(graph(seed, int))
        assert pickle.dumps(driver.get(graph(seed, handles.__getitem__))) == expected, seed
        given = as_given(driver, graph(seed, lambda number: handles[number].result()))
        assert pickle.dumps(given) == expected, seed


@pytest.mark.parametrize("kind", [list, tuple])
def test_a_deep_graph_with_many_paths_is_read_at_once(driver, kind):
    site = driver.put("end").result()
    for _ in range(5000):
        site = kind([site, site])
    site = as_given(driver, site)
    for _ in range(5000):
        site = site[1]
    assert site == "end"


def test_a_ref_from_imap_is_read_or_refused(cluster, here, monkeypatch):
    monkeypatch.setenv("PLASMID_SOCKET", str(cluster.nodes[0].socket))
    with here.job("qc") as job, ThreadPool(1) as pool:
        passes = functools.partial(plasmid.task(lambda depth: depth > 30), job=job)
        select = plasmid.task(lambda verdicts: [sample for sample, ok in verdicts if ok])
        verdicts = enumerate(pool.imap(passes, [12, 45, 7]))
        with contextlib.suppress(TypeError):
            assert here.get_value(select(verdicts, job=job)) == [1]


def test_a_ref_from_a_bare_imap_a_queue_a_progress_bar_or_a_partial_is_refused(driver):
    check = functools.partial(plasmid.task(abs), job=driver.job)
    with ThreadPool(1) as pool:
        done = queue.SimpleQueue()
        pool.map(done.put, [check(0), None])
        bar = tqdm.tqdm(map(check, [0]), disable=True)
        for lazy in pool.imap(check, [0]), iter(done.get, None), bar:
            with pytest.raises(TypeError, match="cannot be read"):
                plasmid.task(lambda given: all(given))(lazy, job=driver.job)
        done.get()
        pool.map(done.put, [check(0), None])
        with pytest.raises(TypeError, match="cannot be read"):
            plasmid.task(lambda given: all(given[0]))([iter(done.get, None)], job=driver.job)
        assert list(as_given(driver, pool.imap(abs, [-1]))) == [1]
    with pytest.raises(TypeError, match="cannot be read"):
        plasmid.task(functools.partial(any, [check(0)]))(job=driver.job)
    bound = functools.partial(lambda given: None, given=check(0))
    plasmid.task(bound, unread="given")(job=driver.job)


@pytest.mark.parametrize("shared", ["source", "index", "each of seven"])
def test_what_the_items_of_an_iterator_share_is_not_searched_for_each(driver, monkeypatch, shared):
    tables = [list(range(1000)) for _ in range(7 if shared == "each of seven" else 1)]
    items = ((at, tables[at % len(tables)]) for at in range(1000))
    given = as_given(driver, itertools.groupby(tables[0]) if shared == "source" else items)
    searched, look = [], gc.get_referents
    monkeypatch.setattr(gc, "get_referents", lambda it: searched.append(it) or look(it))
    assert len(list(given)) == 1000
    assert sum(each is tables[0] for each in searched) < 20


def test_the_items_of_an_iterator_are_not_kept(driver):
    batches = (Cohort(list(range(1000))) for _ in range(100))
    given = as_given(driver, (batch for batch in batches for _ in range(3)))
    assert sum(each() is not None for each in set(map(weakref.ref, given))) < 5
