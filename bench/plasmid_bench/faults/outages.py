"""When a node or an owner could not be reached, and from where.

Each question has two answers. What *may* have been so is what can justify an error. What *surely*
was so is what can demand one.
"""

import functools
import itertools
import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from plasmid_bench.faults.history import Fault, History, Worker
from plasmid_bench.faults.plan import CUTS
from plasmid_bench.faults.spans import Span, Spans

_NEVER = (math.inf, math.inf)


class Outage(NamedTuple):
    each: list[Span]  # With a deadline: each fault, and each silence that no answer can break.
    onsets: list[Span]  # When each fault may have begun, and when it had.
    surely: Spans
    maybe: Spans
    maybe_or_stalled: Spans
    maybe_dead: Spans

    def last_began(self, by: float) -> float:
        return max((surely for maybe, surely in self.onsets if maybe <= by), default=-math.inf)

    def calm_since(self, moment: float) -> float:
        return max((end for _, end in self.maybe.touching(-math.inf, moment)), default=-math.inf)


def _bars_answers(fault: Fault, caller: int | None) -> bool:
    return fault.kind in ("cut", "cut receiving" if fault.host == caller else "cut sending")


def _old_answers(faults: Sequence[Fault], caller: int | None, death: float) -> Iterator[float]:
    """When a fault ends and lets through the answers that it held up, despite newer faults."""
    for fault in faults:
        began, ended = fault.surely[0], fault.maybe[1]
        going_on = (f for f in faults if f.surely[0] < ended < f.surely[1])
        barred = any(f.surely[0] <= began or _bars_answers(f, caller) for f in going_on)
        if fault.kind != "kill node" and began < death and not barred:
            yield ended


def _split(silences: Spans, moments: Sequence[float]) -> list[Span]:
    edges = ([start, *(at for at in moments if start < at < end), end] for start, end in silences)
    return [part for of_one in edges for part in itertools.pairwise(of_one)]


