"""Open bugs of drains and repairs. `pytest --runxfail` shows how each fails."""

import contextlib
import subprocess
import time
from pathlib import Path

import pytest

import plasmid
from support import MIB, PROGRAM, run

# With a short timeout, a stalled machine may also fail a call of the set-up.
WRONG = (AssertionError, plasmid.Error)


@pytest.fixture
def start_cluster():
    """Unlike the usual one, it accepts any exit status."""
    with contextlib.ExitStack() as clusters:
        yield lambda nodes, store="32MiB", **options: clusters.enter_context(
            plasmid.LocalCluster(nodes, store=store, **options)
        )


def status_after_sigterm(node, seconds: float) -> int | None:
    node.process.terminate()
    with contextlib.suppress(subprocess.TimeoutExpired):
        node.process.wait(seconds)
    return node.process.poll()


def test_removing_a_rebooted_node_lets_drains_finish_after_a_rolling_restart(start_cluster):
    cluster = start_cluster(3, timeout=2, drain_time=3)
    *others, rebooted = cluster.nodes
    cluster.connect(2).scatter([bytes(MIB)] * 8, [others[1].name] * 8)
    rebooted.kill()
    Path(f"{rebooted.socket}.lives").unlink()
    rebooted.restart()
    for node in others:
        status_after_sigterm(node, 60)
        node.restart()
    time.sleep(5)  # A life counts as displaced only after a timeout.
    run(PROGRAM, "remove", f"--socket={others[0].socket}", rebooted.name)
    for node in cluster.nodes:
        drain = run(PROGRAM, "drain", f"--socket={node.socket}", "--patience=10s")
        assert drain.returncode == 0, drain.stderr
        run(PROGRAM, "drain", f"--socket={node.socket}", "--cancel")
