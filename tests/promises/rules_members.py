"""The rules for the view of the cluster, removals and SIGTERM."""

from history import MAYBE, SURELY, Record, touching
from profiles import GRACE
from verdict import Verdict


class MemberRules(Verdict):
    def nodes(self, call):
        h = self.h
        self.usual_error(call, call.error)
        if call.error or h.own_life(call).t[2] <= call.end:
            return
        for host in h.hosts:
            if self.is_known_dead(call, host, self.T):
                text = f"node {host} is listed over T after its death"
                window = (call.start - self.T, call.end)
                listed = host in call.members
                self.expect("view_drops", not listed, text, call, stall=self.T / 10, window=window)
        if call.start > h.zero + 2 * self.T and self.calm(call, timeouts=2):
            text = f"in a calm, the members were {call.members}"
            self.caused("view_complete", sorted(call.members) == list(h.hosts), text, call)

    def is_known_dead(self, call, host, age) -> bool:
        """Has it been dead for so long, with nothing to keep that from the caller's node?"""
        h, since = self.h, call.start - age
        return (
            any(a <= since and call.end <= b for a, b in h.down(host, SURELY))
            and h.own_life(call).t[1] <= since
            and not touching(h.hindrances(), since, call.end)
        )

    def fails_at_once(self, call, thing):
        """For a get that raised OwnerDied."""
        if self.is_known_dead(call, thing.put.host, 1.5 * self.T):
            took = call.end - call.start
            text = f"a node that had long been down cost a get {took / self.T:.2f} T"
            self.expect("down_is_cheap", took < self.T / 5, text, call, stall=took - self.T / 6)

    def leftover(self, call):
        """For a `contains`."""
        h, thing = self.h, self.things[call.objs[0]]
        if not thing.worker or not thing.put.end:
            return
        for removal in h.removals(thing.put.host, thing.put.end, call.start - self.T):
            is_its_life = h.life_at(removal.host, removal.t[0]) is h.own_life(thing.put)
            if removal.ok and is_its_life and not touching(h.hindrances(), removal.t[0], call.end):
                text = f"node {call.host} has {thing.id} over T after its owner's node was removed"
                self.expect("removal_reclaims", not call.out[0], text, call)

    def terminations(self):
        h = self.h
        for drain in h.events["drain"]:
            if drain.workers_left is None:
                continue
            start, end = drain.t[0], drain.t[3]
            text = f"node {drain.host} left {(end - start) / self.T:.2f} T after its SIGTERM at "
            text += f"{start - h.zero:.3f}"
            late = end - start - (GRACE + 0.5) * self.T
            self.expect("sigterm_in_time", late <= 0, text, stall=late, window=(start, end))
            span = Record(host=drain.host, start=start - self.T, end=end, copies=3)
            hindrances = h.hindrances() + h.spans("freeze_worker", MAYBE)
            if (
                drain.workers_left < start + self.T
                and end < h.roomy_until
                and self.enough_nodes(span, drain.host)
                and not touching(hindrances, start - self.T, end)
            ):
                finished = end < start + GRACE * self.T or self.awaited_a_dark_owner(drain)
                self.expect("sigterm_drains", finished, text, stall=self.T, window=(start, end))

    def awaited_a_dark_owner(self, drain) -> bool:
        """Only its owner can move a worker's object (8c), and its machine may be back.

        The node's word is not enough: the record must have such an object that may be on it.
        """
        h, end = self.h, drain.t[3]

        def may_be_here(thing):
            return (
                drain.host in (thing.home, *(host for host, _ in thing.touched))
                or thing.copies > 1
                or h.draining(thing.home, thing.put.start, end)
            )

        return bool(drain.awaited_owners) and any(
            thing.worker
            and thing.put.host == cut.host
            and thing.put.start <= cut.t[1] <= h.owner_end(thing, 3) + self.T
            and thing.free_returned >= cut.t[0] - self.T
            and may_be_here(thing)
            for cut in h.events["cut"]
            if cut.dark and touching([(cut.t[0], cut.t[3])], end - self.T, end)
            for thing in h.things.values()
        )
