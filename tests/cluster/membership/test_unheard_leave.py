"""Nodes that end or restart while they cannot reach their catalog or their cluster."""

import signal
import time

import pytest

import plasmid
from support import PROGRAM, run, wait_until, wait_until_empty

FIRST, SECOND = "10.99.0.1:7000", "10.99.0.2:7000"
# As systemd starts a service. The first word after this is its StateDirectory.
AS_A_SERVICE = ["sh", "-c", 'STATE_DIRECTORY=$0 SYSTEMD_EXEC_PID=$$ exec "$@"']


def options(machines, name: str) -> list[str]:
    return [f"--listen={name}", "--timeout=2s", machines.join]


@pytest.mark.parametrize("keeps_its_file", [True, False])
@pytest.mark.parametrize("verdict", ["drop", "reject with tcp reset"])
def test_a_node_that_restarts_in_a_cut_lists_no_jobs_wrongly(machines, verdict, keeps_its_file):
    member = machines.start(0, *options(machines, FIRST))
    machines.start(1, *options(machines, SECOND))
    job, kept = member.job("cohort", copies=1), member.job("kept")
    for hook, way in ("input", "iif"), ("output", "oif"):
        machines.nft(1, hook, f"{way} eth0 ip protocol tcp {verdict}")
    if not keeps_its_file:
        machines.log.with_suffix(".sock.lives").unlink()
    alone = machines.restart(1, *options(machines, SECOND))
    for call in (alone.jobs, lambda: alone.put(b"ACGT", job=job), lambda: alone.end_job(job)):
        with pytest.raises(plasmid.NodeUnreachable):
            call()
    shown = run(PROGRAM, "status", "--socket", machines.log.with_suffix(".sock"))
    assert shown.returncode == 1 and machines.catalog.address in shown.stdout
    with machines.inside(1):
        run("nft", "flush ruleset", check=True)
    wait_until(lambda: member.node in alone.nodes(), "it has joined again")
    assert kept in alone.jobs()


def test_nodes_that_restart_together_in_a_cut_found_no_cluster(machines):
    member = machines.start(0, *options(machines, FIRST))
    member.job("cohort", copies=1)
    machines.ip(1, "link set eth0 down")
    first = machines.start(1, *options(machines, SECOND))
    second = machines.start(1, *options(machines, "10.99.0.2:7001"), f"--join={SECOND}")
    for store in (first, second):
        with pytest.raises(plasmid.NodeUnreachable):
            store.jobs()


def test_a_node_with_new_options_and_no_file_of_lives_finds_its_members(machines):
    member = machines.start(0, *options(machines, FIRST))
    machines.start(1, *options(machines, SECOND))
    machines.log.with_suffix(".sock.lives").unlink()
    job, seeds = member.job("cohort"), f"--join={SECOND},10.99.0.2:7009,{FIRST}"
    store = machines.restart(1, f"--listen={SECOND}", "--timeout=2s", seeds)
    wait_until(lambda: store.nodes() == member.nodes() == [FIRST, SECOND], "it has joined")
    assert store.jobs() == [job]


@pytest.mark.parametrize("is_service", [False, True])
@pytest.mark.parametrize("ended_by", [signal.SIGKILL, signal.SIGINT])
def test_a_life_that_ends_in_a_cut_is_buried_by_the_next(machines, tmp_path, ended_by, is_service):
    seed = machines.start(0, *options(machines, FIRST))
    machines.wrapper = [*AS_A_SERVICE, tmp_path] * is_service
    first = machines.start(1, *options(machines, SECOND))
    assert machines.log.with_suffix(".sock.lives").exists() != is_service
    first.scatter([b"GATTACA"], [FIRST])
    machines.ip(1, "link set eth0 down")
    machines.process.send_signal(ended_by)
    machines.process.wait()
    time.sleep(6)  # Until TCP has given up on its last word.
    machines.restart(1, *options(machines, SECOND))
    machines.ip(1, "link set eth0 up")
    wait_until_empty(seed)
    assert "event=name_in_use" not in machines.log.read_text()
