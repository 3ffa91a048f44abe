"""A record, read into calls, objects and faults. It knows what happened, and judges nothing."""

import functools
import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from plasmid_bench.faults.arrivals import Look
from plasmid_bench.faults.damage import ANY_OBJECT
from plasmid_bench.faults.plan import DRAINS, Plan
from plasmid_bench.faults.spans import Span, Spans
from plasmid_bench.report import BenchError


@dataclass(eq=False)
class Worker:
    name: str
    host: int
    node_pid: int
    done: float = math.inf  # From then on it owns nothing, and holds no view.
    killed: float = math.inf
    closing: Span = (math.inf, math.inf)


@dataclass(eq=False)
class Call:
    """`results` has an error's name or a value for each name, or is None if it never ended."""

    worker: Worker
    number: int
    verb: str
    names: list[str]
    start: float
    to: list[int]
    source: str | None  # What an adopt was of.
    by_scope: bool
    stepwise: bool  # A stream larger than the store, which meets one fault after another.
    timeout: float = math.inf  # The caller's own.
    end: float = math.inf
    results: list | None = None
    said: dict[str, str] = field(default_factory=dict)
    looks: list[Look] = field(default_factory=list)  # Of a slow gather.

    @property
    def host(self) -> int:
        return self.worker.host

    @property
    def ran_out(self) -> bool:
        return self.end - self.start >= self.timeout

    @property
    def saves(self) -> bool:
        return self.verb in ("put", "scatter", "adopt")


@dataclass(eq=False)
class Object:
    put: Call
    owner: Worker  # Of a detached object, its first steward, which only its node's faults touch.
    copies: int
    home: int
    checksum: int
    size: int
    tag: str | None  # By which damage names it.
    is_saved: bool = False
    frees: list[Call] = field(default_factory=list)
    fetches: list[tuple[int, Call, object]] = field(default_factory=list)  # To where, and result.
    locates: list[Call] = field(default_factory=list)  # Those that were answered.

    @property
    def is_detached(self) -> bool:
        return self.owner is not self.put.worker

    @functools.cached_property
    def ended_by(self) -> float:
        """When a free had returned, or its put had failed."""
        if not self.is_saved and self.put.results:
            return self.put.end
        ends = (free.end for free in self.frees if free.results and not free.said)
        return min(ends, default=math.inf)


@dataclass(frozen=True)
class Flip:
    host: int
    in_memory: bool  # Or in the spill file.
    start: float
    end: float
    is_wipe: bool = False  # Of the whole spill file.


@dataclass(frozen=True)
class Fault:
    """It was in force for all of `surely`, and never outside `maybe`."""

    kind: str
    host: int
    worker: str | None
    maybe: Span
    surely: Span


def succeeded(result: object) -> bool:
    return isinstance(result, int)


