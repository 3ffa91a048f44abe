"""Where the time of a run across machines went: its phases' tails, the hosts' work, the last ones.

Each host records what its kernel counts. Rank 0 makes tables of all the records.
"""

import contextlib
import hashlib
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np

from plasmid_bench import machine
from plasmid_bench.job.one_run import PHASES
from plasmid_bench.report import print_table

Record = dict[str, Any]

_STEP_SECONDS = 0.25
_FULL = 0.85  # A link or the cores count as the limit from this share on.
_LAST_SHOWN = 5
# A sample's columns. Those from busy to idle are seconds of all cores.
_COLUMNS = ("moment", "busy", "disk", "stolen", "idle", "node", "worker", "sent", "received")
_AWAITED = {
    "scatters_done": "waiting for homes",
    "refs_received": "waiting for producers",
    "gathers_done": "waiting for holders",
    "index_held": "waiting for the index alone",
}
_STATES = ("computing", "sending or receiving", "on disk", *_AWAITED.values(), "done, and serving")


@contextlib.contextmanager
def recording(start: float, device: str, node: int, worker: int) -> Iterator[Record]:
    """Fills the record when the block ends. `node` and `worker` are process ids."""

    def read() -> list[float]:
        counters = Path("/proc/self/net/dev").read_text().partition(f"{device}:")[2].split()
        return [
            time.monotonic() - start,
            *machine.core_seconds(),
            *(machine.cpu_seconds([pid]) for pid in (node, worker)),
            *(int(counters[place]) for place in (8, 0)),
        ]

    record: Record = {"processor_seconds": _time_the_processor()}
    first = read()
    with machine.Sampler(read, _STEP_SECONDS) as sampler:
        yield record
    record["samples"] = np.round([first, *sampler.samples], 3).tolist()


def _time_the_processor() -> float:
    before = time.thread_time()
    hashlib.blake2b(bytes(1 << 23))
    return time.thread_time() - before


def _until(record: Record, moment: float) -> dict[str, np.ndarray]:
    """What each column has gained in each step between the start and that moment."""
    samples = np.array(record["samples"])
    edges = np.append(np.arange(0, moment, _STEP_SECONDS), moment)
    gains = (np.diff(np.interp(edges, samples[:, 0], column)) for column in samples.T)
    steps = dict(zip(_COLUMNS, gains, strict=True))
    steps["cores"] = steps["busy"] + steps["disk"] + steps["stolen"] + steps["idle"]
    return steps | {"seconds": np.diff(edges), "end": edges[1:]}


def _states(record: Record, moment: float, rate: float) -> dict[str, float]:
    """The seconds in each state. A step counts for the first state that fits it."""
    steps = _until(record, moment)
    busiest_way = np.maximum(steps["sent"], steps["received"]) * 8
    fits = [
        steps["busy"] + steps["stolen"] > _FULL * steps["cores"],
        (busiest_way > _FULL * rate * steps["seconds"]) & bool(rate),
        steps["disk"] > steps["busy"],
        *(steps["end"] <= record["phases"].get(phase, 0) for phase in _AWAITED),
    ]
    state = np.select(fits, range(len(fits)), len(fits))
    seconds = np.bincount(state, steps["seconds"], len(_STATES))
    return dict(zip(_STATES, seconds.tolist(), strict=True))


def _use(records: Sequence[Record], moment: float) -> dict[str, float]:
    """These hosts' cores in percent, and their mean rates."""
    steps = [_until(record, moment) for record in records]
    total = {name: sum(float(own[name].sum()) for own in steps) for name in steps[0]}
    total["other"] = max(total["busy"] - total["node"] - total["worker"], 0)
    parts = ("node", "worker", "other", "stolen", "disk", "idle")
    return {f"{name} %": 100 * total[name] / (total["cores"] or 1) for name in parts} | {
        f"{name} Mbit/s": total[name] * 8e-6 / total["seconds"] for name in ("sent", "received")
    }


def _points(values: Sequence[float], names: dict[str, int]) -> dict[str, float]:
    return {name: float(np.percentile(values, percent)) for name, percent in names.items()}


def _end(record: Record) -> float:
    return max(record["phases"].values(), default=0)


def print_tables(records: Sequence[Record], rate: float) -> None:
    """`records` are by rank, and have `phases` and `call_seconds` too. `rate` is 0 if not known."""
    roles = {
        "driver": records[:1],
        "producers": [record for record in records if "scatters_done" in record["phases"]],
        "tasks": [record for record in records if "gathers_done" in record["phases"]],
    }
    ends = {p: [r["phases"][p] for r in records if p in r["phases"]] for p in PHASES}
    ends["the job"] = [*map(_end, roles["tasks"])]
    points = {"half": 50, "90%": 90, "the last": 100}
    rows: list[Record]
    rows = [{"": p.replace("_", " ")} | _points(at, points) for p, at in ends.items() if at]
    print_table("When the hosts had finished each phase, in seconds", rows)
    calls = {"scatter": roles["producers"], "gather": roles["tasks"]}
    seconds = {call: [s for r in own for s in r["call_seconds"]] for call, own in calls.items()}
    points = {"typical": 50, "slowest 1%": 99, "slowest": 100}
    if rows := [{"": c, "calls": len(s)} | _points(s, points) for c, s in seconds.items() if s]:
        print_table("Single calls, in seconds", rows)

    most = float(np.percentile(ends["the job"], 90))
    roles = {role: own for role, own in roles.items() if own}
    states = {role: [_states(r, most, rate) for r in own] for role, own in roles.items()}
    rows = [
        {"": state}
        | {role: 100 * sum(s[state] for s in own) / most / len(own) for role, own in states.items()}
        for state in _STATES
    ]
    print_table(f"Until 90% of the tasks were done, at {most:.2f} s: percent of the time", rows)
    print_table("Their cores and links", [{"": r} | _use(own, most) for r, own in roles.items()])
    _print_the_last(records)


def _print_the_last(records: Sequence[Record]) -> None:
    usual = float(np.median([record["processor_seconds"] for record in records]))
    rows = []
    for phase in ("scatters_done", "index_held"):
        ranks = [rank for rank, record in enumerate(records) if phase in record["phases"]]
        ranks.sort(key=lambda rank: records[rank]["phases"][phase])
        for rank in ranks[len(ranks) // 2 :][:1] + ranks[-_LAST_SHOWN:]:
            record = records[rank]
            ended = record["phases"][phase]
            row = {"": phase.replace("_", " "), "rank": rank, "at": ended}
            row["slower by"] = record["processor_seconds"] / usual
            rows.append(row | _use([record], ended))
    print_table("The median host and the last ones, until each had finished", rows)
