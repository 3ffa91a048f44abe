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
NOISE = 1.1  # A winner's worst run beats the other's best by this factor.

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
    "rack": "`rack`: 18 nodes at 10 Gbit/s, a 3 GB index and 60,000 arguments",
    "wide": "`wide`: 600 nodes at 100 Mbit/s, a 96 MB index and 64,000 arguments",
    "swarm": "`swarm`: 1,000 nodes at 100 Mbit/s, a 48 MB index and 53,000 arguments",
    "crumbs": "`crumbs`: 600 nodes on loopback, 2 million arguments and no index",
    "rack-warm": "`rack`, with the index already there",
    "racks": "`wide` in 15 racks, whose uplinks are oversubscribed 4:1",
    "racks-hidden": "The same, if neither addresses nor `--rack` tell the racks apart",
    "slow-links": "`wide` on 200 nodes, for the others when two have a quarter of the rate",
    "fast-links": "`rack` on 8 nodes at 40 Gbit/s",
    "rack-encrypted": "`rack` with `--encrypt`",
    "wide-encrypted": "`wide` with `--encrypt`",
}
SEPARATE_JOBS = {
    "254-machines": "254 separate VMs at 200 Mbit/s, a 3 GB index and 844,000 arguments",
    "30-machines": "30 separate VMs at 200 Mbit/s, a 600 MB index and 20,000 arguments",
}
HEADLINES = ("rack", "wide", "swarm", "254-machines")
LINKS = {"10g": "3 GB at 10 Gbit/s", "1g": "300 MB at 1 Gbit/s"}
BROADCASTERS = {  # The case, without its link, and the figure.
    "Plasmid": ("mpi", "s"),
    "Dask on Plasmid": ("dask", "s+"),
    "Open MPI, tuned pipeline": ("mpi", "tuned"),
    "Open MPI, default": ("mpi", "default"),
    "Dask, with replicate()": ("replicate", "s"),
    "Dask, default": ("dask", "s"),
    "Ray, default": ("ray", "ray"),
}
GATHERS = {"shared": "all read one list from one node", "all-to-all": "each reads from all others"}
CALLS = {
    "put": "`put`",
    "local": "`get` on the same node",
    "remote": "`get` on another node",
    "hot_put": "`put`, back to back",
    "hot_local": "`get` on the same node, back to back",
    "hot_remote": "`get` on another node, back to back",
    "put_many": "Putting 4,000",
    "get_many": "Getting those 4,000 on another node",
    "release": "Letting go of those 4,000 values",
    "large": "One `put` of 1 GB",
}
DASK_PROGRAMS = {
    "chain": "A chain of `a + 1`",
    "in_place": "A chain of `a += 1`",
    "bag": "Queries of a bag",
    "reduce": "Reductions of a persisted array",
    "stencil": "A stencil",
    "transpose": "`x + x.T`",
    "rechunk": "A rechunk from rows to columns",
    "tiny": "A tree of 4,096 tiny tasks",
}

Runs = np.ndarray  # One figure's value in each run.


class Results:
    """All of bench/results: `fact: text` lines, and a `case figure=value ...` line for each run."""

    def __init__(self) -> None:
        self.facts: dict[str, str] = {}
        self._runs: dict[str, list[dict[str, str]]] = defaultdict(list)
        for path in sorted(ROOT.glob("bench/results/*.txt")):
            for line in path.read_text().splitlines():
                first, rest = line.split(" ", 1)
                if not first.endswith(":"):
                    self._runs[first].append(dict(word.split("=") for word in rest.split()))
                elif (known := self.facts.setdefault(first[:-1], rest)) != rest:
                    raise SystemExit(
                        f"{path.name} is not of {known}: measure it again, or delete it."
                    )

    def __contains__(self, case: str) -> bool:
        return bool(self._runs[case])

    def __getitem__(self, case: str) -> dict[str, Runs]:
        if not (runs := self._runs[case]):
            raise SystemExit(f"The results have no run of {case}. `make measure` replaces them.")
        return {figure: np.array([float(run[figure]) for run in runs]) for figure in runs[0]}


