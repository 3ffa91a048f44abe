"""Open bugs of drains and repairs. `pytest --runxfail` shows how each fails."""

import contextlib
import subprocess
import time

import pytest
from test_last_copies import crowd

import plasmid
from load import primary_bytes
from support import MIB, frozen

# With a short timeout, a stalled machine may also fail a call of the set-up.
WRONG = (AssertionError, plasmid.Error)


@pytest.fixture
def start_cluster():
    """Unlike the usual one, it accepts any exit status."""
    with contextlib.ExitStack() as clusters:
        yield lambda nodes, store="32MiB", **options: clusters.enter_context(
            plasmid.LocalCluster(nodes, store=store, **options)
        )


def status_after_sigterm(node, seconds: float) -> int | None:
    node.process.terminate()
    with contextlib.suppress(subprocess.TimeoutExpired):
        node.process.wait(seconds)
    return node.process.poll()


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


@pytest.mark.xfail(
    reason="journal/bugs/owners-vanished-workers-cache-delays-repairs.md", raises=WRONG
)
def test_a_vanished_workers_cache_costs_no_other_object_its_repair(start_cluster, tmp_path):
    cluster = start_cluster(5, store="64MiB", timeout=1)
    reader, _ = crowd(cluster, tmp_path, "object", home=1)
    cluster.nodes[3].freeze()
    cluster.nodes[1].kill()
    time.sleep(10)
    assert primary_bytes(reader) >= 46 * MIB


@pytest.mark.xfail(reason="journal/bugs/drains-halve-an-explicit-two-copies.md", raises=WRONG)
def test_a_drain_keeps_the_copies_that_a_put_asked_for(start_cluster):
    cluster = start_cluster(2, timeout=2)
    staying, leaving = map(cluster.connect, range(2))
    job = staying.job("cohort")
    staying.put(b"irreplaceable", job=job, copies=2)
    with contextlib.suppress(plasmid.Error):
        leaving.drain(timeout=4)
        raise AssertionError("the drain has left one copy")
