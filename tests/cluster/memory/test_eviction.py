"""What is read once must not evict what is read often, or has yet to be read."""

import pytest

from support import MIB


@pytest.fixture
def reader_and_holders(start_cluster):
    cluster = start_cluster(4, store="16MiB", timeout="10m")
    return cluster.connect(0), [cluster.connect(index) for index in (1, 2, 3)]


def read(store, refs) -> None:
    for ref in refs:
        store.get(ref).release()


def twice_the_store(holders) -> list:
    return [ref for holder in holders for ref in holder.put_many([bytes(100_000)] * 100)]


def test_an_index_crosses_the_link_once_however_many_arguments_pass(reader_and_holders):
    reader, holders = reader_and_holders
    index = holders[0].put(bytes(5 * MIB))
    read(reader, [index, index, *twice_the_store(holders)])
    assert reader.contains(index)


def test_an_index_that_had_to_be_fetched_again_stays(reader_and_holders):
    reader, holders = reader_and_holders
    index, first = holders[0].put(bytes(5 * MIB)), twice_the_store(holders)
    read(reader, [index, *first])
    assert not reader.contains(index)
    reader.free(first)
    read(reader, [index, *twice_the_store(holders)])
    assert reader.contains(index)


def test_pushes_displace_old_favourites_and_not_each_other(reader_and_holders):
    reader, holders = reader_and_holders
    read(reader, holders[0].put_many([bytes(MIB)] * 15) * 2)
    pushed = holders[1].put_many([bytes(MIB)] * 10)
    for ref in pushed:
        holders[1].push(ref, reader.node).wait()
    assert all(map(reader.contains, pushed))
