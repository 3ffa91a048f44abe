"""Making a node safe to stop."""

import signal
import time

import pytest

import plasmid
from load import churning, load, mixed_buffers, primary_bytes, reading
from support import MIB, frozen, wait_until_empty


@pytest.mark.parametrize("copies", [1, 2])
def test_a_rolling_drain_and_restart_under_load_fails_no_fetch(start_cluster, command, copies):
    cluster = start_cluster(5, full_timeout=1)
    owner = cluster.connect(0)
    ballast = owner.put(bytes(56 * MIB))  # So that the owner's node cannot end up with it all.
    buffers = mixed_buffers(1000)
    homes = [cluster.names[1 + index % 4] for index in range(len(buffers))]
    objects = dict(zip(owner.scatter(buffers, homes, copies=copies), buffers, strict=True))
    read = dict(list(objects.items())[::3])

    for index in (1, 2, 3, 4, 1, 2, 3, 4):
        node, reader = cluster.nodes[index], cluster.connect(index % 4 + 1)
        with load(reading(reader, read), reading(owner, read), churning(owner, reader, copies)):
            drained = command("drain", "--socket", node.socket)
            assert drained.returncode == 0, drained.stderr
            node.restart()
    owner.free(ballast)
    assert owner.get_many(objects) == buffers
    owner.free(objects)
    wait_until_empty(*map(cluster.connect, range(5)))


def test_a_drain_lists_what_would_die_and_refuses_unless_forced(cluster, command, here, there):
    mine = here.scatter([b"held elsewhere"], [there.node])[0]
    detached = here.put(b"detached", detached=True)
    theirs = there.scatter([b"theirs"], [here.node])[0]
    refused = command("drain", "--socket", cluster.nodes[0].socket)
    assert refused.returncode == 1
    assert str(mine) in refused.stdout
    assert str(detached) not in refused.stdout
    assert str(theirs) not in refused.stdout
    with pytest.raises(plasmid.InvalidArgument, match="would die"):
        here.drain()
    assert there.locations(theirs) == [here.node]
    here.put(b"still in service")

    assert command("drain", "--force", "--socket", cluster.nodes[0].socket).returncode == 0
    cluster.nodes[0].kill()
    assert there.get_many([theirs, detached]) == [b"theirs", b"detached"]


def test_silent_workers_cost_a_drain_one_timeout_together(start_cluster, start_worker):
    cluster = start_cluster(2, timeout=2)
    script = "store = plasmid.connect(sys.argv[1]); print(store.put(b'x')); sys.stdin.read()"
    workers = [start_worker(script, cluster.nodes[0].socket) for _ in range(12)]
    assert all(worker.stdout.readline() for worker in workers)
    for worker in workers:
        worker.send_signal(signal.SIGSTOP)
    with pytest.raises(plasmid.InvalidArgument, match="would die"):
        cluster.connect(0).drain(timeout=15)  # In turn they would take over 20 s.


def test_a_drained_node_takes_no_primaries_until_it_is_put_back(cluster, command, here, there):
    here.drain()
    for save in (lambda: here.put(b"x"), lambda: there.scatter([b"x"], [here.node])):
        with pytest.raises(plasmid.NodeUnreachable, match="being drained"):
            save()
    ref = there.put(b"x", copies=2)
    assert here.get(ref) == b"x"
    assert primary_bytes(here) == 0
    assert command("drain", "--cancel", "--socket", cluster.nodes[0].socket).returncode == 0
    here.put(b"x")
    there.put(b"x", copies=3)


def test_a_primary_stays_until_its_owner_has_recorded_another(cluster, here, there):
    there.scatter([b"x"], [here.node])
    with frozen(cluster.nodes[1]):
        with pytest.raises(plasmid.Timeout, match="have not left"):
            here.drain(patience=0.2)
        assert primary_bytes(here) > 0
    here.drain()
    assert primary_bytes(here) == 0


def test_frees_do_not_keep_a_hopeless_drain_going(start_cluster):
    cluster = start_cluster(2)
    leaving, owner = cluster.connect(0), cluster.connect(1)
    refs = owner.put_many([b"x"] * 2000, copies=2)

    def free_one():
        owner.free(refs[-1:])
        del refs[-1:]
        time.sleep(0.01)

    with load(free_one), pytest.raises(plasmid.Timeout, match="have not left"):
        leaving.drain(patience=1)


def test_spilled_primaries_are_drained_too(start_cluster, scratch):
    cluster = start_cluster(3, store="8MiB", spill_dir=scratch)
    owner, leaving = cluster.connect(0), cluster.connect(1)
    buffers = mixed_buffers(1000)
    refs = owner.scatter(buffers, [leaving.node] * len(buffers))
    leaving.drain()
    assert primary_bytes(leaving) == 0
    cluster.nodes[1].kill()
    assert all(owner.get(ref) == data for ref, data in zip(refs, buffers, strict=True))
