"""Writes the results in bench/results into the documents. `make figures` runs it.

It draws docs/plots, and replaces what stands between `<!-- NAME -->` and `<!-- end -->`.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path

import matplotlib.style
import numpy as np
from matplotlib.figure import Figure

ROOT = Path(__file__).resolve().parent.parent
DOCUMENTS = [ROOT / "README.md", ROOT / "docs/performance.md"]
MARKED = re.compile(r"(<!-- ([\w-]+) -->).*?(<!-- end -->)", re.DOTALL)

OURS, THEIRS = "#1f6fb4", "#9a9a9a"
STYLE = {
    "axes.spines.top": False,
    "axes.spines.right": False,
    "axes.titlesize": "medium",
    "figure.constrained_layout.use": True,
    "legend.frameon": False,
    "svg.fonttype": "none",
    "svg.hashsalt": "plasmid",  # The same results make the same file.
}

JOBS = {
    "dense": "`dense`: 7 nodes of 32 workers at 25 Gbit/s, a 3 GB index and 80,000 arguments",
    "dense-warm": "`dense`, with the index already there",
    "rack": "`rack`: 18 nodes at 10 Gbit/s, a 3 GB index and 60,000 arguments",
    "rack-warm": "`rack`, with the index already there",
    "wide": "`wide`: 600 nodes at 100 Mbit/s, a 96 MB index and 64,000 arguments",
    "racks": "`wide` in 15 racks, whose uplinks are oversubscribed 4:1",
    "swarm": "`swarm`: 1,000 nodes at 100 Mbit/s, a 48 MB index and 53,000 arguments",
    "crumbs": "`crumbs`: 600 uncapped nodes and 2 million arguments",
    "cohort": "`cohort`: 100 uncapped nodes of 8 workers and 2.7 million arguments",
}
WAVES = {
    "silent": "A rack falls silent; objects have two copies",
    "silent-tls": "The same, encrypted",
    "notice": "Machines get 30 s of notice; objects have one copy",
    "notice-tls": "The same, encrypted",
}
WRITES = {
    "silent": "40 nodes: a rack falls silent",
    "leader": "The same, with the leading catalog",
    "notice": "40 nodes: a tenth get notice",
    "silent-600": "600 nodes: a rack falls silent, with the leading catalog",
    "silent-1000": "1,000 nodes: a rack falls silent",
    "notice-1000": "1,000 nodes: a tenth get notice",
}
# A figure is named "SERIES CASE FIGURE". Each of these rows has Plasmid's and then its peers'.
TRANSFERS = {
    "3 GB between two nodes at 25 Gbit/s, and 5 for a connection": ("pair-25g gbit", {}),
    "3 GB to each of three nodes at 100 Gbit/s, in all": ("three-100g gbit", {}),
    "3 GB between two uncapped nodes": (
        "pair gbit",
        {"UCX": "ucx gbit", "Mooncake": "mooncake gbit"},
    ),
    "The same, encrypted": ("pair-tls gbit", {}),
}
SMALL_OBJECTS = {
    "Remote `get_many`, 1 KB": ("gather 1KB", {"Valkey": "valkey mget"}),
    "Remote `get_many`, 1 to 200 KB": ("gather mix", {}),
    "`scatter`, 1 KB": ("scatter 1KB", {"Valkey": "valkey mset"}),
    "`scatter`, 1 to 200 KB": ("scatter mix", {}),
    "Single remote `get`, 1 KB": ("remote-get 1KB", {"Valkey": "valkey get"}),
    "Single local `get`, 1 KB": ("local-get 1KB", {}),
}
PANELS = {  # The first bar's case gives the wire limit.
    "The main job on 7 nodes of 32 workers": {
        "Plasmid": "defaults dense s",
        "Plasmid 2.1": "before dense s",
        "Ray": "peers ray s",
    },
    "300 MB to 15 nodes at 1 Gbit/s": {
        "Plasmid": "current broadcast s",
        "Open MPI, tuned": "peers mpi tuned",
        "Open MPI": "peers mpi s",
        "Dask, replicate()": "peers replicate s",
        "Dask": "peers dask s",
    },
}

Runs = np.ndarray  # One figure's value in each run.


class Results:
    """All of bench/results, which has a file for each series.

    A file has `fact: text` lines, and a `case figure=value ...` line for each run.
    """

    def __init__(self) -> None:
        facts: dict[str, set[str]] = defaultdict(set)
        self._runs: dict[str, list[float]] = defaultdict(list)
        for path in ROOT.glob("bench/results/*.txt"):
            for line in path.read_text().splitlines():
                first, rest = line.split(" ", 1)
                if first.endswith(":"):
                    facts[f"{path.stem}-{first[:-1]}"].add(rest)
                    continue
                for figure, value in (word.split("=") for word in rest.split()):
                    self._runs[f"{path.stem} {first} {figure}"].append(float(value))
        if len(commits := facts["current-commit"] | facts["wave-commit"]) > 1:
            raise SystemExit(f"The results mix {' and '.join(sorted(commits))}: measure again.")
        self.facts = {name: " or ".join(sorted(texts)) for name, texts in facts.items()}

    def __contains__(self, figure: str) -> bool:
        return figure in self._runs

    def __getitem__(self, figure: str) -> Runs:
        if figure not in self:
            raise SystemExit(f"The results lack {figure}. `make measure` replaces them.")
        return np.array(self._runs[figure])

    def cell(self, figure: str, worst: Callable[[Runs], float] = np.max) -> str:
        """Empty if the figure was not measured."""
        return cell(self[figure], worst) if figure in self else ""

    def ratio(self, figure: str, other: str) -> str:
        """Of their medians, to two significant digits."""
        return f"{float(f'{np.median(self[figure]) / np.median(self[other]):.2g}'):g}"


def rounded(value: float) -> str:
    """To three significant digits. Below 1, to two decimals, and below 0.1 to three."""
    digits = 3 - len(str(int(abs(value)))) if abs(value) >= 0.1 else 3
    return f"{round(value, digits):,.{max(digits, 0)}f}"


def cell(runs: Runs, worst: Callable[[Runs], float] = np.max) -> str:
    """The median, and the worst in brackets."""
    return f"{rounded(np.median(runs))} ({rounded(worst(runs))})"


def table(headings: list[str], rows: Iterable[list[str]]) -> str:
    lines = [headings, ["---"] + ["--:"] * (len(headings) - 1), *rows]
    return "\n\n" + "".join(f"| {' | '.join(line)} |\n" for line in lines) + "\n"


def against_limit(results: Results, case: str) -> list[str]:
    """The cells of a "SERIES CASE": its wire limit, its seconds, and those over the limit."""
    seconds, limit = f"{case} s", f"{case} limit"
    if limit not in results:
        return ["", results.cell(seconds), ""]
    over = cell(results[seconds] / results[limit])
    return [rounded(np.median(results[limit])), results.cell(seconds), over]


def headline(results: Results) -> str:
    rows = [
        [title, *against_limit(results, f"defaults {case}"), results.cell(f"before {case} s")]
        for case, title in JOBS.items()
        if f"defaults {case} s" in results
    ]
    return table(["Seconds", "Wire limit", "Plasmid", "Over the limit", "Version 2.1"], rows)


def jobs(results: Results) -> str:
    rows = []
    for case, title in JOBS.items():
        series = "defaults" if f"defaults {case} s" in results else "profiles"
        clear = against_limit(results, f"current {case}")[1:]
        rows.append([title, *against_limit(results, f"{series} {case}")[1:], *clear])
    over = "Over its limit"
    return table(["Seconds", "The defaults", over, "Clear text, one copy", over], rows)


def waves(results: Results) -> str:
    rows = []
    for case, title in WAVES.items():
        wait, calm, late, failed, tasks = (
            results[f"wave {case} {figure}"] for figure in ("s", "calm", "late", "failed", "tasks")
        )
        failures = f"{failed.sum():.0f} of {tasks.sum():.0f}"
        rows.append([title, cell(wait), cell(wait / calm), cell(late), failures])
    headings = ["Wait, s", "Over a calm run", "Later reads, over calm", "Tasks failed"]
    return table(["`wave`: a tenth of 40 nodes go", *headings], rows)


def writes(results: Results) -> str:
    rows = []
    for case, title in WRITES.items():
        wait, calm, scatter, failed = (
            results[f"writes {case} {figure}"] for figure in ("s", "calm", "scatter", "failed")
        )
        counts = [f"{failed.sum():.0f}", str(len(wait))]
        rows.append([title, cell(calm), cell(wait - calm), cell(scatter), *counts])
    headings = ["Calm wait, s", "Added, s", "Slowest scatter, s", "Failed calls", "Runs"]
    return table(["`wave --writes`, with the defaults", *headings], rows)


def rates(results: Results, unit: str, titles: dict[str, tuple[str, dict[str, str]]]) -> str:
    rows = []
    for title, (figure, peers) in titles.items():
        theirs = [f"{name} {results.cell(f'current {key}', np.min)}" for name, key in peers.items()]
        rows.append([title, results.cell(f"current {figure}", np.min), ", ".join(theirs)])
    return table([unit, "Plasmid", "Peers"], rows)


def large_objects(results: Results) -> str:
    titles = {
        "32 workers get it at once, ms": "resident ms",
        "Their CPU time, over that of one worker's get": "resident cpu",
        "Putting it, ms": "seal put",
        "Sealing it as a draft, ms": "seal ms",
    }
    rows = [[title, results.cell(f"current {figure}")] for title, figure in titles.items()]
    return table(["One object of 3 GB on one node", "Plasmid"], rows)


def runtimes(results: Results) -> str:
    broadcast = "current broadcast s"
    titles = {
        "`dense`, on Ray's object store in clear text with one copy": (
            "peers ray s",
            "defaults dense s",
        ),
        "The pipeline example, on Ray alone": ("current ray-pipeline s", "current pipeline s"),
        "300 MB to 15 nodes at 1 Gbit/s, on Dask": ("peers dask s", broadcast),
        "The same, with Dask's `replicate()`": ("peers replicate s", broadcast),
        "The same, on Open MPI": ("peers mpi s", broadcast),
        "The same, on Open MPI's pipeline, tuned by hand": ("peers mpi tuned", broadcast),
    }
    rows = [
        [title, *map(results.cell, sides), results.ratio(*sides)] for title, sides in titles.items()
    ]
    return table(["Seconds", "Peer", "Plasmid", "Plasmid's speedup"], rows)


def passages(results: Results) -> dict[str, str]:
    """What goes between the marks of each name."""
    unmeasured = dict.fromkeys(("profiles-commit", "profiles-machine"), "not yet measured")
    unmeasured["defaults-note"] = ""
    return (
        unmeasured
        | results.facts
        | {
            "headline": headline(results),
            "jobs": jobs(results),
            "waves": waves(results),
            "writes": writes(results),
            "runtimes": runtimes(results),
            "transfers": rates(results, "Gbit/s", TRANSFERS),
            "large-objects": large_objects(results),
            "small-objects": rates(results, "Thousands of objects a second", SMALL_OBJECTS),
            "popular": results.cell("current popular s"),
            "ray": results.ratio("peers ray s", "defaults dense s"),
            "pair": results.cell("defaults pair gbit", np.min),
            "pair-encrypted": results.cell("defaults pair-encrypted gbit", np.min),
            "small-ucx": results.cell("defaults ucx gbit", np.min),
            "ucx": results.ratio("current ucx gbit", "current pair gbit"),
            "mooncake": results.ratio("current mooncake gbit", "current pair gbit"),
            "valkey": results.ratio("current valkey mget", "current gather 1KB"),
        }
    )


def plot_peers(results: Results) -> Figure:
    figure = Figure((8.4, 2.5))
    for axes, (title, bars) in zip(figure.subplots(1, 2), PANELS.items(), strict=True):
        for name, key in bars.items():
            runs = results[key]
            axes.barh(name, np.median(runs), 0.7, color=OURS if name == "Plasmid" else THEIRS)
            axes.plot(runs, [name] * len(runs), "k.", markersize=2.5)
            beside = {"xytext": (6, 0), "textcoords": "offset points", "va": "center"}
            axes.annotate(rounded(np.median(runs)), (runs.max(), name), size=9, **beside)
        limit = np.median(results[bars["Plasmid"].removesuffix(" s") + " limit"])
        wire = axes.axvline(limit, color="black", linewidth=0.8, linestyle="--")
        axes.legend([wire], [f"wire limit: {rounded(limit)} s"], loc="upper right", fontsize=9)
        axes.set(title=title, xlabel="seconds (less is better)")
        axes.margins(x=0.16)
        axes.invert_yaxis()
    return figure


def main() -> None:
    results = Results()
    matplotlib.style.use(STYLE)
    plot = ROOT / "docs/plots/peers.svg"
    plot_peers(results).savefig(plot, metadata={"Date": None, "Creator": None})
    made = passages(results)
    for document in DOCUMENTS:
        document.write_text(MARKED.sub(lambda m: m[1] + made[m[2]] + m[3], document.read_text()))


if __name__ == "__main__":
    main()
