"""The jobs in a run's record, and when each may have ended or surely had."""

from dataclasses import dataclass, field
from types import SimpleNamespace

FOREVER = float("inf")


@dataclass(eq=False)
class Job:
    label: str
    made: SimpleNamespace | None  # None for the standing job, which has the detached objects.
    end_began: float = FOREVER
    ends: list = field(default_factory=list)  # Each has a host that knew, a start and an end.
    things: list = field(default_factory=list)
    seen_living: float = FOREVER  # When the first call returned that showed it so.
    seen_ended: float = FOREVER


def find_jobs(history) -> dict:
    jobs = {call.job: Job(call.job, call) for call in history.calls if call.op == "job"}
    for call in history.calls:
        if call.op == "end_job":
            job = jobs[call.job]
            job.end_began = min(job.end_began, call.start)
            job.ends += [call] * bool(call.end and not call.error)
    for job in jobs.values():
        if job.made.error or not job.made.end:  # Its node may end what nobody was given.
            job.end_began = job.made.start
        if not job.made.detached:
            _end_with_creator(history, job)
        job.ends.sort(key=lambda end: end.end)
    return {**jobs, None: Job("the standing job", None)}


def _end_with_creator(history, job):
    """The creator's node has the proof. If that node ends first, the job lives on."""
    host, life = job.made.host, history.own_life(job.made)
    worker = history.workers.get(job.made.who)
    ends = worker.t[2:] if worker else [FOREVER, FOREVER]
    removals = [e.t[0] for e in history.removals(host, job.made.start - history.T, FOREVER)]
    job.end_began = min(job.end_began, ends[0], *removals)
    told = ends[1]
    for start, end in history.catalog_trouble(host):
        told = max(told, end) if start <= told + history.T else told
    if told + history.T < life.t[2]:
        job.ends.append(SimpleNamespace(host=host, start=ends[0], end=told))


def write_off(history):
    """The free of an error's `.lost` may free whatever that error's `results` lacked."""
    for call in history.calls:
        if call.op != "accept":
            continue
        kept = set(call.kept)
        things = history.things.values() if call.datasets else history.jobs[call.job].things
        for thing in things:
            if call.datasets and thing.put.op != "dataset_put":
                continue
            if thing.put.start < call.start and kept.isdisjoint((thing.key, thing.id)):
                thing.free_began, thing.written_off = min(thing.free_began, call.start), True
