"""What the benchmarks say: progress on stderr, results on stdout."""

import statistics
import sys
import time
from collections.abc import Callable, Mapping, Sequence

from tabulate import tabulate

_began = time.monotonic()


class BenchError(Exception):
    """The benchmark cannot go on. The message is for the user."""


def progress(message: str) -> None:
    """Says what is about to happen."""
    print(f"[{time.monotonic() - _began:6.1f} s] {message}", file=sys.stderr, flush=True)


def summarize(runs: Sequence[Mapping[str, object]]) -> dict[str, object]:
    """The median and the worst of each figure that is a number, and the runs themselves."""

    known = {
        key: [run[key] for run in runs if run[key] is not None]
        for key, value in runs[0].items()
        if isinstance(value, float | int | None)
    }

    def over_runs(pick: Callable[[list[float]], float]) -> dict[str, float | None]:
        return {key: pick(values) if values else None for key, values in known.items()}

    return {"median": over_runs(statistics.median), "worst": over_runs(max), "runs": runs}


def print_table(title: str, rows: Sequence[Mapping[str, object]]) -> None:
    """Prints rows under their keys. None is a figure that does not apply."""
    lines = [list(rows[0]), *([_cell(value) for value in row.values()] for row in rows)]
    sides = ["left"] + ["right"] * (len(rows[0]) - 1)
    print(f"\n{title}".rstrip())
    print(tabulate(lines, tablefmt="plain", colalign=sides, disable_numparse=True), flush=True)


def print_figures(title: str, figures: Mapping[str, object]) -> None:
    """Prints one figure a line, under its key in words."""
    rows = [{title: key.replace("_", " "), "": value} for key, value in figures.items()]
    print_table("", rows)


def _cell(value: object) -> str:
    if value is None:
        return "-"
    if isinstance(value, bool):
        return "yes" if value else "NO"
    if isinstance(value, float):
        return f"{value:,.2f}"
    return f"{value:,}" if isinstance(value, int) else str(value)


def describe_size(size: float) -> str:
    """Such as "96 MB". The workloads are defined in decimal units, and so are the links."""
    for unit, factor in (("TB", 1e12), ("GB", 1e9), ("MB", 1e6), ("KB", 1e3)):
        if size >= factor:
            return f"{size / factor:.3g} {unit}"
    return f"{size:.0f} B"


def describe_rate(rate: float | None) -> str:
    """Such as "100 Mbit/s"."""
    if not rate:
        return "uncapped loopback"
    return f"{rate / 1e9:g} Gbit/s" if rate >= 1e9 else f"{rate / 1e6:g} Mbit/s"
