"""A used-up quota, a full disk or a past fault must not cost an object that can be kept or read."""

import asyncio
import contextlib
import os
import resource
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import plasmid
from load import primary_bytes
from plasmid import aio, datasets
from support import MIB, PATIENCE_SECONDS, cache_on, frozen, in_parallel, spill_file, wait_until


def fill(store: plasmid.Store) -> list[plasmid.Ref]:
    refs = []
    with contextlib.suppress(plasmid.StoreFull):
        while True:
            refs.append(store.put(bytes(MIB)))
    return refs


def cache_unpinned(store: plasmid.Store, ref: plasmid.Ref) -> None:
    cache_on(store, ref)
    wait_until(lambda: store.stats()["store_pinned_bytes"] == 0, "the view has ended")


def test_a_last_copy_beyond_the_quota_is_retained_until_it_is_saved_elsewhere(start_cluster):
    cluster = start_cluster(3, store="8MiB", quota="2MiB", timeout=2)
    owner, reader = cluster.connect(0), cluster.connect(2)
    data = os.urandom(MIB)
    [ref] = owner.scatter([data], [cluster.names[1]])
    at_owner, _ = owner.scatter([bytes(MIB)] * 2, [owner.node, reader.node])
    cache_unpinned(reader, ref)
    cluster.nodes[1].kill()

    def is_retained() -> bool:
        stats = reader.stats()
        return stats["store_evictable_bytes"] == stats["store_pinned_bytes"] == 0

    wait_until(is_retained, "the copy cannot be evicted")
    assert primary_bytes(reader) < 2 * MIB
    owner.free(at_owner)
    wait_until(lambda: reader.stats()["store_evictable_bytes"] > 0, "the copy is cache again")
    cluster.nodes[2].kill()
    assert owner.get(ref) == data


@pytest.fixture
def limited(start_cluster, scratch):
    options = {"store": "32MiB", "timeout": 2, "full_timeout": 1, "spill_limit": "16MiB"}
    return start_cluster(3, spill_dir=scratch, **options)


def test_at_the_spill_limit_an_object_of_over_a_quarter_of_the_store_can_be_read(limited):
    store = limited.connect(0)
    large = store.put(data := b"x" * 10 * MIB)
    fill(store)
    assert store.get(large) == data
    store.free(large)
    fill(store)
    assert primary_bytes(store) > 37 * MIB, "a quarter is all that is kept for smaller objects"


