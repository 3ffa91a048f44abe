"""examples/ray_tasks.py, on the real Ray."""

import os
import re
import sys

from support import ROOT, run


def test_ray_runs_the_tasks_and_plasmid_moves_their_data(scratch):
    environment = os.environ | {"RAY_TMPDIR": str(scratch), "HOME": str(scratch)}
    done = run(sys.executable, ROOT / "examples/ray_tasks.py", env=environment)
    assert done.returncode == 0, done.stderr
    assert re.search(r"^([1-9]\d+) hits; \1 when counted directly$", done.stdout, re.MULTILINE)
    _, *tasks = map(int, re.findall(r"received (\d+) MB", done.stdout))
    index, reads = 17, 16  # Megabytes. Each node that runs tasks fetches the index once.
    assert sum(tasks) in range(reads + index - 1, reads + 2 * index + 2)
