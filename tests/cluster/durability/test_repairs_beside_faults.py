"""The copies of jobs' objects, beside a cut link or damage."""

import contextlib
import time

import plasmid
from faults import TIMEOUT
from support import (
    MIB,
    flip_bit,
    random_bytes,
    total_of,
    wait_until,
)

# With a short timeout, a stalled machine may also fail a call of the set-up.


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


def await_two_copies_and_kill(testbed, stores, ref, holder):
    wait_until(
        lambda: sum(store.contains(ref) for store in stores.values()) >= 2,
        "the lost copy is made again",
    )
    testbed.nodes[holder].kill()
    assert stores[max(set(stores) - {holder})].get(ref) == b"saved"


def test_a_crash_is_repaired_though_the_heir_cannot_reach_the_last_holder(start_testbed):
    testbed = start_testbed(5)
    stores = {index: testbed.connect(index) for index in range(1, 5)}
    wait_until(lambda: all(len(store.nodes()) == 5 for store in stores.values()), "all have joined")
    probe = testbed.connect(0).put(b"x", detached=True, copies=2)
    testbed.nodes[0].kill()
    heir = wait_until(
        lambda: [index for index, store in stores.items() if store.stats()["detached_objects"]],
        "node 0 has an heir",
    )[0]
    stores[heir].free(probe)
    testbed.nodes[0].restart()
    job = stores[heir].job("cohort", copies=2)
    with testbed.connect(0) as task:
        wait_until(lambda: len(task.nodes()) == 5, "it has joined again")
        ref = task.put(b"saved", job=job)
        while stores[heir].contains(ref):  # Partners take turns, by the MiB.
            task.free([ref, task.put(bytes(MIB), job=job)])
            ref = task.put(b"saved", job=job)
    holder = next(index for index, store in stores.items() if store.contains(ref))
    testbed.separate(holder, [heir])
    testbed.nodes[0].kill()
    await_two_copies_and_kill(testbed, stores, ref, holder)


def test_a_crash_is_repaired_though_the_founder_cannot_reach_the_last_holder(start_testbed):
    testbed = start_testbed(5)
    stores = {index: testbed.connect(index) for index in range(5)}
    wait_until(lambda: all(len(store.nodes()) == 5 for store in stores.values()), "all have joined")
    job = stores[0].job("cohort", copies=2)
    for home in range(1, 5):
        (ref,) = stores[0].scatter([b"saved"], [stores[home].node], job=job)
        if not stores[0].contains(ref):
            break
    second = next(index for index in stores if index != home and stores[index].contains(ref))
    testbed.separate(0, [home])
    del stores[second]
    testbed.nodes[second].kill()
    await_two_copies_and_kill(testbed, stores, ref, home)
