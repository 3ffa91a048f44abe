"""The documents show the results in bench/results, which bench/measure.py can make again."""

import re
import shutil
import subprocess
import sys
from pathlib import Path
from xml.etree import ElementTree

import pytest

import measure

ROOT = Path(__file__).resolve().parents[2]
DOCUMENTS = ("README.md", "docs/performance.md")
RESULTS = "bench/results/one-machine.txt"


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
    lines = (tree / RESULTS).read_text().splitlines()
    lines = [line for line in lines if line.split()[0] not in ("rack", "ray-10g")]
    lines += ["ray-10g ray=77.7"]
    lines += [f"rack s={seconds} limit=2 cpu=1" for seconds in (19, 5, 7)]
    (tree / RESULTS).write_text("\n".join(lines))

    make_figures(tree)
    for document in DOCUMENTS:
        assert "abc1234" in (tree / document).read_text()
        assert "| 7.00 (19.0) | 2.00 | 3.50 (9.50) |" in (tree / document).read_text()
    assert "77.7" in labels_of(tree / "docs/plots/peers.svg")


def test_results_of_two_commits_are_refused(tree, capfd):
    set_commit(tree / RESULTS, "abc1234")
    with pytest.raises(subprocess.CalledProcessError):
        make_figures(tree)
    assert "separate-machines.txt is not of abc1234" in capfd.readouterr().err

    (tree / "bench/results/separate-machines.txt").unlink()
    make_figures(tree)
    assert "254 separate" not in (tree / "README.md").read_text()


def test_the_results_have_as_many_runs_of_every_case():
    names = [line.split()[0] for line in (ROOT / RESULTS).read_text().splitlines()]
    assert names == ["commit:", "machine:", *list(measure.CASES) * names.count("rack")]


def test_measuring_records_each_run_and_reports_a_case_that_fails(tmp_path, monkeypatch):
    cases = {"good": measure.job("demo --nodes 7 --scale 0.02"), "bad": measure.job("unknown")}
    monkeypatch.setattr(measure, "CASES", cases)
    output = tmp_path / "results.txt"

    assert measure.main(["--commit=abc1234", "--rounds=2", f"--output={output}"]) == 1
    run = r"good s=[\d.]+ cpu=[\d.]+\n"
    assert re.fullmatch(rf"commit: abc1234\nmachine: .*\n{run}{run}", output.read_text())