def test_a_put_beside_views_does_not_take_the_room_to_read_back(limited):
    store = limited.connect(0)
    first = store.put(data := b"x" * 4 * MIB)
    refs = fill(store)
    views = store.get_many(refs[store.stats()["spilled_bytes"] // MIB - 4 :])
    with pytest.raises(plasmid.StoreFull):
        store.put(bytes(2 * MIB))
    del views
    assert store.get(first) == data


def test_a_last_copy_in_the_room_to_read_back_is_saved_elsewhere(limited):
    store, spare = limited.connect(0), limited.connect(2)
    first = store.put(data := b"x" * 4 * MIB)
    fill(store)
    [other] = store.scatter([bytes(2 * MIB)], [limited.names[1]])
    cache_unpinned(store, other)
    limited.nodes[1].kill()
    wait_until(lambda: primary_bytes(spare) > 0, "another node has the primary")

    def can_be_read() -> bool:
        with contextlib.suppress(plasmid.StoreFull):
            return store.get(first) == data
        return False

    wait_until(can_be_read, "the copy is cache again")


def test_a_last_copy_that_no_other_node_can_take_leaves_room_to_read_back(limited):
    limited.nodes[2].kill()
    store = limited.connect(0)
    first = store.put(data := b"x" * 4 * MIB)
    fill(store)
    [other] = store.scatter([bytes(2 * MIB)], [limited.names[1]])
    cache_unpinned(store, other)
    before = primary_bytes(store)
    limited.nodes[1].kill()
    wait_until(lambda: primary_bytes(store) > before, "the copy is promoted")
    assert store.get(first) == data


@pytest.mark.parametrize("readers_node", [0, 1], ids=["the reader's disk", "another's disk"])
def test_readers_that_overlap_are_served_once_a_disk_has_recovered(limited, readers_node):
    owner, data = limited.connect(0), os.urandom(100_000)
    ref = owner.put(data)
    owner.free([owner.put(bytes(MIB)) for _ in range(34)])
    wait_until(lambda: owner.stats()["store_used_bytes"] == 0, "it is only on disk")
    file = spill_file(limited.nodes[0])
    contents = file.read_bytes()
    os.truncate(file, 0)
    failures, lock = [], threading.Lock()
    deadline = time.monotonic() + PATIENCE_SECONDS

    def retry(index: int) -> bool:
        store = limited.connect(readers_node)
        time.sleep(0.05 * index)
        while time.monotonic() < deadline:
            try:
                return store.get(ref) == data
            except plasmid.ObjectLost as error:
                with lock:
                    failures.append(error)
                    if len(failures) == 16:
                        file.write_bytes(contents)
            time.sleep(0.01 * index)
        return False

    assert all(in_parallel(*(lambda index=index: retry(index) for index in range(8))))
    assert len(failures) >= 16


def test_a_drain_leaves_another_node_its_room_to_read_back(start_cluster, scratch):
    cluster = start_cluster(3, store="64MiB", timeout=20, full_timeout=1)
    cluster.nodes[2].command += [f"--spill-dir={scratch}", "--spill-limit=25MiB"]
    cluster.nodes[2].restart()
    owner, leaving, full = map(cluster.connect, range(3))
    owner.put(bytes(50 * MIB))  # It has room for the object, but not a quarter to spare.
    [ref] = owner.scatter([bytes(6 * MIB)], [leaving.node])
    saved = [full.put(bytes(8 * MIB)) for _ in range(9)]
    fill(full)
    cache_unpinned(full, ref)
    leaving.drain()
    for each in saved:
        full.get(each).release()


def test_small_puts_beside_a_large_view_leave_room_to_read_back(start_cluster, scratch):
    options = {"spill_dir": scratch, "spill_limit": "128MiB"}
    store = start_cluster(1, store="64MiB", timeout=20, full_timeout=1, **options).connect()
    spilled, index = store.put(bytes(22 * MIB)), store.put(bytes(44 * MIB))
    with store.get(index):
        assert len(fill(store)) >= 40
    store.get(spilled).release()


@pytest.mark.parametrize(("limit", "sizes"), [(84, [41, 15, 32]), (87, [42, 23, 23])])
def test_puts_of_uneven_sizes_leave_room_to_read_back(start_cluster, scratch, limit, sizes):
    options = {"spill_dir": scratch, "spill_limit": limit * MIB}
    store = start_cluster(1, store="64MiB", timeout=20, full_timeout=1, **options).connect()
    refs = [store.put(bytes(size * MIB)) for size in sizes[:2]]
    with contextlib.suppress(plasmid.StoreFull):
        refs.append(store.put(bytes(sizes[2] * MIB)))
    for ref in refs:
        store.get(ref).release()


@pytest.mark.parametrize("is_viewed", [False, True])
def test_adopting_more_than_the_spill_file_takes_leaves_room_to_read_back(
    start_cluster, scratch, is_viewed
):
    options = {"spill_dir": scratch, "spill_limit": "65MiB"}
    cluster = start_cluster(2, store="64MiB", timeout=20, full_timeout=1, **options)
    store, remote = cluster.connect(0), cluster.connect(1).put(bytes(50 * MIB))
    spilled = store.put(bytes(20 * MIB))
    view = store.get(remote) if is_viewed else contextlib.nullcontext()
    with view, pytest.raises(plasmid.StoreFull):
        store.adopt(remote)
    store.get(spilled).release()


def test_small_puts_beside_an_open_draft_leave_room_to_read_back(start_cluster, scratch):
    options = {"spill_dir": scratch, "spill_limit": "80MiB"}
    store = start_cluster(1, store="64MiB", timeout=20, full_timeout=1, **options).connect()
    spilled, draft = store.put(bytes(30 * MIB)), store.create(40 * MIB)
    fill(store)
    draft.seal()
    store.get(spilled).release()


def read_the_first_from_a_full_disk(start_cluster, scratch, sizes: list[int]) -> None:
    cluster = start_cluster(1, store="64MiB", timeout=20, full_timeout=2, spill_dir=scratch)
    store, pid = cluster.connect(), cluster.nodes[0].pid
    refs = [store.put(bytes(size * MIB)) for size in sizes]
    wait_until(lambda: store.stats()["store_pinned_bytes"] == 0, "the spilling has ended")
    most = resource.prlimit(pid, resource.RLIMIT_FSIZE)[1]
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (store.stats()["spilled_bytes"], most))
    store.get(refs[0]).release()


def test_a_large_spilled_object_can_be_read_after_others_have_filled_the_disk(
    start_cluster, scratch
):
    read_the_first_from_a_full_disk(start_cluster, scratch, [30] + [1] * 80)


def test_a_spilled_object_can_be_read_after_a_large_put_and_a_full_disk(start_cluster, scratch):
    read_the_first_from_a_full_disk(start_cluster, scratch, [40, 40])


def test_a_spilled_object_can_be_read_if_the_disk_fills_before_a_large_put(start_cluster, scratch):
    cluster = start_cluster(1, store="64MiB", timeout=20, full_timeout=2, spill_dir=scratch)
    store, pid = cluster.connect(), cluster.nodes[0].pid
    first, second = store.put(bytes(40 * MIB)), store.create(40 * MIB)
    most = resource.prlimit(pid, resource.RLIMIT_FSIZE)[1]
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (store.stats()["spilled_bytes"] + 32 * MIB, most))
    second.seal()
    store.get(first).release()


