"""The rules for making, ending and listing jobs. Their objects are judged with all others.

Each job has a label of its own, and goes from unmade to living to ended. So the calls on jobs are
linearizable exactly if none shows an earlier state than one that returned before it began.
"""

from history import FOREVER, SURELY, touching
from verdict import JOB_ENDED, Verdict


class JobRules(Verdict):
    def job(self, call):
        self.catalog_call(call)
        if not call.error:
            away = self.h.catalog_silence(call.host, SURELY)
            guessed = any(start <= call.start and call.end <= end for start, end in away)
            text = f"{call.op} succeeded with no word from the catalog"
            self.expect("catalog_asked", not guessed, text, call)

    def end_job(self, call):
        self.catalog_call(call)

    def put_into_job(self, call):
        """Judges the job's part in the outcome of a put."""
        h, job = self.h, self.h.jobs[call.job]
        if JOB_ENDED in (call.error, *call.out):
            self.expect(
                "job_lives",
                job.end_began <= call.end,
                f"{call.op} was refused, though nothing had ended the job {job.label}",
                call,
            )
            job.seen_ended = min(job.seen_ended, call.end)
        for end in job.ends[:1]:
            # The end of a creator has a timeout to get around. A call to end a job has told all.
            told = end.end + self.T * (not hasattr(end, "op"))
            trouble = h.trouble(end.host, call.host) + h.catalog_trouble(call.host)
            heard = not touching(trouble, end.start - self.T, told)
            if told < call.start and (heard or self.has_spread(call, end, [call.host])):
                text = f"{call.op} saved into {job.label}, which had ended"
                self.expect("put_after_end", None not in call.out, text, call)

    def jobs(self, call):
        self.job(call)
        for job in self.h.jobs.values() if not call.error else []:
            if job.made is None:
                continue
            listed = job.label in call.labels
            made = min(FOREVER if job.made.error else job.made.end or FOREVER, job.seen_living)
            if listed:
                job.seen_living = min(job.seen_living, call.end)
            elif made < call.start:
                job.seen_ended = min(job.seen_ended, call.end)
            if made < call.start and job.end_began > call.end:
                self.expect("job_lives", listed, f"the living job {job.label} is not listed", call)
                if listed and not job.label.startswith("keyed"):
                    self.count(call, job)
            if (ended := self.had_ended(job)) < call.start:
                text = f"{job.label} is listed, and had ended at {ended - self.h.zero:.3f}"
                self.expect("job_gone", not listed, text, call)

    def had_ended(self, job) -> float:
        ends = [end.end + self.T * (not hasattr(end, "op")) for end in job.ends]
        return min([job.seen_ended, *ends])

    def count(self, call, job):
        """A count may lag by T, and by more while its news is held up."""
        h, since = self.h, call.start - self.T
        count = call.counts[job.label]
        least, most = 0, sum(thing.put.start <= call.end for thing in job.things)
        if self.settled(call) and not self.may_have_lost(call, job, job.made.copies):
            saved = [thing for thing in job.things if thing.key and thing.put.end < since]
            least = sum(thing.free_began > call.end for thing in saved)
            most -= sum(thing.free_returned < since for thing in saved)
            lost = call.losses[job.label]
            text = f"{job.label} is said to have lost {lost} objects"
            self.expect("list_loss_cause", not lost, text, call, tag="count")
        text = f"{job.label} is counted as {count}, and has {least} to {most} objects"
        window = (since, call.end)
        stall = self.T / 2 if h.stalled(*window) else FOREVER
        self.expect("job_counts", least <= count <= most, text, call, stall=stall, window=window)
