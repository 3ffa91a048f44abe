"""Open bugs of jobs and detached objects. `pytest --runxfail` shows how each fails."""

import contextlib
import time

import pytest

import plasmid
from faults import TIMEOUT
from plasmid.proxystore import Connector
from support import (
    MIB,
    flip_bit,
    random_bytes,
    total_of,
    wait_until,
)

# With a short timeout, a stalled machine may also fail a call of the set-up.
WRONG = (AssertionError, plasmid.Error)


@pytest.mark.xfail(reason="journal/bugs/proxystore-cut-off-node-misses-an-evict.md", raises=WRONG)
def test_a_node_that_is_cut_off_serves_no_evicted_object(start_testbed, tmp_path):
    testbed = start_testbed(3)
    maker, reader = (Connector(testbed.nodes[at].socket, directory=tmp_path) for at in (0, 2))
    with maker, reader:
        reader.get(key := maker.put(b"GATTACA"))
        testbed.strike(2, "cut")
        maker.evict(key)
        time.sleep(2 * TIMEOUT)
        with contextlib.suppress(plasmid.Error):
            assert reader.get(key) is None


@pytest.mark.xfail(reason="journal/bugs/jobs-damaged-home-is-called-unreachable.md", raises=WRONG)
def test_a_scatter_does_not_call_a_home_with_a_damaged_copy_unreachable(start_testbed, background):
    testbed = start_testbed(5)
    driver, home, *others = map(testbed.connect, range(5))
    wait_until(lambda: len(driver.nodes()) == 5, "all have joined")
    data, job = random_bytes(12 * MIB), driver.job("cohort", copies=3)
    driver.drain(force=True)  # So that the further copies go to other nodes.
    for sender in range(1, 5):
        testbed.slow_down(sender)
    scatter = background(driver.scatter, [data], [home.node], job=job)
    takers = wait_until(lambda: [s for s in others if s.stats()["received_bytes"]], "copying began")
    testbed.wires[1][others.index(takers[0]) + 2].bytes_a_second = None
    wait_until(lambda: takers[0].stats()["store_primary_bytes"], "there is a second copy")
    rest = [store for store in others if store is not takers[0]]
    wait_until(lambda: total_of("received_bytes", rest), "the third is under way")
    time.sleep(0.2 * TIMEOUT)
    flip_bit(testbed.nodes[1], data, len(data) - 1)
    with contextlib.suppress(plasmid.ObjectCorrupt):
        scatter.result()
