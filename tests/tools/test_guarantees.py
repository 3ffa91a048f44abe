"""docs/guarantees.md names a check for every promise, and only checks that exist."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
GUARANTEES = (ROOT / "docs/guarantees.md").read_text()


def sources(pattern: str) -> str:
    return "".join(path.read_text() for path in (ROOT / "tests").rglob(pattern))


def test_every_promise_names_a_check():
    promises = re.findall(r"^- \*\*\d+[a-z]\.\*\*.*(?:\n  .*)*", GUARANTEES, re.MULTILINE)
    assert promises
    assert [promise for promise in promises if "*Checked by" not in promise] == []


def test_every_named_test_exists():
    named = set(re.findall(r"`(test_\w+|[A-Z]\w+\.[A-Z]\w+)`", GUARANTEES))
    cluster = re.findall(r"def (test_\w+)", sources("test_*.py"))
    unit = map(".".join, re.findall(r"TEST(?:_F)?\((\w+),\s*(\w+)\)", sources("*.cc")))
    assert named and named - {*cluster, *unit} == set()
