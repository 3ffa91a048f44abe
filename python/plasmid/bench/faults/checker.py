"""Holds a record against each promise. docs/fault-test.md gives the rules in words."""

import math
from collections.abc import Iterable, Iterator

from plasmid.bench.faults.history import Call, History, Object
from plasmid.bench.faults.outages import Outage, Outages
from plasmid.bench.faults.plan import INFLIGHT_BYTES, STORE_BYTES
from plasmid.bench.faults.spans import Span, Spans, overlaps
from plasmid.bench.faults.verdict import Promise, Verdict

# In timeouts. The promises say "eventually"; a test needs a number.
_LONGEST_CALL = 5
_TIME_TO_EMPTY = 4


def check(events: Iterable[dict]) -> Verdict:
    return _Checker(History(events)).run()


class _Checker:
    def __init__(self, history: History) -> None:
        self._history = history
        self._outages = Outages(history)
        self._timeout = history.plan.timeout
        self._clock_error = history.plan.clock_error
        self._verdict = Verdict()
        self._reported: set[tuple[Promise, Call]] = set()  # Once a call, not once an object.

    def run(self) -> Verdict:
        for call in self._history.calls:
            self._check_deadlines(call)
            if call.results is not None:
                self._check_results(call)
        self._check_views()
        self._check_memory_returns()
        self._verdict.exercised[Promise.NO_CRASH] = len(self._history.faults)
        self._verdict.violations += [(Promise.NO_CRASH, crash) for crash in self._history.crashes]
        self._count()
        return self._verdict

    def _judge(self, promise: Promise, kept: bool, call: Call, complaint: str) -> None:
        self._verdict.exercised[promise] += 1
        if not kept and (promise, call) not in self._reported:
            self._reported.add((promise, call))
            self._verdict.violations.append((promise, self._history.describe(call, complaint)))

    def _check_results(self, call: Call) -> None:
        for position, result in enumerate(call.results):
            name = call.names[position] if call.names else ""
            if isinstance(result, str):
                justified = self._is_justified(call, position, result)
                complaint = f"{name} {result}: {call.said.get(result)}"
                self._judge(Promise.JUSTIFIED, justified, call, complaint)
            if call.verb == "get":
                self._check_get(call, name, result)
        if call.verb == "locate" and not call.said:
            self._check_copies(call)
        if call.verb == "look" and not call.said:
            self._check_look(call)
        if call.verb == "stats" and not call.said:
            (stats,) = call.results
            peak = max(stats["inflight_bytes"], stats["inflight_peak_bytes"])
            kept = peak <= INFLIGHT_BYTES and stats["store_used_bytes"] <= STORE_BYTES
            if not kept or peak >= INFLIGHT_BYTES / 2:
                self._judge(Promise.BUDGET, kept, call, str(stats))

    def _check_copies(self, call: Call) -> None:
        thing = self._history.objects[call.names[0]]
        deaths = (self._outages.node_death(h, thing.put.start)[0] for h in self._history.plan.hosts)
        none_can_be_missed = call.end < min(thing.put.start + self._timeout / 2, *deaths)
        if thing.copies > 1 and none_can_be_missed:
            kept = len(call.results[0]) >= thing.copies
            self._judge(Promise.TWO_COPIES, kept, call, f"{call.names} is on {call.results}")

    # Errors

    def _is_justified(self, call: Call, position: int, error: str) -> bool:
        if error == "NodeUnreachable":
            return self._met(call, self._outages.of_own_node(call.worker)) or (
                call.verb in ("push", "scatter") and self._had_nowhere_to_go(call, position)
            )
        if call.verb not in ("get", "adopt", "free", "locate", "push", "scatter"):
            return False
        thing = self._history.objects[call.source or call.names[position]]
        if error == "ObjectFreed":
            return any(free.start <= call.end + self._clock_error for free in thing.frees)
        if error == "OwnerDied":
            return self._met(call, self._outages.of_owner(call.host, thing.owner))
        if error == "ObjectLost" and call.verb in ("get", "adopt"):
            return self._may_be_lost(call, list(self._recorded(call, thing)))
        return False

    def _had_nowhere_to_go(self, call: Call, position: int) -> bool:
        def is_out(host: int) -> bool:
            return self._met(call, self._outages.of_node(call.host, host))

        others = (host for host in self._history.plan.hosts if host != call.to[position])
        wants_two = self._history.objects[call.names[position]].copies > 1
        return is_out(call.to[position]) or (wants_two and all(map(is_out, others)))

    def _met(self, call: Call, outage: Outage) -> bool:
        planned = outage._replace(maybe_or_stalled=outage.maybe)
        if self._outages.allows_error(planned, call.start, call.end):
            return True
        stalled = self._outages.allows_error(outage, call.start, call.end)
        self._verdict.totals["failed objects that took a stall to explain"] += stalled
        return stalled

    def _recorded(self, call: Call, thing: Object) -> Iterator[tuple[int, float]]:
        """Hosts whose copy the owner must know of, each with a time before that copy was made."""
        if thing.copies == 1:
            yield thing.home, thing.put.start
        for locate in thing.locates:
            if locate.end + self._clock_error < call.start:
                yield from ((host, thing.put.start) for host in locate.results[0])
        for host, fetch, result in thing.fetches:
            known = fetch.end + self._timeout / 2
            if _succeeded(result) and known + self._clock_error < call.start:
                way = self._outages.of_owner(host, thing.owner)
                if way.maybe_or_stalled.seconds(fetch.end, known) < self._timeout / 10:
                    yield host, fetch.start

    def _may_be_lost(self, call: Call, copies: list[tuple[int, float]]) -> bool:
        kept = {h for h, since in copies if self._outages.node_death(h, since)[0] > call.end}
        outages = [self._outages.of_node(call.host, host) for host in kept]
        others = [outage for outage in outages if not self._met(call, outage)]
        if len(others) == len(outages):
            return not others
        # After one holder's silence, the next has no T/2 of grace: a short fault is enough.
        return all(o.maybe.touching(call.start + self._timeout / 2, call.end) for o in others)

    # Reads

    def _check_get(self, call: Call, name: str, result: int | str) -> None:
        thing = self._history.objects[name]
        owner = self._outages.of_owner(call.host, thing.owner)
        refused = result in ("OwnerDied", "ObjectFreed", "NodeUnreachable")
        complaint = f"{name} gave {'bytes' if _succeeded(result) else result}"
        if self._outages.no_news(call.host, thing.owner, call.start - self._timeout, call.end):
            self._judge(Promise.AFTER_OWNER, refused, call, complaint)
        if self._freed_by(thing) + self._timeout < call.start:
            self._judge(Promise.AFTER_FREE, refused, call, complaint)
        if _succeeded(result):
            complaint = f"{name} has CRC {result}, and was put with {thing.checksum}"
            self._judge(Promise.RIGHT_BYTES, result == thing.checksum, call, complaint)
            self._count_survival(call, thing, owner)

    def _freed_by(self, thing: Object) -> float:
        ends = [free.end for free in thing.frees if free.results and not free.said]
        return min(ends, default=math.inf) + self._clock_error

    def _count_survival(self, call: Call, thing: Object, owner: Outage) -> None:
        """These promises break as an error without a cause. Here is how often they held."""
        creator = self._outages.of_owner(thing.owner.host, thing.put.worker).maybe_dead
        outlived = creator.covers(call.start - self._timeout, call.end)
        self._verdict.exercised[Promise.DETACHED] += outlived
        earlier = [
            result
            for host, fetch, result in thing.fetches
            if host == call.host and fetch.start < call.start
        ]
        if thing.home == call.host or any(map(_succeeded, earlier)):
            return
        exercised, home = self._verdict.exercised, self._outages.of_node(call.host, thing.home)
        exercised[Promise.HEALING] += "OwnerDied" in earlier or "ObjectLost" in earlier
        home_is_dead = self._outages.node_death(thing.home, thing.put.end)[1] < call.start
        if home_is_dead or home.surely.covers(call.start, call.end):
            exercised[Promise.SECOND_COPY if thing.copies > 1 else Promise.OTHER_COPY] += 1
        else:
            met = (span for o in (home, owner) for span in o.surely.touching(call.start, call.end))
            exercised[Promise.SHORT_FAULTS] += any(b - a < self._timeout / 2 for a, b in met)

    def _check_views(self) -> None:
        for event in self._history.views:
            reader = self._history.workers[event["worker"]]
            ended = self._outages.of_owner(reader.host, reader).maybe_dead.touching
            for name, checksum in event["sums"].items():
                thing, at = self._history.objects[name], event["at"]
                orphaned = self._outages.of_owner(reader.host, thing.owner).maybe_dead.touching
                at_risk = self._freed_by(thing) < at or orphaned(at, at) or ended(at, at)
                self._verdict.exercised[Promise.VIEWS] += bool(at_risk)
                if checksum != thing.checksum:
                    complaint = f"worker {reader.name}'s view of {name} changed"
                    self._verdict.violations.append((Promise.VIEWS, complaint))

    # Deadlines

    def _check_deadlines(self, call: Call) -> None:
        pauses = self._outages.pauses(call.worker, with_node=True)
        took = call.end - call.start - pauses.seconds(call.start, call.end)
        self._verdict.note_wait(Promise.ENDS, took)
        self._judge(Promise.ENDS, took <= _LONGEST_CALL * self._timeout, call, "it hung")
        own_node = self._outages.of_own_node(call.worker).each
        waited = _waited(call, own_node, self._outages.pauses(call.worker, with_node=False))
        self._hold_to_timeout(call, Promise.OWN_NODE_DEADLINE, waited)
        # A call with many objects waits for the last, so it is late only if it is late for each.
        if call.verb in ("push", "scatter") and self._history.objects[call.names[0]].copies == 1:
            outs = (self._outages.of_node(call.host, host).each for host in set(call.to))
            waited = min(_waited(call, out, pauses) for out in outs)
            self._hold_to_timeout(call, Promise.DESTINATION_DEADLINE, waited)
        elif call.verb == "get" and (call.said or took > self._timeout):
            things = (self._history.objects[name] for name in call.names)
            waited, promise = min(self._waited_for(call, thing, pauses) for thing in things)
            self._hold_to_timeout(call, promise, waited)

    def _hold_to_timeout(self, call: Call, promise: Promise, waited: float) -> None:
        if waited > self._timeout or (waited > 0 and call.said):
            self._verdict.note_wait(promise, waited)
            complaint = f"waited {waited:.3f} s after the failure, for {call.names[:1]} {call.said}"
            self._judge(promise, waited <= self._timeout, call, complaint)

    def _waited_for(self, call: Call, thing: Object, pauses: Spans) -> tuple[float, Promise]:
        owner = self._outages.of_owner(call.host, thing.owner)
        if owner.maybe.touching(call.start, call.end):
            return _waited(call, owner.each, pauses), Promise.OWNER_DEADLINE
        pauses = self._outages.pauses(call.worker, with_node=True, stalls_of=thing.owner.host)
        return _waited(call, self._all_copies_out(call, thing), pauses), Promise.LOST_DEADLINE

    def _all_copies_out(self, call: Call, thing: Object) -> list[Span]:
        """When no host that might have had a block of the object could give one."""
        if thing.copies > 1:
            return []  # A repair may have put it anywhere.
        latest = {thing.home: thing.put.end}
        for host, fetch, _ in thing.fetches:
            if host != call.host and fetch.start <= call.end + self._clock_error:
                latest[host] = max(fetch.end, latest.get(host, 0))
        out = [(call.start, call.end)]
        for host, since in latest.items():
            emptied = (self._outages.node_death(host, since + self._clock_error)[1], math.inf)
            out = overlaps(out, [*self._outages.of_node(call.host, host).each, emptied])
        return out

    # Pushes

    def _check_look(self, call: Call) -> None:
        things = [self._history.objects[name] for name in call.names]
        push = next((fetch for _, fetch, _ in things[0].fetches if fetch.verb == "push"), None)
        if not push or not push.results or push.said:
            return  # An object that fails is skipped.
        owner = self._outages.of_owner(call.host, push.worker)
        may_be_gone = (
            any(free.start <= call.end + self._clock_error for t in things for free in t.frees)
            or self._outages.allows_error(owner, push.start, call.end)
            or self._outages.node_death(call.host, push.start)[0] <= call.end
        )
        if may_be_gone:
            return
        seen = "".join("x" if is_here else "." for is_here in call.results)
        if push.end + self._clock_error < call.start:
            self._judge(Promise.PUSH_ARRIVES, "." not in seen, call, f"saw {seen}")
        elif "x" in seen and "." in seen:
            self._judge(Promise.PUSH_ORDER, ".x" not in seen, call, f"saw {seen}")

    # Memory

    def _check_memory_returns(self) -> None:
        history = self._history
        workers = {call.worker for call in history.calls if call.names}
        over = max(min(w.done, w.killed, history.ends[w.host]) for w in workers)
        # A fault outlasts its schedule when `tc` has to wait for the kernel.
        over = max([over, *(fault.maybe[1] for fault in history.faults)])
        stalls = Spans(*history.stalls.values())
        last_stats = {c.host: c for c in history.calls if c.verb == "stats" and c.results}
        for call in (call for call in last_stats.values() if not call.said):
            (stats,) = call.results
            is_empty = stats["store_used_bytes"] == stats["inflight_bytes"] == 0
            had = call.start - over - stalls.seconds(over, call.start)
            if is_empty or had > _TIME_TO_EMPTY * self._timeout:
                self._judge(Promise.ZERO, is_empty, call, f"{had:.1f} s after the end: {stats}")
        unjudged = len(history.ends) - self._verdict.exercised[Promise.ZERO]
        self._verdict.totals["nodes with too little calm to judge for leaks"] = unjudged

    def _count(self) -> None:
        history, totals = self._history, self._verdict.totals
        self._verdict.faults.update(fault.kind for fault in history.faults)
        busy = Spans((call.start, call.end) for call in history.calls if call.verb == "get")
        totals["faults"] = len(history.faults)
        totals["faults during a get"] = sum(bool(busy.touching(*f.maybe)) for f in history.faults)
        totals["calls"] = len(history.calls)
        totals["objects"] = len(history.objects)
        totals["host seconds"] = round(len(history.ends) * (history.plan.end - history.plan.start))
        stalled = (
            end - start for stalls in history.stalls.values() for start, end in Spans(stalls)
        )
        totals["host seconds stalled"] = round(sum(stalled))


def _succeeded(result: object) -> bool:
    return isinstance(result, int)


def _waited(call: Call, out: list[Span], pauses: Spans) -> float:
    """The longest that the call waited, while it could run, through one failure."""
    spans = overlaps(out, [(call.start, call.end)])
    return max((end - start - pauses.seconds(start, end) for start, end in spans), default=0)
