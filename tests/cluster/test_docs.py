"""The examples in the documents run, and their Python passes a type check."""

import os
import re
import sys

import pytest

from support import ROOT, run


def script_of(document: str, directory, language: str = "python"):
    blocks = re.findall(rf"^```{language}\n(.*?)^```", (ROOT / document).read_text(), re.M | re.S)
    assert blocks
    script = directory / "snippets"
    script.write_text("\n".join(blocks))
    return script


@pytest.mark.parametrize(
    "document",
    ["README.md", "docs/datasets.md", "docs/guide.md", "docs/python.md", "docs/runtimes.md"],
)
def test_the_examples_run(document, tmp_path):
    done = run(sys.executable, script_of(document, tmp_path))
    assert done.returncode == 0, done.stderr


def test_the_shell_examples_run(command, scratch, monkeypatch):
    monkeypatch.setenv("PATH", os.path.dirname(sys.executable), prepend=os.pathsep)
    done = run("sh", "-e", script_of("docs/guide.md", scratch, "sh"), cwd=scratch)
    assert done.returncode == 0 and "GATTACA\n1\n" in done.stdout, done.stderr


def test_a_type_checker_accepts_the_examples_and_finds_a_mistake(tmp_path):
    script = script_of("docs/python.md", tmp_path)
    script.write_text(script.read_text() + "here.get(str(ref))\n")
    checked = run(sys.executable, "-m", "mypy", f"--cache-dir={tmp_path}", script, cwd=ROOT)
    (error,) = re.findall(r"error: .*", checked.stdout)
    assert 'has incompatible type "str"; expected "Ref"' in error
