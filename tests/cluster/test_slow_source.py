"""A crowd that is too large for real processes, so the simulator plays it."""

import subprocess

import pytest

from support import ROOT


@pytest.mark.xfail(
    reason="journal/bugs/transfer-too-slow-for-its-crowd.md", raises=AssertionError, strict=False
)
def test_a_broadcast_from_a_very_slow_source_gives_no_error():
    # This seed slows the source of a broadcast to 1,000 nodes to 205 KB/s.
    command = [ROOT / "build/release/simulate", "--seed", "889999"]
    ended = subprocess.run(command, capture_output=True, text=True, check=False)
    assert ended.returncode == 0, ended.stdout
