"""Keys, while nodes and the catalog fail."""

import asyncio
import contextlib
import math
import random
import threading
import time
from collections import defaultdict

import pytest

import plasmid
from faults import TIMEOUT
from support import KIB, MIB, flip_bit, frozen, pattern, wait_until, wait_until_empty


def kill_holders(cluster, store, ref) -> list:
    holders = [node for node in cluster.nodes if node.name in store.locations(ref)]
    for node in holders:
        node.kill()
    return holders


@pytest.mark.parametrize("size", [KIB, 2 * MIB, 9 * MIB])
@pytest.mark.parametrize("copies", [1, 2])
@pytest.mark.parametrize("is_known", [False, True], ids=["at once", "after the verdict"])
def test_the_same_bytes_bring_back_an_object_that_has_lost_all_copies(
    start_cluster, size, copies, is_known
):
    cluster = start_cluster(6, timeout=TIMEOUT)
    first, data = cluster.connect(0), pattern(1, size)
    job = first.job("cohort", copies=copies, detached=True)
    ref = first.put(data, job=job, key="k")
    dead = kill_holders(cluster, first, ref)
    living = [node for node in cluster.nodes if node not in dead]
    writer, *_, reader = (plasmid.connect(node.socket) for node in living)
    assert reader.keys(job) == {"k": ref}
    if is_known:
        with pytest.raises(plasmid.ObjectLost):
            reader.get(ref)
    with pytest.raises(plasmid.KeyExists):
        writer.put(b"other", job=job, key="k")
    assert writer.put(data, job=job, key="k") == ref
    if copies == 2:
        living[0].kill()
    assert reader.get(ref) == data


