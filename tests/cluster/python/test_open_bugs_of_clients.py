"""Open bugs of the client. `pytest --runxfail` shows how each fails."""

import os
import signal
import subprocess
import sys

import pytest

from support import PROGRAM


@pytest.mark.xfail(
    reason="journal/bugs/commands-harmless-signal-discards-outputs.md", raises=AssertionError
)
def test_a_signal_that_only_asks_for_progress_costs_no_output(cluster, scratch):
    script = "trap 'echo busy' USR1; echo; until test -e go; do sleep 0.1; done; echo GATTACA >out"
    options = ["--socket", cluster.nodes[0].socket, "--output", "OUT=out"]
    command = [PROGRAM, "run", *options, "sh", "-c", script]
    with subprocess.Popen(command, cwd=scratch, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        process.send_signal(signal.SIGUSR1)
        process.stdout.readline()
        (scratch / "go").touch()
    assert process.returncode == 0


@pytest.mark.xfail(
    reason="journal/bugs/commands-groups-signal-arrives-twice.md", raises=AssertionError
)
def test_a_signal_to_the_whole_group_arrives_once(cluster):
    counted, last = (
        int(signal.SIGRTMIN),
        signal.SIGRTMIN + 1,
    )  # Unlike the others, these are queued.
    script = f"""if True:
        import signal
        signal.pthread_sigmask(signal.SIG_BLOCK, [{counted}, {last}])
        print(flush=True)
        signal.sigwait([{last}])
        print(len(list(iter(lambda: signal.sigtimedwait([{counted}], 0), None))))
    """
    command = [PROGRAM, "run", "--socket", cluster.nodes[0].socket, sys.executable, "-c", script]
    with subprocess.Popen(command, stdout=subprocess.PIPE, process_group=0) as process:
        process.stdout.readline()
        os.killpg(process.pid, counted)
        process.send_signal(last)
        assert process.stdout.read() == b"1\n"
