"""Open bugs of jobs and detached objects. `pytest --runxfail` shows how each fails."""

import contextlib
import time

import pytest

import plasmid
from faults import TIMEOUT
from plasmid.proxystore import Connector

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
