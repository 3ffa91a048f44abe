"""Checks the record of one round. See ../faults/README.md for the rules.

A fault has four times. Only the outer two can justify an error, and only the inner two can demand
one. Stalls of the machine excuse nothing silently: a finding that they may explain is noisy.
"""

import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from plasmid_bench.faults.spans import Span, Spans

EMPTY_WITHIN = 4  # Timeouts after the last free.

_FOREVER = float("inf")
_FAULTS_SHOWN = 6
_GAUGES = ("store_used_bytes", "store_pinned_bytes", "inflight_bytes", "fetches", "queued_pushes")


def hang_limit(timeout: float, wire_limit: float) -> float:
    """The seconds after which a call counts as hung."""
    return 10 * (timeout + wire_limit)


def leftovers(stats: dict) -> dict:
    """What should be zero in an idle node, and is not."""
    return {name: stats[name] for name in (*_GAUGES, "error") if stats.get(name)}


class Finding(NamedTuple):
    rule: str
    text: str
    noisy: bool

    @property
    def title(self) -> str:
        return f"{'NOISY' if self.noisy else 'VIOLATION'} {self.rule}"


@dataclass
class Call:
    id: str
    op: str
    node: int
    objects: list[int]
    connected: float  # When its connection began.
    start: float
    end: float = _FOREVER
    errors: dict[str, list[int]] = field(default_factory=dict)
    messages: dict[str, str] = field(default_factory=dict)
    wrong: list[int] = field(default_factory=list)
    homes: list[int] = field(default_factory=list)
    copies: int = 1
    holders: list[list[int]] = field(default_factory=list)

    @property
    def succeeded(self) -> list[int]:
        failed = set().union(*self.errors.values())
        return [number for number in self.objects if number not in failed]


@dataclass
class Saved:
    """An object, and the nodes that are known to have had it."""

    put: Call
    holders: list[int]
    read_by: Call | None = None  # An argument's reader keeps its copy pinned.