@pytest.fixture
def stranded(start_cluster, scratch):
    """A spilled object, and in its way a primary that the disk cannot take."""
    cluster = start_cluster(2, store="8MiB", timeout=2, full_timeout=0.3, spill_dir=scratch)
    store, owner, pid = cluster.connect(0), cluster.connect(1), cluster.nodes[0].pid
    [ref] = owner.scatter([data := os.urandom(5 * MIB + 3)], [store.node])
    second = store.create(5 * MIB)
    most = resource.prlimit(pid, resource.RLIMIT_FSIZE)[1]
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (store.stats()["spilled_bytes"] + 4 * MIB, most))
    second.seal()
    yield cluster, store, ref, data
    owner.close()


def test_every_kind_of_read_gets_a_stranded_object(stranded):
    cluster, store, ref, data = stranded
    other = cluster.connect(1)
    small = other.put(b"x")
    assert store.get_many([small, ref, small]) == [b"x", data, b"x"]
    assert store.get_many([ref, ref]) == [data, data]
    assert dict(store.stream([ref, small])) == {ref: data, small: b"x"}
    assert store.get(ref, offset=MIB, length=10) == data[MIB : MIB + 10]

    async def read():
        async with await aio.connect(cluster.nodes[0].socket) as waiting:
            return await waiting.get(ref) == data

    assert asyncio.run(read())
    view = store.get(ref)
    assert store.stats()["store_pinned_bytes"] < 6 * MIB < store.stats()["store_primary_bytes"]
    store.close()
    assert view == data


def test_adopting_a_stranded_object_costs_its_worker_nothing(stranded):
    cluster, store, ref, _ = stranded
    job, other = store.job("cohort", copies=1), cluster.connect(1)
    result = other.put(b"GATTACA", job=job)
    for options in ({}, {"job": job}):
        with pytest.raises(plasmid.StoreFull):
            store.adopt(ref, **options)
    assert other.get(result) == b"GATTACA"


def test_a_stranded_object_is_not_given_once_its_owner_is_silent(stranded):
    cluster, store, ref, _ = stranded
    with frozen(cluster.nodes[1]):
        time.sleep(2)
        with pytest.raises(plasmid.OwnerDied):
            store.get(ref)


def test_a_stranded_object_is_not_given_damaged(stranded):
    cluster, store, ref, _ = stranded
    with spill_file(cluster.nodes[0]).open("r+b") as file:
        os.pwrite(file.fileno(), b"damage", 3 * MIB)
    with pytest.raises(plasmid.ObjectCorrupt):
        store.get(ref)


def test_a_gather_counts_the_pages_of_an_adopted_object_once(start_cluster):
    cluster = start_cluster(2, store="32MiB")
    store, remote = cluster.connect(0), cluster.connect(1).put(b"x")
    first = store.put(bytes(20 * MIB))
    assert store.get_many([first, store.adopt(first), remote])[2] == b"x"


def scatter_to_each_other(cluster, size: int, *, frees: bool = False) -> None:
    """The second node reads its call and the offer together, and stages its own object first."""
    stores, data = [cluster.connect(0), cluster.connect(1)], bytes(size)

    def scatter(index: int) -> None:
        refs = stores[index].scatter([data], [stores[1 - index].node])
        if frees:
            stores[index].free(refs)

    with ThreadPoolExecutor(2) as threads:
        with frozen(cluster.nodes[1]):
            first, second = threads.submit(scatter, 0), threads.submit(scatter, 1)
            wait_until(lambda: stores[0].stats()["queued_pushes"] > 0, "the first is staged")
        first.result(), second.result()


