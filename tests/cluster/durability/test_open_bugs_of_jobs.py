"""Open bugs of jobs and detached objects. `pytest --runxfail` shows how each fails."""

import contextlib
import time

import pytest

import plasmid
from faults import TIMEOUT
from plasmid.proxystore import Connector
from support import wait_until

WRONG = (AssertionError, plasmid.Error)


@pytest.mark.xfail(reason="journal/bugs/proxystore-evict-as-a-cut-begins.md", raises=WRONG)
def test_an_evict_on_the_smaller_side_of_a_new_cut_raises_or_holds(start_testbed, tmp_path):
    testbed = start_testbed(5)
    store = testbed.connect(4)
    wait_until(lambda: len(store.nodes()) == 5, "all have joined")
    testbed.settle()
    maker, reader = (Connector(testbed.nodes[at].socket, directory=tmp_path) for at in (4, 0))
    with maker, reader:
        reader.get(key := maker.put(b"GATTACA"))
        for index in (3, 4):
            testbed.separate(index, [0, 1, 2])
        with contextlib.suppress(plasmid.NodeUnreachable):
            maker.evict(key)
            time.sleep(2 * TIMEOUT)
            assert reader.get(key) is None