class Judge:
    """`findings` and `counts` are the verdict."""

    def __init__(self, events: Iterable[dict]) -> None:
        kinds, calls = defaultdict(list), defaultdict(dict)
        for event in events:
            kinds[event.pop("event")].append(event)
        for half in kinds["call"]:
            calls[half["id"]] |= half
        (settings,), self._zero = kinds["settings"], kinds["start"][0]["at"]
        self._timeout, self._wire_limit = settings["timeout"], settings["wire_limit"]
        self._limit = hang_limit(**settings)
        self._faults, self._stalls = defaultdict(list), defaultdict(list)
        self.findings: list[Finding] = []
        self.counts = Counter(f"faults: {fault['kind']}" for fault in kinds["fault"])
        for fault in kinds["fault"]:
            self._faults[fault["node"]].append(fault)
        for stall in kinds["stall"]:
            self._stalls[stall["node"]].append((stall["start"], stall["end"]))
        self._saved: dict[int, Saved] = {}
        self._last = max((stage["at"] for stage in kinds["stage"]), default=self._zero)
        for call in sorted((Call(**call) for call in calls.values()), key=lambda call: call.end):
            self._any_call(call)
        self._nodes(kinds)
        self.counts.update(finding.title for finding in self.findings)
        self._note_most("load at the start", kinds["start"][0]["load"])
        stalled = [Spans(spans).seconds(self._zero, self._last) for spans in self._stalls.values()]
        self._note_most("seconds", self._last - self._zero)
        self._note_most("seconds stalled, median", statistics.median(stalled or [0]))

    # Who had failed.

    def _spans(self, nodes: Iterable[int], kind: str = "", edges: Span = (0, 3)) -> list[Span]:
        faults = (fault for node in nodes for fault in self._faults.get(node, ()))
        chosen = (fault["times"] for fault in faults if fault["kind"].startswith(kind))
        return [(times[edges[0]], times[edges[1]]) for times in chosen]

    def _stalled(self, *nodes: int) -> list[Span]:
        return [span for node in nodes for span in self._stalls[node]]

    def _killed(self, node: int, start: float, end: float) -> bool:
        return bool(Spans(self._spans([node], "kill")).touching(start, end))

    def _restarted_since(self, connected: float, node: int, end: float) -> bool:
        """Whether the node to which a connection was made then may have ended."""
        return any(connected <= b and a <= end for a, b in self._spans([node], "kill", (0, 1)))

    def _silent(self, call: Call, node: int, stalls: bool) -> bool:
        """During the call, was the node ever silent to the caller for half of the last timeout?"""
        ends = {call.node, node}
        spans = self._spans(ends) if node != call.node else self._spans(ends, "pause")
        silence = Spans(spans, self._stalled(*ends) if stalls else [])
        moments = (min(end, call.end) for _, end in silence.touching(call.start, call.end))
        return any(silence.seconds(t - self._timeout, t) >= self._timeout / 2 for t in moments)

    def _failed(self, call: Call, node: int, since: float, stalls: bool) -> bool:
        return self._killed(node, since, call.end) or self._silent(call, node, stalls)

    def _justified(self, call: Call, number: int, error: str, stalls: bool) -> bool:
        if error == "NodeUnreachable":
            if call.op == "scatter":
                home = call.homes[call.objects.index(number)]
                if self._failed(call, home, call.start, stalls):
                    return True
            gone = self._restarted_since(call.connected, call.node, call.end)
            return gone or self._silent(call, call.node, stalls)
        if call.op not in ("get", "get_many", "locations"):
            return False
        saved = self._saved[number]
        put, reader = saved.put, saved.read_by
        if error == "OwnerDied":
            gone = self._restarted_since(put.connected, put.node, call.end)
            return gone or self._silent(call, put.node, stalls)
        if error != "ObjectLost" or (
            reader and not self._restarted_since(reader.connected, call.node, call.end)
        ):
            return False
        failed = sum(self._failed(call, node, put.start, stalls) for node in saved.holders)
        return failed >= min(put.copies, len(saved.holders))

    # The rules.

    def _find(self, rule: str, text: str, call: Call | None, *nodes: int, noisy: bool) -> None:
        if call:
            faults = [
                f"{fault['kind']} of node {node} at {self._when(*fault['times'][::3])}"
                for node in dict.fromkeys([call.node, *nodes])
                for fault in self._faults.get(node, ())
            ]
            text = f"{call.op} {call.id} at {self._when(call.start, call.end)}: {text}"
            text = "; ".join([text, *faults[:_FAULTS_SHOWN]])
        self.findings.append(Finding(rule, text, noisy))

    def _when(self, start: float, end: float) -> str:
        return f"{start - self._zero:.2f} to {end - self._zero:.2f} s"

    def _note_most(self, name: str, value: float) -> None:
        self.counts[name] = max(self.counts[name], round(value, 1))

    def _any_call(self, call: Call) -> None:
        self.counts[f"calls: {call.op}"] += 1
        took = (call.end if call.end < _FOREVER else self._last) - call.start
        self._note_most(f"longest {call.op}, s", took)
        if took > self._limit:
            stalled = Spans(self._stalled(call.node)).seconds(call.start, call.end)
            noisy = call.end < _FOREVER and took - stalled <= self._limit
            self._find("no_hang", f"it waited {took:.0f} s", call, noisy=noisy)
        if call.end == _FOREVER:
            return
        for error, numbers in call.errors.items():
            self.counts[f"objects: {call.op} {error}"] += len(numbers)
            self._errors(call, error, numbers)
        self._in_time(call, call.node)
        if call.errors and call.op in ("scatter", "get_many"):
            self._failure_in_time(call)
        rules: dict[str, Callable[[Call], None]] = {
            **dict.fromkeys(("put", "scatter"), self._put),
            **dict.fromkeys(("get", "get_many"), self._get),
            "locations": self._locations,
        }
        if call.op in rules:
            rules[call.op](call)

    def _errors(self, call: Call, error: str, numbers: list[int]) -> None:
        if false := [n for n in numbers if not self._justified(call, n, error, stalls=False)]:
            real = [n for n in false if not self._justified(call, n, error, stalls=True)]
            number = (real or false)[0]
            if call.homes:
                parties = [call.homes[call.objects.index(number)]]
            else:
                parties = [self._saved[number].put.node, *self._saved[number].holders]
            text = (
                f"{error} without a cause for {len(false)} objects, such as {number} on nodes"
                f" {parties}: {call.messages.get(str(number))}"
            )
            self._find("error_has_cause", text, call, *parties, noisy=not real)

    def _in_time(self, call: Call, node: int) -> None:
        """The call must end within a timeout if it needs that node, which stays out for so long."""
        if node == call.node:
            outages = self._spans([node], "kill", (1, 2)) + self._spans([node], "pause", (1, 2))
            pauses = Spans()
        else:
            outages = self._spans([node], "", (1, 2))
            pauses = Spans(self._spans([call.node], "pause"))
        for began, ended in outages:
            since = max(began, call.start)
            until = min(ended, call.end)
            if (took := until - since - pauses.seconds(since, until)) > self._timeout:
                stalled = Spans(self._stalled(call.node)).seconds(since, until)
                text = f"it went on for {took:.2f} s without node {node}"
                self._find("in_time", text, call, node, noisy=took - stalled <= self._timeout)

    def _failure_in_time(self, call: Call) -> None:
        """Once no fault of its nodes begins or ends, a call for many objects has one timeout, and
        the time that its sound objects need. The record does not name every further copy's node,
        so with several copies the faults of all nodes count.
        """
        puts = [call] if call.homes else [self._saved[number].put for number in call.objects]
        nodes = {call.node, *call.homes, *(put.node for put in puts)}
        if not call.homes:
            nodes.update(node for number in call.objects for node in self._saved[number].holders)
        faulty = self._faults if any(put.copies > 1 for put in puts) else nodes
        changes = [moment for span in self._spans(faulty, "", (1, 3)) for moment in span]
        since = max([call.start, *(moment for moment in changes if moment < call.end)])
        allowed = self._timeout + self._wire_limit * bool(call.succeeded)
        if (took := call.end - since) > allowed:
            needed = nodes if call.succeeded else [call.node]
            noisy = took - Spans(self._stalled(*needed)).seconds(since, call.end) <= allowed
            text = f"it failed {took:.2f} s after the last change to its nodes"
            self._find("in_time", text, call, *nodes, noisy=noisy)

    def _put(self, call: Call) -> None:
        homes = dict(zip(call.objects, call.homes, strict=True))
        self._saved |= {number: Saved(call, [homes[number]]) for number in call.succeeded}
        self.counts[f"objects: saved with copies={call.copies}"] += len(call.succeeded)

    def _locations(self, call: Call) -> None:
        for number, holders in zip(call.objects, call.holders, strict=False):
            saved = self._saved[number]
            if len(set(holders)) < saved.put.copies:
                both = Call("", "", call.node, [], 0, saved.put.start, call.end)
                if not any(self._failed(both, node, both.start, False) for node in self._faults):
                    noisy = any(self._silent(both, node, True) for node in list(self._stalls))
                    self._find("copies_made", f"{number} is on {holders}", call, noisy=noisy)
                    return
            saved.holders = holders or saved.holders

    def _get(self, call: Call) -> None:
        self.counts[f"objects: {call.op} gave bytes"] += len(call.succeeded)
        if call.wrong:
            self._find("right_bytes", f"wrong bytes for {call.wrong}", call, noisy=False)
        if call.op == "get":
            self._in_time(call, self._saved[call.objects[0]].put.node)
        for number in call.succeeded:
            saved = self._saved[number]
            if call.op == "get_many":
                saved.read_by = call
            if self._owner_long_gone(call, saved.put):
                text = f"{number} was given over a timeout after its owner's end or silence"
                self._find("gone_after_owner", text, call, saved.put.node, noisy=False)
                return

    def _owner_long_gone(self, call: Call, put: Call) -> bool:
        before = call.start - self._timeout
        kills = self._spans([put.node], "kill", (0, 1))
        silences = self._spans([put.node], "pause", (1, 2))
        if put.node != call.node:
            silences += self._spans([put.node, call.node], "cut", (1, 2))
        return any(put.start < a and b < before for a, b in kills) or any(
            a < before and call.end < b for a, b in silences
        )

    def _nodes(self, kinds: dict[str, list[dict]]) -> None:
        for crash in kinds["crash"]:
            self._find("no_crash", crash["text"], None, noisy=False)
        for stage in kinds["stage"]:
            if stage["unfinished"]:
                self._find("no_hang", f"{stage['unfinished']} workers hung", None, noisy=False)
        for views in kinds["views"]:
            self.counts["objects: views read again"] += views["count"]
            if views["changed"]:
                text = f"on node {views['node']}, the views of {views['changed']} changed"
                self._find("views_hold", text, None, noisy=False)
        for final in kinds["final"]:
            self.counts["nodes asked at the end"] += 1
            self._note_most("longest emptying, s", final["end"] - final["start"])
            if left := leftovers(final["stats"]):
                stalled = Spans(self._stalled(final["node"])).seconds(final["start"], final["end"])
                noisy = stalled >= EMPTY_WITHIN * self._timeout / 2
                self._find("back_to_zero", f"node {final['node']} has {left}", None, noisy=noisy)
