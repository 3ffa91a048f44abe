"""Open bugs of membership. `pytest --runxfail` shows how each fails."""

import contextlib
import signal
import time

import pytest
from test_namesakes import NAME, ONLY_OBSERVER, SEED, TIMEOUT, hide_name, machines, start

import plasmid
from support import run, wait_until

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


@pytest.mark.xfail(reason="journal/bugs/members-restart-together-in-a-cut.md", raises=WRONG)
def test_a_seed_that_has_lost_its_file_of_lives_lists_no_jobs_wrongly(machines):
    member = start(machines, 1, "10.99.0.2:7000")
    start(machines, 0, SEED)
    wait_until(lambda: SEED in member.nodes(), "it has joined")
    job = member.job("cohort", copies=1)
    machines.ip(1, "link set eth0 down")
    machines.log.with_suffix(".sock.lives").unlink()
    seed = machines.restart(0, f"--listen={SEED}", f"--timeout={TIMEOUT}s")
    with contextlib.suppress(plasmid.NodeUnreachable):
        assert seed.jobs() == [job]


@pytest.mark.xfail(
    reason="journal/bugs/members-restart-behind-a-resetting-firewall.md", raises=WRONG
)
def test_a_node_that_restarts_behind_resets_lists_no_jobs_wrongly(machines):
    names = ["10.99.0.1:7000", "10.99.0.2:7000"]
    options = [machines.peers(*names), f"--timeout={TIMEOUT}s"]
    member, _ = (machines.start(at, f"--listen={names[at]}", *options) for at in (0, 1))
    job = member.job("cohort")
    rule = "iif eth0 tcp dport 7000 reject with tcp reset;"
    wall = f"table ip wall {{ chain in {{ type filter hook input priority 0; {rule} }}; }}"
    for host in (0, 1):
        with machines.inside(host):
            run("nft", wall, check=True)
    alone = machines.restart(1, f"--listen={names[1]}", *options)
    with contextlib.suppress(plasmid.NodeUnreachable):
        assert alone.jobs() == [job]


@pytest.mark.xfail(reason="journal/bugs/members-seed-with-new-options-and-no-file.md", raises=WRONG)
def test_a_seed_with_new_options_and_no_file_of_lives_finds_its_members(machines):
    member = start(machines, 1, "10.99.0.2:7000")
    start(machines, 0, SEED)
    wait_until(lambda: SEED in member.nodes(), "it has joined")
    machines.log.with_suffix(".sock.lives").unlink()
    options = [f"--listen={SEED}", f"--join={SEED},10.99.0.2:7009", f"--timeout={TIMEOUT}s"]
    seed = machines.restart(0, *options)
    time.sleep(2 * TIMEOUT)
    assert member.node in seed.nodes()