class History:
    def __init__(self, events: Iterable[dict]) -> None:
        self.workers: dict[str, Worker] = {}
        self.objects: dict[str, Object] = {}
        self.objects_from: dict[int, list[Object]] = defaultdict(list)  # By their creator's host.
        self.faults: list[Fault] = []
        self.flips: dict[str, list[Flip]] = defaultdict(list)  # By tag.
        self.stalls: dict[int, list[Span]] = defaultdict(list)
        self.births: dict[int, list[tuple[int, float]]] = defaultdict(list)  # A pid, and when.
        self.ends: dict[int, float] = {}
        self.views: list[dict] = []
        self.crashes: list[str] = []
        self._plans: list[Plan] = []
        self._nodes: dict[Worker, Worker] = {}
        self._calls: dict[tuple[str, int], Call] = {}
        for event in events:
            getattr(self, f"_read_{event['event']}")(event)
        if not self._plans or any(plan != self._plans[0] for plan in self._plans):
            raise BenchError("this is not the record of one round")
        self.plan = self._plans[0]
        if missing := [host for host in self.plan.hosts if host not in self.ends]:
            raise BenchError(f"the record is incomplete: hosts {missing} did not finish")
        self.calls = sorted(self._calls.values(), key=lambda call: call.start)
        self.swept_from = min((c.start for c in self.calls if c.verb == "sweep"), default=math.inf)
        for fault in self.faults:
            if fault.kind == "kill worker" and fault.worker in self.workers:
                self.workers[fault.worker].killed = fault.maybe[0]
        for call in self.calls:
            self._index(call)

    def damage_to(self, thing: Object, until: float) -> list[Flip]:
        flips = self.flips.get(thing.tag, []) + self.flips.get(ANY_OBJECT, [])
        error = self.plan.clock_error
        hits = [f for f in flips if thing.put.start - error < f.end and f.start < until + error]
        # An adopted object shares the first one's bytes, in the spill file too.
        first = self.objects.get(thing.put.source)
        shared = self.wipes(first, thing.put.start) if first else []
        return hits + [w for w in shared if w.host == thing.home and self.may_have_had(first, w)]

    def may_have_had(self, thing: Object, wipe: Flip) -> bool:
        """Whether the host may have had a copy. Repairs and drains can put one anywhere."""
        until = wipe.end + self.plan.clock_error
        hosts = {thing.home} | {
            host
            for host, fetch, result in thing.fetches
            if fetch.start <= until and result not in ("ObjectLost", "ObjectCorrupt")
        }
        drains = (f.maybe for f in self.faults if f.kind in DRAINS and f.host in hosts)
        was_moved = Spans(drains).touching(thing.put.start, until)
        return wipe.host in hosts or thing.copies > 1 or bool(was_moved)

    def wipes(self, thing: Object, until: float) -> list[Flip]:
        return [flip for flip in self.damage_to(thing, until) if flip.is_wipe]

    def describe(self, call: Call, complaint: str) -> str:
        """The evidence: the call, and recent faults where it ran and where its objects live."""

        def during(start: float, end: float) -> str:
            return f"{start - self.plan.start:.3f} to {end - self.plan.start:.3f} s"

        things = [self.objects[name] for name in call.names]
        hosts = {call.host, *call.to, *(t.home for t in things), *(t.owner.host for t in things)}
        recently = call.start - 2 * self.plan.timeout
        lines = [f"{call.verb} by worker {call.worker.name}, {during(call.start, call.end)}"]
        lines += [complaint, f"homes {sorted({t.home for t in things})}, to {sorted({*call.to})}"]
        lines += [
            f"{fault.kind} {fault.worker or fault.host}, {during(*fault.maybe)}"
            for fault in sorted(self.faults, key=lambda fault: fault.maybe)
            if fault.host in hosts and fault.maybe[1] > recently and fault.maybe[0] < call.end
        ]
        lines += [
            f"{'wipe of' if flip.is_wipe else 'flip in'} {name} on {flip.host}, "
            + during(flip.start, flip.end)
            for name, thing in zip(call.names, things, strict=True)
            for flip in self.damage_to(thing, call.end)
        ]
        stalled = {h: round(Spans(self.stalls[h]).seconds(call.start, call.end), 3) for h in hosts}
        return "\n    ".join([*lines, f"seconds stalled, by host: {stalled}"])

    def _index(self, call: Call) -> None:
        if call.results is None:
            call.end = min(call.worker.killed, self.ends[call.host])
        results = call.results or [None] * len(call.names)
        if call.verb == "close":
            call.worker.closing = (call.start, call.end if call.results else math.inf)
        if call.source:
            self.objects[call.source].fetches.append((call.host, call, None))
        for position, name in enumerate(call.names):
            if call.saves:
                self.objects[name].is_saved = succeeded(results[position])
            elif call.verb == "free":
                self.objects[name].frees.append(call)
            elif call.verb == "locate" and isinstance(results[position], list):
                self.objects[name].locates.append(call)
            elif call.verb in ("get", "push"):
                host = call.to[position] if call.to else call.host
                self.objects[name].fetches.append((host, call, results[position]))

    def _read_host(self, event: dict) -> None:
        self._plans.append(Plan(**event["plan"]))

    def _read_ready(self, event: dict) -> None:
        self.births[event["host"]].append((event["pid"], event["at"]))

    def _read_fault(self, event: dict) -> None:
        first, begun, ending, last = event["times"]
        error = self._plans[0].clock_error
        maybe, surely = (first - error, last + error), (begun + error, ending - error)
        self.faults.append(Fault(event["kind"], event["host"], event["worker"], maybe, surely))

    def _read_flip(self, event: dict) -> None:
        flip = Flip(event["host"], event["in_memory"], event["start"], event["end"])
        self.flips[event["tag"]].append(flip)

    def _read_wipe(self, event: dict) -> None:
        wipe = Flip(event["host"], False, event["start"], event["end"], is_wipe=True)
        self.flips[ANY_OBJECT].append(wipe)

    def _read_stall(self, event: dict) -> None:
        self.stalls[event["host"]].append((event["start"], event["end"]))

    def _read_crash(self, event: dict) -> None:
        self.crashes.append(f"host {event['host']}: {event['what']}")

    def _read_end(self, event: dict) -> None:
        self.ends[event["host"]] = event["at"]

    def _read_worker(self, event: dict) -> None:
        self.workers[event["worker"]] = Worker(event["worker"], event["host"], event["node_pid"])

    def _read_done(self, event: dict) -> None:
        self.workers[event["worker"]].done = event["at"]

    def _read_views(self, event: dict) -> None:
        self.views.append(event)

    def _read_call(self, event: dict) -> None:
        worker, number = self.workers[event["worker"]], event["number"]
        to, source = event.get("to", []), event.get("source")
        flags = (event.get(flag, False) for flag in ("by_scope", "stepwise"))
        call = Call(
            worker, number, event["verb"], event["names"], event["start"], to, source, *flags
        )
        call.timeout = event.get("timeout", math.inf)
        self._calls[worker.name, number] = call
        if "sums" in event:
            node = self._nodes.setdefault(worker, Worker("node", worker.host, worker.node_pid))
            owner, copies = node if event.get("detached") else worker, event.get("copies", 1)
            tags = event.get("tags", [None] * len(to))
            for name, *facts in zip(
                call.names, to, event["sums"], event["sizes"], tags, strict=True
            ):
                self.objects[name] = Object(call, owner, copies, *facts)
                self.objects_from[worker.host].append(self.objects[name])

    def _read_return(self, event: dict) -> None:
        call = self._calls[event["worker"], event["number"]]
        call.start, call.end = event["start"], event["end"]
        call.results, call.said = event["results"], event["said"]
        call.looks = [look for look in event.get("looks", []) if look[0] < call.end]
        for name, home in zip(call.names, event.get("homes", []), strict=False):
            if home is not None:  # A job's scatter may have passed over the node that it named.
                self.objects[name].home = home
