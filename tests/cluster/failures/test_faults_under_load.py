"""A short run of the fault test. `make soak` has the long one."""

import subprocess
import sys

import pytest

from plasmid_bench.faults import checker, record
from plasmid_bench.faults.verdict import Promise

SHORT_RUN = "bench faults --nodes 6 --seconds 25 --seed 1 --records"


@pytest.mark.parametrize(
    "options", [[], ["--scarce"], ["--encrypt"]], ids=["ample", "scarce", "encrypted"]
)
def test_the_promises_hold_while_nodes_fail_under_load(tmp_path, options):
    command = [sys.executable, "-m", "plasmid", *SHORT_RUN.split(), tmp_path, *options]
    subprocess.run(command, check=True)

    events = list(record.read(tmp_path))
    exercised = checker.check(events).exercised
    assert exercised[Promise.RIGHT_BYTES]
    assert "--scarce" not in options or (exercised[Promise.DAMAGE] and exercised[Promise.SPILL])
    # The faults did bite: a checker that is not told of them objects.
    unexplained = checker.check(e for e in events if e["event"] not in ("fault", "stall"))
    assert Promise.JUSTIFIED in {promise for promise, _ in unexplained.violations}
