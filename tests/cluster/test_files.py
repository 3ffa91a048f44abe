"""Objects that have files of their own, in the store: promises 10a to 10c."""

import contextlib
import fcntl
import mmap
import os
from pathlib import Path

import numpy
import pytest

import plasmid
from plasmid import values
from support import (
    KIB,
    MIB,
    descriptors,
    in_parallel,
    link_of,
    pattern,
    random_bytes,
    restart_under,
    store_file,
    wait_until,
    wait_until_empty,
    with_own_shm,
)

EDGE_SIZES = [0, 1, 4095, 4096, 4097, 256 * KIB, 256 * KIB + 1, 3 * MIB, 33 * MIB + 5]


def put_file(store: plasmid.Store, data: bytes, **options) -> plasmid.Ref:
    with store.create(len(data), kind="file", **options) as draft:
        draft.buffer[:] = data
    return draft.ref


def read_file(store: plasmid.Store, ref: plasmid.Ref) -> bytes:
    with contextlib.closing(*store.open([ref])) as file:
        return Path(file.path).read_bytes()


def committed_bytes(node) -> int:
    """What the kernel has given to the store and to the files that stand in for parts of it."""
    files = [fd for fd in descriptors(node.pid) if link_of(fd).startswith("/memfd:plasmid")]
    return sum(file.stat().st_blocks * 512 for file in [store_file(node.pid), *files])


def test_files_of_every_edge_size_arrive_with_exactly_their_bytes(cluster, here, there):
    for size in EDGE_SIZES:
        data = random_bytes(size)
        ref = put_file(here, data)
        assert plasmid.Ref.parse(str(ref)).kind == "file"
        here.push(ref, cluster.nodes[2].name).wait()
        for store in (here, there, cluster.connect(2)):
            assert read_file(store, ref) == data
            assert store.get(ref, verify=True) == data
        assert [bytes(view) for _, view in there.stream([ref])] == [data]
        here.free(ref)
    wait_until_empty(here, there)


def test_a_file_is_the_stores_own_pages_and_there_is_one_on_each_node(start_cluster):
    cluster = start_cluster(2)
    node, before = cluster.nodes[1], committed_bytes(cluster.nodes[1])
    owner, readers = cluster.connect(0), [cluster.connect(1) for _ in range(3)]
    ref = put_file(owner, random_bytes(48 * MIB))
    files = [reader.open([ref])[0] for reader in readers]
    assert committed_bytes(node) == before
    assert readers[0].stats()["received_bytes"] < 49 * MIB
    (inode,) = {os.stat(file.path).st_ino for file in files}
    assert f" {inode} " in Path(f"/proc/{node.pid}/maps").read_text()

    files.clear()
    owner.free(ref)
    wait_until_empty(*readers)
    assert store_file(node.pid).stat().st_blocks * 512 == committed_bytes(node) == before


def test_no_tool_can_change_a_file(here):
    data = random_bytes(MIB)
    (file,) = here.open([put_file(here, data)])
    os.chmod(file.path, 0o644)
    with open(file.path, "r+b", buffering=0) as forced:
        for attempt in (
            lambda: forced.write(b"x"),
            lambda: forced.truncate(0),
            lambda: forced.truncate(2 * MIB),
            lambda: mmap.mmap(forced.fileno(), 0),
            lambda: fcntl.fcntl(forced, fcntl.F_ADD_SEALS, 0),
        ):
            with pytest.raises(PermissionError):
                attempt()
        assert mmap.mmap(forced.fileno(), 0, prot=mmap.PROT_READ)[:] == data


def test_an_open_file_outlasts_a_free_the_reuse_of_its_room_and_its_node(cluster, here):
    data = random_bytes(40 * MIB)
    ref = put_file(here, data)
    (file,), view = here.open([ref]), here.get(ref)
    here.free(ref)
    cluster.nodes[0].restart()
    cluster.connect(0).put(bytes(60 * MIB))
    assert Path(file.path).read_bytes() == data == view


def test_a_broadcast_file_is_relayed(start_cluster):
    cluster = start_cluster(10)
    source, *readers = map(cluster.connect, range(10))
    data = random_bytes(40 * MIB)
    ref = put_file(source, data)
    assert all(in_parallel(*(lambda r=r: read_file(r, ref) == data for r in readers)))
    assert any(reader.stats()["sent_bytes"] > 0 for reader in readers)


def test_cached_files_are_evicted_for_files_and_for_plain_objects(start_cluster):
    cluster = start_cluster(3)
    *owners, reader = map(cluster.connect, range(3))
    files = [put_file(owners[i % 2], pattern(i, 10 * MIB)) for i in range(12)]
    for i, ref in [*enumerate(files)] * 2:
        assert read_file(reader, ref) == pattern(i, 10 * MIB)
    assert reader.get(reader.put(pattern(1, 63 * MIB))) == pattern(1, 63 * MIB)
    assert reader.stats()["files"] == 0


