"""Whether an error had a cause: a fault, of the party that it blames, that was bad enough."""

import functools
from collections.abc import Iterator
from typing import NamedTuple

from plasmid_bench.faults.history import Call, Flip, History, Object, succeeded
from plasmid_bench.faults.outages import Outage, Outages
from plasmid_bench.faults.plan import DRAINS, QUOTA_BYTES

# In timeouts: 1.5 to notice, 1 for each of two silent candidates, and the lag of `locations`.
REPAIR_TIME = 4
_ROUNDING_BYTES = 4096


class _Copy(NamedTuple):
    """One that the owner must know of, and that nothing but a fault can have removed."""

    host: int
    made_after: float
    known_by: float


class Causes:
    def __init__(self, history: History, outages: Outages, *, stalls_count: bool) -> None:
        self._history = history
        self._outages = outages
        self._stalls_count = stalls_count
        self._plan = history.plan
        self._may_be_over_quota = functools.cache(self._find_excess)  # A call has many objects.

    def explain(self, call: Call, position: int, error: str) -> bool:
        if error == "NodeUnreachable":
            return (
                self._met(call, self._outages.of_own_node(call.worker))
                or (call.saves and self._may_be_refused(call, position))
                or (call.verb in ("push", "scatter") and self._had_nowhere_to_go(call, position))
                or self._missed_a_member(call)
            )
        if error == "StoreFull":
            return call.saves and "--quota" in call.said[error] and self._may_be_over_quota(call)
        if error == "Timeout":
            return call.ran_out
        return self._explain_by_object(call, position, error)

    def _explain_by_object(self, call: Call, position: int, error: str) -> bool:
        if call.verb not in ("get", "adopt", "free", "locate", "push", "scatter"):
            return False
        thing = self._history.objects[call.source or call.names[position]]
        if error == "ObjectFreed":
            starts = [free.start for free in thing.frees]
            starts += [self._history.swept_from] * thing.is_detached
            return any(start <= call.end + self._plan.clock_error for start in starts)
        if error == "OwnerDied":
            owner = self._outages.of_owner(call.host, thing.owner)
            return not thing.is_detached and self._met(call, owner)
        damaged = {flip.host for flip in self._history.damage_to(thing, call.end)}
        is_unreadable = error == "ObjectLost" and self._history.wipes(thing, call.end)
        if is_unreadable or (error == "ObjectCorrupt" and damaged):
            return call.verb == "scatter" or self._may_be_lost(call, thing, damaged)
        if error == "ObjectLost" and call.verb in ("get", "adopt"):
            # Damage alone is to be called by its name.
            is_out = any(self._is_gone(call, host, thing.put.start) for host in self._plan.hosts)
            return is_out and self._may_be_lost(call, thing, damaged)
        return False

    def _met(self, call: Call, outage: Outage) -> bool:
        if not self._stalls_count:
            outage = outage._replace(maybe_or_stalled=outage.maybe)
        return self._outages.allows_error(outage, call.start, call.end)

    def _missed_a_member(self, call: Call) -> bool:
        """A list may need any member. A detached object's free needs only one other node (10d)."""
        others = (host for host in self._plan.hosts if host != call.host)
        are_out = (self._met(call, self._outages.of_node(call.host, host)) for host in others)
        if call.verb not in ("free", "locate"):
            return call.verb == "sweep" and any(are_out)
        is_detached = any(self._history.objects[name].is_detached for name in call.names)
        return is_detached and (all(are_out) if call.verb == "free" else any(are_out))

    def _was_draining(self, call: Call, host: int) -> bool:
        return self._outages.had(host, DRAINS, call.start, call.end)

    def _may_be_refused(self, call: Call, position: int) -> bool:
        """A draining node passes on a scatter of detached objects, unless that names it."""
        goes_elsewhere = call.verb == "scatter" and call.host not in call.to
        if goes_elsewhere and self._history.objects[call.names[position]].is_detached:
            return False
        return self._was_draining(call, call.host)

    def _had_nowhere_to_go(self, call: Call, position: int) -> bool:
        def is_out(host: int) -> bool:
            refuses = call.saves and self._was_draining(call, host)
            return refuses or self._met(call, self._outages.of_node(call.host, host))

        others = (host for host in self._plan.hosts if host != call.to[position])
        wants_two = self._history.objects[call.names[position]].copies > 1
        return is_out(call.to[position]) or (wants_two and all(map(is_out, others)))

    def _find_excess(self, call: Call) -> bool:
        """Repairs and drains move primaries unseen, so all of an owner's count on every node."""
        # Detached objects share one quota, whichever hosts they are from.
        saved = (self._history.objects.get(name) for name in call.names)
        detaches = any(thing and thing.is_detached for thing in saved)
        held = (
            thing.size + min(thing.size, _ROUNDING_BYTES)
            for host in (self._plan.hosts if detaches else [call.host])
            for thing in self._history.objects_from[host]
            if (thing.put.worker is call.worker or thing.is_detached)
            and thing.put.start < call.end
            and call.start < thing.ended_by + self._plan.timeout
        )
        return self._plan.scarce and sum(held) > QUOTA_BYTES

    # Lost objects

    def _may_be_lost(self, call: Call, thing: Object, damaged: set[int]) -> bool:
        """Every copy that is known must be gone, and as many nodes as there had to be copies."""
        copies = [copy for copy in self._known_copies(call, thing) if copy.host not in damaged]
        if not all(self._is_gone(call, copy.host, copy.made_after) for copy in copies):
            return False
        since = max([thing.put.start, *self._repairs_due(call, thing, copies)])
        gone = {host for host in self._plan.hosts if self._is_gone(call, host, since)}
        flips = self._history.damage_to(thing, call.end)
        spoiled = {flip.host for flip in flips if self._may_be_primary(thing, flip, flips)}
        return len(gone | spoiled) >= thing.copies

    def _may_be_primary(self, thing: Object, flip: Flip, flips: list[Flip]) -> bool:
        """Cache that was damaged while the home had no trouble can never be promoted."""
        since, until = thing.put.start, flip.end + self._plan.clock_error
        way = self._outages.of_owner(thing.home, thing.owner)
        return (
            thing.copies > 1
            or any(other.host == thing.home and other.start <= until for other in flips)
            or self._outages.had(thing.home, (*DRAINS, "kill node", "freeze node"), since, until)
            or self._outages.allows_error(way, since, until)
        )

    def _is_gone(self, call: Call, host: int, since: float) -> bool:
        was_emptied = self._outages.loss(host, since) <= call.end
        return was_emptied or self._met(call, self._outages.of_holder(call.host, host))

    def _known_copies(self, call: Call, thing: Object) -> Iterator[_Copy]:
        put, timeout = thing.put, self._plan.timeout
        home = _Copy(thing.home, put.start, put.end)
        if self._plan.scarce:
            # Cache is evicted, and the home's copy is cache once a drain has replaced it.
            if not self._outages.had(thing.home, DRAINS, put.start, call.end):
                yield home
            return
        yield home
        for locate in thing.locates:
            if locate.end + self._plan.clock_error < call.start:
                yield from (_Copy(host, put.start, locate.end) for host in locate.results[0])
        for host, fetch, result in thing.fetches:
            known = fetch.end + timeout / 2
            if succeeded(result) and known + self._plan.clock_error < call.start:
                way = self._outages.of_owner(host, thing.owner)
                if way.maybe_or_stalled.seconds(fetch.end, known) < timeout / 10:
                    yield _Copy(host, fetch.start, known)

    def _repairs_due(self, call: Call, thing: Object, copies: list[_Copy]) -> Iterator[float]:
        """Moments after which the owner had the time to make good all earlier losses."""
        for copy in copies if thing.copies > 1 and not self._plan.scarce else ():
            end = min(self._outages.loss(copy.host, copy.made_after), call.start)
            start = end - REPAIR_TIME * self._plan.timeout
            if copy.known_by < start and self._outages.in_touch(thing.owner, copy.host, start, end):
                yield start
