"""No transfer waits for something that it does not need."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import plasmid
from support import KIB, MIB, pattern, switch_to_hang_disk, wait_until, wait_until_queued


@pytest.mark.parametrize("error", [plasmid.ObjectLost, plasmid.OwnerDied])
def test_a_push_that_waits_for_room_fails_when_its_object_is_gone(start_cluster, error):
    cluster = start_cluster(3, store="16MiB", timeout=1)
    pusher, target, doomed = map(cluster.connect, range(3))
    owner, home = (pusher, doomed) if error is plasmid.ObjectLost else (doomed, pusher)
    [ref] = owner.scatter([bytes(10 * MIB)], [home.node])
    target.put(bytes(10 * MIB))
    push = pusher.push(ref, target.node)
    wait_until_queued(target)
    cluster.nodes[2].kill()
    with pytest.raises(error):
        push.wait(4)


@pytest.mark.parametrize("count", [1, 3000])
@pytest.mark.parametrize("error", [plasmid.ObjectLost, plasmid.OwnerDied])
def test_a_push_far_behind_one_that_waits_for_room_fails_when_its_objects_are_gone(
    start_cluster, error, count
):
    cluster = start_cluster(3, store="16MiB", timeout=2)
    pusher, target, doomed = map(cluster.connect, range(3))
    owner, home = (pusher, doomed) if error is plasmid.ObjectLost else (doomed, pusher)
    refs = owner.scatter([b"last"] * count, [home.node] * count)
    in_the_way = target.put(bytes(10 * MIB))
    first = pusher.push(pusher.put_many([bytes(10 * MIB)] + [b"small"] * 64), target.node)
    push = pusher.push(refs, target.node)
    wait_until_queued(target)
    cluster.nodes[2].kill()
    with pytest.raises(error):
        push.wait(4)
    target.free(in_the_way)
    first.wait()


@pytest.mark.xfail(reason="journal/bugs/transfer-slow-disk-holds-up-memory.md", strict=False)
def test_a_disk_that_hangs_again_delays_no_object_that_is_in_memory(start_cluster, tmp_path):
    cluster = start_cluster(2, store="16MiB", timeout=2, full_timeout="10m", spill_dir=tmp_path)
    switch = switch_to_hang_disk(cluster.nodes[0], tmp_path)
    holder, reader = map(cluster.connect, range(2))
    first, second = holder.put_many([bytes(5 * MIB)] * 2)
    holder.create(15 * MIB).discard()
    in_memory = holder.put(bytes(2 * MIB))
    switch.touch()
    push = holder.push(first, reader.node)
    time.sleep(1.5)
    switch.unlink()
    push.wait()
    switch.touch()
    try:
        holder.push(second, reader.node)
        wait_until(lambda: reader.stats()["inflight_bytes"], "a spilled block is granted")
        reader.get(in_memory, timeout=1)
    finally:
        switch.unlink()


def test_a_gather_from_memory_passes_those_that_wait_for_a_slow_disk(
    start_cluster, tmp_path, background
):
    cluster = start_cluster(2, store="16MiB", timeout="10m", spill_dir=tmp_path)
    switch = switch_to_hang_disk(cluster.nodes[0], tmp_path)
    holder, reader, other = map(cluster.connect, (0, 1, 1))
    buffers = [bytes([number]) * 100_000 for number in range(12)]
    spilled = holder.put_many(buffers[:8])
    holder.create(16 * MIB - 50_000).discard()
    in_memory = holder.put_many(buffers[8:])
    try:
        switch.touch()
        first = background(reader.get_many, spilled[:4])
        wait_until(lambda: reader.stats()["inflight_bytes"], "a spilled object is granted")
        time.sleep(0.05)  # This makes the disk a slow one.
        switch.unlink()
        assert first.result() == buffers[:4]
        switch.touch()
        second = background(reader.get_many, spilled[4:])
        wait_until(lambda: reader.stats()["inflight_bytes"], "another is granted")
        assert other.get_many(in_memory, timeout=20) == buffers[8:]
        assert not second.done()
    finally:
        switch.unlink(missing_ok=True)
    assert second.result() == buffers[4:8]


def test_a_disk_that_hangs_delays_no_object_that_is_in_memory(start_cluster, tmp_path):
    cluster = start_cluster(2, store="16MiB", timeout=2, full_timeout="10m", spill_dir=tmp_path)
    switch = switch_to_hang_disk(cluster.nodes[0], tmp_path)
    holder, reader = map(cluster.connect, range(2))
    spilled = holder.put(bytes(10 * MIB))
    holder.create(10 * MIB).discard()
    in_memory = holder.put(bytes(2 * MIB))
    switch.touch()
    try:
        holder.push(spilled, reader.node)
        wait_until(lambda: reader.stats()["inflight_bytes"], "a spilled block is granted")
        reader.get(in_memory, timeout=4)
    finally:
        switch.unlink()


@pytest.mark.parametrize("size", [4 * KIB, 260 * KIB])
def test_reads_that_wait_for_a_hung_disk_hold_up_no_other_and_end_when_it_recovers(
    start_cluster, tmp_path, size
):
    """There are more of the larger objects than a reader fetches from one holder at once."""
    cluster = start_cluster(2, store="48MiB", timeout=4, full_timeout="10m", spill_dir=tmp_path)
    switch = switch_to_hang_disk(cluster.nodes[0], tmp_path)
    holder, reader = map(cluster.connect, range(2))
    buffers = [pattern(seed, size) for seed in range(135)]
    spilled = holder.put_many(buffers)
    holder.create(47 * MIB + 900 * KIB).discard()
    in_memory = holder.put_many([bytes(100 * KIB), bytes(2 * MIB)])
    with ThreadPoolExecutor(1) as pool:
        switch.touch()
        try:
            waiting = pool.submit(reader.get_many, spilled)
            wait_until(lambda: reader.stats()["fetches"] > 100, "the spilled objects are asked for")
            for ref in in_memory:
                reader.get(ref, timeout=20)
            assert not waiting.done()
        finally:
            switch.unlink()
        assert waiting.result() == buffers


# The variable adds this test (no gain to measure). Unset by default, since many machines allow
# fewer threads. Set it after a change to the push queues. See
# journal/bugs/pushes-thousands-of-stuck-scatters.md.
@pytest.mark.skipif("PLASMID_MANY_THREADS" not in os.environ, reason="it takes 3,700 threads")
def test_thousands_of_scatters_that_wait_for_room_hold_up_no_push(start_cluster):
    scatters = 3700
    cluster = start_cluster(2, store="64MiB", timeout=10, full_timeout="10m")
    sender, target = map(cluster.connect, range(2))
    there_already = target.put(b"needs no room")
    target.put(bytes(64 * MIB - 18 * KIB))
    with contextlib.suppress(plasmid.Timeout):
        while True:
            target.put(bytes(KIB), timeout=0.5)
    with ThreadPoolExecutor(scatters) as pool, contextlib.closing(cluster.connect(0)) as worker:
        for _ in range(scatters):
            pool.submit(worker.scatter, [bytes(2 * KIB)] * 4, [target.node] * 4)
        wait_until(lambda: sender.stats()["queued_pushes"] == 4 * scatters, "all are queued")
        sender.push(there_already, target.node).wait(4)
