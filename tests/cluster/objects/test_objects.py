"""Putting, getting and freeing."""

import array
import gc
import os
import pickle
import signal

import numpy as np
import pytest

import plasmid
from support import GIB, KIB, MIB, random_buffers, random_bytes, wait_until, wait_until_empty

# Up to 256 KiB an object is one chunk. Larger ones are cut into chunks of 60 KiB.
EDGES = [4 * KIB, 60 * KIB, 256 * KIB, 300 * KIB, 8 * MIB]
SIZES = [0, 1, *(edge + step for edge in EDGES for step in (-1, 0, 1))]


@pytest.mark.parametrize("size", [32 * MIB, 40 * MIB + 1, 61_440 * 600 + 7])
def test_an_object_that_threads_copy_is_right_and_spares_its_neighbours(here, there, size):
    data, before = random_bytes(size), here.put(b"before")
    whole, after = here.put(data), here.put(b"after")
    assert here.get_many([before, whole, after], verify=True) == [b"before", data, b"after"]
    here.free(whole)
    parts = [data[:100], b"", data[100 : 9 * MIB], data[9 * MIB : -3], data[-3:]]
    assert there.get(here.put_joined(parts)) == data
    assert here.get_many([before, after], verify=True) == [b"before", b"after"]


def test_objects_of_every_edge_size_arrive_intact(cluster, here, there):
    pushed_to = cluster.connect(2)
    for size in SIZES:
        data = random_bytes(size)
        ref = here.put(data)
        here.push(ref, pushed_to.node).wait()
        assert ref.size == size
        assert pushed_to.contains(ref)
        assert here.get(ref) == there.get(ref) == pushed_to.get(ref, verify=True) == data


def test_an_object_over_4_gib_arrives_intact(start_cluster):
    size = 4 * GIB + 8 * MIB
    cluster = start_cluster(2, store=size + 64 * MIB, timeout="10m")
    words = MIB // 8

    def pieces(buffer):  # Every word holds its own index, so a misplaced chunk shows.
        for index, piece in enumerate(np.frombuffer(buffer, np.uint64).reshape(-1, words)):
            yield piece, np.arange(index * words, (index + 1) * words, dtype=np.uint64)

    with cluster.connect(0).create(size) as draft:
        for piece, expected in pieces(draft.buffer):
            piece[:] = expected
    view = cluster.connect(1).get(draft.ref)
    assert len(view) == size
    assert all(np.array_equal(piece, expected) for piece, expected in pieces(view))


def test_put_takes_any_buffer_in_c_order(here):
    matrix = np.arange(12.0).reshape(3, 4)
    for buffer in (bytearray(b"abc"), memoryview(b"abcdef")[2:], array.array("i", [1, 2]), matrix):
        assert here.get(here.put(buffer)) == bytes(buffer)
    assert len(here.get(here.put(np.zeros(3, "datetime64[s]")))) == 24


def test_many_objects_come_back_in_order_and_may_be_named_twice(here, there):
    buffers = [*random_buffers(2000), b"", random_bytes(MIB)]
    refs = here.put_many(iter(buffers))
    assert there.get_many(refs + refs[::-1]) == buffers + buffers[::-1]


def test_calls_on_no_objects_do_nothing(here, there):
    assert here.put_many([]) == here.get_many([]) == here.scatter([], []) == []
    here.push([], there.node).wait()
    here.free([])


def test_a_partly_failed_get_many_reports_each_input(here, there):
    kept, freed = here.put_many([b"kept", b"freed"])
    here.free(freed)
    with pytest.raises(plasmid.ObjectFreed) as caught:
        there.get_many([kept, freed])
    view, error = caught.value.results
    assert view == b"kept"
    assert isinstance(error, plasmid.ObjectFreed)

    copy = pickle.loads(pickle.dumps(caught.value))
    assert (type(copy), str(copy)) == (plasmid.ObjectFreed, str(caught.value))
    assert copy.results[0] is None and str(copy.results[1]) == str(error)


