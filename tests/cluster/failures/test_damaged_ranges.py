"""Every part of a copy is damaged in turn, in memory and on disk, and read in every way."""

import contextlib
import itertools
import mmap
from concurrent.futures import ThreadPoolExecutor

import pytest

import plasmid
from faults import TIMEOUT
from plasmid import datasets
from support import (
    IS_SANITIZED,
    KIB,
    MIB,
    PATIENCE_SECONDS,
    build_preload,
    contents_of,
    frozen,
    memory_of,
    random_bytes,
    restart_under,
    spill_file,
    wait_until,
)

STORE, BLOCK, BLOCKS = 64 * MIB, 60 * KIB, 5
SIZE = BLOCKS * BLOCK  # Whole pages, so the list of checksums comes right after.
STORED = SIZE + 8 * BLOCKS
STARTS = range(0, SIZE, BLOCK)


def in_halves(store, ref) -> bytes:
    halves = range(0, SIZE, BLOCK // 2)
    return b"".join(store.get(ref, offset=start, length=BLOCK // 2) for start in halves)


def in_blocks(store, ref) -> bytes:
    return b"".join(store.get(ref, offset=start, length=BLOCK) for start in STARTS)


def beside_another(store, ref) -> bytes:
    other = store.put(b"other")
    first = store.get_ranges([(ref, 0, SIZE - 200), (other, 1, 1)])[0]
    return b"".join([first, store.get(ref, offset=SIZE - 200)])


def streamed(store, ref) -> bytes:
    [(_, view)] = store.stream([ref])
    if isinstance(view, Exception):
        raise view
    return bytes(view)


WAYS = [in_halves, in_blocks, beside_another, streamed, lambda store, ref: bytes(store.get(ref))]

# What is replaced, as pairs of offset and length.
A_BLOCK = [[(start, BLOCK)] for start in STARTS]
AN_ENTRY = [[(SIZE + 8 * block, 8)] for block in range(BLOCKS)]
WITH_ITS_ENTRY = [block + entry for block, entry in zip(A_BLOCK, AN_ENTRY, strict=True)]
DAMAGES = [
    *(("flip", parts) for parts in A_BLOCK + AN_ENTRY),
    *(("swap", parts) for parts in [*WITH_ITS_ENTRY, [(SIZE, 8 * BLOCKS)], [(0, STORED)]]),
]


def spill_all(store) -> None:
    store.create(STORE - 16 * KIB).discard()


@contextlib.contextmanager
def copies_on(node, where: str):
    if where == "memory":
        with memory_of(node) as memory:
            yield memory
        return
    spill_all(plasmid.connect(node.socket))
    with spill_file(node).open("r+b") as file, mmap.mmap(file.fileno(), 0) as disk:
        yield disk
        disk.flush()


def place_of(space, data: bytes) -> int:
    start = space.find(data[:64])
    assert start >= 0
    return start


@pytest.mark.parametrize("copies", [1, 2])
@pytest.mark.parametrize("reader", [0, 2], ids=["here", "elsewhere"])
@pytest.mark.parametrize("where", ["memory", "disk"])
def test_no_way_of_reading_gives_a_damaged_byte(start_cluster, scratch, where, reader, copies):
    cluster = start_cluster(3, store=STORE, timeout=TIMEOUT, spill_dir=scratch)
    owner, store = cluster.connect(0), cluster.connect(reader)
    cases = list(itertools.product(DAMAGES, WAYS))
    other, *datas = (random_bytes(SIZE) for _ in range(len(cases) + 1))
    other_ref, *refs = owner.put_many([other, *datas])
    if copies == 2:
        cluster.connect(1).get_many(refs)
        wait_until(lambda: {*map(len, owner.locations_many(refs))} == {2}, "the owner knows")
    with copies_on(cluster.nodes[0], where) as space:
        source = place_of(space, other)
        for ((how, parts), _), data in zip(cases, datas, strict=True):
            start = place_of(space, data)
            for offset, length in parts:
                if how == "flip":
                    space[start + offset + length // 2] ^= 4
                else:
                    space.move(start + offset, source + offset, length)

    def read(case, ref, data) -> None:
        try:
            assert case[1](store, ref) == data, case
        except plasmid.ObjectCorrupt:
            assert copies == 1, case

    with ThreadPoolExecutor(32) as threads:
        list(threads.map(read, cases, refs, datas))
    assert all(way(store, other_ref) == other for way in WAYS)


@pytest.mark.parametrize("reader", [0, 1], ids=["here", "elsewhere"])
@pytest.mark.parametrize("where", ["memory", "disk"])
def test_a_shuffle_never_gives_another_packs_pieces(start_cluster, scratch, where, reader):
    cluster = start_cluster(2, store=STORE, timeout=TIMEOUT, spill_dir=scratch)
    writer, store = cluster.connect(0), cluster.connect(reader)
    job, pieces = writer.job("j", copies=1), [random_bytes(200_000) for _ in range(2)]
    shuffles = [writer.shuffle(job, name, 1, 2, nodes=[writer.node]) for name in "ab"]
    for shuffle, piece in zip(shuffles, pieces, strict=True):
        writer.write_shuffle(shuffle, 0, [(0, piece), (1, bytes(200_000))])
    head, pack_with_list = 128, 98 * 4096 + 8 * 7
    with copies_on(cluster.nodes[0], where) as space:
        source, start = (place_of(space, piece) - head for piece in pieces)
        space.move(start, source, pack_with_list)
    with pytest.raises(plasmid.ObjectLost):
        list(store.read_shuffle(shuffles[1], 0))
    assert [view for _, view in store.read_shuffle(shuffles[0], 0)] == pieces[:1]


@pytest.mark.filterwarnings("ignore:.*private copy")
def test_a_snapshot_of_keys_never_has_another_objects_bytes(start_cluster, scratch):
    cluster = start_cluster(2, store=STORE, timeout=TIMEOUT, spill_dir=scratch)
    writer, store = cluster.connect(0), cluster.connect(1)
    job, size = writer.job("j", copies=1), 320 * BLOCK
    datas = [random_bytes(size) for _ in range(2)]
    for name, data in zip("ab", datas, strict=True):
        writer.put(data, job=job, key=f"{name}/file")
    with copies_on(cluster.nodes[0], "disk") as space:
        source, start = (place_of(space, data) for data in datas)
        space.move(start, source, size + 8 * 320)
    with pytest.raises((plasmid.ObjectCorrupt, plasmid.ObjectLost)):
        datasets.snapshot(store, "plasmid://j/b")
    with datasets.snapshot(store, "plasmid://j/a") as path:
        assert contents_of(path) == {"file": datas[0]}


@pytest.fixture
def with_switches(start_cluster, scratch, tmp_path):
    """Two nodes, of which the first has a disk that obeys files in `tmp_path`."""
    if IS_SANITIZED:
        pytest.skip("a sanitizer must be the first library")
    cluster = start_cluster(2, store=STORE, timeout=PATIENCE_SECONDS, spill_dir=scratch)
    preload = build_preload("wrong_read.cc", tmp_path)
    restart_under(cluster.nodes[0], "env", f"LD_PRELOAD={preload}", f"SWITCHES={tmp_path}")
    return cluster


@pytest.mark.parametrize("reader", [0, 1], ids=["here", "elsewhere"])
def test_one_wrong_read_of_the_disk_costs_no_copy(with_switches, tmp_path, reader):
    owner, store = with_switches.connect(0), with_switches.connect(reader)
    datas = [random_bytes(SIZE) for _ in WAYS]
    refs = owner.put_many(datas)
    spill_all(owner)
    for way, ref, data in zip(WAYS, refs, datas, strict=True):
        (tmp_path / "spoil").touch()
        assert way(store, ref) == data
        assert not (tmp_path / "spoil").exists()


def test_a_block_that_is_damaged_while_it_waits_to_be_sent_is_read_again(
    with_switches, tmp_path, background
):
    owner, store = with_switches.connect(0), with_switches.connect(1)
    data, length = random_bytes(SIZE), 15 * KIB
    ref = owner.put(data)
    spill_all(owner)
    (tmp_path / "hold").touch()
    call = background(store.get_ranges, [(ref, start, length) for start in STARTS])
    wait_until((tmp_path / "held").exists, "the holder reads its disk")
    with frozen(with_switches.nodes[1]), memory_of(with_switches.nodes[0]) as memory:
        (tmp_path / "held").unlink()
        wait_until(lambda: owner.stats()["sent_bytes"], "the holder awaits an acknowledgement")
        for start in STARTS:
            if (place := memory.find(data[start : start + 64], STORE)) >= 0:
                memory[place] ^= 4
    assert call.result() == [data[start : start + length] for start in STARTS]
