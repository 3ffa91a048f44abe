"""After SIGTERM, a node hands on the last copies of a worker that does not move them."""

import signal

import pytest
from test_sigterm import LEFT_LAST_COPIES, terminate

from load import mixed_buffers, primary_bytes
from support import MIB, PATIENCE_SECONDS, cache_on, frozen, random_bytes, wait_until


def stop_once_moved(node, takers, size):
    """Spares the 25 s for which the node would wait for further copies."""
    node.process.terminate()
    wait_until(lambda: sum(map(primary_bytes, takers)) >= size, "the copies have moved")
    node.kill()


def test_sigterm_loses_no_object_whose_owners_node_is_paused(start_cluster):
    cluster = start_cluster(3)
    owner, buffers = cluster.connect(0), [*mixed_buffers(300), random_bytes(9 * MIB)]
    refs = owner.scatter(buffers, [cluster.names[1]] * len(buffers))
    with frozen(cluster.nodes[0]):
        terminate(cluster.nodes[1])
    assert cluster.connect(2).get_many(refs) == buffers


@pytest.mark.parametrize("then", ["reads", "frees", "ends"])
def test_the_worker_takes_over_copies_that_have_moved_twice(start_cluster, then):
    cluster = start_cluster(4, timeout=2)
    owner, first, second, third = map(cluster.connect, range(4))
    buffers = mixed_buffers(300)
    refs = owner.scatter(buffers, [first.node] * len(buffers))
    size = primary_bytes(first)
    with frozen(cluster.nodes[0]):
        stop_once_moved(cluster.nodes[1], [second, third], size)
        stop_once_moved(cluster.nodes[2], [third], size)
    if then == "reads":
        wait_until(lambda: third.node in owner.locations(refs[-1]), "the worker has heard")
        assert owner.get_many(refs) == buffers
    else:
        owner.free(refs) if then == "frees" else owner.close()
        wait_until(lambda: primary_bytes(third) == 0, "the copies are dropped")


def test_a_cached_copy_is_handed_on_only_if_no_home_has_a_primary(start_cluster):
    cluster = start_cluster(10, store="8MiB", timeout=2)
    owner, reader, *homes = map(cluster.connect, range(10))
    buffers = [random_bytes(100_000) for _ in range(9)]
    refs = owner.scatter(buffers, [store.node for store in (*homes, owner)])
    cache_on(reader, *refs)
    size = primary_bytes(owner)
    with frozen(cluster.nodes[0]):
        cluster.nodes[2].kill()
        stop_once_moved(cluster.nodes[1], homes[1:], 8 * size)
        assert any(home.stats()["objects"] == 2 for home in homes[1:])
        assert sum(map(primary_bytes, homes[1:])) == 8 * size
    wait_until(lambda: set(owner.locations(refs[0])) & set(cluster.names[3:]), "it has heard")
    assert owner.get_many(refs) == buffers


def test_a_primary_that_proves_to_be_surplus_becomes_cache(start_cluster, start_owner):
    cluster = start_cluster(4, timeout=2)
    owner, refs, _ = start_owner(cluster.nodes[0], cluster.nodes[1], MIB)
    beside, home, reader, other = map(cluster.connect, range(4))
    cache_on(reader, *refs)
    owner.send_signal(signal.SIGSTOP)
    with frozen(cluster.nodes[1]):
        stop_once_moved(cluster.nodes[2], [beside, other], MIB)
    owner.send_signal(signal.SIGCONT)
    wait_until(lambda: primary_bytes(beside) + primary_bytes(other) == 0, "it is demoted")
    assert primary_bytes(home) >= MIB


def test_a_workers_last_copy_passes_a_quota(start_cluster):
    cluster = start_cluster(2, quota="3MiB")
    owner, buffers = cluster.connect(0), [random_bytes(2 * MIB) for _ in range(2)]
    refs = owner.scatter(buffers, cluster.names)
    terminate(cluster.nodes[1])
    assert owner.get_many(refs) == buffers


def crowd_out_a_silent_worker(cluster):
    owner, other = cluster.connect(0), cluster.connect(2)
    [ref] = owner.scatter([data := random_bytes(2 * MIB)], [cluster.names[1]])
    filler = other.put(bytes(7 * MIB))
    cluster.nodes[0].freeze()
    return other, filler, ref, data


def test_it_stays_until_a_member_has_room(start_cluster):
    cluster = start_cluster(3, store="8MiB")
    (other, filler, ref, data), node = crowd_out_a_silent_worker(cluster), cluster.nodes[1]
    node.process.terminate()
    wait_until(lambda: node.log.read_text().count("event=staying") >= 4, "it has stayed for 33 s")
    other.free(filler)
    assert node.process.wait(PATIENCE_SECONDS) == 0
    cluster.nodes[0].thaw()
    assert other.get(ref) == data


def test_it_does_not_stay_for_orphans_that_no_member_takes(start_cluster):
    cluster = start_cluster(3, store="8MiB", timeout=2, orphan_time=8)
    crowd_out_a_silent_worker(cluster)
    terminate(cluster.nodes[1], status=LEFT_LAST_COPIES)
    cluster.nodes[1].restart()
