"""The documents show the results in bench/results, which bench/measure.py can make again."""

import re
import shutil
import subprocess
import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree

import pytest

import measure

ROOT = Path(__file__).resolve().parents[2]
DOCUMENTS = ("README.md", "docs/performance.md")
RESULTS = "bench/results/release.txt"


@pytest.fixture
def tree(tmp_path) -> Path:
    """A copy of all that `make figures` reads and writes."""
    for directory in ("bench", "docs"):
        shutil.copytree(ROOT / directory, tmp_path / directory)
    shutil.copy(ROOT / "README.md", tmp_path)
    return tmp_path


def make_figures(tree: Path) -> None:
    subprocess.run([sys.executable, tree / "bench/performance.py"], check=True)


def set_commit(results: Path, commit: str) -> None:
    results.write_text(re.sub(r"commit: .*", f"commit: {commit}", results.read_text()))


def labels_of(plot: Path) -> list[str]:
    """Its words and numbers, which unlike its coordinates do not vary with Matplotlib's version."""
    return [text.strip() for text in ElementTree.parse(plot).getroot().itertext() if text.strip()]


def test_the_documents_and_plots_show_the_recorded_results(tree):
    make_figures(tree)
    for document in DOCUMENTS:
        assert (tree / document).read_text() == (ROOT / document).read_text()
    for plot in tree.glob("docs/plots/*"):
        assert labels_of(plot) == labels_of(ROOT / plot.relative_to(tree))


def test_new_results_replace_the_figures_and_their_commit(tree):
    for results in tree.glob("bench/results/*"):
        set_commit(results, "abc1234")
    for series, runs in (("release", (19, 5, 7)), ("before", (77.7,))):
        results = tree / f"bench/results/{series}.txt"
        lines = [line for line in results.read_text().splitlines() if line.split()[0] != "dense"]
        lines += [f"dense s={seconds} limit=2 cpu=1 p50=1 p99=1 gb=1" for seconds in runs]
        results.write_text("\n".join(lines))

    make_figures(tree)
    for document in DOCUMENTS:
        assert "abc1234" in (tree / document).read_text()
        assert "| 2.00 | 7.00 (19.0) | 3.50 (9.50) | 77.7 (77.7) |" in (tree / document).read_text()
    assert "77.7" in labels_of(tree / "docs/plots/peers.svg")


def test_results_of_two_commits_are_refused(tree, capfd):
    with (tree / RESULTS).open("a") as results:
        results.write("commit: abc1234\n")
    with pytest.raises(subprocess.CalledProcessError):
        make_figures(tree)
    assert re.search("results mix.*abc1234", capfd.readouterr().err)

    set_commit(tree / RESULTS, "abc1234")
    make_figures(tree)


def test_measuring_all_series_gives_every_figure_from_one_commit(tree, monkeypatch):
    def figures_in(_output, case):
        return [f"{figure}=4.25" for figure in case.figures]

    monkeypatch.setattr(measure, "RESULTS", tree / "bench/results")
    monkeypatch.setattr(measure, "output_of", lambda *_: None)
    monkeypatch.setattr(measure, "figures_in", figures_in)
    assert measure.main(["all", "--commit=abc1234"]) == 0

    make_figures(tree)
    text = "".join((tree / document).read_text() for document in DOCUMENTS)
    assert {*re.findall(r"(?<!before)(?<!first)-commit -->(.*?)<", text)} == {"abc1234"}
    jobs = re.search(r"<!-- jobs -->(.*?)<!-- end", text, re.S)[1]
    assert jobs.count("4.25 (4.25)") == jobs.count("\n| `") > 0


@pytest.mark.parametrize("series", measure.SERIES)
def test_the_results_have_as_many_runs_of_every_case_as_the_documents_say(series):
    runs = Counter(
        re.findall(r"^([\w-]+) ", (ROOT / f"bench/results/{series}.txt").read_text(), re.M)
    )
    assert runs == dict.fromkeys(measure.SERIES[series], 3)


def test_measuring_records_each_run_and_reports_a_case_that_fails(tmp_path, monkeypatch):
    cases = {"good": measure.job("demo --nodes 7 --scale 0.02"), "bad": measure.job("unknown")}
    monkeypatch.setitem(measure.SERIES, "release", cases)
    output = tmp_path / "results.txt"
    arguments = ["release", "--commit=abc1234", f"--output={output}"]

    assert measure.main([*arguments, "--rounds=2"]) == 1
    assert measure.main([*arguments, "--rounds=1", "--append", "--cases=good"]) == 0
    facts, run = r"commit: abc1234\nmachine: .*\n", r"good s=[\d.]+ cpu=[\d.]+ p50=.* gb=.*\n"
    assert re.fullmatch(facts + run + run + facts + run, output.read_text())