def rounded(value: float) -> str:
    """To three significant digits. Below 1, to two decimals, and below 0.1 to three."""
    digits = 3 - len(str(int(abs(value)))) if abs(value) >= 0.1 else 3
    return f"{round(value, digits):,.{max(digits, 0)}f}"


def cell(runs: Runs, unit: str = "", worst: Callable[[Runs], float] = np.max) -> str:
    """The median, and the worst in brackets."""
    return f"{rounded(np.median(runs))} ({rounded(worst(runs))}) {unit}".rstrip()


def table(headings: list[str], rows: Iterable[list[str]]) -> str:
    lines = [headings, ["---"] + ["--:"] * (len(headings) - 1), *rows]
    return "\n\n" + "".join(f"| {' | '.join(line)} |\n" for line in lines) + "\n"


def jobs(results: Results, cases: Iterable[str], *, with_cpu: bool = False) -> str:
    headings = ["Main job", "Seconds", "Wire limit", "Over the limit"] + ["CPU s/GB"] * with_cpu
    rows = []
    for case in cases:
        if case in SEPARATE_JOBS and case not in results:  # Not everyone has a cluster.
            continue
        title, runs = (JOBS | SEPARATE_JOBS)[case], results[case]
        row = [title, cell(runs["s"]), "", "", cell(runs["cpu"]) if "cpu" in runs else ""]
        if "limit" in runs:
            row[2:4] = rounded(np.median(runs["limit"])), cell(runs["s"] / runs["limit"])
        rows.append(row[: len(headings)])
    return table(headings, rows)


def broadcasts(results: Results) -> str:
    rows = [
        [name, *(cell(results[f"{case}-{link}"][figure]) for link in LINKS)]
        for name, (case, figure) in BROADCASTERS.items()
    ]
    return table(["Seconds", *LINKS.values()], rows)


def comparison(headings: list[str], rows: Iterable[tuple[str, Runs, Runs]]) -> str:
    """Each row has its title, the peer's runs and Plasmid's. A clear winner is bold."""
    lines = []
    for title, *sides in rows:
        theirs, ours = medians = np.median(sides, axis=1)
        cells = [cell(runs) for runs in sides]
        winner = medians.argmin()
        if NOISE * sides[winner].max() < sides[1 - winner].min():
            cells[winner] = f"**{cells[winner]}**"
        lines.append([title, *cells, rounded(theirs / ours)])
    return table([*headings, "Plasmid's speedup"], lines)


def other_work(results: Results) -> str:
    ray, small, fast = (results[case] for case in ("ray-job", "mpi-small", "fast-links"))
    rows = [
        ("The whole `rack` job, on Ray", ray["ray"], ray["s"]),
        ("Only 3 MB to 15 nodes at 10 Gbit/s, on default Open MPI", small["default"], small["s"]),
        ("The bytes of `rack` on 8 nodes at 40 Gbit/s, as bare TCP", fast["tcp"], fast["s"]),
    ]
    return comparison(["Seconds", "Peer", "Plasmid"], rows)


def calls(results: Results) -> str:
    runs = results["calls"]
    rows = [(title, runs[key] * 1e6, runs[f"{key}+"] * 1e6) for key, title in CALLS.items()]
    return comparison(["Microseconds", "Ray", "Plasmid"], rows)


def dask_programs(results: Results) -> str:
    runs, replicate = results["dask-programs"], results["replicate-10g"]
    rows = [(title, runs[key], runs[f"{key}+"]) for key, title in DASK_PROGRAMS.items()]
    rows.append(("`replicate()` of 3 GB to 15 nodes", replicate["s"], replicate["s+"]))
    return comparison(["Seconds", "Plain Dask", "On Plasmid"], rows)


def faults(results: Results) -> str:
    titles = {
        "freeze-relay": "A relay freezes while `rack` broadcasts its index",
        "cut-rack": "One rack in six is cut off, in `wide` on 120 nodes at a quarter of the load",
        "cut-holder": "One of two holders is cut off while the tasks of `rack` gather",
    }
    rows = [
        [title, cell(results[case]["s"]), cell(results[case]["faulty"])]
        for case, title in titles.items()
    ]
    return table(["Seconds until the survivors finish", "Without the fault", "With it"], rows)