def test_nodes_that_have_cache_can_scatter_to_each_other(start_cluster):
    cluster = start_cluster(3, store="50MiB", timeout=20, full_timeout=2)
    earlier = cluster.connect(2).put(bytes(16 * MIB))
    for index in range(2):
        cluster.connect(index).get(earlier).release()
    scatter_to_each_other(cluster, 18 * MIB)


def test_nodes_that_spill_can_scatter_over_half_a_store_to_each_other(start_cluster, scratch):
    cluster = start_cluster(2, store="50MiB", timeout=20, full_timeout=1, spill_dir=scratch)
    scatter_to_each_other(cluster, 27 * MIB)


def test_nodes_that_cannot_spill_can_scatter_over_half_a_store_to_each_other(start_cluster):
    """No store holds both objects, so the second can be staged only once the first is freed."""
    cluster = start_cluster(2, store="50MiB", timeout=20, full_timeout=1)
    scatter_to_each_other(cluster, 27 * MIB, frees=True)


def test_a_staged_object_is_moved_to_make_room(start_cluster, background):
    cluster = start_cluster(2, store="32MiB", timeout="10m", full_timeout=2)
    store = cluster.connect(0)
    filler, data = store.put(bytes(15 * MIB)), os.urandom(MIB)
    with frozen(cluster.nodes[1]):
        scatter = background(cluster.connect(0).scatter, [data], [cluster.names[1]])
        wait_until(lambda: store.stats()["queued_pushes"] > 0, "it is staged in the middle")
        store.free(filler)
        store.put(bytes(24 * MIB))
    assert store.get(scatter.result()[0]) == data


def test_a_drain_does_not_wait_at_a_node_that_has_room_for_only_some(start_cluster):
    cluster = start_cluster(3, store="64MiB", full_timeout=60)
    owner, leaving, following = map(cluster.connect, range(3))
    owner.scatter([bytes(MIB)] * 6, [leaving.node] * 6)
    owner.put(bytes(50 * MIB))
    following.put(bytes(62 * MIB))
    leaving.drain(patience=3)


@pytest.mark.parametrize("detached", [False, True])
def test_no_bytes_are_sent_to_nodes_that_are_over_their_quota(start_cluster, detached):
    cluster = start_cluster(2, quota="3MiB")
    owner, other = map(cluster.connect, range(2))
    if detached:
        other.put(bytes(2 * MIB), detached=True)
    else:
        owner.scatter([bytes(2 * MIB)], [other.node])
    received = other.stats()["received_bytes"]
    with pytest.raises(plasmid.StoreFull):
        owner.put(bytes(2 * MIB), copies=2, detached=detached)
    assert other.stats()["received_bytes"] - received < MIB


def test_a_repair_does_not_evict_the_last_copies_of_other_objects(start_cluster):
    cluster = start_cluster(3, store="64MiB", timeout=10)
    owner, dying, reader = map(cluster.connect, range(3))
    large = owner.put(bytes(36 * MIB), copies=2)
    assert dying.node in owner.locations(large)
    small = owner.scatter([bytes(MIB)] * 20, [dying.node] * 20)
    for ref in small:
        cache_unpinned(reader, ref)
    reader.put(bytes(10 * MIB))
    cluster.nodes[1].kill()
    wait_until(lambda: primary_bytes(reader) >= 30 * MIB, "the reader has more primaries")
    assert reader.get_many(small) == [bytes(MIB)] * 20


def test_last_copies_that_would_fill_a_reader_are_saved_elsewhere(start_cluster):
    cluster = start_cluster(4, store="64MiB")
    owner, home, reader, spare = map(cluster.connect, range(4))
    refs = owner.scatter([bytes(MIB)] * 60, [home.node] * 60)
    for ref in refs:
        cache_unpinned(reader, ref)
    cluster.nodes[1].kill()
    wait_until(lambda: primary_bytes(owner, reader, spare) >= 60 * MIB, "all are saved")
    assert primary_bytes(reader) <= 48 * MIB
    assert reader.get(owner.put(bytes(8 * MIB))) == bytes(8 * MIB)


