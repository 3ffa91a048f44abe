"""Makes the plots and tables of docs/performance.md from the results in bench/results.

    .venv/bin/python bench/performance.py
    .venv/bin/python bench/performance.py --record current --commit HASH demo.json rack.json ...

The second form first replaces one set of results with what `plasmid bench --json` wrote.
"""

import argparse
import itertools
import json
import re
import statistics
from collections.abc import Iterable, Iterator
from pathlib import Path

import matplotlib.style
import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

ROOT = Path(__file__).resolve().parent.parent
RESULTS, DOCUMENT, PLOTS = ROOT / "bench/results", ROOT / "docs/performance.md", ROOT / "docs/plots"

RATIO, CPU = "over_wire_limit", "cpu_seconds_per_gb"
MODES = ("cold", "warm")
OURS, OTHERS = "#1f6fb4", {"ray": "#d9730d", "baseline": "#999999"}
STYLE = {
    "axes.spines.top": False,
    "axes.spines.right": False,
    "figure.constrained_layout.use": True,
    "figure.figsize": (8, 3),
    "legend.frameon": False,
    "svg.fonttype": "none",
    "svg.hashsalt": "plasmid",  # The same results make the same file.
}


class Results:
    """One file of bench/results: a commit, and rows under named columns."""

    def __init__(self, name: str) -> None:
        stored = json.loads((RESULTS / f"{name}.json").read_text())
        self.commit = stored["commit"]
        self.rows = [dict(zip(stored["columns"], row, strict=True)) for row in stored["rows"]]

    def column(self, name: str, **where: object) -> list:
        """Its values in the rows that match, leaving out those that do not apply."""
        rows = (row for row in self.rows if where.items() <= row.items())
        return [row[name] for row in rows if row[name] is not None]

    def cases(self) -> list[dict]:
        """Each profile and mode, once."""
        pairs = itertools.product(dict.fromkeys(self.column("profile")), MODES)
        cases = [{"profile": profile, "mode": mode} for profile, mode in pairs]
        return [case for case in cases if self.column("seconds", **case)]


def rows_of(output: dict) -> Iterator[dict]:
    """A row for each run of `bench job`, or for each sample of a clean `bench broadcast`."""
    options = output["options"]
    if output["scenario"] == "broadcast":
        limit = options["size"] * 8 / options["rate"]
        for sample in output["cases"][0]["timeline"]:
            seconds = sample.pop("seconds")
            shares = {k.removesuffix("_bytes"): v / options["size"] for k, v in sample.items()}
            yield {"seconds": seconds, "link_could_carry": seconds / limit} | shares
        return
    case = {"profile": options["profile"], "nodes": output["profile"]["nodes"]}
    for system, modes in (("plasmid", output), ("ray", output.get("ray", {}))):
        for mode in MODES:
            for run in modes.get(mode, {"runs": []})["runs"]:
                figures = {key: run[key] for key in ("seconds", RATIO, CPU)}
                yield case | {"system": system, "mode": mode} | figures


def record(name: str, commit: str, outputs: Iterable[Path]) -> None:
    rows = [row for output in outputs for row in rows_of(json.loads(output.read_text()))]
    lines = ",\n  ".join(
        json.dumps([round(v, 3) if isinstance(v, float) else v for v in row.values()])
        for row in rows
    )
    head = f'"commit": {json.dumps(commit)},\n "columns": {json.dumps(list(rows[0]))}'
    (RESULTS / f"{name}.json").write_text(f'{{{head},\n "rows": [\n  {lines}\n]}}\n')


def bars(axes: Axes, cases: list[dict], series: list[tuple[str, str, list[list[float]]]]) -> None:
    """A bar for the median of each series' runs of each case, and a dot for every run."""
    for offset, (label, color, runs) in zip((-0.2, 0.2), series, strict=True):
        places = np.arange(len(cases)) + offset
        axes.barh(places, list(map(statistics.median, runs)), 0.38, color=color, label=label)
        for place, values in zip(places, runs, strict=True):
            axes.plot(values, [place] * len(values), "k.", markersize=3)
            axes.text(max(values), place, f"  {statistics.median(values):.2f}", va="center", size=8)
    axes.set_yticks(range(len(cases)), ["{profile}, {mode}".format(**case) for case in cases])
    axes.axvline(1, color="black", linewidth=0.6, linestyle=":")
    axes.set_xlabel("wait over the wire limit (bar: median; dots: runs)")
    axes.margins(x=0.08)
    axes.invert_yaxis()
    axes.figure.legend(loc="outside right upper")


def plot_baseline(figure: Figure) -> None:
    baseline, current = Results("baseline"), Results("current")
    cases = [case for case in current.cases() if current.column(RATIO, **case)]
    series = [
        (f"{name}, {results.commit}", color, [results.column(RATIO, **case) for case in cases])
        for name, color, results in [
            ("baseline", OTHERS["baseline"], baseline),
            ("now", OURS, current),
        ]
    ]
    bars(figure.subplots(), cases, series)


