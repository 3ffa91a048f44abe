"""The examples in the documents run, and their Python passes a type check."""

import os
import re
import sys

import pytest

from support import ROOT, run

DOCUMENTS = [str(path.relative_to(ROOT)) for path in [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md")]]
# The README's examples are run one by one. The benchmarks' is a fragment, and would need root.
NOT_ONE_PROGRAM = {"README.md", "docs/benchmarks.md"}
SHELL_OUTPUT = {
    "README.md": "GATTACA\n",
    "docs/datasets.md": "GATTACA\n",
    "docs/guide.md": "GATTACA\n1\n",
}


def blocks_of(document: str, language: str) -> list[str]:
    return re.findall(rf"^```{language}\n(.*?)^```", (ROOT / document).read_text(), re.M | re.S)


def having(language: str) -> set[str]:
    return {document for document in DOCUMENTS if blocks_of(document, language)}


def script_of(document: str, directory, language: str = "python"):
    script = directory / "snippets"
    script.write_text("\n".join(blocks_of(document, language)))
    return script


@pytest.mark.parametrize("document", sorted(having("python") - NOT_ONE_PROGRAM))
def test_the_examples_run_in_order(document, tmp_path):
    done = run(sys.executable, script_of(document, tmp_path))
    assert done.returncode == 0, done.stderr


def test_each_example_of_the_readme_runs_by_itself():
    runs = [run(sys.executable, "-c", block) for block in blocks_of("README.md", "python")]
    assert [done.returncode for done in runs] == [0, 0], [done.stderr for done in runs]
    assert [done.stdout for done in runs] == ["4000000 b'ACGT'\n", "1000\n"]


@pytest.mark.parametrize("document", sorted(having("sh")))
def test_the_shell_examples_run(document, command, scratch, monkeypatch):
    monkeypatch.setenv("PATH", os.path.dirname(sys.executable), prepend=os.pathsep)
    done = run("sh", "-e", script_of(document, scratch, "sh"), cwd=scratch)
    assert done.returncode == 0, done.stderr
    assert SHELL_OUTPUT.get(document, "") in done.stdout


def test_a_type_checker_accepts_the_examples_and_finds_a_mistake(tmp_path):
    script = script_of("docs/python.md", tmp_path)
    script.write_text(script.read_text() + "here.get(str(ref))\n")
    checked = run(sys.executable, "-m", "mypy", f"--cache-dir={tmp_path}", script, cwd=ROOT)
    (error,) = re.findall(r"error: .*", checked.stdout)
    assert 'has incompatible type "str"; expected "Ref"' in error
