"""Open bugs of failure detection. `pytest --runxfail` shows how each fails."""

import time

import pytest

import plasmid
from faults import TIMEOUT
from support import wait_until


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


@pytest.mark.xfail(
    reason="journal/bugs/jobs-list-fails-for-a-cut-between-others.md", raises=plasmid.Error
)
def test_a_list_succeeds_on_a_node_that_reaches_both_sides_of_a_cut(start_testbed):
    testbed = start_testbed(6)
    testbed.wait_until_in_touch()
    lister, writer = testbed.connect(4), testbed.connect(5)
    job = lister.job("cohort", copies=1, detached=True)
    saved = writer.scatter([b"xy"] * 4, [node.name for node in testbed.nodes[:4]], job=job)
    lister.drain()  # So that it is not the heir.
    for index in (0, 1):
        testbed.separate(index, (2, 3))
    writer.stop_node()
    wait_until(lambda: not testbed.nodes[5].running, "the writer's node has left")
    assert [lister.get(ref, offset=1) for ref in saved] == [b"y"] * 4  # Ranges leave no copies.
    assert set(lister.refs(job)) == set(saved)