def test_a_partly_failed_put_many_hands_over_what_it_made(here):
    with pytest.raises(plasmid.StoreFull) as caught:
        here.put_many([b"first", bytes(65 * MIB), b"last"])
    first, error, last = caught.value.results
    assert isinstance(error, plasmid.StoreFull)
    assert here.get_many([first, last]) == [b"first", b"last"]


def test_contains_fetches_nothing_and_locations_follow_the_copies(here, there):
    ref = here.put(random_bytes(MIB))
    assert here.contains(ref) and not there.contains(ref)
    assert there.locations(ref) == [here.node]
    assert there.stats()["objects"] == 0

    there.get(ref)
    assert there.contains(ref)
    wait_until(lambda: set(here.locations(ref)) == {here.node, there.node}, "the copy is recorded")


def test_anyone_may_free_and_every_copy_goes(cluster, here, there):
    refs = here.put_many([*random_buffers(50), random_bytes(2 * MIB)])
    there.get_many(refs)
    cluster.connect(2).free(refs)
    wait_until_empty(here, there)
    here.free(refs)


def test_a_view_outlasts_a_free_and_the_reuse_of_the_store(here, there):
    data = random_bytes(MIB)
    ref = here.put(data)
    views = [here.get(ref), there.get(ref)]
    here.free(ref)
    for _ in range(3):
        others = here.put_many([bytes(MIB)] * 40)
        there.get_many(others)
        here.free(others)
    assert views == [data, data]

    views.pop().release()
    views.clear()
    wait_until_empty(here, there)


def test_objects_end_with_their_owner(cluster, here, there):
    with cluster.connect(0) as owner:
        ref = owner.put(random_bytes(MIB))
        there.get(ref)
    wait_until_empty(here, there)
    with pytest.raises(plasmid.OwnerDied):
        there.get(ref)


def test_a_copy_that_its_owner_never_heard_of_ends_with_it_too(cluster, here, there, start_worker):
    script = "print(plasmid.connect(sys.argv[1]).put(b'unreported')); input()"
    owner = start_worker(script, cluster.nodes[0].socket)
    ref = plasmid.Ref.parse(owner.stdout.readline().strip())
    here.get(ref)
    owner.send_signal(signal.SIGSTOP)
    os.waitpid(owner.pid, os.WUNTRACED)
    there.get(ref)
    with pytest.raises(plasmid.Timeout):
        there.locations(ref, timeout=0.1)
    owner.kill()
    wait_until_empty(here, there)


def test_garbage_collection_does_not_end_an_owner(cluster, there):
    ref = plasmid.connect(cluster.nodes[0].socket).put(b"still here")
    gc.collect()
    assert there.get(ref) == b"still here"


def test_a_store_knows_its_node_and_its_peers(cluster, there):
    assert there.node == cluster.names[1]
    assert there.nodes() == cluster.names
    assert there.node in repr(there)


def test_stats_count_what_was_stored_and_moved(here, there):
    there.get(here.put(random_bytes(MIB)))
    wait_until(lambda: here.stats()["sent_bytes"] >= MIB, "the sender has counted")
    stats = there.stats()
    assert stats["store_capacity_bytes"] == 64 * MIB
    assert stats["objects"] == 1
    assert MIB <= stats["store_used_bytes"] < 2 * MIB
    assert MIB <= stats["received_bytes"] < 2 * MIB
    assert stats["inflight_bytes"] == 0 < stats["inflight_peak_bytes"]


def test_a_get_that_times_out_can_be_made_again(cluster, here, there):
    ref = here.put(b"late")
    cluster.nodes[0].freeze()
    with pytest.raises(plasmid.Timeout):
        there.get(ref, timeout=0.05)
    cluster.nodes[0].thaw()
    assert there.get(ref, timeout=float("inf")) == b"late"
