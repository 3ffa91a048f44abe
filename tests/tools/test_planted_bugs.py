"""The bugs that tools/plant_bugs.py plants keep up with the code."""

import runpy
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
TOOL = runpy.run_path(ROOT / "tools/plant_bugs.py")


@pytest.mark.parametrize("name", TOOL["BUGS"])
def test_the_bug_can_still_be_planted(name):
    """If not, reword it in tests/sim/planted_bugs.toml, and give its name to the tool."""
    sound = (ROOT / TOOL["BUGS"][name]["file"]).read_text()
    assert TOOL["with_bug"](name, sound) != sound