def test_files_are_spilled_served_from_disk_and_read_back(start_cluster, scratch):
    cluster = start_cluster(2, store="16MiB", spill_dir=scratch)
    here, there = map(cluster.connect, range(2))
    sizes = [3 * MIB + 7, 100 * KIB + 1, 0] * 12
    refs = [put_file(here, pattern(i, size)) for i, size in enumerate(sizes)]
    assert here.stats()["spilled_bytes"] > 16 * MIB
    for store in (there, here):
        assert all(read_file(store, ref) == pattern(i, ref.size) for i, ref in enumerate(refs))
    here.free(refs)
    wait_until_empty(here, there)


def test_files_are_slid_together_to_make_room(start_cluster):
    cluster = start_cluster(2)
    here, there = map(cluster.connect, range(2))
    refs = []
    for i in range(20):
        refs += [here.put(pattern(i, 1000 + i)), put_file(here, pattern(i, 3 * MIB + i))]
        here.put(b"stays")
    kept = refs[3::4]
    here.free(set(refs) - set(kept))
    here.put(bytes(33 * MIB))
    assert here.stats()["store_moved_bytes"] > 0
    assert committed_bytes(cluster.nodes[0]) == 64 * MIB
    for i, ref in enumerate(kept):
        assert read_file(here, ref) == read_file(there, ref) == pattern(2 * i + 1, ref.size)


def test_a_file_stays_a_file_when_it_is_adopted_repaired_or_drained(start_cluster):
    cluster = start_cluster(4, timeout=2)
    stores, data = list(map(cluster.connect, range(4))), random_bytes(MIB)
    ref = put_file(stores[0], data, copies=2)
    (second,) = (s for s in stores[1:] if s.contains(ref))
    second.drain()
    (third,) = (s for s in stores[1:] if s is not second and s.contains(ref))
    cluster.nodes[stores.index(third)].kill()
    (fourth,) = set(stores[1:]) - {second, third}
    wait_until(lambda: fourth.contains(ref), "the copy is made again")
    mine = fourth.adopt(ref)
    cluster.nodes[0].kill()
    assert read_file(fourth, mine) == data
    assert fourth.stats()["files"] == 1


def test_a_file_can_be_read_as_a_writable_value(here, there):
    data = b"".join(values.to_parts(numpy.arange(100_000)))
    ref = put_file(here, data)
    mine = there.get_value(ref, writable=True)
    mine += 1
    assert mine[-1] == 100_000 and read_file(there, ref) == data


def test_plain_bytes_cannot_be_opened(here):
    with pytest.raises(plasmid.InvalidArgument, match="not created as a file"):
        here.open([here.put(b"plain")])


def test_a_node_runs_out_of_room_for_files_before_it_runs_out_of_descriptors(start_cluster):
    cluster = start_cluster(2, full_timeout=0.5)
    restart_under(cluster.nodes[1], "prlimit", "--nofile=128")
    here, there = map(cluster.connect, range(2))
    refs = [put_file(here, pattern(i, 10)) for i in range(300)]
    with pytest.raises(plasmid.StoreFull, match="64 files"):
        there.open(refs)
    assert all(read_file(there, ref) == pattern(i, 10) for i, ref in enumerate(refs))
    with pytest.raises(plasmid.StoreFull, match="64 files"):
        for _ in refs:
            put_file(there, b"small")
    assert cluster.connect(1).stats()["files"] <= 64


def test_small_files_count_toward_the_quota_as_the_room_that_they_take(start_cluster):
    cluster = start_cluster(2, quota="8MiB", full_timeout=0.5)
    restart_under(cluster.nodes[1], "prlimit", "--nofile=128")  # So that each takes 1 MiB.
    greedy, other = cluster.connect(1), cluster.connect(1)
    refs = [put_file(greedy, b"small") for _ in range(8)]
    assert greedy.stats()["store_primary_bytes"] == greedy.stats()["store_used_bytes"]
    with pytest.raises(plasmid.StoreFull, match="--quota"):
        put_file(greedy, b"small")
    other.put(bytes(7 * MIB))
    greedy.free(refs[0])
    put_file(greedy, b"small")

    distant = cluster.connect(0)
    with pytest.raises(plasmid.StoreFull):
        for _ in range(9):
            put_file(distant, b"small", copies=2)


def test_a_node_whose_pages_were_taken_meanwhile_waits_for_them(start_cluster):
    cluster = start_cluster(1, full_timeout=0.5)
    node = cluster.nodes[0]
    restart_under(node, *with_own_shm("65m"))
    store = cluster.connect()
    ref = put_file(store, bytes(48 * MIB))
    intruder = Path(f"/proc/{node.pid}/root/dev/shm/intruder")
    intruder.write_bytes(bytes(40 * MIB))
    store.free(ref)
    with pytest.raises(plasmid.StoreFull):
        store.create(48 * MIB)
    assert "filled /dev/shm" in node.log.read_text()

    intruder.unlink()
    wait_until_empty(store)
    assert store.get(store.put(pattern(1, 60 * MIB))) == pattern(1, 60 * MIB)
