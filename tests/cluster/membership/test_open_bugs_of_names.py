"""Open bugs of membership. `pytest --runxfail` shows how each fails."""

import signal
import time

import pytest
from test_namesakes import NAME, ONLY_OBSERVER, SEED, TIMEOUT, hide_name, machines, start

import plasmid
from support import wait_until

__all__ = ["machines"]

WRONG = (AssertionError, plasmid.Error)


@pytest.mark.xfail(reason="journal/bugs/node-two-namesakes-fail-gets.md", raises=WRONG)
def test_the_objects_of_two_nodes_with_one_name_can_be_read(machines):
    seed = start(machines, 0, SEED)
    rightful, paused = start(machines, 0, NAME), machines.process
    refs = [rightful.put(b"GATTACA")]
    paused.send_signal(signal.SIGSTOP)
    try:
        wait_until(lambda: NAME not in seed.nodes(), "it is down")
        hide_name(machines)
        start(machines, 1, ONLY_OBSERVER)
        refs.append(start(machines, 1, NAME).put(b"GATTACA"))
    finally:
        paused.send_signal(signal.SIGCONT)
    time.sleep(TIMEOUT)
    assert seed.get_many(refs) == [b"GATTACA"] * 2


@pytest.mark.xfail(reason="journal/bugs/members-seeds-address-merges-clusters.md", raises=WRONG)
def test_a_departed_seeds_address_does_not_merge_two_clusters(machines):
    start(machines, 0, SEED).close()
    seed, old = machines.process, start(machines, 0, "10.99.0.1:7001")
    wait_until(lambda: SEED in old.nodes(), "it has joined")
    seed.terminate()
    seed.wait()
    names = ["10.99.0.2:7000", "10.99.0.2:7001", SEED]
    for host, name in zip([1, 1, 0], names, strict=True):
        new = machines.start(
            host, f"--listen={name}", f"--timeout={TIMEOUT}s", f"--join={names[0]}"
        )
    time.sleep(2 * TIMEOUT)
    assert old.node not in new.nodes()
