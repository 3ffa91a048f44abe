"""A node that is told to stop while it starts must not go on to take objects."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from support import PATIENCE_SECONDS, PROGRAM, run

IN_A_CONTAINER = ["unshare", "--pid", "--fork", "--kill-child"]
PARENTS = {
    "is the first process": IN_A_CONTAINER,
    "has it ignored": ["env", "--ignore-signal=TERM,INT"],
    "has it blocked": ["env", "--block-signal=TERM,INT"],
}


@contextlib.contextmanager
def started(*command, **options):
    if command[0] == "unshare" and run(*IN_A_CONTAINER, "true").returncode != 0:
        pytest.skip("it needs PID namespaces")
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def node_options(directory: Path) -> list[str]:
    return ["node", "--listen=127.0.0.1:0", f"--socket={directory}/node.sock", "--store=1MiB"]


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
@pytest.mark.parametrize("parent", PARENTS)
def test_it_ends_a_node_that_is_still_reading_its_options(tmp_path, parent, number):
    os.mkfifo(config := tmp_path / "node.toml")
    command = [*PARENTS[parent], PROGRAM, *node_options(tmp_path), f"--config={config}"]
    with started(*command) as process, config.open("w"):
        children = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text()
        os.kill(int(children or process.pid), number)
        assert process.wait(PATIENCE_SECONDS) == (0 if children else -number)


def test_python_keeps_it_for_the_node_that_it_becomes(tmp_path):
    (signaller := tmp_path / "plasmid").write_text(
        f"#!{sys.executable}\nimport os, sys\n"
        f"os.kill(1, {signal.SIGTERM})\nos.execv({str(PROGRAM)!r}, sys.argv)"
    )
    signaller.chmod(0o755)
    command = [*IN_A_CONTAINER, sys.executable, "-m", "plasmid", *node_options(tmp_path)]
    with started(*command, env=os.environ | {"PLASMID_BINARY": str(signaller)}) as process:
        assert process.wait(PATIENCE_SECONDS) == 0
