"""examples/pipeline.py, on the real Ray."""

import os
import sys

import pytest

from support import ROOT, run
from task_programs import with_own_network

SMALL = ["--genome=60000", "--batches=12", "--reads=2000", "--regions=4", f"--store={400 << 20}"]
KILL = ["--kill=machine", "--after=0.3"]


@pytest.mark.parametrize(
    "fault", [[], KILL, [*KILL, "--copies=1"]], ids=["calm", "killed", "rerun"]
)
def test_the_pipeline_gives_the_right_calls_and_leaves_nothing(scratch, fault):
    environment = os.environ | {"RAY_TMPDIR": str(scratch), "HOME": str(scratch)}
    example = [sys.executable, ROOT / "examples/pipeline.py", *SMALL, *fault]
    done = run(*with_own_network(), *example, env=environment)
    assert done.returncode == 0, done.stderr
    assert "the calls are right" in done.stdout and "\n0 bytes are left" in done.stdout
