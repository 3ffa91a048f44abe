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
    "dense-shuffle": "`dense`, with the index there and the arguments in a shuffle",
    "crumbs": "`crumbs`: 600 uncapped nodes, 2 million arguments",
    "crumbs-shuffle": "`crumbs`, with the arguments in a shuffle",
    "cohort": "`cohort`: 100 uncapped nodes of 8 workers, 2.7 million arguments",
    "rack": "`rack`: 18 nodes at 10 Gbit/s, a 3 GB index and 60,000 arguments",
    "wide": "`wide`: 600 nodes at 100 Mbit/s, a 96 MB index and 64,000 arguments",
    "swarm": "`swarm`: 1,000 nodes at 100 Mbit/s, a 48 MB index and 53,000 arguments",
}
HEADLINE = ("dense", "dense-warm", "crumbs")
WAVES = {
    "silent": "40 nodes: a rack falls silent",
    "notice": "40 nodes: a tenth get 30 s of notice",
}
# A figure is named "SERIES CASE FIGURE". Each row has the peer's, and then Plasmid's.
RUNTIMES = {
    "`dense`, on Ray's object store": ("ray s", "dense s"),
    "A shuffle of 4 GB on 10 nodes at 10 Gbit/s, on Ray Data": ("shuffle ray", "shuffle s"),
    "The same, on Dask's P2P, and on Plasmid as Dask's tasks": ("shuffle dask", "shuffle dask"),
    "300 MB to 15 nodes at 1 Gbit/s, on Dask": ("dask s", "broadcast s"),
    "The same, with Dask's `replicate()`": ("replicate s", "broadcast s"),
    "The same, on Open MPI": ("mpi s", "broadcast s"),
    "The same, on Open MPI's pipeline, tuned by hand": ("mpi tuned", "broadcast s"),
}
RATES = {
    "3 GB between two nodes, Gbit/s, on UCX": ("ucx gbit", "pair gbit"),
    "The same, on Mooncake": ("mooncake gbit", "pair gbit"),
    "Batched reads of 1 KB, thousands a second, on Valkey": (
        "valkey mget",
        "small remote_get_many",
    ),
    "Batched writes": ("valkey mset", "small scatter"),
    "Single reads": ("valkey get", "small remote_get"),
}
PANELS = {  # The first bar's case gives the wire limit.
    "The main job on 7 nodes of 32 workers": {
        "Plasmid": "release dense s",
        "Plasmid 2.1": "before dense s",
        "Ray": "peers ray s",
    },
    "300 MB to 15 nodes at 1 Gbit/s": {
        "Plasmid": "release broadcast s",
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
        for name, texts in facts.items():
            if name.endswith("-commit") and len(texts) > 1:
                raise SystemExit(f"The results mix {' and '.join(sorted(texts))}: measure again.")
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
    """The cells of a case: its wire limit, its seconds, and those over the limit."""
    seconds, limit = f"release {case} s", f"release {case} limit"
    if limit not in results:
        return ["", results.cell(seconds), ""]
    over = cell(results[seconds] / results[limit])
    return [rounded(np.median(results[limit])), results.cell(seconds), over]


def jobs(results: Results, cases: Iterable[str]) -> str:
    rows = [
        [JOBS[case], *against_limit(results, case), results.cell(f"before {case} s")]
        for case in cases
    ]
    return table(["Seconds", "Wire limit", "Plasmid", "Over the limit", "Version 2.1"], rows)


def short_title(case: str) -> str:
    profile, _, variant = case.partition("-")
    return f"`{profile}`, {variant}" if variant else f"`{profile}`"


def costs(results: Results) -> str:
    headings = {
        "p50": "A task's wait, p50, s",
        "p99": "p99, s",
        "cpu": "CPU s for each GB",
        "gb": "Peak memory, GB",
    }
    rows = [
        [short_title(case), *(results.cell(f"release {case} {figure}") for figure in headings)]
        for case in JOBS
    ]
    return table(["The same runs", *headings.values()], rows)


def clear_text(results: Results) -> str:
    rows = [
        [
            short_title(case),
            *against_limit(results, f"{case}-clear"),
            results.cell(f"first {case} s"),
        ]
        for case in JOBS
        if f"release {case}-clear s" in results
    ]
    return table(["Seconds", "Wire limit", "Plasmid", "Over the limit", "First version"], rows)


def waves(results: Results) -> str:
    rows = []
    for case, title in WAVES.items():
        wait, calm, failed, unread = (
            results[f"release {case} {figure}"] for figure in ("s", "calm", "failed", "unread")
        )
        counts = [f"{failed.sum():.0f}", f"{unread.sum():.0f}"]
        rows.append([title, cell(calm), cell(wait - calm), *counts])
    return table(["Seconds", "Calm wait", "Added", "Failed calls", "Objects not read"], rows)


def versus(
    results: Results, heading: str, figures: dict[str, tuple[str, str]], *, are_rates: bool
) -> str:
    rows = []
    for title, (theirs, ours) in figures.items():
        sides = [f"peers {theirs}", f"release {ours}"]
        cells = [results.cell(side, np.min if are_rates else np.max) for side in sides]
        rows.append([title, *cells, results.ratio(*(sides[::-1] if are_rates else sides))])
    return table([heading, "Peer", "Plasmid", "Plasmid's speedup"], rows)


def passages(results: Results) -> dict[str, str]:
    """What goes between the marks of each name."""
    return results.facts | {
        "headline": jobs(results, HEADLINE),
        "jobs": jobs(results, JOBS),
        "costs": costs(results),
        "clear-text": clear_text(results),
        "waves": waves(results),
        "runtimes": versus(results, "Seconds", RUNTIMES, are_rates=False),
        "rates": versus(results, "Uncapped", RATES, are_rates=True),
        "pair-clear": results.cell("release pair-clear gbit", np.min),
        "ray": results.ratio("peers ray s", "release dense s"),
        "ucx": results.ratio("peers ucx gbit", "release pair gbit"),
        "valkey": results.ratio("peers valkey mget", "release small remote_get_many"),
    }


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
