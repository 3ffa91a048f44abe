"""The rules for `refs`: a list is whole, or raises and says what is lost."""

import functools
from collections import Counter, defaultdict

from history import FOREVER, MAKES, touching
from verdict import JOB_ENDED, Verdict


class ListRules(Verdict):
    @functools.cached_property
    def puts(self) -> dict:
        """Each host's puts of what no worker owns."""
        puts = defaultdict(dict)
        for thing in self.things.values():
            if not thing.worker:
                puts[thing.put.host][thing.put.id] = thing.put
        return puts

    def refs(self, call):
        job = self.h.jobs[call.job]
        if call.error == JOB_ENDED:
            return self.put_into_job(call)
        if call.error == "ObjectLost":
            self.lost_list(call, job)
        elif self.listing_failed(call):
            return
        unknown, in_doubt = set(call.keys), 0
        suspects = set().union(*self.suspects(call)) if call.error else set()
        self.expect("refs_complete", len(unknown) == len(call.keys), "a ref came twice", call)
        for thing in job.things:
            if thing.key is None:
                put = thing.put
                in_doubt += put.start <= call.end and self.may_have_left_objects(put, call)
                continue
            self.listed(call, thing, thing.key in unknown, suspects)
            unknown.discard(thing.key)
        text = f"{job.label} lists {len(unknown)} objects that no put gave, of {in_doubt} in doubt"
        if self.settled(call):
            self.expect(
                "failed_put_leaves_nothing", len(unknown) <= in_doubt, text, call, tag="job"
            )

    def listed(self, call, thing, listed, suspects):
        """A whole list has all that was saved before the call and not freed before its end, even
        if every copy is gone. The `results` of an error have at least what surely remains.
        """
        if thing.put.end < call.start and thing.free_began > call.end:
            self.expect(
                "refs_complete",
                listed or (call.error and not self.surely_remains(call, thing, suspects)),
                lambda: f"{thing.job.label} does not list {self.describe(thing)}",
                call,
                tag="results" if call.error else "",
            )
        # A whole list that lacks an object proves its free, even if that free raised.
        if (gone := min(thing.free_returned, thing.seen_gone)) < call.start:
            text = f"{thing.job.label} lists {thing.id}, which was gone at {gone - self.h.zero:.3f}"
            self.expect("list_order", not listed, text, call)
        elif not (listed or call.error) and thing.put.end < call.start and not thing.written_off:
            thing.seen_gone = min(thing.seen_gone, call.end)

    def surely_remains(self, call, thing, suspects) -> bool:
        """Whoever accepts the error frees the rest, so this holds in a storm too."""
        if self.sure_holders(call, thing) - suspects or self.outlasts_its_storms(thing):
            return True
        return self.settled(call) and bool(self.why_not_lost(call, thing, call.host))

    def lost_list(self, call, job):
        self.expect("list_says_lost", call.lost, "ObjectLost had nothing in its .lost", call)
        copies = job.made.copies if job.made else 1
        text = f"{job.label}, with {copies} copies, is said to have lost {call.lost} objects"
        self.caused("list_loss_cause", self.may_have_lost(call, job, copies), text, call)
        if call.accepted and self.settled(call):
            text = f"{job.label} still raises after the free of its .lost"
            self.expect("list_says_lost", False, text, call, tag="accepted")

    def may_have_lost(self, call, job, copies) -> bool:
        """Have `copies` nodes failed with no time for a repair between them, while the job lived?

        Silence counts only while it lasts, and for the time that a returning node needs.
        """
        h, since = self.h, job.made.start if job.made else 0
        if any(h.damaged(thing, None, end=call.end) for thing in job.things):
            return True
        stops = [life for host in h.hosts for life in h.stops(host, since - self.T, call.end)]
        failed = Counter(self.storm_at(life.t[2]) for life in stops if self.may_cost(life))
        failed.update(self.storm_at(life.t[2]) for life in stops if self.lost_a_witness(life, call))
        failed[self.storm_at(call.end)] += max(map(len, self.suspects(call)))
        return max(failed.values()) >= copies

    def lost_a_witness(self, life, call) -> bool:
        """Was a living node removed by force while this dead one's shares were being closed?"""
        until = min(life.t[3] + 2 * self.T, call.end)
        return self.may_cost(life) and any(
            removal.living and removal.host != life.host and life.t[2] <= removal.t[0] <= until
            for removal in self.h.events["removal"]
        )

    def suspects(self, call) -> list:
        """For each node, the living ones that it may still have as down."""
        return [self.h.taken_for_down(a, call.start - 3 * self.T, call.end) for a in self.h.hosts]

    def may_cost(self, life) -> bool:
        """A node that has drained costs nothing, if it could tell the catalog. SIGINT after a drain
        by hand leaves no time for that, if a put was under way.
        """
        h, end = self.h, life.t[2]
        if life.how != "drained" or touching(h.catalog_silence(life.host), end - self.T, life.t[3]):
            return True
        drains = [e for e in h.events["drain"] if e.host == life.host and e.t[0] <= end <= e.t[3]]
        return any(drain.workers_left is None for drain in drains) and any(
            put.start <= life.t[3] and (put.end or FOREVER) >= end - self.T / 10
            for put in self.puts[life.host].values()
        )

    def may_have_left_objects(self, put, call) -> bool:
        """A put that gave no ref, if it is recent or its node or worker ended during it.

        A later end of the node counts only if its free of the put may have reached nobody. A put
        that sends no copy elsewhere leaves nothing when its node ends.
        """
        assert put.op in MAKES
        if not put.out or (put.end or FOREVER) > call.start - self.T:
            return True
        h, until = self.h, put.end + self.T
        sends = (
            put.op == "scatter" or (put.copies or 1) > 1 or h.draining(put.host, put.start, put.end)
        )
        if not touching(h.hindrances(put.host), put.start, until):
            until = put.end + self.T / 10
        return (sends and h.own_life(put).t[2] <= until) or h.closing(put)