class Outages:
    def __init__(self, history: History) -> None:
        self._history = history
        self._timeout = history.plan.timeout
        self.of_node = functools.cache(self._of_node)
        self.of_holder = functools.cache(self._of_holder)
        self.of_owner = functools.cache(self._of_owner)
        self.of_own_node = functools.cache(self._of_own_node)
        self.pauses = functools.cache(self._pauses)
        self._crashes = functools.cache(self._find_crashes)
        self._faults = functools.cache(self._find_faults)

    def allows_error(self, outage: Outage, start: float, end: float) -> bool:
        """Whether a call met a death, or silence that had filled half of the last timeout."""
        if outage.maybe_dead.touching(start, end):
            return True
        half = self._timeout / 2
        for a, b in outage.maybe_or_stalled.touching(start, end):
            last = min(b, end)
            first = last - self._timeout
            if b - a < half and not outage.maybe.touching(max(a, start), last):
                first = max(first, start)  # A brief stall does not revive a fault that has healed.
            if outage.maybe_or_stalled.seconds(first, last) >= half:
                return True
        return False

    def no_news(self, host: int, owner: Worker, start: float, end: float) -> bool:
        """Whether no sign of life that the owner gave after `start` could reach the host by `end`.

        It can come by way of another node, even if the host and the owner are never both in reach.
        """
        unheard = self.of_owner(host if host == owner.host else None, owner).surely
        heard = max([start, *(b for _, b in unheard.touching(start, start))])
        # A host that only cannot send still hears the late answer of an owner that comes back.
        kinds = CUTS if heard == start else ("cut", "cut receiving")
        cuts = self._faults(host, kinds) if host != owner.host else []
        return heard >= end or any(c.surely[0] <= heard and end <= c.surely[1] for c in cuts)

    def node_death(self, host: int, after: float) -> Span:
        """When the node that ran at that time may have died, and when it surely had."""
        kills = (f for f in self._faults(host, ("kill node",)) if f.surely[0] >= after)
        return next(((kill.maybe[0], kill.surely[0]) for kill in kills), _NEVER)

    def loss(self, host: int, after: float) -> float:
        """When a node may next have died with its primaries."""
        return next((f.maybe[0] for f in self._crashes(host) if f.surely[0] >= after), math.inf)

    def had(self, host: int, kinds: tuple[str, ...], start: float, end: float) -> bool:
        return any(f.maybe[0] <= end and start <= f.maybe[1] for f in self._faults(host, kinds))

    def is_drained(self, host: int, start: float, end: float) -> bool:
        drains = self._faults(host, ("drain",))
        return any(drain.surely[0] <= start and end <= drain.surely[1] for drain in drains)

    def may_have_missed(self, host: int, free_start: float, now: float) -> bool:
        """Whether a node may not know of a detached object's free: it has 3 T from its return."""
        since = max(free_start, now - 3 * self._timeout)
        return bool(self.of_node(None, host).maybe.touching(since, now))

    def in_touch(self, owner: Worker, host: int, start: float, end: float) -> bool:
        """Whether an owner and a holder could reach each other, and the other nodes."""
        return all(
            way.maybe.seconds(start, end) == 0
            and way.maybe_or_stalled.seconds(start, end) < (end - start) / 2
            for way in (self.of_owner(None, owner), self.of_node(None, host))
        )

    def _of_holder(self, seen_from: int, host: int) -> Outage:
        """A node that was stopped after a drain is not missed as a holder."""
        return self._with_kills(seen_from, host, self._crashes(host))

    def _of_node(self, seen_from: int | None, host: int) -> Outage:
        return self._with_kills(seen_from, host, self._faults(host, ("kill node",)))

    def _with_kills(self, seen_from: int | None, host: int, kills: list[Fault]) -> Outage:
        born = (-math.inf, self._history.births[host][0][1] + self._history.plan.clock_error)
        dead = [born, *(kill.maybe for kill in kills)]
        return self._outage([*self._silences(seen_from, host), *kills], seen_from, host, dead)

    def _of_owner(self, seen_from: int | None, owner: Worker) -> Outage:
        """None sees it from a host that has no faults of its own."""
        faults = [*self._silences(seen_from, owner.host), *self._of_worker(owner, "freeze worker")]
        error = self._history.plan.clock_error
        ends = [(kill.maybe[0], kill.surely[0]) for kill in self._of_worker(owner, "kill worker")]
        ends += [self._own_node_death(owner), (owner.closing[0] - error, owner.closing[1] + error)]
        maybe, surely = map(min, zip(*ends, strict=True))
        return self._outage(faults, seen_from, owner.host, [(maybe, math.inf)], surely)

    def _of_own_node(self, worker: Worker) -> Outage:
        maybe, surely = self._own_node_death(worker)
        freezes = self._faults(worker.host, ("freeze node",))
        return self._outage(freezes, worker.host, worker.host, [(maybe, math.inf)], surely)

    def _pauses(self, worker: Worker, *stalls_of: int, with_node: bool = True) -> Spans:
        """The time that is not counted against a deadline, because the caller did not run."""
        faults = self._of_worker(worker, "freeze worker")
        faults += self._faults(worker.host, ("freeze node",)) if with_node else []
        stalls = (self._history.stalls[host] for host in {worker.host, *stalls_of})
        return Spans((fault.maybe for fault in faults), *stalls)

    def _outage(
        self,
        faults: Sequence[Fault],
        seen_from: int | None,
        host: int,
        maybe_dead: Sequence[Span],
        surely_dead_from: float = math.inf,
    ) -> Outage:
        maybe = Spans((fault.maybe for fault in faults), maybe_dead)
        failures = [*(fault.surely for fault in faults), (surely_dead_from, math.inf)]
        surely = Spans(failures)
        answers = sorted(_old_answers(faults, seen_from, surely_dead_from))
        deaths = [(start, surely_dead_from) for start, end in maybe_dead if end == math.inf]
        return Outage(
            each=list({*failures, *_split(surely, answers)}),
            onsets=[*((fault.maybe[0], fault.surely[0]) for fault in faults), *deaths],
            surely=surely,
            maybe=maybe,
            maybe_or_stalled=Spans(
                maybe, *(self._history.stalls[end] for end in {seen_from, host})
            ),
            maybe_dead=Spans(maybe_dead),
        )

    def _own_node_death(self, worker: Worker) -> Span:
        births = self._history.births[worker.host]
        born = next(at for pid, at in births if pid == worker.node_pid)
        return self.node_death(worker.host, born + self._history.plan.clock_error)

    def _silences(self, seen_from: int | None, host: int) -> list[Fault]:
        cuts = self._faults(host, CUTS) + self._faults(seen_from, CUTS) if seen_from != host else []
        return self._faults(host, ("freeze node",)) + cuts

    def _of_worker(self, worker: Worker, kind: str) -> list[Fault]:
        return [f for f in self._faults(worker.host, (kind,)) if f.worker == worker.name]

    def _find_crashes(self, host: int) -> list[Fault]:
        kills = self._faults(host, ("kill node",))
        return [kill for kill in kills if not self.is_drained(host, *kill.surely)]

    def _find_faults(self, host: int, kinds: tuple[str, ...]) -> list[Fault]:
        return [f for f in self._history.faults if f.host == host and f.kind in kinds]
