"""Open bugs of failure detection. `pytest --runxfail` shows how each fails."""

import time

import pytest

import plasmid
from faults import TIMEOUT


@pytest.mark.xfail(reason="journal/bugs/transfer-short-cut-beside-resets.md", raises=plasmid.Error)
def test_short_cuts_that_follow_each_other_closely_give_no_error(start_testbed, background):
    testbed = start_testbed(2, "blackholed")
    ref = testbed.connect(0).put(data := bytes(16 << 20))
    testbed.slow_down(0)
    get = background(testbed.connect(1).get, ref)
    for _ in range(20):
        if get.done():
            break
        time.sleep(0.02 * TIMEOUT)
        heal = testbed.strike(0, "blackholed")
        time.sleep(0.42 * TIMEOUT)
        heal()
    assert get.result() == data
