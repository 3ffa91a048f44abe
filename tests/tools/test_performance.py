"""docs/performance.md shows the recorded results, and one command puts new ones into it."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]


@pytest.fixture
def regenerate(tmp_path):
    """Runs the script in a copy of the tree, and returns the document."""
    for directory in ("bench", "docs"):
        shutil.copytree(ROOT / directory, tmp_path / directory)

    def run(*arguments: object) -> str:
        subprocess.run([sys.executable, tmp_path / "bench/performance.py", *arguments], check=True)
        return (tmp_path / "docs/performance.md").read_text()

    return run


def test_the_document_has_the_recorded_results(regenerate):
    assert regenerate() == (ROOT / "docs/performance.md").read_text()


def test_a_recorded_run_replaces_the_figures_and_their_commit(regenerate, tmp_path):
    output = tmp_path / "demo.json"
    job = f"-m plasmid bench job --nodes 7 --scale 0.02 --runs 1 --mode cold --json {output}"
    subprocess.run([sys.executable, *job.split()], check=True)
    figures = json.loads(output.read_text())
    figures["options"]["profile"] = "rack"  # Which has a bar in the plot, but would need root.
    figures["cold"]["runs"][0] |= {"seconds": 12.34, "over_wire_limit": 4.71}
    output.write_text(json.dumps(figures))

    document = regenerate("--record", "current", "--commit", "abc1234", output)
    assert "Seconds, abc1234" in document
    assert "| 12.34 (12.34) |" in document
    assert "4.71" in (tmp_path / "docs/plots/baseline.svg").read_text()
