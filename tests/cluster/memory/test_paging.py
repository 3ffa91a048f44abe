"""A large object gets its room between pinned small ones, and is one buffer all the same."""

import os
import random
from pathlib import Path

import pytest

import plasmid
from support import KIB, MIB, pattern, wait_until, wait_until_empty, write_tree

STORE, SMALL = 128 * MIB, 38_000


class Riddled:
    """A node whose store is full of cache, with a view of one object in every `period`."""

    def __init__(self, cluster, period: int):
        self.cluster, self.store, self.other = cluster, cluster.connect(0), cluster.connect(1)
        self.task, producer = cluster.connect(0), cluster.connect(2)
        self.count = int(0.97 * STORE / SMALL)
        self.refs = producer.put_many([pattern(seed, SMALL) for seed in range(self.count)])
        self.producer = producer
        self.views = dict(list(enumerate(self.task.get_many(self.refs)))[::period])

    def check(self) -> None:
        assert all(view == pattern(seed, SMALL) for seed, view in self.views.items())


@pytest.fixture(params=[10, 200], ids=["small pages", "huge pages"])
def riddled(start_cluster, request):
    node = Riddled(start_cluster(3, store=STORE, full_timeout=5), request.param)
    yield node
    node.check()


def mappings(pid: int) -> int:
    return Path(f"/proc/{pid}/maps").read_text().count("/dev/shm/")


def drafted(store, data: bytes) -> plasmid.Ref:
    draft = store.create(len(data))
    draft.buffer[:] = data
    return draft.seal()


def pushed(node: Riddled, data: bytes) -> plasmid.Ref:
    node.other.push(ref := node.other.put(data), node.store.node).wait()
    return ref


WAYS = {
    "put": lambda node, data: node.store.put(data),
    "create": lambda node, data: drafted(node.store, data),
    "get": lambda node, data: node.other.put(data),
    "push": pushed,
    "adopt": lambda node, data: node.store.adopt(node.other.put(data)),
    "scatter": lambda node, data: node.store.scatter([data], [node.other.node])[0],
}


@pytest.mark.parametrize("way", WAYS)
def test_a_large_object_fits_between_pins_and_evicts_little_more_than_its_size(riddled, way):
    store, data = riddled.store, pattern(1, 40 * MIB + 123)
    ref = WAYS[way](riddled, data)
    view = store.get(ref)
    assert view.contiguous and bytes(view) == data == bytes(riddled.other.get(ref))
    stats = store.stats()
    assert stats["store_moved_bytes"] == 0 and stats["store_used_bytes"] > STORE - len(data) / 8


def test_a_dataset_fits_between_pins(riddled, scratch):
    files = {"large": pattern(1, 30 * MIB + 1), "medium": pattern(2, 3 * MIB), "small": b"x"}
    name = plasmid.datasets.put(riddled.store, write_tree(scratch / "tree", files), copies=1)
    for store in (riddled.store, riddled.other):
        with plasmid.datasets.open(store, name) as dataset:
            assert {file: Path(dataset._copy, file).read_bytes() for file in files} == files
    plasmid.datasets.free(riddled.store, name)
    data = pattern(3, 100 * MIB)
    assert bytes(riddled.other.get(riddled.store.put(data))) == data


def test_a_paged_view_outlives_its_node_in_a_forked_child(riddled):
    data = pattern(1, 20 * MIB)
    view = riddled.store.get(riddled.store.put(data))
    readable, writable = os.pipe()
    if (child := os.fork()) == 0:
        os.read(readable, 1)
        os._exit(bytes(view) != data)
    riddled.cluster.nodes[0].kill()
    for store in (riddled.task, riddled.store):
        store.close()  # Each frees the pages that nobody reads.
    os.write(writable, b"\n")
    assert os.waitpid(child, 0)[1] == 0 and bytes(view) == data


def test_mappings_end_with_their_objects(riddled):
    store, node = riddled.store, riddled.cluster.nodes[0].pid
    before = mappings(os.getpid()), mappings(node)
    for seed in range(3):
        store.create(20 * MIB).discard()
        ref = drafted(store, data := pattern(seed, 20 * MIB))
        assert [bytes(view) == data for _, view in store.stream([ref, ref])] == [True, True]
        store.free(ref)
    wait_until(
        lambda: mappings(os.getpid()) <= before[0] and mappings(node) == before[1], "they are gone"
    )


def test_objects_of_all_sizes_keep_their_bytes_through_churn_and_spilling(start_cluster, scratch):
    cluster = start_cluster(2, store="32MiB", spill_dir=scratch)
    stores, dice = [cluster.connect(index) for index in (0, 0, 1)], random.Random(1)
    saved, views = {}, []
    for seed in range(600):
        data = pattern(seed, int(KIB * 2 ** dice.uniform(0, 13)))
        store = dice.choice(stores[:2])
        saved[store.put(data) if seed % 3 else drafted(store, data)] = data
        ref = dice.choice(list(saved))
        view = dice.choice(stores).get(ref)
        assert bytes(view) == saved[ref]
        if ref.size < 100 * KIB:
            views = [*views[-60:], (view, saved[ref])]
        if seed % 2:
            store.free(ref)
            del saved[ref]
    assert all(view == data for view, data in views)
    del view, views
    stores[0].free(list(saved))
    wait_until_empty(*stores)


def test_one_call_may_fill_the_last_bytes_of_the_store_and_the_first_alias(
    start_cluster, start_worker
):
    script = """
        store = plasmid.connect(sys.argv[1])
        refs = store.put_many([bytes(size << 10) for size in [64] * 1023 + [63, 1]])
        store.free(refs[::2])
        buffers = [os.urandom(1 << 10), os.urandom(300 << 10)]
        assert store.get_many(store.put_many(buffers)) == buffers
    """
    worker = start_worker(script, start_cluster(1, store="64MiB").nodes[0].socket)
    assert worker.wait() == 0, worker.stderr.read()
