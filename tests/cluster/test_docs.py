"""The Python in the documents runs, and passes a type check."""

import re
import sys

import pytest

from support import ROOT, run


def script_of(document: str, directory):
    blocks = re.findall(r"^```python\n(.*?)^```", (ROOT / document).read_text(), re.M | re.S)
    assert blocks
    script = directory / "snippets.py"
    script.write_text("\n".join(blocks))
    return script


@pytest.mark.parametrize("document", ["README.md", "docs/python.md", "docs/runtimes.md"])
def test_the_examples_run(document, tmp_path):
    done = run(sys.executable, script_of(document, tmp_path))
    assert done.returncode == 0, done.stderr


def test_a_type_checker_accepts_the_examples_and_finds_a_mistake(tmp_path):
    script = script_of("docs/python.md", tmp_path)
    script.write_text(script.read_text() + "here.get(str(ref))\n")
    checked = run(sys.executable, "-m", "mypy", f"--cache-dir={tmp_path}", script, cwd=ROOT)
    (error,) = re.findall(r"error: .*", checked.stdout)
    assert 'has incompatible type "str"; expected "Ref"' in error