def small_objects(results: Results) -> str:
    scatter, waits, incast = (results[case] for case in ("scatter", "bystander", "incast"))
    made, freed = (cell(scatter[key], "a second", np.min) for key in ("made", "freed"))
    rows = [
        ["One worker scatters 2 million objects of 1 to 4 KB to 100 nodes", made],
        ["That worker frees them all", freed],
        ["A remote `get` of 1 KB while `rack` fills the links, p50", cell(waits["p50"], "ms")],
        ["The same, p99", cell(waits["p99"], "ms")],
        [
            "Peak memory in flight while 300 nodes push 6 GB to one, of the 64 MiB allowed",
            cell(incast["peak"] / 2**20, "MiB"),
        ],
    ]
    return table(["Case", "Result"], rows)


def passages(results: Results) -> dict[str, str]:
    """What goes between the marks of each name."""
    datasets = results["datasets"]
    return results.facts | {
        "runs": f"{len(datasets['s'])} runs",
        "headline": jobs(results, HEADLINES),
        "jobs": jobs(results, JOBS, with_cpu=True),
        "separate-jobs": jobs(results, SEPARATE_JOBS),
        "broadcasts": broadcasts(results),
        "other-work": other_work(results),
        "calls": calls(results),
        "dask": dask_programs(results),
        "faults": faults(results),
        "error": cell(results["kill-holder"]["error"], "s"),
        "small-objects": small_objects(results),
        "dataset-cold": cell(datasets["s"], "s"),
        "dataset-limit": f"{rounded(np.median(datasets['limit']))} s",
        "dataset-warm": cell(datasets["warm"], "s"),
    }


def plot_peers(results: Results) -> Figure:
    figure = Figure((8.4, 3.1))
    panels = figure.subplots(1, len(LINKS), sharex=True, sharey=True)
    for axes, (link, title) in zip(panels, LINKS.items(), strict=True):
        for name, (case, key) in BROADCASTERS.items():
            runs = results[f"{case}-{link}"][key]
            axes.barh(name, np.median(runs), 0.7, color=OURS if "Plasmid" in name else THEIRS)
            axes.plot(runs, [name] * len(runs), "k.", markersize=2.5)
            beside = {"xytext": (6, 0), "textcoords": "offset points", "va": "center"}
            axes.annotate(rounded(np.median(runs)), (runs.max(), name), size=9, **beside)
        limit = np.median(results[f"mpi-{link}"]["limit"])
        wire = axes.axvline(limit, color="black", linewidth=0.8, linestyle="--")
        axes.set(title=title, xlabel="seconds until all have it (less is better)")
        axes.margins(x=0.14)
    axes.invert_yaxis()
    axes.legend([wire], [f"the links alone need {limit:g} s"], loc="upper right", fontsize=9)
    figure.suptitle("One object from one node to 15 others", weight="bold", size="medium")
    return figure


def plot_sizes(results: Results) -> Figure:
    figure = Figure((6, 2.6))
    axes = figure.subplots()
    for (case, label), color in zip(GATHERS.items(), (OURS, "#d9730d"), strict=True):
        sizes = [re.sub(r"\d+", r"\g<0> ", size) for size in results[case]]
        runs = np.array(list(results[case].values()))
        axes.plot(sizes, np.median(runs, axis=1), color=color, label=label)
        axes.plot(sizes, runs, ".", color=color, markersize=4)
    axes.axhline(1, color="black", linewidth=0.8, linestyle="--")
    axes.set(xlabel="size of each object", ylabel="time over the wire limit")
    axes.legend()
    return figure


def main() -> None:
    results = Results()
    matplotlib.style.use(STYLE)
    for name, plot in {"peers": plot_peers, "sizes": plot_sizes}.items():
        path = ROOT / f"docs/plots/{name}.svg"
        plot(results).savefig(path, metadata={"Date": None, "Creator": None})
    made = passages(results)
    for document in DOCUMENTS:
        document.write_text(MARKED.sub(lambda m: m[1] + made[m[2]] + m[3], document.read_text()))


if __name__ == "__main__":
    main()
