"""The rules for making, ending and listing jobs. Their objects are judged with all others."""

from history import FOREVER, MAKES, touching
from verdict import JOB_ENDED, Verdict


class JobRules(Verdict):
    def job(self, call):
        """Making or ending a job needs one other node to hear of it."""
        if call.error == "NodeUnreachable" and self.is_alone(call):
            self.at_stake["job_call_cause"] += 1
        else:
            self.usual_error(call, call.error, "job_call_cause")

    def end_job(self, call):
        self.job(call)
        if call.end - call.start > self.T / 2:
            onset = self.last_onset(call, call.end, self.h.hosts)
            self.in_time("end_in_time", call, call.end, onset, "a member")

    def put_into_job(self, call):
        """Judges the job's part in the outcome of a put."""
        job = self.h.jobs[call.job]
        if JOB_ENDED in call.out:
            self.caused(
                "job_lives",
                job.end_began <= call.end or self.may_be_unknown(call, job),
                f"{call.op} was refused, though nothing had ended the job {job.label}",
                call,
            )
        for end in job.ends[:1]:
            # The end of a creator has a timeout to get around. A call to end a job has told all.
            told = end.end + self.T * (not hasattr(end, "op"))
            heard = not touching(self.h.trouble(end.host, call.host), end.start - self.T, told)
            if heard and told < call.start:
                text = f"{call.op} saved into {job.label}, which had ended"
                self.expect("put_after_end", None not in call.out, text, call)

    def may_be_unknown(self, call, job) -> bool:
        """Has the caller's node been kept from the news of that job, or did all who knew die?"""
        h, made = self.h, job.made
        knowing = [
            host
            for host in self.heard_of(made)
            if not h.stops(host, made.start, call.end) and not h.seems_dead(call, host)
        ]
        return not knowing

    def jobs(self, call):
        if self.listing_failed(call, 1):
            return
        for job in self.h.jobs.values():
            if job.made is None or (job.made.end or FOREVER) > call.start:
                continue
            listed = job.label in call.labels
            if job.end_began > call.end and not job.made.error:
                text = f"the living job {job.label} is not listed"
                least = sum(self.must_be_listed(call, thing) for thing in job.things)
                may_be_lost = not least and self.h.stops(job.made.host, job.made.start, call.end)
                excused = may_be_lost and self.may_be_unknown(call, job)
                self.expect("job_lives", listed or excused, text, call)
                if listed:
                    count = call.counts[job.label]
                    most = sum(thing.put.start <= call.end for thing in job.things)
                    text = f"{job.label} is counted as {count}, and has {least} to {most} objects"
                    self.expect("refs_complete", least <= count <= most, text, call, tag="count")
            for end in job.ends[:1]:
                if (promised := self.has_spread(call, end, self.h.hosts)) is not None:
                    text = f"{job.label} is listed, and ended at {end.end - self.h.zero:.3f}"
                    self.expect("job_gone", not listed, text, call, note=not promised)

    def refs(self, call):
        h, job = self.h, self.h.jobs[call.job]
        if call.error == JOB_ENDED:
            return self.put_into_job(call)
        if self.listing_failed(call, min((thing.copies for thing in job.things), default=1)):
            return
        calm = self.calm(call)
        unknown, in_doubt = set(call.keys), 0
        self.expect("refs_complete", len(unknown) == len(call.keys), "a ref came twice", call)
        for thing in job.things:
            put = thing.put
            if thing.key is None:
                in_doubt += put.start <= call.end and self.may_have_left_objects(put, call)
                continue
            listed = thing.key in unknown
            unknown.discard(thing.key)
            if put.end < call.start and thing.free_began > call.end:
                self.expect(
                    "refs_complete",
                    listed
                    or not (
                        self.must_be_listed(call, thing)
                        or (calm and self.why_not_lost(call, thing, call.host))
                    ),
                    lambda thing=thing: f"{job.label} does not list {self.describe(thing)}",
                    call,
                )
            for free in thing.frees[:calm]:
                if (promised := self.has_spread(call, free, h.hosts)) is not None:
                    text = f"{job.label} lists {thing.id}, which was freed"
                    self.expect("gone_after_free", not listed, text, call, note=not promised)
        text = f"{job.label} lists {len(unknown)} objects that no put gave, of {in_doubt} in doubt"
        if calm:
            self.expect(
                "failed_put_leaves_nothing", len(unknown) <= in_doubt, text, call, tag="job"
            )

    def may_have_left_objects(self, put, call) -> bool:
        """A put that gave no ref, if it is recent or its node or worker ended during it.

        A later end of the node counts only if its free of the put may have reached nobody. A put
        that sends no copy elsewhere leaves nothing when its node ends.
        """
        assert put.op in MAKES
        if not put.out or put.end > call.start - self.T:
            return True
        h, until = self.h, put.end + self.T
        sends = (
            put.op == "scatter" or (put.copies or 1) > 1 or h.draining(put.host, put.start, put.end)
        )
        if not touching(h.hindrances(put.host), put.start, until):
            until = put.end + self.T / 10
        return (sends and h.own_life(put).t[2] <= until) or h.closing(put)
