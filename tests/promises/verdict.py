"""The findings of one run, and how a finding is told from a stall of the machine."""

import bisect
from collections import Counter, defaultdict
from dataclasses import dataclass

from history import FOREVER, MAKES, MAYBE, READS, SURELY, History, Record, covered, merged, touching
from profiles import FULL_TIMEOUT

# Timeouts without any fault: 1.5 to learn of a loss, one to try again, and the rest to copy.
REPAIR = 4
JOB_ENDED = "JobEnded"


@dataclass
class Finding:
    rule: str
    text: str
    call: Record | None
    tag: str = ""

    @property
    def title(self):
        return f"{self.rule}[{self.tag}]" if self.tag else self.rule


class Verdict:
    """Also answers what several rules ask: who had failed, when, and who had a copy."""

    def __init__(self, history: History):
        self.h, self.T, self.things = history, history.T, history.things
        self.rate = history.settings["mbit"] * 1e6 / 8
        self.violations, self.noisy, self.notes, self.at_stake = [], [], [], Counter()
        self.reported = set()
        self.datasets = [thing for thing in self.things.values() if thing.put.op == "dataset_put"]
        self.looks, self.routes = defaultdict(list), defaultdict(list)
        self.saves, self.last_read = defaultdict(list), {}
        faults = (
            history.trouble()
            + history.spans("drain", MAYBE)
            + history.spans("freeze_worker", MAYBE)
        )
        self.storms = merged((start, end + REPAIR * self.T) for start, end in faults)
        for call in history.calls:
            if call.op == "contains" and call.end and not call.leftover:
                self.looks[call.push or (call.who, call.objs[0])].append(call)
            elif call.op in MAKES and (call.job or call.detached) and None in (call.out or []):
                self.saves[call.host].append(call)
            elif call.op == "push":
                self.routes[call.host, call.to].append(call)
            elif call.op in (*READS, "dataset_open") and call.end:
                self.last_read.update(
                    (uid, call.start)
                    for uid, out in zip(call.objs, call.out, strict=False)
                    if isinstance(out, int)
                )

    def expect(
        self, rule, holds, text, call=None, *, tag="", stall=FOREVER, window=None, note=False
    ):
        """`stall` is the least time for which the machine would have had to stall to cause a
        violation.
        """
        self.at_stake[rule] += not note
        if not holds and (call is None or (rule, note, call.id) not in self.reported):
            self.reported.add((rule, note, call and call.id))
            stalled = self.h.stalled(*(window or (call.start, call.end))) if stall < FOREVER else 0
            text = (text() if callable(text) else text) + f" (stalls: {stalled:.2f} s)" * (
                stalled > 0
            )
            # Where no payload passes, B2 asks to wait and B3 not to hang. Either may win, so an
            # error is only noted.
            if (
                call
                and rule.endswith(("_cause", "_in_time", "_lasts", "_made"))
                and touching(self.h.spans("choke", MAYBE), call.start, call.end)
            ):
                tag, note = "choke", True
            kind = self.notes if note else self.noisy if stalled >= stall else self.violations
            kind.append(Finding(rule, text, call, tag))

    def caused(self, rule, holds, text, call, tag=""):
        """An error needs 0.8 T of silence, and faults under 0.5 T must not give it. Stalls could
        make up the rest.
        """
        window = (call.end - self.T, call.end)
        if not holds and call.op in ("dataset_put", "dataset_open") and self.briefly_cut_off(call):
            return self.expect(rule, holds, text, call, tag="short fault", note=True)
        self.expect(rule, holds, text, call, tag=tag, stall=0.2 * self.T, window=window)

    def briefly_cut_off(self, call) -> bool:
        """Promise 10 does not say that a short fault gives no error, so silence at the call's end
        is excuse enough.
        """
        silent = {
            host
            for host in self.h.hosts
            if touching(self.h.silence(call.host, host), call.end - self.T / 10, call.end)
        }
        thing = self.things[call.objs[0]]
        if call.op == "dataset_open":
            return bool(silent) and all(
                host in silent or self.h.seems_dead(call, host)
                for host in self.sure_holders(call, thing)
            )
        usable = [host for host in self.h.hosts if not self.h.draining(host, call.start, call.end)]
        return (
            sum(host not in silent and not self.h.seems_dead(call, host) for host in usable)
            < thing.copies
        )

    def in_time(self, rule, call, end, failure, what, **options):
        """A frozen caller or a frozen node of its own cannot report anything, so that time is taken
        off.
        """
        if failure < FOREVER and not touching(self.h.frozen(call.who), call.start, end):
            pauses = (
                0
                if what == "its own node"
                else covered(self.h.spans("freeze_node", MAYBE, call.host), call.start, end)
            )
            took = end - failure - pauses

            def text():
                return (
                    f"{call.op} ended {took / self.T:.2f} T after the failure of {what} at "
                    f"{failure - self.h.zero:.3f}"
                )

            self.expect(
                rule,
                took <= self.T,
                text,
                call,
                stall=took - 0.9 * self.T,
                window=(failure, end),
                **options,
            )

    def describe(self, thing) -> str:
        owner = thing.worker or f"node {thing.put.host}"
        owner += f" for {thing.job.label}" if thing.job else ""
        return (
            f"{thing.id} ({thing.size} bytes, {thing.put.op} at "
            f"{thing.put.start - self.h.zero:.3f}, owner {owner}, home {thing.home}, "
            f"{thing.copies} copies)"
        )

    def own_node_failed(self, call) -> bool:
        return self.h.own_life(call).t[2] <= call.end or self.h.seems_dead(call, call.host)

    def was_in_last_step(self, call) -> bool:
        """A node that stops refuses puts for half a second, or while it waits for the catalog."""
        h, life = self.h, self.h.own_life(call)
        if life.how not in ("drained", "expired") or not h.draining(call.host, call.end, call.end):
            return False
        waits = touching(h.catalog_silence(call.host), call.start, life.t[3])
        return life.t[2] - (self.T if waits else 0.5) <= call.end

    def heard_of(self, news) -> list:
        """The nodes that nothing kept from hearing of a call, such as a free."""
        h, start, end = self.h, news.start - self.T, news.end + self.T
        return [
            host
            for host in h.hosts
            if host == news.host or not touching(h.trouble(news.host, host), start, end)
        ]

    def has_spread(self, call, free, hosts) -> bool:
        """Must these hosts obey the free or the end of a job's object by the time of this call?

        They have T, and one that was cut off from a node or the catalog has 3 T from its return.
        """
        h, start, end = self.h, free.start - self.T, free.end + self.T
        if call.start <= end:
            return False
        missed = any(
            touching(h.hindrances(host) + h.catalog_trouble(host), start, end)
            for host in {*hosts, free.host}
        )
        if not missed and not h.stops(free.host, free.start, end):
            return True
        return call.start > free.end + 3 * self.T and self.settled(call, timeouts=3)

    def catalog_call(self, call, has_cause=False):
        """Judges a call that needs only its own node and the catalog."""
        if not (has_cause or self.blames_the_catalog(call)):
            self.usual_error(call, call.error, "job_call_cause")
        if call.end - call.start > self.T / 2:
            self.catalog_in_time(call)
            onset = self.last_onset(call, call.end, self.h.hosts)
            self.in_time("end_in_time", call, call.end, onset, "a member")

    def catalog_in_time(self, call):
        failure = self.h.failure(call, [self.h.catalog_silence(call.host, SURELY)])
        self.in_time("catalog_in_time", call, call.end, failure, "the catalog")

    def blames_the_catalog(self, call) -> bool:
        """Did it raise NodeUnreachable while the catalog was away?"""
        message = (call.messages or {}).get("NodeUnreachable")
        if message is None or not self.h.catalog_seems_dead(call):
            return False
        if not touching(self.h.trouble(), call.start - self.T, call.end):
            text = f"the error does not name the catalog: {message}"
            self.expect("catalog_named", "catalog" in message, text, call)
        return True

    def listing_failed(self, call, has_cause=False) -> bool:
        """Judges a listing's error, if any."""
        h = self.h
        if call.error != "NodeUnreachable" or not (
            self.blames_the_catalog(call) or has_cause or self.may_miss_a_member(call)
        ):
            self.usual_error(call, call.error, "job_call_cause")
        elif call.end - call.start > self.T / 2:
            onset = self.last_onset(call, call.end, h.hosts)
            self.in_time("end_in_time", call, call.end, onset, "a member")
        return bool(call.error)

    def may_miss_a_member(self, call) -> bool:
        """Was one silent for another, or for the catalog? A dead one counts for two timeouts."""
        h = self.h
        if any(h.catalog_seems_dead(Record(**{**vars(call), "host": b})) for b in h.hosts):
            return True
        silent = {b for a in h.hosts for b in h.hosts if a != b and h.seems_dead(call, b, a=a)}
        held_up = touching(h.catalog_silence(call.host), call.start - 2 * self.T, call.end)
        return any(held_up or not self.is_known_dead(call, b, 2 * self.T) for b in silent)

    def usual_error(self, call, error, rule="unreachable_cause"):
        """Judges the errors that any call may raise, and refuses all others."""
        if error == "NodeUnreachable":
            self.caused(
                rule,
                self.own_node_failed(call),
                f"{call.op} raised NodeUnreachable, but its nodes answered",
                call,
            )
        elif error == "StoreFull":
            waited = call.end - call.start >= FULL_TIMEOUT * self.T
            frozen = (
                covered(self.h.spans("freeze_worker", MAYBE), call.start, call.end)
                >= FULL_TIMEOUT * self.T / 2
            )
            fixed = (
                "put_datasets" in self.h.settings["traffic"] and self.h.settings["spill"]
            )  # Datasets never move (9c).
            self.expect(
                "full_cause",
                waited and (frozen or fixed),
                f"{call.op} raised StoreFull, though all that it needed was released in time",
                call,
            )
        elif error:
            self.expect(
                "error_type",
                error == "Timeout" and call.timeout,
                f"{call.op} raised {error}",
                call,
                tag=f"{call.op} {error}",
            )

    def enough_nodes(self, call, home) -> bool:
        h = self.h
        sound = [
            host
            for host in h.hosts
            if not (
                h.seems_dead(call, host)
                or h.seems_dead(call, host, a=home)
                or h.draining(host, call.start, call.end)
            )
        ]
        return len(sound) >= (call.copies or 1)

    def refuses_primaries(self, call, hosts, succeeded):
        """A draining node passes a job's put on to another."""
        for drain in [] if call.job or call.detached else self.h.events["drain"]:
            if (
                drain.host in hosts
                and drain.t[1] <= call.start
                and call.end <= drain.t[2]
                and drain.ok
            ):
                self.expect(
                    "drained_takes_none",
                    not succeeded,
                    f"{call.op} succeeded on the drained node {drain.host}",
                    call,
                )

    def failure_of_node(self, call, host) -> float:
        """When it surely failed, or else when it last fell silent or came back."""
        h = self.h
        back = [
            end
            for _, end in touching(h.silence(call.host, host), call.start, call.end)
            if end < call.end
        ]
        return min(
            h.failure(call, h.path(call.host, host)),
            max([self.last_onset(call, call.end, [host]), *back]),
        )

    def last_onset(self, call, end, hosts, who=None, reader=None) -> float:
        h, a = self.h, call.host if reader is None else reader
        onsets = [call.start]
        for b in hosts:
            stages = [
                h.cut(a, b, SURELY),
                h.cut(b, a, SURELY),
                h.spans("freeze_node", SURELY, b),
                h.down(b, SURELY),
                h.frozen(who, SURELY),
            ]
            onsets += [
                min(start, end)
                for stage in stages
                for start, _ in touching(stage, call.start, end + 0.05)
            ]
            onsets += [
                e.t[1]
                for e in h.events["cut"]
                if call.start < e.t[1] < end and ([a, b] in e.pairs or [b, a] in e.pairs)
            ]
        return max(onsets)

    def fate(self, call, thing) -> str:
        if thing.free_began <= call.end:
            return "freed"
        if thing.home is not None and self.h.owner_end(thing, 2) <= call.end:
            return "owner ended"
        return "read later" if self.last_read.get(thing.id, 0) > call.end else "never read again"

    def may_be_corrupt(self, call, thing) -> bool:
        return self.h.damaged(thing, None, end=call.end) or bool(
            touching(self.h.spans("damage", MAYBE), call.start - self.T, call.end)
        )

    def owner_failed(self, call, thing, reader) -> bool:
        if thing.job:
            return False
        return self.h.owner_end(thing, 2) <= call.end or self.h.seems_dead(
            call, thing.put.host, thing.worker, reader
        )

    def sure_holders(self, call, thing) -> set:
        """The nodes that must have had a sound, recorded copy throughout the call."""
        h = self.h
        held = (
            [(host, since) for host, since, known in thing.held if known <= call.start]
            if call.end < h.roomy_until
            else []
        )
        if thing.home is not None and not h.draining(thing.home, thing.put.start, call.end):
            held.append((thing.home, thing.put.start))
        return {
            host
            for host, since in held
            if not h.stops(host, since, call.end) and not h.damaged(thing, host, end=call.end)
        }

    def why_not_lost(self, call, thing, reader) -> str:
        h = self.h
        if sound := [
            host
            for host in self.sure_holders(call, thing)
            if not self.holder_failed(call, thing, host, reader)
        ]:
            return f"though nodes {sorted(sound)} had it and answered"
        # Losses add up only within one storm, since each calm leaves time to repair them. Damage
        # may go unnoticed.
        kills = Counter({self.storm_at(call.end): 0})
        stops = [life for host in h.hosts for life in h.stops(host, thing.put.start, call.end)]
        stops = [life for life in stops if life.how != "drained"]
        kills.update(self.storm_at(life.t[2]) for life in stops)
        for host in h.hosts:
            if thing.job and self.has_only_drained(call, host, reader):
                continue
            if not touching(h.down(host, self.down_as(call, thing, host)), call.start, call.start):
                kills[self.storm_at(call.end)] += self.holder_failed(call, thing, host, reader)
        damaged = sum(h.damaged(thing, host, end=call.end) for host in h.hosts)
        orderly = sum(life.how == "expired" and life.status == 0 for life in stops)
        if thing.job and 0 < orderly == kills.total() + damaged:
            return "though each node that left at its deadline had status 0"
        losses = max(kills.values()) + damaged
        is_cut_off = all(h.seems_dead(call, b, a=reader) for b in h.hosts if b != reader)
        if self.outlasts_its_storms(thing) and not is_cut_off:
            return "though only one rack had failed"
        return (
            f"though only {losses} nodes had failed with no time for a repair between them"
            if losses < thing.copies
            else ""
        )

    def down_as(self, call, thing, host) -> tuple:
        """A node that has run since the put can have a copy, and must then serve it, even if the
        catalog has yet to admit it.
        """
        return MAYBE if self.h.stops(host, thing.put.start, call.end) else SURELY

    def holder_failed(self, call, thing, host, reader) -> bool:
        return self.h.seems_dead(call, host, a=reader, down=self.down_as(call, thing, host))

    def outlasts_its_storms(self, thing) -> bool:
        return self.h.settings.get("one_rack") and thing.copies > 1

    def has_only_drained(self, call, host, reader) -> bool:
        h = self.h
        return all(life.how == "drained" for life in h.stops(host, call.start, call.end)) and not (
            touching(h.hindrances(host) + h.hindrances(reader), call.start - self.T, call.end)
            or touching(h.cut(host, reader, MAYBE), call.start, call.end)
        )

    def storm_at(self, when) -> int:
        return bisect.bisect(self.storms, (when, FOREVER))

    def calm(self, call, thing=None, timeouts=REPAIR) -> bool:
        faults = (
            self.h.trouble() + self.h.spans("drain", MAYBE) + self.h.frozen(thing and thing.worker)
        )
        faults += self.h.spans("removal", MAYBE)
        return not touching(faults, call.start - timeouts * self.T, call.end + self.T / 4)

    def settled(self, call, timeouts=REPAIR) -> bool:
        """A calm in which the catalog has been there too."""
        return self.calm(call, timeouts=timeouts) and not touching(
            self.h.catalog_trouble(), call.start - timeouts * self.T, call.end + self.T / 4
        )