def plot_ray(figure: Figure) -> None:
    results = Results("ray")
    cases = results.cases()
    series = [
        (label, color, [results.column(RATIO, system=label.lower(), **case) for case in cases])
        for label, color in [("Ray", OTHERS["ray"]), ("Plasmid", OURS)]
    ]
    figure.set_figheight(1.8)
    bars(figure.subplots(), cases, series)


def plot_nodes(figure: Figure) -> None:
    results = Results("nodes")
    for mode, axes in zip(MODES, figure.subplots(1, 2, sharex=True, sharey=True), strict=True):
        for label, color, shift in [("Ray", OTHERS["ray"], (18, 0)), ("Plasmid", OURS, (0, -12))]:
            where = {"system": label.lower(), "mode": mode}
            counts = sorted(set(results.column("nodes", **where)))
            ratios = [statistics.median(results.column(RATIO, nodes=n, **where)) for n in counts]
            axes.loglog(counts, ratios, "o-", color=color, label=label, markersize=4)
            for point in zip(counts, ratios, strict=True):
                place = {"xytext": shift, "textcoords": "offset points", "ha": "center"}
                axes.annotate(f"{point[1]:.2f}", point, color=color, size=8, **place)
        counts, ratios = sorted(set(results.column("nodes"))), [1, 2, 5, 10, 20]
        axes.set_xticks(counts, map(str, counts))
        axes.set_yticks(ratios, map(str, ratios))
        axes.minorticks_off()
        axes.margins(0.08, 0.12)
        axes.set(title=mode, xlabel="nodes")
    figure.axes[0].set_ylabel("wait over the wire limit")
    figure.axes[0].legend()


def plot_broadcast(figure: Figure) -> None:
    results, axes = Results("broadcast"), figure.subplots()
    seconds, could, sent, least, median, most = (
        [0, *results.column(name)] for name in results.rows[0]
    )
    axes.plot(seconds, could, "k:", linewidth=0.8, label="what one link could carry")
    axes.plot(seconds, sent, color=OTHERS["ray"], label="sent by the source")
    axes.plot(seconds, median, color=OURS, label="received by the median node")
    axes.fill_between(seconds, least, most, color=OURS, alpha=0.2, label="by the least to the most")
    axes.set(xlabel="seconds", ylabel="multiples of the object's size", xlim=0, ylim=0)
    axes.grid(axis="y", linewidth=0.3)
    axes.legend()


def table(cases: list[dict], sides: list[tuple[str, Results, dict]]) -> str:
    """Two sides of each case. A cell has the median of the runs, and the worst in brackets."""
    headings = {"seconds": "Seconds", RATIO: "Over limit", CPU: "CPU s/GB"}
    columns = list(itertools.product(headings, sides))
    lines = [["", *(f"{headings[key]}, {name}" for key, (name, _, _) in columns)]]
    lines.append(["---"] * len(lines[0]))
    for case in cases:
        cells = (results.column(key, **case, **where) for key, (_, results, where) in columns)
        cells = (f"{statistics.median(v):.2f} ({max(v):.2f})" if v else "-" for v in cells)
        lines.append(["`{profile}` {mode}".format(**case), *cells])
    return "\n\n" + "".join(f"| {' | '.join(line)} |\n" for line in lines) + "\n"


def passages() -> dict[str, str]:
    """What goes between the document's marks of each name."""
    baseline, current, ray = map(Results, ("baseline", "current", "ray"))
    commits = [(results.commit, results, {}) for results in (baseline, current)]
    systems = [(name, ray, {"system": name.lower()}) for name in ("Ray", "Plasmid")]
    return {
        "profiles": table(current.cases(), commits),
        "versus": table(ray.cases(), systems),
    } | {path.stem: Results(path.stem).commit for path in RESULTS.glob("*.json")}


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--record", choices=sorted(path.stem for path in RESULTS.glob("*.json")))
    parser.add_argument("--commit", help="the one that was measured")
    parser.add_argument("outputs", type=Path, nargs="*")
    options = parser.parse_args()
    if all(given := [options.record, options.commit, options.outputs]):
        record(*given)
    elif any(given):
        parser.error("give all of --record, --commit and the benchmark's outputs, or none")

    matplotlib.style.use(STYLE)
    for plot in (plot_baseline, plot_ray, plot_nodes, plot_broadcast):
        plot(figure := Figure())
        name = plot.__name__.removeprefix("plot_")
        figure.savefig(PLOTS / f"{name}.svg", metadata={"Date": None, "Creator": None})
    made = passages()
    marked = re.compile(r"(<!-- (\w+) -->).*?(<!-- end -->)", re.DOTALL)
    DOCUMENT.write_text(marked.sub(lambda m: m[1] + made[m[2]] + m[3], DOCUMENT.read_text()))


if __name__ == "__main__":
    main()
