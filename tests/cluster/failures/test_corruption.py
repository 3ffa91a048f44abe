"""Bits that flip in a store or on the wire never reach a reader on another node."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

import plasmid
from faults import LONG_TRANSFER, TIMEOUT, raises_in_time
from support import (
    KIB,
    MIB,
    PATIENCE_SECONDS,
    cache_on,
    flip_bit,
    frozen,
    memory_of,
    random_bytes,
    spill_file,
    wait_until,
    wait_until_empty,
    wait_until_midway,
)

BLOCK = 60 * KIB
INTACT, DAMAGED = b"intact-0", b"intact-1"  # One bit apart.

# An object's size, and an offset from its start. A large one is followed by its list of checksums.
every_place = pytest.mark.parametrize(
    ("size", "offset"),
    [(KIB, 500), (MIB, 0), (MIB, MIB - 1), (MIB, MIB + 43)],
    ids=["small object", "first block", "last block", "checksum list"],
)


def marked_bytes(size: int) -> bytes:
    """Random but for a mark in every 256 bytes, by which a relay can tell payload."""
    return b"".join(INTACT + random_bytes(248) for _ in range(size // 256))


def damage_payload(chunk: bytes, _offset: int) -> bytes:
    return chunk.replace(INTACT, DAMAGED, 1)


@every_place
def test_a_damaged_last_copy_gives_an_error(start_testbed, size, offset):
    testbed = start_testbed(3)
    owner, reader, later = map(testbed.connect, range(3))
    ref, sound = owner.put_many([data := random_bytes(size), b"sound"])
    flip_bit(testbed.nodes[0], data, offset)
    for store in (reader, later, owner):
        with raises_in_time(plasmid.ObjectCorrupt, testbed):
            store.get(ref)
        assert not store.contains(ref)
        assert store.get(sound) == b"sound"


@every_place
def test_another_copy_serves_for_a_damaged_one(cluster, here, there, size, offset):
    ref = here.put(data := random_bytes(size))
    cache_on(there, ref)
    flip_bit(cluster.nodes[0], data, offset)
    assert cluster.connect(2).get(ref) == data
    assert here.get(ref, verify=True) == data


@every_place
def test_a_damaged_copy_is_not_pushed(start_testbed, size, offset):
    testbed = start_testbed(2)
    sender, destination = testbed.connect(0), testbed.connect(1)
    damaged, sound = sender.put_many([data := random_bytes(size), b"sound"])
    flip_bit(testbed.nodes[0], data, offset)
    with pytest.raises(plasmid.ObjectCorrupt):
        sender.push([damaged, sound], destination.node).wait()
    assert destination.contains(sound) and not destination.contains(damaged)


@every_place
def test_verify_replaces_a_damaged_local_copy(cluster, here, there, size, offset):
    ref = here.put(data := random_bytes(size))
    unverified = there.get(ref)
    flip_bit(cluster.nodes[1], data, offset)
    assert (unverified == data) == (offset >= size)
    assert there.get_many([ref, ref], verify=True) == [data, data]
    assert there.get(ref) == data


def test_verify_replaces_a_copy_that_is_damaged_twice(cluster, here, there):
    data = [random_bytes(KIB), random_bytes(KIB)]
    refs = [here.put(data[0]), cluster.connect(2).put(data[1])]
    for ref, sound in zip(refs, data, strict=True):
        cache_on(there, ref)
        flip_bit(cluster.nodes[1], sound, 500)
    received = there.stats()["received_bytes"]
    with ThreadPoolExecutor() as pool:
        with frozen(cluster.nodes[2]):
            got = pool.submit(there.get_many, refs, verify=True)
            wait_until(lambda: there.stats()["received_bytes"] > received, "one is replaced")
            with memory_of(cluster.nodes[1]) as memory:
                memory[memory.find(data[0]) + 500] ^= 4
        assert got.result() == data


def test_a_pushed_copy_that_goes_bad_before_its_turn_is_fetched_again(cluster, here, there):
    elsewhere = cluster.connect(2).put(b"ahead in the queue")
    ref = here.put(data := random_bytes(MIB))
    cache_on(there, ref)
    flip_bit(cluster.nodes[1], data, 0)
    with frozen(cluster.nodes[2]):
        push = here.push([elsewhere, ref], there.node)
        wait_until(lambda: there.stats()["fetches"] == 1, "both have been offered")
        with frozen(cluster.nodes[0]), pytest.raises(plasmid.Timeout):
            there.get(ref, verify=True, timeout=0.5)
    push.wait()
    assert there.contains(ref) and there.get(ref) == data


@every_place
def test_verify_refuses_a_damaged_last_copy(start_testbed, size, offset):
    testbed = start_testbed(1)
    store = testbed.connect(0)
    ref = store.put(data := random_bytes(size))
    flip_bit(testbed.nodes[0], data, offset)
    with raises_in_time(plasmid.ObjectCorrupt, testbed):
        store.get(ref, verify=True)


@pytest.mark.parametrize("where", ["blocks", "checksum list"])
def test_damage_in_a_relays_memory_goes_no_further(start_testbed, background, where):
    testbed = start_testbed(3, timeout=10 * TIMEOUT)
    source, relay, reader = map(testbed.connect, range(3))
    ref = source.put(data := random_bytes(LONG_TRANSFER))
    testbed.slow_down(0)
    relaying = background(relay.get, ref)
    wait_until_midway(relay)
    with memory_of(testbed.nodes[1]) as memory:  # The object is the first in this store.
        landed = [
            at for at in range(0, len(data), BLOCK) if memory[at : at + 64] == data[at : at + 64]
        ]
        assert landed
        for offset in landed if where == "blocks" else range(len(data), len(data) + 2 * KIB, 8):
            memory[offset] ^= 4
    reading = background(reader.get, ref)
    wait_until(lambda: relay.stats()["sent_bytes"] > 0, "the relay has passed something on")
    testbed.speed_up(0)
    assert reading.result(PATIENCE_SECONDS) == data
    relaying.result(PATIENCE_SECONDS)
    assert relay.get(ref, verify=True) == data


def test_a_relay_passes_on_only_what_it_has_checked(start_testbed, background):
    testbed = start_testbed(3, timeout=10 * TIMEOUT, encrypt=False)
    source, *readers = map(testbed.connect, range(3))
    ref = source.put(data := marked_bytes(8 * MIB))
    testbed.slow_down(0)
    testbed.wires[0][1].tamper = lambda chunk, at: (
        damage_payload(chunk, at) if at // BLOCK % 4 == 1 else chunk
    )
    for reading in [background(reader.get, ref) for reader in readers]:
        assert reading.result(PATIENCE_SECONDS) == data
    received, relayed = (b"".join(testbed.wires[a][b].streams) for a, b in [(0, 1), (1, 2)])
    assert DAMAGED in received
    assert INTACT in relayed and DAMAGED not in relayed


@pytest.mark.parametrize("size", [KIB, MIB])
def test_a_wire_that_damages_all_payload_gives_an_error_and_costs_no_copy(start_testbed, size):
    testbed = start_testbed(3, encrypt=False)
    owner, reader, neighbour = map(testbed.connect, range(3))
    ref = owner.put(data := marked_bytes(size))
    wire = testbed.wires[0][1]
    sound, wire.tamper = wire.tamper, damage_payload
    with raises_in_time(plasmid.ObjectCorrupt, testbed):
        reader.get(ref)
    with pytest.raises(plasmid.ObjectCorrupt):
        owner.scatter([data], [reader.node])
    assert owner.contains(ref)

    cache_on(neighbour, ref)
    assert reader.get(ref) == data
    wire.tamper = sound
    assert reader.get(owner.put(data)) == data


@pytest.mark.parametrize("how", ["get", "scatter"])
@pytest.mark.parametrize("sender", [0, 1], ids=["from the holder", "from the reader"])
def test_one_flipped_bit_anywhere_on_a_connection_costs_only_time(start_testbed, sender, how):
    """Goes through the handshake, frame heads, messages and payload, a few bytes at a time."""
    testbed = start_testbed(2, timeout=2 * TIMEOUT)
    holder, reader = testbed.connect(0), testbed.connect(1)
    to_flip = []

    def flip(chunk: bytes, at: int) -> bytes:
        if not to_flip or not at <= to_flip[0] < at + len(chunk):
            return chunk
        damaged = bytearray(chunk)
        damaged[to_flip[0] - at] ^= 1 << to_flip.pop() % 8
        return bytes(damaged)

    testbed.wires[sender][1 - sender].tamper = flip
    for offset in range(0, 420, 7):
        to_flip.append(offset)
        while to_flip:
            testbed.relays.break_connections()
            buffers = [random_bytes(100), random_bytes(300 * KIB)]
            refs = holder.scatter(buffers, [(holder if how == "get" else reader).node] * 2)
            assert reader.get_many(refs) == buffers
            assert how == "scatter" or all(map(holder.contains, refs))
            holder.free(refs)


@every_place
def test_a_copy_damaged_in_memory_is_served_from_its_spill_file(
    start_cluster, scratch, size, offset
):
    cluster = start_cluster(2, store=16 * MIB, spill_dir=scratch)
    owner, reader = cluster.connect(0), cluster.connect(1)
    ref = owner.put(data := random_bytes(size))
    owner.free([owner.put(random_bytes(MIB)) for _ in range(48)])
    assert owner.stats()["spilled_bytes"] >= size
    assert bytes(owner.get(ref)) == data
    flip_bit(cluster.nodes[0], data, offset)
    assert bytes(reader.get(ref)) == data
    assert bytes(owner.get(ref, verify=True)) == data


def test_a_view_keeps_its_room_when_the_spill_file_fails_too(start_cluster, scratch):
    [node] = (cluster := start_cluster(1, store=16 * MIB, spill_dir=scratch)).nodes
    store = cluster.connect()
    ref = store.put(data := random_bytes(MIB))
    store.free([store.put(random_bytes(MIB)) for _ in range(48)])
    view = store.get(ref)
    flip_bit(node, data, 100)
    seen = bytes(view)
    os.truncate(spill_file(node), 0)
    with pytest.raises(plasmid.ObjectLost):
        store.get(ref, verify=True)
    store.put_many([bytes(MIB)] * 10)
    assert view == seen


@pytest.mark.parametrize("adopted", [False, True], ids=["its own", "adopted"])
def test_a_damaged_view_is_not_mended_from_the_spill_file(start_cluster, scratch, adopted):
    [node] = (cluster := start_cluster(1, store=16 * MIB, spill_dir=scratch)).nodes
    store = cluster.connect()
    refs = [store.put(data := random_bytes(MIB))]
    refs += [store.adopt(refs[0]) for _ in range(2 * adopted)]
    store.free([store.put(random_bytes(MIB)) for _ in range(48)])
    view = store.get(refs[-1])
    flip_bit(node, data, 100)
    seen = bytes(view)
    assert store.get(refs[0], verify=True) == data
    assert store.get_many(refs) == [data] * len(refs)
    assert view == seen != data
    view.release()
    store.free(refs)
    wait_until_empty(store)
    wait_until(lambda: store.stats()["spilled_bytes"] == 0, "the file is empty")
