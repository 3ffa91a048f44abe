"""A node whose last word is lost must not leave its objects on others once it has restarted."""

import signal
import socket
import time

import pytest

import plasmid
from support import PROGRAM, run, wait_until, wait_until_empty

SEED = "10.99.0.1:7000"


# As systemd starts a service. The first word after this is its StateDirectory.
AS_A_SERVICE = ["sh", "-c", 'STATE_DIRECTORY=$0 SYSTEMD_EXEC_PID=$$ exec "$@"']


@pytest.mark.parametrize("reboots", [False, True])
@pytest.mark.parametrize("own_join", [[f"--join={SEED}"], []])
def test_a_node_that_is_its_only_seed_and_restarts_in_a_cut_lists_no_jobs_wrongly(
    machines, tmp_path, own_join, reboots
):
    member = machines.start(1, "--listen=10.99.0.2:7000", "--timeout=2s", f"--join={SEED}")
    options = [f"--listen={SEED}", "--timeout=2s", *own_join]
    if reboots:
        machines.wrapper = [*AS_A_SERVICE, tmp_path]
    machines.start(0, *options)
    wait_until(lambda: SEED in member.nodes(), "it has joined")
    job = member.job("cohort", copies=1)
    beside_socket = machines.log.with_suffix(".sock.lives")
    lives = tmp_path / beside_socket.name if reboots else beside_socket
    wait_until(lambda: socket.inet_aton("10.99.0.2") in lives.read_bytes(), "it has taken note")
    machines.ip(1, "link set eth0 down")
    if reboots:
        beside_socket.unlink(missing_ok=True)
    machines.restart(0, *options).close()
    machines.process.terminate()
    machines.process.wait()
    seed = machines.restart(0, *options)
    with pytest.raises(plasmid.NodeUnreachable, match=r"10\.99\.0\.2:7000"):
        seed.jobs()
    shown = run(PROGRAM, "status", "--socket", machines.log.with_suffix(".sock"))
    assert shown.returncode == 1 and member.node in shown.stdout
    machines.ip(1, "link set eth0 up")
    wait_until(lambda: member.node in seed.nodes(), "it has joined again")
    assert seed.jobs() == [job]


def test_a_seed_and_a_new_node_behind_a_cut_list_no_jobs_wrongly(machines):
    join = ["--timeout=2s", f"--join={SEED}"]
    member = machines.start(1, "--listen=10.99.0.2:7000", *join)
    machines.start(0, f"--listen={SEED}", "--timeout=2s")
    wait_until(lambda: SEED in member.nodes(), "it has joined")
    member.job("cohort", copies=1)
    lives = machines.log.with_suffix(".sock.lives")
    wait_until(lambda: socket.inet_aton("10.99.0.2") in lives.read_bytes(), "it has taken note")
    machines.ip(1, "link set eth0 down")
    seed = machines.restart(0, f"--listen={SEED}", *join)
    for store in (seed, machines.start(0, "--listen=10.99.0.1:7001", *join)):
        with pytest.raises(plasmid.NodeUnreachable):
            store.jobs()


@pytest.mark.parametrize("ended_by", [signal.SIGKILL, signal.SIGINT])
def test_a_life_that_ends_early_in_a_cut_is_buried_by_the_next(machines, ended_by):
    seed = machines.start(0, f"--listen={SEED}", "--timeout=2s")
    options = ["--listen=10.99.0.2:7000", "--timeout=2s", f"--join={SEED}"]
    first = machines.start(1, *options)
    wait_until(lambda: SEED in first.nodes() and first.node in seed.nodes(), "it has joined")
    first.scatter([b"GATTACA"], [SEED])
    machines.ip(1, "link set eth0 down")
    machines.process.send_signal(ended_by)
    machines.process.wait()
    time.sleep(6)  # Until TCP has given up on its last word.
    machines.restart(1, *options)
    machines.ip(1, "link set eth0 up")
    wait_until_empty(seed)
