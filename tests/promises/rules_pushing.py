"""The rules for pushes."""

from collections import defaultdict

from history import MAYBE, merged, touching
from verdict import Verdict

UNEQUAL = 0.75  # The least share over the greatest, which is what the simulator allows.


class PushingRules(Verdict):
    def push_error(self, call):
        h, things = self.h, [self.things[uid] for uid in call.objs]
        if call.error == "NodeUnreachable":
            self.caused(
                "unreachable_cause",
                self.own_node_failed(call) or h.seems_dead(call, call.to),
                "the push's nodes answered",
                call,
            )
        elif call.error == "OwnerDied":
            self.caused(
                "owner_died_cause",
                any(self.owner_failed(call, thing, call.to) for thing in things),
                "the push's owner answered",
                call,
            )
        elif call.error == "ObjectLost":
            self.caused(
                "lost_cause",
                any(not self.why_not_lost(call, thing, call.to) for thing in things),
                "the push's holders answered",
                call,
                "push",
            )
        elif call.error == "ObjectCorrupt":
            self.expect(
                "corrupt_cause",
                any(self.may_be_corrupt(call, thing) for thing in things),
                "nothing had damaged the push",
                call,
            )
        elif call.error == "ObjectFreed":
            self.expect(
                "freed_cause",
                any(thing.free_began <= call.end for thing in things),
                "nobody had freed what was pushed",
                call,
            )
        else:
            self.usual_error(call, call.error)

    def push(self, call):
        h, things = self.h, [self.things[uid] for uid in call.objs]
        self.push_error(call)
        if (failure := h.failure(call, h.path(call.host, call.to))) < call.end:
            self.in_time("node_in_time", call, call.end, failure, f"the destination {call.to}")
        if (
            call.error in ("ObjectLost", "OwnerDied") and call.end < h.roomy_until
        ):  # A push is a fetch by its destination.
            onset = max(
                self.last_onset(call, call.end, h.hosts, call.who, reader)
                for reader in (call.host, call.to)
            )
            back = [
                end
                for _, end in touching(h.trouble(call.host, call.to), call.start, call.end)
                if end < call.end
            ]
            self.in_time(
                "lost_in_time", call, call.end, max([onset, *back]), "the push's source", tag="push"
            )
        if call.alone:
            self.lone_push_in_time(call, things[0])
        if call.error or call.end > h.roomy_until or not call.label:
            return
        if call.local and not touching(
            merged(h.trouble(call.host, call.to, call.who)), call.start - self.T, call.end
        ):
            third = touching(h.trouble() + h.spans("freeze_worker", MAYBE), call.start, call.end)
            if third and not self.behind_a_slow_push(call):
                idle = h.idle(call.host, [call.to], call.start, call.end)
                text = f"a push between sound nodes left their links idle for {idle / self.T:.2f} T"
                self.expect(
                    "push_undelayed", idle <= self.T / 2, text, call, stall=idle - self.T / 4
                )
        for look in self.looks[call.label]:
            if (
                not look.error
                and not h.stops(call.to, call.start, look.end)
                and h.owner_end(things[0], 2) > look.end
            ):
                # A drain may have moved an object there before the push.
                if True in look.out[:-1] and not any(
                    h.draining(t.home, t.put.start, look.end) for t in things
                ):
                    in_order = all(look.out[look.out.index(True) :])
                    self.expect(
                        "push_order",
                        in_order,
                        f"asked from the last to the first, the destination had {look.out}",
                        look,
                    )
                if look.start > call.end:
                    self.expect(
                        "push_arrived",
                        all(look.out),
                        f"after the push, the destination had {look.out}",
                        look,
                    )

    def lone_push_in_time(self, call, thing):
        """A push that has no other ahead of it hears of a loss in time, even while it waits for
        room.
        """
        h, owner, home = self.h, thing.put.host, thing.home
        if touching(h.trouble(call.host, call.to), call.start - self.T, call.end):
            return
        failure = h.failure(call, h.path(owner, owner, thing.worker, h.owner_end(thing, 3)))
        what = "the owner"
        if call.error == "ObjectLost":
            gone = h.life_at(home, thing.put.end).t[3]
            failure, what = h.failure(call, h.path(home, home, gone=gone)), "the only holder"
            if touching(h.trouble(call.to, owner, thing.worker), call.start, failure + self.T):
                return
        if failure < call.end:
            self.in_time("push_in_time", call, call.end, failure, f"{what} of {thing.id}")

    def behind_a_slow_push(self, call) -> bool:
        """Promise 5a makes a push wait for an earlier one, whose source or owner may be silent."""
        for other in self.routes[call.host, call.to]:
            worker = self.h.workers[other.who]
            end = (
                worker.t[3] + 2 * self.T
                if other.end is None or self.h.closing(other)
                else other.end
            )
            overlaps = other is not call and other.start < call.end and end > call.start
            if overlaps and (
                not other.local or touching(self.h.frozen(other.who), other.start, call.end)
            ):
                return True
        return False

    def pushes(self):
        """Compares what destinations received while each of them had a backlog."""
        h, groups = self.h, defaultdict(list)
        for call in h.calls:
            if call.op == "push" and call.group:
                groups[call.group].append(call)
        for calls in groups.values():
            first = min(call.start for call in calls)
            sound = [
                c
                for c in calls
                if not c.error and not touching(h.trouble(c.host, c.to), first - self.T, c.end)
            ]
            start, end = (
                max(call.start for call in calls) + 0.3,
                min((call.end for call in sound), default=0) - 0.1,
            )
            samples = [sample for sample in h.events["links"] if start <= sample.t[0] <= end]
            if len(sound) > 1 and end - start > 1:
                shares = {
                    c.to: samples[-1].bytes[c.to][1] - samples[0].bytes[c.to][1] for c in sound
                }
                sizes = {c.to: self.things[c.objs[0]].size for c in sound}
                text = (
                    f"in {end - start:.1f} s the destinations received {shares}, in objects of "
                    f"{sizes}"
                )
                self.expect(
                    "push_shares",
                    min(shares.values()) >= UNEQUAL * max(shares.values()),
                    text,
                    sound[0],
                    stall=(end - start) / 10,
                )
                idle = h.idle(sound[0].host, [], start, end)
                self.expect(
                    "push_undelayed",
                    idle <= self.T / 2,
                    f"with a backlog, the link idled for {idle:.2f} s",
                    sound[0],
                    stall=idle - self.T / 4,
                )
