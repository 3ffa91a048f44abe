"""Holds a record against each promise. README.md gives the rules in words."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable

from plasmid_bench.faults.causes import REPAIR_TIME, Causes
from plasmid_bench.faults.deadlines import Deadlines
from plasmid_bench.faults.history import Call, History, Object, succeeded
from plasmid_bench.faults.outages import Outage, Outages
from plasmid_bench.faults.plan import DRAINS, INFLIGHT_BYTES, LONGEST_CALL, QUOTA_BYTES
from plasmid_bench.faults.spans import Spans
from plasmid_bench.faults.verdict import Promise, Verdict

_TIME_TO_EMPTY = 4  # In timeouts.

_STALL_MEMORY = 10  # Seconds for which a node that has stalled is passed over.


def check(events: Iterable[dict]) -> Verdict:
    return _Checker(History(events)).run()


class _Checker:
    def __init__(self, history: History) -> None:
        self._history = history
        self._outages = Outages(history)
        self._deadlines = Deadlines(history, self._outages)
        self._faults = Causes(history, self._outages, stalls_count=False)
        self._faults_and_stalls = Causes(history, self._outages, stalls_count=True)
        self._spilling: dict[int, bool] = defaultdict(bool)  # By each host's latest stats.
        self._timeout = history.plan.timeout
        self._clock_error = history.plan.clock_error
        self._verdict = Verdict()
        self._reported: set[tuple[Promise, Call]] = set()  # Once a call, not once an object.

    def run(self) -> Verdict:
        for call in self._history.calls:
            self._check_deadlines(call)
            if call.results is not None:
                self._check_results(call)
        for thing in self._history.objects.values():
            self._check_repair(thing)
        self._check_quotas()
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
                self._check_error(call, position, result)
            if call.verb == "get":
                self._check_get(call, name, result)
            elif call.saves and succeeded(result):
                thing = self._history.objects[name]
                self._check_not_drained(call, thing, call.to[position])
                if thing.home != call.to[position]:
                    self._check_passing_over(call, thing, call.to[position])
        if call.verb == "locate" and not call.said:
            self._check_copies(call)
        if call.verb == "look" and not call.said:
            self._check_look(call)
            for name, is_here in zip(call.names, call.results, strict=True):
                self._check_home(call, self._history.objects[name], is_here)
        if call.verb == "stats" and not call.said:
            self._check_stats(call, *call.results)

    def _check_error(self, call: Call, position: int, error: str) -> None:
        has_cause = self._faults.explain(call, position, error)
        if not has_cause:
            has_cause = self._faults_and_stalls.explain(call, position, error)
            self._verdict.totals["failed objects that took a stall to explain"] += has_cause
        complaint = f"{call.names[position : position + 1]} {error}: {call.said.get(error)}"
        self._judge(Promise.JUSTIFIED, has_cause, call, complaint)
        if error == "StoreFull":
            self._verdict.exercised[Promise.QUOTA] += 1
        if error == "NodeUnreachable" and call.saves:
            draining = self._outages.had(call.to[position], DRAINS, call.start, call.end)
            self._verdict.exercised[Promise.DRAINING] += draining

    def _check_deadlines(self, call: Call) -> None:
        # A step that took too long has raised Timeout.
        if not (call.stepwise and (call.results or call.worker.killed <= call.end)):
            took = self._deadlines.running_time(call)
            self._verdict.note_wait(Promise.ENDS, took)
            self._judge(Promise.ENDS, took <= LONGEST_CALL * self._timeout, call, "it hung")
        for waited, promise in self._deadlines.waits(call):
            if waited > self._timeout or (waited > 0 and call.said):
                self._verdict.note_wait(promise, waited)
                complaint = f"waited {waited:.3f} s, for {len(call.names)} objects: {call.said}"
                self._judge(promise, waited <= self._timeout, call, complaint)

    # Primaries

    def _check_home(self, call: Call, thing: Object, is_here: bool) -> None:
        outages, since, until = self._outages, thing.put.start, call.end + self._clock_error
        if call.host != thing.home or not thing.is_saved or call.start < thing.put.end:
            return
        owner = outages.of_owner(call.host, thing.owner)
        may_be_gone = (
            any(free.start <= until for free in thing.frees)
            or (not thing.is_detached and owner.maybe_dead.touching(since, until))
            or outages.node_death(call.host, since)[0] <= until
            or outages.had(call.host, DRAINS, since, until)
            or any(flip.host == call.host for flip in self._history.damage_to(thing, until))
        )
        was_silent = outages.allows_error(
            outages.of_node(thing.owner.host, call.host), since, until
        )
        if not may_be_gone and (was_silent or not is_here):
            self._judge(Promise.HOME, is_here, call, f"saw {call.results} of {call.names}")

    def _check_passing_over(self, call: Call, thing: Object, named: int) -> None:
        since, outages = call.start - _STALL_MEMORY - self._timeout, self._outages
        has_cause = outages.had(named, DRAINS, since, call.end) or any(
            outages.of_node(None, host).maybe_or_stalled.touching(since, call.end)
            for host in (call.host, named)
        )
        self._judge(Promise.HOME, thing.is_detached and has_cause, call, "it passed over a node")

    def _check_not_drained(self, call: Call, thing: Object, named: int) -> None:
        """A draining node passes on the objects that outlive it, even as their last resort.

        If it kept one all the same, that would be lost without a cause when it is stopped.
        """
        if thing.is_detached and thing.home == call.host != named:
            return
        hosts = {thing.home} if thing.is_detached else {call.host, thing.home}
        if any(self._outages.is_drained(host, call.start, call.end) for host in hosts):
            self._judge(Promise.DRAINING, False, call, "it succeeded")

    def _check_repair(self, thing: Object) -> None:
        """Follows the answers of `locations` for as long as they name only one sound holder."""
        if thing.copies == 1 or self._history.plan.scarce:
            return
        owner, outages, since = thing.owner, self._outages, None
        for before, locate in itertools.pairwise(thing.locates):
            sound = [
                host
                for host in before.results[0]
                if not outages.of_node(owner.host, host).surely.covers(before.start, before.end)
            ]
            since = since or before.end
            can_repair = (
                len(sound) == 1
                and locate.start - before.end < self._timeout
                and outages.loss(sound[0], thing.put.start) > locate.end
                and outages.in_touch(owner, sound[0], since, locate.end)
            )
            if not can_repair:
                since = None
                continue
            waited = max(0, before.start - since)
            self._verdict.note_wait(Promise.REPAIR, waited)
            complaint = f"{before.names} was only on {sound} for {waited:.3f} s"
            self._judge(Promise.REPAIR, waited <= REPAIR_TIME * self._timeout, thing.put, complaint)

    def _check_quotas(self) -> None:
        """Adds up what each worker surely has on its own node, which nothing moves or flips."""
        changes = []
        for thing in self._history.objects.values() if self._history.plan.scarce else ():
            put = thing.put
            if thing.is_saved and (thing.owner, thing.home, thing.tag) == (
                put.worker,
                put.host,
                None,
            ):
                changes.append((put.end, thing.size, put))
                wipes = (w for w in self._history.wipes(thing, math.inf) if w.host == put.host)
                if ends := [end.start for end in (*thing.frees, *wipes)]:
                    changes.append((min(ends) - self._clock_error, -thing.size, put))
        held = defaultdict(int)
        for _, size, put in sorted(changes, key=lambda change: change[:2]):
            held[put.worker] += size
            if size > 0 and held[put.worker] > QUOTA_BYTES:
                self._judge(Promise.QUOTA, False, put, f"its owner has {held[put.worker]} bytes")

    def _check_copies(self, call: Call) -> None:
        thing = self._history.objects[call.names[0]]
        deaths = (self._outages.node_death(h, thing.put.start)[0] for h in self._history.plan.hosts)
        none_can_be_missed = call.end < min(thing.put.start + self._timeout / 2, *deaths)
        is_sound = not self._history.damage_to(thing, call.end)
        if thing.copies > 1 and none_can_be_missed and is_sound:
            kept = len(call.results[0]) >= thing.copies
            self._judge(Promise.TWO_COPIES, kept, call, f"{call.names} is on {call.results}")

    # Reads

    def _check_get(self, call: Call, name: str, result: int | str) -> None:
        thing = self._history.objects[name]
        owner = self._outages.of_owner(call.host, thing.owner)
        refused = result in ("OwnerDied", "ObjectFreed", "NodeUnreachable")
        refused |= result == "Timeout" and call.ran_out
        complaint = f"{name} gave {'bytes' if succeeded(result) else result}"
        since = call.start - self._timeout
        if not thing.is_detached and self._outages.no_news(call.host, thing.owner, since, call.end):
            self._judge(Promise.AFTER_OWNER, refused, call, complaint)
        if thing.ended_by + self._clock_error + self._timeout < call.start:
            promise = Promise.SCOPE if thing.frees[0].by_scope else Promise.AFTER_FREE
            if thing.is_detached:
                refused |= self._outages.may_have_missed(call.host, thing.frees[0].start, call.end)
            self._judge(promise, refused, call, complaint)
        if succeeded(result):
            self._check_bytes(call, name, result)
            self._count_survival(call, thing, owner)
        if result == "ObjectCorrupt":
            self._verdict.exercised[Promise.DAMAGE] += 1

    def _check_bytes(self, call: Call, name: str, checksum: int) -> None:
        thing = self._history.objects[name]
        flips = self._history.damage_to(thing, call.end + self._timeout)
        # The reader's own memory is checked by each read, which cannot see a later flip.
        at_home = [flip for flip in flips if flip.host == call.host and flip.in_memory]
        if not any(flip.end > call.start for flip in at_home):
            promise = Promise.DAMAGE if flips and thing.tag else Promise.RIGHT_BYTES
            complaint = f"{name} has CRC {checksum}, and was put with {thing.checksum}"
            self._judge(promise, checksum == thing.checksum, call, complaint)

    def _count_survival(self, call: Call, thing: Object, owner: Outage) -> None:
        """These promises break as an error without a cause. Here is how often they held."""
        creator = self._outages.of_owner(thing.owner.host, thing.put.worker).maybe_dead
        outlived = creator.covers(call.start - self._timeout, call.end)
        self._verdict.exercised[Promise.DETACHED] += outlived
        self._verdict.exercised[Promise.SPILL] += self._spilling[thing.home]
        if thing.copies > 1 and thing.home == call.host:
            wipes = self._history.wipes(thing, call.start)
            self._verdict.exercised[Promise.OWN_DISK] += any(w.host == call.host for w in wipes)
        if first := self._history.objects.get(thing.put.source):
            self._verdict.exercised[Promise.ADOPTED] += first.ended_by < call.start
        earlier = [
            result
            for host, fetch, result in thing.fetches
            if host == call.host and fetch.start < call.start
        ]
        if thing.home == call.host or any(map(succeeded, earlier)):
            return
        exercised, home = self._verdict.exercised, self._outages.of_node(call.host, thing.home)
        exercised[Promise.HEALING] += "OwnerDied" in earlier or "ObjectLost" in earlier
        home_is_dead = self._outages.node_death(thing.home, thing.put.end)[1] < call.start
        if home_is_dead and self._outages.loss(thing.home, thing.put.end) > call.end:
            exercised[Promise.DRAINED] += 1
        elif home_is_dead or home.surely.covers(call.start, call.end):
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
                at_risk = thing.ended_by < at or orphaned(at, at) or ended(at, at)
                self._verdict.exercised[Promise.VIEWS] += bool(at_risk)
                flips = self._history.damage_to(thing, at)
                was_hit = any(flip.host == reader.host and flip.in_memory for flip in flips)
                if checksum != thing.checksum and not was_hit:
                    complaint = f"worker {reader.name}'s view of {name} changed"
                    self._verdict.violations.append((Promise.VIEWS, complaint))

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
        if may_be_gone or self._history.plan.scarce:
            return
        seen = "".join("x" if is_here else "." for is_here in call.results)
        if push.end + self._clock_error < call.start:
            self._judge(Promise.PUSH_ARRIVES, "." not in seen, call, f"saw {seen}")
        elif "x" in seen and "." in seen:
            self._judge(Promise.PUSH_ORDER, ".x" not in seen, call, f"saw {seen}")

    # Memory

    def _check_stats(self, call: Call, stats: dict[str, int]) -> None:
        self._spilling[call.host] = stats["spilled_bytes"] > 0
        peak = max(stats["inflight_bytes"], stats["inflight_peak_bytes"])
        kept = (
            peak <= INFLIGHT_BYTES and stats["store_used_bytes"] <= self._history.plan.store_bytes
        )
        if not kept or peak >= INFLIGHT_BYTES / 2:
            self._judge(Promise.BUDGET, kept, call, str(stats))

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
            is_empty = not any(
                stats[f"{what}_bytes"] for what in ("store_used", "inflight", "spilled")
            )
            had = call.start - over - stalls.seconds(over, call.start)
            if is_empty or had > _TIME_TO_EMPTY * self._timeout:
                self._judge(Promise.ZERO, is_empty, call, f"{had:.1f} s after the end: {stats}")
        unjudged = len(history.ends) - self._verdict.exercised[Promise.ZERO]
        self._verdict.totals["nodes with too little calm to judge for leaks"] = unjudged

    def _count(self) -> None:
        history, totals = self._history, self._verdict.totals
        self._verdict.faults.update(fault.kind for fault in history.faults)
        busy = Spans((call.start, call.end) for call in history.calls if call.verb == "get")
        for flip in itertools.chain(*history.flips.values()):
            place = "memory" if flip.in_memory else "spill files"
            totals["spill files wiped" if flip.is_wipe else f"bits flipped in {place}"] += 1
        totals["faults"] = len(history.faults)
        totals["faults during a get"] = sum(bool(busy.touching(*f.maybe)) for f in history.faults)
        totals["calls"] = len(history.calls)
        totals["objects"] = len(history.objects)
        totals["host seconds"] = round(len(history.ends) * (history.plan.end - history.plan.start))
        stalled = (
            end - start for stalls in history.stalls.values() for start, end in Spans(stalls)
        )
        totals["host seconds stalled"] = round(sum(stalled))