@pytest.mark.parametrize("kind", ["object", "dataset"])
def test_a_repair_after_a_silence_spares_the_last_copies_of_an_owner_on_another_node(
    start_cluster, tmp_path, kind
):
    cluster = start_cluster(3, store="64MiB", timeout=4)
    stores = list(map(cluster.connect, range(3)))
    if kind == "object":
        stores[0].put(bytes(36 * MIB), copies=2)
    else:
        (tmp_path / "file").write_bytes(os.urandom(36 * MIB))
        datasets.put(stores[0], tmp_path / "file", copies=2)
    spare, dying = sorted([1, 2], key=lambda index: stores[index].stats()["store_used_bytes"])
    reader = stores[spare]
    small = reader.scatter([bytes(MIB)] * 20, [cluster.names[dying]] * 20)
    for ref in small:
        cache_unpinned(reader, ref)
    reader.put(bytes(10 * MIB))
    received = reader.stats()["received_bytes"]
    with frozen(cluster.nodes[dying]):
        wait_until(
            lambda: (
                primary_bytes(reader) >= 30 * MIB or reader.stats()["received_bytes"] > received
            ),
            "the copies are promoted, or the repair has begun",
        )
        assert reader.get_many(small) == [bytes(MIB)] * 20


def test_a_repair_that_must_evict_is_made_though_the_owner_of_the_cache_is_silent(start_cluster):
    cluster = start_cluster(3, store="64MiB", timeout=2)
    owner, dying, reader = map(cluster.connect, range(3))
    large = owner.put(bytes(36 * MIB), copies=2)
    assert dying.node in owner.locations(large)
    for _ in range(2):
        cache_unpinned(reader, dying.put(bytes(10 * MIB)))
    cache_unpinned(reader, owner.put(bytes(10 * MIB)))
    with frozen(cluster.nodes[1]):
        wait_until(lambda: primary_bytes(reader) >= 36 * MIB, "the repair is made")


def test_a_silent_node_costs_a_put_one_timeout_though_the_next_must_evict(start_cluster):
    timeout = 2
    cluster = start_cluster(3, store="64MiB", timeout=timeout)
    owner, silent, reader = map(cluster.connect, range(3))
    for _ in range(3):
        cache_unpinned(reader, silent.put(bytes(12 * MIB)))
    with frozen(cluster.nodes[1]):
        began = time.monotonic()
        owner.put(bytes(36 * MIB), copies=2)
        assert time.monotonic() - began < 1.3 * timeout


def test_a_repair_does_not_evict_the_last_copy_of_a_dataset(start_cluster, tmp_path):
    cluster = start_cluster(3, store="64MiB", timeout=4)
    owner, dying, reader = map(cluster.connect, range(3))
    large = owner.put(bytes(36 * MIB), copies=2)
    assert dying.node in owner.locations(large)
    (tmp_path / "file").write_bytes(os.urandom(20 * MIB))
    name = datasets.put(dying, tmp_path / "file", copies=1)
    with datasets.open(reader, name):
        pass
    reader.put(bytes(10 * MIB))
    cluster.nodes[1].kill()
    wait_until(lambda: primary_bytes(reader) >= 30 * MIB, "the reader has more primaries")
    with datasets.open(reader, name):
        pass


def test_a_drain_passes_over_a_node_that_is_at_its_spill_limit(start_cluster, tmp_path):
    options = {"spill_dir": tmp_path, "spill_limit": "8MiB", "full_timeout": 60}
    cluster = start_cluster(3, store="16MiB", **options)
    leaving, full, owner = map(cluster.connect, range(3))
    owner.scatter([bytes(MIB)], [leaving.node])
    with contextlib.suppress(plasmid.Timeout):
        while True:
            full.put(bytes(MIB), timeout=1)
    leaving.drain(patience=20)


def test_a_repair_of_a_dataset_spares_last_copies_that_were_in_use_at_the_loss(
    start_cluster, tmp_path
):
    cluster = start_cluster(4, store="64MiB", timeout=2)
    putter, owner = cluster.connect(0), cluster.connect(3)
    owner.put(bytes(40 * MIB))  # It leaves no room for the dataset on its node.
    cluster.nodes[2].kill()
    (tmp_path / "file").write_bytes(os.urandom(36 * MIB))
    datasets.put(putter, tmp_path / "file", copies=2)
    cluster.nodes[2].restart()
    time.sleep(1)
    reader = cluster.connect(2)
    refs = owner.scatter([bytes(100_000)] * 200, [cluster.names[1]] * 200)
    views = reader.get_many(refs)
    reader.put(bytes(10 * MIB))
    wait_until(lambda: all(reader.node in owner.locations(ref) for ref in refs), "all are reported")
    cluster.nodes[1].freeze()
    time.sleep(10)  # The repair has long been ordered by then.
    for view in views:
        view.release()
    time.sleep(2)
    assert len(reader.get_many(refs)) == len(refs)
