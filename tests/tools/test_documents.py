"""What the documents name exists: links, paths, commands, options and tests."""

import functools
import importlib
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
JOURNAL = sorted(ROOT.glob("journal/**/*.md"))
# The journal is history, so it may name what has since been removed.
PAGES = ["*", "docs/*", "examples/*", "tests/sim/*", "tests/fuzz/*", "bench/**/*"]
CURRENT = sorted(page for pattern in PAGES for page in ROOT.glob(f"{pattern}.md"))
OPTIONS_OF_OTHER_PROGRAMS = {"--mem", "--memory-limit", "--overlap", "--shm-size", "--temp-dir"}
OPTIONS_THAT_HAVE_GONE = {"--no-mount", "--writable"}


def each_of(documents: list[Path]):
    return pytest.mark.parametrize("document", documents, ids=lambda p: str(p.relative_to(ROOT)))


def anchors(document: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", document.read_text(), re.M)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def code_in(document: Path) -> Iterator[str]:
    """Each span in backticks, and each command of an indented or a shell block."""
    text = re.sub(r"^```python.*?^```", "", document.read_text(), flags=re.M | re.S)
    text = text.replace("\\\n", " ")
    for block in re.findall(r"^```sh\n(.*?)^```", text, re.M | re.S):
        yield from block.splitlines()
    yield from re.findall(r"^    ([^`#\n]+)(?:#.*)?$", text, re.M)
    yield from re.findall(r"`([^`]+)`", re.sub(r"^```.*?^```", "", text, flags=re.M | re.S))


@functools.cache
def usage_of(command: str) -> str:
    program = Path(sys.executable).with_name("plasmid")
    return subprocess.check_output([program, *command.split(), "--help"], text=True)


def options_in(text: str) -> set[str]:
    return set(re.findall(r"--[a-z][a-z-]*", text))


def options_of(command: str) -> set[str]:
    usage = usage_of(command)
    if re.search(r"to every\s+(node|`plasmid)", usage):
        usage += usage_of("node")
    return options_in(usage) | {"--help"}


def sources(pattern: str) -> str:
    return "".join(path.read_text() for path in (ROOT / "tests").rglob(pattern))


@functools.cache
def names_of_tests() -> set[str]:
    python = re.findall(r"def (test_\w+)", sources("test_*.py"))
    native = map(".".join, re.findall(r"TEST(?:_F)?\((\w+),\s*(\w+)\)", sources("*.cc")))
    return {*python, *native}


@each_of(CURRENT + JOURNAL)
def test_every_link_leads_somewhere(document):
    for path, anchor in re.findall(r"\]\((?!http)([^)#]*)#?([^)]*)\)", document.read_text()):
        target = document.parent / path if path else document
        assert target.exists(), path
        assert not anchor or anchor in anchors(target), f"{path}#{anchor}"


@each_of(CURRENT)
def test_every_path_exists(document):
    tops = "bench|cmake|deploy|docs|examples|include|python|src|tests|tools"
    for path in re.findall(rf"(?<![\w/])(?:{tops})/[\w./*-]*", "\n".join(code_in(document))):
        assert any(ROOT.glob(path)), path


@each_of(CURRENT)
def test_every_command_and_option_exists(document):
    targets = re.findall(r"^([\w-]+):", (ROOT / "Makefile").read_text(), re.M)
    for code in code_in(document):
        for target in re.findall(r"^make ([a-z-]+)", code):
            assert target in targets
        commands = r"(?:^|bin/|exec |\$ |[('])plasmid ((?:bench )?[a-z]+)(.*)"
        for command, rest in re.findall(commands, code):
            assert options_in(rest.partition(" -- ")[0]) - options_of(command) == set(), code


def test_every_option_that_is_named_by_itself_exists():
    commands = re.findall(r"^  (\w+)  ", usage_of(""), re.M)
    commands += [f"bench {name}" for name in re.findall(r"^    (\w+)  ", usage_of("bench"), re.M)]
    known = OPTIONS_OF_OTHER_PROGRAMS.union(*map(options_of, commands))
    for document in CURRENT:
        named = options_in(" ".join(code for code in code_in(document) if code.startswith("--")))
        gone = OPTIONS_THAT_HAVE_GONE if document.name == "CHANGELOG.md" else set()
        assert named - known - gone == set(), document


@each_of(CURRENT)
def test_every_named_test_exists(document):
    named = set(re.findall(r"`(test_\w+|[A-Z]\w+\.[A-Z]\w+)`", document.read_text()))
    assert named - names_of_tests() == set()


def test_every_promise_names_a_check():
    guarantees = (ROOT / "docs/guarantees.md").read_text()
    promises = re.findall(r"^- \*\*\d+[a-z]\.\*\*.*(?:\n  .*)*", guarantees, re.MULTILINE)
    assert promises
    assert [promise for promise in promises if "*Checked by" not in promise] == []


@pytest.mark.parametrize(
    ("index", "directory"),
    [
        ("README.md", "docs"),
        ("journal/README.md", "journal"),
        ("journal/bugs/README.md", "journal/bugs"),
    ],
)
def test_every_page_is_in_its_index(index, directory):
    linked = set(re.findall(r"([\w-]+\.md)[#)]", (ROOT / index).read_text()))
    assert {page.name for page in (ROOT / directory).glob("*.md")} - linked <= {"README.md"}


def open_bugs() -> list[str]:
    entries = ROOT.glob("journal/bugs/*.md")
    return sorted(entry.name for entry in entries if "\nStatus: open." in entry.read_text())


def section_of(document: str, heading: str) -> str:
    return (ROOT / document).read_text().partition(f"## {heading}\n")[2].partition("\n## ")[0]


def test_the_known_issues_are_the_open_bugs():
    issues = section_of("README.md", "Known issues")
    assert sorted(re.findall(r"journal/bugs/([\w-]+\.md)", issues)) == open_bugs()
    index = section_of("journal/bugs/README.md", "Still open")
    assert sorted(re.findall(r"([\w-]+\.md)\)", index)) == open_bugs()


def test_the_tests_that_are_expected_to_fail_are_those_of_the_open_bugs():
    marks = re.findall(
        r'mark\.xfail\([^"]*reason="(?:journal/bugs/)?([^"]*)"', sources("test_*.py")
    )
    assert sorted(set(marks)) == open_bugs()


def test_the_changelog_has_this_version_and_a_patch_release_keeps_its_protocol():
    changelog = (ROOT / "CHANGELOG.md").read_text()
    releases = re.findall(r"^## (\d+\.\d+)\.(\d+)\nProtocol (\d+)\.", changelog, re.M)
    minor, patch, protocol = releases[0]
    assert f"project(plasmid VERSION {minor}.{patch} " in (ROOT / "CMakeLists.txt").read_text()
    assert f"kProtocolVersion = {protocol};" in (ROOT / "src/wire/codec.h").read_text()
    assert {spoken for series, _, spoken in releases if series == minor} == {protocol}


@pytest.mark.parametrize("page", ["operations", "catalog"])
def test_the_table_of_log_events_has_those_that_are_logged(page):
    table = (ROOT / f"docs/{page}.md").read_text().partition("| `event` |")[2].partition("\n\n")[0]
    listed = re.findall(r"`(\w+)`", " ".join(re.findall(r"^\| (`.*?) \|", table, re.M)))
    of_catalog = set((ROOT / "src/catalog").rglob("*.*"))
    files = of_catalog if page == "catalog" else set((ROOT / "src").rglob("*.[ch]*")) - of_catalog
    code = "".join(path.read_text() for path in files)
    assert set(listed) == set(re.findall(r'log::\w+\(\s*"(\w+)"', code))


def test_the_cpp_reference_has_every_public_class():
    headers = "".join(path.read_text() for path in (ROOT / "include/plasmid").glob("*.h"))
    listed = re.findall(r"plasmid::(\w+)", (ROOT / "docs/reference/cpp.rst").read_text())
    assert set(re.findall(r"^(?:class|struct) (\w+)", headers, re.M)) - set(listed) == set()


def test_the_python_reference_names_all_that_is_public():
    named = set(re.findall(r"\w+", (ROOT / "docs/reference/python.rst").read_text()))
    for module in ("", ".aio", ".dask", ".datasets", ".proxystore", ".values"):
        public = importlib.import_module(f"plasmid{module}").__all__
        assert set(public) - named <= {"__version__"}
