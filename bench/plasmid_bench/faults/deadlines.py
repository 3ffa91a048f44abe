"""How long a call waited after a failure, or after its own start if that was later."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from functools import partial

from plasmid_bench.faults.history import Call, History, Object, succeeded
from plasmid_bench.faults.outages import Outages
from plasmid_bench.faults.plan import DRAINS, INDEX_BYTES
from plasmid_bench.faults.spans import Span, Spans, overlaps
from plasmid_bench.faults.verdict import Promise

Wait = tuple[float, Promise]

# A twelfth of a link, which a holder shares among its readers, and each of those between two kinds
# of read. Bytes that come more slowly excuse no more time than they would take at this rate.
_LEAST_BYTES_PER_SECOND = 2e6


class Deadlines:
    def __init__(self, history: History, outages: Outages) -> None:
        self._history = history
        self._outages = outages
        self._plan = history.plan
        self._slow_gets: dict[int, list[Call]] = defaultdict(list)  # That succeeded, by host.
        for call in history.calls:
            is_slow = call.end - call.start > self._plan.timeout / 2
            if call.verb == "get" and is_slow and call.results and not call.said:
                self._slow_gets[call.host].append(call)

    def running_time(self, call: Call) -> float:
        return _waited(call, [(call.start, call.end)], self._outages.pauses(call.worker))

    def waits(self, call: Call) -> Iterator[Wait]:
        """A call with many objects waits for the last, so it is late only if it is for each."""
        own_node = self._outages.of_own_node(call.worker).each
        pauses = self._outages.pauses(call.worker, with_node=False)
        yield _waited(call, own_node, pauses), Promise.OWN_NODE_DEADLINE
        if call.verb in ("push", "scatter"):
            outs = [self._outages.of_node(call.host, host).each for host in set(call.to)]
            if self._history.objects[call.names[0]].copies > 1:
                # Once the second copy is made, the destination can be replaced like any holder.
                outs = [[span for span in out if span[0] <= call.start] for out in outs]
            pauses = self._outages.pauses(call.worker)
            yield min(_waited(call, out, pauses) for out in outs), Promise.DESTINATION_DEADLINE
        elif call.verb == "get" and (call.said or self.running_time(call) > self._plan.timeout):
            things = (self._history.objects[name] for name in call.names)
            results = call.results or [None] * len(call.names)
            yield min(max(self._for(call, *pair)) for pair in zip(things, results, strict=True))

    def _for(self, call: Call, thing: Object, result: object) -> Iterator[Wait]:
        since = partial(self._since, call, thing)
        owner = self._outages.of_owner(call.host, thing.owner)
        holders = self._possible_holders(call, thing)
        ways = [self._outages.of_node(call.host, host) for host in holders]
        # While the failure lasts. No answer that comes out of the past gives more time.
        silences = [] if thing.is_detached else owner.each
        yield _waited(call, silences, self._outages.pauses(call.worker)), Promise.OWNER_DEADLINE
        pauses = self._outages.pauses(call.worker, thing.owner.host)
        yield _waited(call, self._all_out(call, holders), pauses), Promise.LOST_DEADLINE
        # Nor does the failure's end, if the call fails all the same. But the parts of an index
        # can go on arriving after its last whole copy has gone.
        if result == "OwnerDied":
            yield since(owner.last_began(call.end)), Promise.OWNER_DEADLINE
        elif result == "ObjectLost" and thing.size < INDEX_BYTES[0]:
            began = [way.last_began(call.end) for way in ways]
            yield since(max(*began, self._wiped(call, thing, holders))), Promise.LOST_DEADLINE
        elif call.said and not self._plan.scarce:
            waited = self._since_calm(call, thing)
            if result == "ObjectFreed" and thing.frees:  # Until then it was simply awaited.
                waited = min(waited, since(thing.frees[0].start))
            if waited > self._plan.timeout and succeeded(result):  # No error has to wait its turn.
                waited -= self._excused_by_load(call, thing)
            yield waited, Promise.GATHER_DEADLINE

    def _excused_by_load(self, call: Call, thing: Object) -> float:
        """A wait in line or for the call's own bytes, unless it went on long after they came."""
        sound = [place for place, result in enumerate(call.results) if succeeded(result)]
        total = sum(self._history.objects[call.names[place]].size for place in sound)
        here = [(at, sum(arrived[place] for place in sound)) for at, arrived in call.looks]
        whole_at = next((at for at, count in here if count == total), call.end)
        if self._since(call, thing, whole_at) > self._plan.timeout / 2:
            return 0
        arriving, calm = 0, self._calm_since(call, thing)
        for (start, before), (end, after) in itertools.pairwise([*here, (call.end, total)]):
            seconds = self._since(call, thing, max(start, calm), end)
            # Looks come more often than this, so a longer gap shows nothing of its whole length.
            seconds = min(seconds, self._plan.timeout / 2)
            arriving += min(seconds, (after - before) / _LEAST_BYTES_PER_SECOND)
        return max(arriving, 2 * self._time_in_line(call) - self._plan.timeout)

    def _calm_since(self, call: Call, thing: Object) -> float:
        ways = [self._outages.of_node(call.host, h) for h in self._possible_holders(call, thing)]
        ways.append(self._outages.of_owner(call.host, thing.owner))
        return max(way.calm_since(call.end) for way in ways)

    def _since_calm(self, call: Call, thing: Object) -> float:
        return self._since(call, thing, self._calm_since(call, thing))

    def _since(self, call: Call, thing: Object, moment: float, until: float = math.inf) -> float:
        pauses = self._outages.pauses(call.worker, thing.owner.host, thing.home)
        return _waited(call, [(moment, until)], pauses)

    def _time_in_line(self, call: Call) -> float:
        """The longest that load alone made a successful get of small objects wait on that node."""
        longest = 0
        for other in self._slow_gets[call.host]:
            things = [self._history.objects[name] for name in other.names]
            is_beside = other.start < call.end and call.start < other.end
            if is_beside and all(thing.size < INDEX_BYTES[0] for thing in things):
                longest = max(longest, min(self._since_calm(other, thing) for thing in things))
        return longest

    def _possible_holders(self, call: Call, thing: Object) -> dict[int, float]:
        """Each host that might have a block of the object, and when it last might have got one."""
        latest = {thing.home: thing.put.end}
        for host, fetch, result in thing.fetches:
            may_await_room = self._plan.scarce and succeeded(result) and fetch is not call
            if fetch.start <= call.end + self._plan.clock_error and (
                host != call.host or may_await_room
            ):
                latest[host] = max(fetch.end, latest.get(host, 0))
        drained = (self._outages.had(host, DRAINS, thing.put.start, call.end) for host in latest)
        if thing.copies > 1 or any(drained):  # The owner may have put it anywhere.
            return dict.fromkeys(self._plan.hosts, math.inf)
        return latest

    def _wiped(self, call: Call, thing: Object, holders: dict[int, float]) -> float:
        """When the last of these hosts first had its disk wiped. A second wipe adds no time."""
        wipes = self._history.wipes(thing, call.end)
        wipes = [wipe for wipe in wipes if self._history.may_have_had(thing, wipe)]
        firsts = (min((w.end for w in wipes if w.host == h), default=-math.inf) for h in holders)
        return max(firsts)

    def _all_out(self, call: Call, holders: dict[int, float]) -> list[Span]:
        out = [(call.start, call.end)]
        for host, since in holders.items():
            emptied = (self._outages.node_death(host, since + self._plan.clock_error)[1], math.inf)
            out = set(overlaps(out, [*self._outages.of_node(call.host, host).each, emptied]))
        return list(out)


def _waited(call: Call, out: list[Span], pauses: Spans) -> float:
    """The longest that the call waited, while it could run, through one failure."""
    spans = overlaps(out, [(call.start, call.end)])
    return max((end - start - pauses.seconds(start, end) for start, end in spans), default=0)
