"""Every kind of read checks the copy on its own node, unless it is told not to."""

import asyncio
import mmap
import os
from pathlib import Path

import pytest

import plasmid
import plasmid.aio
from support import KIB, MIB, cache_on, flip_bit, measures_memory, process_status, random_bytes


def in_a_loop(read):
    async def run(socket, ref):
        async with await plasmid.aio.connect(socket) as store:
            return bytes(await read(store, ref))

    return lambda _store, socket, ref: asyncio.run(run(socket, ref))


async def first_of_stream(store, ref):
    return (await anext(store.stream([ref])))[1]


READS = {
    "get": lambda store, _, ref: store.get(ref),
    "get_many": lambda store, _, ref: store.get_many([ref, ref])[1],
    "stream": lambda store, _, ref: list(store.stream([ref, ref]))[1][1],
    "adopt": lambda store, _, ref: store.get(store.adopt(ref), verify=False),
    "aio get": in_a_loop(lambda store, ref: store.get(ref)),
    "aio stream": in_a_loop(first_of_stream),
}


@pytest.mark.parametrize("kind", READS)
def test_a_read_replaces_a_damaged_copy(cluster, here, there, kind):
    for size in (KIB, 20 * MIB):
        ref = here.put(data := random_bytes(size))
        cache_on(there, ref)
        flip_bit(cluster.nodes[1], data, size - 1)
        assert there.get(ref, verify=False) != data
        assert READS[kind](there, cluster.nodes[1].socket, ref) == data


@pytest.mark.parametrize("kind", READS)
def test_a_read_refuses_a_damaged_last_copy(start_cluster, kind):
    cluster = start_cluster(1, timeout=5)
    here = cluster.connect()
    ref = here.put(data := random_bytes(KIB))
    flip_bit(cluster.nodes[0], data, 500)
    with pytest.raises(plasmid.ObjectCorrupt):
        READS[kind](here, cluster.nodes[0].socket, ref)


def test_a_damaged_value_is_not_unpickled(start_cluster):
    cluster = start_cluster(1, timeout=5)
    here = cluster.connect()
    ref = here.put_value(data := random_bytes(KIB))
    flip_bit(cluster.nodes[0], data, 500)
    assert here.get_value(ref, verify=False) != data
    with pytest.raises(plasmid.ObjectCorrupt):
        here.get_value(ref)


@measures_memory
def test_the_check_does_not_stay_in_the_workers_memory(here):
    ref = here.put(bytes(32 * MIB))
    before = process_status(os.getpid(), "RssShmem")
    with here.get(ref):
        assert (process_status(os.getpid(), "RssShmem") - before) * KIB < 8 * MIB


def damage(path: Path) -> None:
    """Through a mapping, as bad memory would."""
    path.chmod(0o600)
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        memory[100] ^= 4
    path.chmod(0o444)


@pytest.mark.parametrize("size", [KIB, MIB], ids=["small file", "large file"])
def test_an_open_replaces_a_damaged_copy_of_a_dataset(here, scratch, size):
    master = scratch / "genome.fa"
    master.write_bytes(data := random_bytes(size))
    with plasmid.datasets.open(here, master) as dataset:
        damage(Path(dataset._copy))
    with plasmid.datasets.open(here, master, verify=False) as dataset:
        assert Path(dataset._copy).read_bytes() != data
    with plasmid.datasets.open(here, master) as dataset:
        assert Path(dataset._copy).read_bytes() == data


def test_an_open_refuses_the_damaged_last_copy_of_a_dataset(start_cluster, scratch):
    here = start_cluster(1, timeout=5).connect()
    (scratch / "calls").write_bytes(random_bytes(MIB))
    name = plasmid.datasets.put(here, scratch / "calls", copies=1)
    with plasmid.datasets.open(here, name) as dataset:
        damage(Path(dataset._copy))
    with pytest.raises(plasmid.ObjectCorrupt):
        plasmid.datasets.open(here, name)
