"""Open bugs of drains and SIGTERM. `pytest --runxfail` shows how each fails."""

import contextlib
import subprocess
import time

import pytest

import plasmid
from support import MIB, cache_on, frozen, wait_until

# With a short timeout, a stalled machine may also fail a call of the set-up.
WRONG = (AssertionError, plasmid.Error)


@pytest.fixture
def start_cluster():
    """Unlike the usual one, it accepts any exit status."""
    with contextlib.ExitStack() as clusters:
        yield lambda nodes, **options: clusters.enter_context(
            plasmid.LocalCluster(nodes, store="32MiB", **options)
        )


def status_after_sigterm(node, seconds: float) -> int | None:
    node.process.terminate()
    with contextlib.suppress(subprocess.TimeoutExpired):
        node.process.wait(seconds)
    return node.process.poll()


@pytest.mark.soak
@pytest.mark.xfail(reason="journal/bugs/drains-leave-a-paused-owners-primaries.md", raises=WRONG)
def test_sigterm_loses_no_object_whose_owners_node_is_paused(start_cluster):
    cluster = start_cluster(3)
    [ref] = cluster.connect(0).scatter([b"GATTACA"], [cluster.names[1]])
    with frozen(cluster.nodes[0]):
        status_after_sigterm(cluster.nodes[1], 35)
    time.sleep(3)
    assert cluster.connect(2).get(ref) == b"GATTACA"


@pytest.mark.soak
@pytest.mark.xfail(reason="journal/bugs/drains-evict-a-paused-owners-last-copies.md", raises=WRONG)
def test_sigterm_evicts_no_last_copy_of_an_owner_that_is_paused_for_long(start_cluster):
    cluster = start_cluster(4, timeout=4)
    home, reader, leaver, owner = map(cluster.connect, range(4))
    with leaver:
        leaver.put(bytes(14 * MIB), detached=True, copies=1)
    refs = owner.scatter([bytes(MIB)] * 20, [home.node] * 20)
    cache_on(reader, *refs)
    with frozen(cluster.nodes[3]):
        cluster.nodes[0].kill()
        status_after_sigterm(cluster.nodes[2], 35)
    time.sleep(3)
    assert owner.get_many(refs) == [bytes(MIB)] * 20


@pytest.mark.xfail(reason="journal/bugs/drains-status-hides-local-workers-objects.md", raises=WRONG)
def test_a_node_whose_workers_objects_end_with_it_does_not_exit_with_0(start_cluster):
    cluster = start_cluster(3, drain_time=2)
    ref = cluster.connect(0).put(b"GATTACA")
    if status_after_sigterm(cluster.nodes[0], 35) == 0:
        assert cluster.connect(1).get(ref) == b"GATTACA"


@pytest.mark.xfail(reason="journal/bugs/drains-last-node-never-stops.md", raises=WRONG)
@pytest.mark.soak
def test_the_last_node_stops_though_its_sigterm_comes_late(start_cluster):
    cluster = start_cluster(2, timeout=1)
    with cluster.connect(0) as store:
        store.put(b"GATTACA", detached=True)
    status_after_sigterm(cluster.nodes[1], 35)
    time.sleep(3)
    assert status_after_sigterm(cluster.nodes[0], 35) is not None


@pytest.mark.xfail(reason="journal/bugs/drains-lone-node-cannot-be-replaced.md", raises=WRONG)
def test_a_lone_node_can_be_drained_to_its_successor(machines):
    old = machines.start(0, "--listen=10.99.0.1:7000", "--timeout=2s")
    old.put(b"GATTACA", job=old.job("cohort", detached=True))
    new = machines.start(1, "--listen=10.99.0.2:7000", "--timeout=2s", f"--join={old.node}")
    wait_until(lambda: new.node in old.nodes(), "it has joined")
    old.drain(patience=3)
