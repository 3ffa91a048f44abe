"""A drain succeeds only when stopping the node loses nothing, whatever has happened meanwhile."""

import resource
import signal

import pytest

import plasmid
from load import primary_bytes
from support import (
    MIB,
    cache_on,
    flip_bit,
    frozen,
    random_bytes,
    read_dataset,
    spill_file,
    wait_until,
    write_tree,
)


@pytest.mark.parametrize("spilled", [False, True])
def test_a_drain_waits_for_what_its_destination_took_and_lost(
    start_cluster, start_owner, background, scratch, spilled
):
    cluster = start_cluster(4, store="8MiB", timeout=3, spill_dir=scratch)
    owner, leaving, *others = map(cluster.connect, range(4))
    data = random_bytes(4 * MIB)
    [ref] = owner.scatter([data], [leaving.node])
    if spilled:
        leaving.free(leaving.put(bytes(7 * MIB)))
    slow_owner, _, _ = start_owner(cluster.nodes[0], cluster.nodes[1], 1000)
    owner.drain(force=True)  # So that the destination is not the owner's node.
    slow_owner.send_signal(signal.SIGSTOP)
    drain = background(leaving.drain)
    wait_until(lambda: primary_bytes(leaving) < MIB, "the large object has moved")
    taker = next(index for index, store in enumerate(others, 2) if store.contains(ref))
    with frozen(cluster.nodes[taker]):
        slow_owner.send_signal(signal.SIGCONT)
        drain.result()
        cluster.nodes[1].kill()
        assert owner.get(ref) == data


def test_the_last_cached_copy_is_saved_before_its_node_is_called_drained(start_cluster):
    cluster = start_cluster(4, timeout="10m")
    owner, reader = cluster.connect(0), cluster.connect(2)
    [ref] = owner.scatter([b"a result"], [cluster.names[1]])
    cache_on(reader, ref)
    reader.drain()
    cluster.nodes[1].restart()
    reader.drain()
    cluster.nodes[2].kill()
    assert owner.get(ref, timeout=20) == b"a result"


@pytest.mark.parametrize("spilled", [False, True])
@pytest.mark.parametrize("other_copy", ["cached", "primary"])
def test_a_drain_does_not_count_on_a_damaged_copy(start_cluster, scratch, other_copy, spilled):
    cluster = start_cluster(3, store="8MiB", spill_dir=scratch)
    owner, leaving, other = map(cluster.connect, range(3))
    data = random_bytes(3 * MIB)
    [ref] = owner.scatter([data], [other.node if other_copy == "primary" else leaving.node])
    cache_on(leaving, ref)
    cache_on(other, ref)
    if other_copy == "cached":
        other.adopt(ref)  # So that it is spilled, and not evicted.
    flip_bit(cluster.nodes[2], data, 2 * MIB)
    if spilled:
        other.free(other.put(bytes(7 * MIB)))
    leaving.drain()
    cluster.nodes[1].kill()
    assert owner.get(ref) == data


@pytest.mark.parametrize("detached", [False, True])
def test_a_drain_waits_for_the_repair_of_a_primary_that_it_finds_damaged(start_cluster, detached):
    cluster = start_cluster(3, store="8MiB", timeout=4, full_timeout=1)
    other, leaving, spare = map(cluster.connect, range(3))
    filler = spare.put(bytes(7 * MIB))
    data = random_bytes(3 * MIB)
    ref = other.put(data, copies=2, detached=detached)
    with pytest.raises(plasmid.Timeout):
        leaving.drain(patience=0.2)
    flip_bit(cluster.nodes[1], data, 2 * MIB)
    with frozen(cluster.nodes[0]), pytest.raises(plasmid.Timeout):
        leaving.get(ref, timeout=0.5)  # It drops its copy, and gets no other.
    with pytest.raises(plasmid.Timeout):
        leaving.drain(patience=1)
    spare.free(filler)
    leaving.drain()
    assert spare.contains(ref)


def test_a_drain_to_the_only_other_member_makes_do_with_one_default_copy(start_cluster, scratch):
    cluster = start_cluster(2)
    leaving, other = map(cluster.connect, range(2))
    path = write_tree(scratch / "tree", tree := {"calls": b"GATTACA"})
    name = plasmid.datasets.put(leaving, path, copies=1)
    ref = leaving.put(b"a result", job=leaving.job("results", detached=True))
    explicit = plasmid.datasets.put(leaving, path, copies=2)
    with pytest.raises(plasmid.Timeout):
        leaving.drain(patience=0.5)
    plasmid.datasets.free(leaving, explicit)
    leaving.drain()
    cluster.nodes[0].kill()
    assert (read_dataset(other, name), other.get(ref)) == (tree, b"a result")