def test_a_founder_that_lives_lists_a_mended_object_again(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    store, names = cluster.connect(0), [node.name for node in cluster.nodes]
    job = store.job("cohort", copies=1)
    buffers, keys = [pattern(i, 100) for i in range(3000)], [str(i) for i in range(3000)]
    refs = store.scatter(buffers, names[1:2] * 3000, job=job, keys=keys)
    cluster.nodes[1].kill()
    wait_until(lambda: store.jobs()[0].lost == 3000, "the loss is noticed")
    with pytest.raises(plasmid.ObjectLost):
        store.refs(job)
    assert store.scatter(buffers, names[2:] * 3000, job=job, keys=keys) == refs
    assert set(store.refs(job)) == set(refs)
    assert cluster.connect(2).get_many(refs) == buffers
    wait_until(lambda: store.jobs()[0].lost == 0, "nothing is counted as lost")


@pytest.mark.parametrize("size", [KIB, 2 * MIB, 9 * MIB])
def test_the_same_bytes_replace_damaged_copies(start_cluster, size):
    cluster = start_cluster(2, timeout=TIMEOUT)
    store, data = cluster.connect(0), pattern(1, size)
    job = store.job("cohort", copies=2, detached=True)
    ref = store.put(data, job=job, key="k")
    for node in cluster.nodes:
        flip_bit(node, data, size // 2)
    assert store.put(data, job=job, key="k") == ref
    assert store.get(ref) == data
    cluster.nodes[0].kill()
    assert cluster.connect(1).get(ref) == data


def test_repeated_puts_leave_no_surplus(start_cluster):
    cluster = start_cluster(5, timeout=TIMEOUT)
    stores = [cluster.connect(index) for index in range(5)]
    job = stores[0].job("cohort")
    (ref,) = {store.put(bytes(MIB), job=job, key="k") for store in stores}
    wait_until(
        lambda: sum(store.stats()["store_primary_bytes"] for store in stores) < 3 * MIB,
        "two are left",
    )
    stores[4].free(ref)
    wait_until_empty(*stores)


def test_keys_outlast_every_process(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    store, keys = cluster.connect(0), [f"{index:04}" for index in range(1000)]
    job = store.job("cohort", detached=True)
    refs = store.put_many([b"A"] * 1000, job=job, keys=keys)
    store.free(refs[::3])
    for process in (cluster.catalog, *cluster.nodes):
        process.kill()
    cluster.catalog.restart()
    cluster.nodes[2].restart()
    kept = [pair for index, pair in enumerate(zip(keys, refs, strict=True)) if index % 3]
    assert list(cluster.connect(2).keys(job).items()) == kept


def test_without_the_catalog_calls_raise_and_a_put_leaves_nothing(start_cluster):
    cluster = start_cluster(2, timeout=TIMEOUT)
    store = cluster.connect(0)
    job = store.job("cohort")
    first = store.put(b"A", job=job, key="first")
    cluster.catalog.kill()
    for call in (
        lambda: store.put(b"C", job=job, key="second"),
        lambda: store.lookup(job, "first", 0),
        lambda: store.lookup(job, "second"),
        lambda: store.keys(job),
    ):
        with pytest.raises(plasmid.NodeUnreachable, match="catalog"):
            call()
    cluster.catalog.restart()
    assert store.keys(job) == {"first": first}
    wait_until(lambda: store.refs(job) == [first], "the put is undone")
    wait_until(lambda: cluster.connect(1).stats()["objects"] == 1, "its copies are dropped")


def test_a_put_that_timed_out_keeps_the_object_that_its_key_names(cluster, here, there):
    job = here.job("cohort")
    here.put(b"A", job=job)
    with frozen(cluster.catalog), pytest.raises(plasmid.Timeout):
        here.put(b"GATTACA", 5, job=job, key="k")
    assert there.get(there.lookup(job, "k")) == b"GATTACA"


def test_thirty_thousand_lookups_wait_across_a_restart_of_the_catalog(cluster, here):
    job, keys = here.job("cohort"), [f"part/{index}" for index in range(30_000)]

    async def main():
        stores = [await plasmid.aio.connect(node.socket) for node in cluster.nodes]
        calls = [stores[index % 3].lookup(job, key) for index, key in enumerate(keys)]
        tasks = list(map(asyncio.create_task, calls))
        for store in stores:
            await store.keys(job)
        await asyncio.to_thread(cluster.catalog.restart)
        refs = await stores[0].put_many([b""] * 20_000, job=job, keys=keys[:20_000])
        assert await asyncio.gather(*tasks[:20_000]) == refs
        assert not any(task.done() for task in tasks[20_000:])
        await stores[1].end_job(job)
        ended = await asyncio.gather(*tasks[20_000:], return_exceptions=True)
        assert set(map(type, ended)) == {plasmid.JobEnded}

    asyncio.run(main())


class History:
    """What workers were told about a few keys, and when. A key's ref is None while it has none."""

    KEYS = tuple("abcdef")

    def __init__(self):
        self.seen = []  # (key, ref, start, end)
        self.frees = []  # (ref, start, end), with no end if it raised.
        self.bytes_of = defaultdict(set)
        self.clashes = []

    def make_call(self, store, job, dice: random.Random) -> None:
        key, start = dice.choice(self.KEYS), time.monotonic()
        data, roll = f"{key} {dice.randrange(2)}".encode(), dice.random()
        if roll < 0.5:
            try:
                found = {key: store.put(data, dice.choice([None, 0.002]), job=job, key=key)}
                self.bytes_of[found[key]].add(data)
            except plasmid.KeyExists as error:
                found = {key: error.ref}
                self.clashes.append((error.ref, data))
        else:
            found = dict.fromkeys(self.KEYS) | store.keys(job)
        self.seen += [(*pair, start, time.monotonic()) for pair in found.items()]
        if roll > 0.8 and (ref := found[key]):
            self.frees.append(free := [ref, time.monotonic(), math.inf])
            store.free(ref)
            free[2] = time.monotonic()

    def check(self) -> None:
        known_by, seen_from = defaultdict(lambda: math.inf), defaultdict(float)
        asked, freed = defaultdict(lambda: math.inf), defaultdict(lambda: math.inf)
        for ref, start, end in self.frees:
            asked[ref], freed[ref] = min(asked[ref], start), min(freed[ref], end)
        refs_of = defaultdict(set)
        for key, ref, start, end in self.seen:
            known_by[ref], seen_from[ref] = min(known_by[ref], end), max(seen_from[ref], start)
            refs_of[key] |= {ref} - {None}
        for key, ref, start, end in self.seen:
            assert ref is None or start < freed[ref], "a key outlasted the free of its object"
            for other in refs_of[key] - {ref}:
                must_exist = known_by[other] < start and end < max(asked[other], seen_from[other])
                assert not must_exist, f"{key} gave {ref} while it named {other}"
        assert all(len(buffers) == 1 for buffers in self.bytes_of.values())
        assert not any(data in self.bytes_of[ref] for ref, data in self.clashes)
        assert self.clashes
        assert len(freed) > 10


@pytest.mark.parametrize("kills_nodes", [False, True])
def test_a_recorded_history_is_that_of_one_table(start_cluster, background, kills_nodes):
    cluster = start_cluster(4, timeout=TIMEOUT)
    job = cluster.connect(0).job("cohort", detached=True)
    history, is_over = History(), threading.Event()

    def work(index: int) -> None:
        dice, store = random.Random(index), cluster.connect(index % 4)
        while not is_over.wait(0.005):
            with contextlib.suppress(plasmid.NodeUnreachable, plasmid.Timeout):
                store = cluster.connect(index % 4) if store._has_ended() else store
                history.make_call(store, job, dice)

    workers = [background(work, index) for index in range(8)]
    dice = random.Random(0)
    for _ in range(12):
        enough = len(history.frees) + 8
        wait_until(lambda enough=enough: len(history.frees) > enough, "the workers go on")
        victim = dice.choice([cluster.catalog, dice.choice(cluster.nodes)])
        with frozen(victim):
            time.sleep(dice.random() * TIMEOUT / 4)
        if kills_nodes or victim is cluster.catalog:
            victim.restart()
    is_over.set()
    for worker in workers:
        worker.result()
    history.check()
    store = cluster.connect(0)
    for key, ref in store.keys(job).items():
        for data in history.bytes_of[ref]:
            assert store.put(data, job=job, key=key) == ref
            assert cluster.connect(3).get(ref) == data
    if not kills_nodes:
        named = set(store.keys(job).values())
        wait_until(lambda: set(store.refs(job)) == named, "every loser is freed")
    store.end_job(job)
    wait_until_empty(*map(cluster.connect, range(4)))
