"""Records of the fault test that are made up, for testing its checker."""

import dataclasses
import itertools

import pytest

from plasmid_bench.faults.checker import check
from plasmid_bench.faults.plan import Plan

OWNER, HOME, READER, OTHER = range(4)
CRC, END = 1234, 100


class Record:
    """Host i has worker "i", and the timeout is 2 s. OWNER has scattered "a" and "b" to HOME."""

    def __init__(self, *, scarce: bool = False) -> None:
        plan = Plan(["host"] * 4, 1, 1, 0, 50, timeout=2, cuts=True, clock_error=0, scarce=scarce)
        self.events = []
        self._numbers = itertools.count()
        for host in plan.hosts:
            self.add("host", plan=dataclasses.asdict(plan))
            self.add("ready", host=host, pid=host, at=-1)
            self.add("worker", worker=str(host), host=host, node_pid=host)
            self.add("done", worker=str(host), at=50)
            self.add("end", host=host, at=END)
        self.save("a", at=1)
        self.save("b", at=1)

    def add(self, event, **fields):
        self.events.append({"event": event, **fields})

    def fault(self, kind, host, start, end):
        worker = str(host) if kind.endswith("worker") else None
        self.add("fault", kind=kind, host=host, worker=worker, times=[start, start, end, end])

    def call(self, host, verb, names, start, end, results, looks=(), homes=(), **fields):
        call = {"worker": str(host), "number": next(self._numbers), "start": start}
        self.add("call", **call, verb=verb, names=list(names), **fields)
        if results is not None:
            said = {
                result: fields.get("message", "") for result in results if isinstance(result, str)
            }
            outcome = {"results": results, "said": said, "looks": looks, "homes": homes}
            self.add("return", **call, end=end, **outcome)

    def save(self, name, at=2, end=None, result=9, size=9, home=HOME, owner=OWNER, **how):
        facts = {"to": [home], "sums": [CRC], "sizes": [size], "tags": how.pop("tags", [name])}
        self.call(owner, "scatter", name, at, end or at + 0.1, [result], **facts, **how)

    def locate(self, at, holders):
        self.call(OWNER, "locate", "c", at, at + 0.1, [holders])

    def flip(self, host, at, tag="a", in_memory=True):
        self.add("flip", host=host, tag=tag, in_memory=in_memory, start=at, end=at)

    def get(self, start, end, result, host=READER, name="a", **how):
        self.call(host, "get", name, start, end, [result], **how)

    def push(self, start, end, result):
        self.call(OWNER, "push", "ab", start, end, [result] * 2, to=[READER] * 2)

    def stats(self, at, used=0, peak=0, spilled=0):
        stats = {"store_used_bytes": used, "inflight_bytes": 0, "inflight_peak_bytes": peak}
        self.call(READER, "stats", "", at, at, [stats | {"spilled_bytes": spilled}])


class Stories:
    """A story keeps every promise when told with `true`, and breaks this one with `false`."""

    def __init__(self) -> None:
        self.all = []

    def __call__(self, promise, true, false):
        return lambda tell: self.all.append(
            pytest.param(tell, promise, true, false, id=tell.__name__)
        )


def broken(tell, detail, *, scarce=False):
    record = Record(scarce=scarce)
    tell(record, detail)
    return [promise for promise, _ in check(record.events).violations]