def test_a_drain_sends_each_of_a_jobs_objects_once(start_cluster):
    cluster = start_cluster(5)
    leaving = cluster.connect(0)
    leaving.put_many([random_bytes(MIB // 16)] * 400, detached=True)
    leaving.drain()
    assert leaving.stats()["sent_bytes"] < 1.25 * 25 * MIB


def test_a_drain_does_not_count_on_a_copy_whose_bytes_on_disk_are_damaged(start_cluster, scratch):
    cluster = start_cluster(3, store="8MiB", spill_dir=scratch)
    owner, leaving, other = map(cluster.connect, range(3))
    data = random_bytes(3 * MIB)
    [ref] = owner.scatter([data], [other.node])
    cache_on(leaving, ref)
    other.free(other.put(bytes(7 * MIB)))
    assert other.get(ref) == data  # It is now both in memory and on disk.
    with spill_file(cluster.nodes[2]).open("r+b") as file:
        file.seek(file.read(16 * MIB).index(data[:64]))
        file.write(b"damage")
    leaving.drain()
    cluster.nodes[1].kill()
    other.free(other.put(bytes(7 * MIB)))
    assert owner.get(ref) == data


def test_a_drain_leaves_a_holder_with_a_full_disk_room_to_read(start_cluster, scratch):
    cluster = start_cluster(3, store="8MiB", spill_dir=scratch)
    owner, leaving, other = map(cluster.connect, range(3))
    data = [random_bytes(7 * MIB // 4) for _ in range(5)]
    *read, unread = owner.scatter(data, [other.node] * 5)
    other.free(other.put(bytes(15 * MIB // 2)))
    other.get_many(read)  # They fill the store, and are on disk too.
    cache_on(leaving, *read)
    resource.prlimit(cluster.nodes[2].pid, resource.RLIMIT_FSIZE, (0, 0))
    leaving.drain()
    assert other.get(unread) == data[-1]


def test_a_drained_node_has_room_to_read_once_its_last_copies_are_saved(start_cluster):
    cluster = start_cluster(4, store="8MiB", timeout=10, full_timeout="1m")
    owner, home, reader = map(cluster.connect, range(3))
    cache_on(reader, *owner.scatter([bytes(MIB)] * 6, [home.node] * 6))
    large = owner.put(bytes(4 * MIB))
    reader.drain()
    cluster.nodes[1].restart()
    others = [cluster.connect(index) for index in (0, 1, 3)]
    owner.scatter([b""], [home.node])  # So that it hears of the restart.
    wait_until(lambda: sum(map(primary_bytes, others)) >= 10 * MIB, "the objects are saved again")
    assert len(reader.get(large)) == 4 * MIB


def test_a_drain_that_is_cancelled_ends(cluster, here, there, background):
    here.scatter([b"to be moved"], [there.node])
    operator = cluster.connect(1)
    with frozen(cluster.nodes[0]):
        drain = background(there.drain, force=True)
        wait_until(lambda: operator.stats()["draining"], "the drain has begun")
        operator.resume()
        with pytest.raises(plasmid.Error, match="was cancelled"):
            drain.result(timeout=20)
    operator.put(b"in service")


def test_a_drain_leaves_a_reader_room_to_read(start_cluster):
    cluster = start_cluster(6, store="8MiB", full_timeout=1)
    owner, reader = cluster.connect(0), cluster.connect(1)
    refs = owner.scatter([bytes(MIB // 2)] * 24, cluster.names[2:4] * 12)
    for ref in refs:
        cache_on(reader, ref)
    for index in (2, 3):
        cluster.connect(index).drain()
    assert primary_bytes(reader) <= 6 * MIB


def test_a_drain_waits_for_one_large_object_that_is_moving(start_testbed):
    testbed = start_testbed(2, timeout=4)
    owner, leaving = map(testbed.connect, range(2))
    owner.scatter([bytes(8 * MIB)], [leaving.node])
    testbed.slow_down(1)
    leaving.drain(patience=3)
