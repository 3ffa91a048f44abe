"""The promise check can fail."""

import subprocess
import sys
from pathlib import Path

CHECK = Path(__file__).resolve().parents[1] / "promises/check.py"


def test_each_rule_of_the_promise_check_catches_a_doctored_record():
    # In a process of its own, since tests/cluster has modules of the same names.
    result = subprocess.run([sys.executable, CHECK, "--self-test"], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    assert result.stdout.startswith("PASS")
