"""A run's record: the calls, the objects, and who was dead or silent when.

A fault has four times. Only the outer two (`MAYBE`) can excuse an error, and only the inner two
(`SURELY`) can demand one. A span is a pair of times.
"""

import bisect
import functools
import itertools
import json
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from types import SimpleNamespace

from history_of_jobs import FOREVER, Job, find_jobs, write_off

MAYBE, SURELY = (0, 3), (1, 2)
MAKES = ("put", "put_many", "create", "scatter")
BULKY = ("made", "times", "checked", "listed", "polls", "keys", "labels", "counts")
BULKY += ("losses", "kept", "homes", "crcs", "table")
READS = ("get", "get_many", "stream", "adopt")


def merged(spans) -> list:
    result = []
    for start, end in sorted(spans):
        if result and start <= result[-1][1]:
            result[-1] = (result[-1][0], max(end, result[-1][1]))
        elif end >= start:
            result.append((start, end))
    return result


def touching(spans, start, end) -> list:
    return [span for span in spans if span[0] <= end and span[1] >= start]


def covered(spans, start, end) -> float:
    return sum(min(end, b) - max(start, a) for a, b in touching(spans, start, end))


class Record(SimpleNamespace):
    """A call or an event. A field that it lacks is None."""

    def __getattr__(self, name):
        return None


@dataclass
class Thing:
    """An object, or a dataset that was put."""

    id: str
    put: Record
    size: int
    crc: int
    home: int | None
    copies: int = 1
    worker: str | None = None  # Its owner, or None if it is a job's or a dataset.
    origins: tuple = ()  # Its own id, and those of the objects whose pages it shares.
    job: Job | None = None
    key: int | None = None  # Its ref's hash, if it was saved in a job.
    free_began: float = FOREVER
    free_returned: float = FOREVER
    frees: list = field(default_factory=list)
    named: int | None = None  # The home that its put asked for.
    seen_gone: float = FOREVER  # When a whole list that lacked it first returned.
    written_off: bool = False  # Somebody has accepted a list that lacked it.
    # (host, call): that call may have left a copy there.
    touched: list = field(default_factory=list)
    # (host, since, known): a recorded copy, seen between those times.
    held: list = field(default_factory=list)


class History:
    @classmethod
    def load(cls, record: Path):
        def lines(path):
            return [
                json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")
            ]

        calls, events = {}, lines(record / "events.jsonl")
        for path in record.glob("calls-*.jsonl"):
            for line in lines(path):
                if "stall" in line:
                    events.append(
                        {
                            "kind": "stall",
                            **line,
                            "t": [line["stall"][0]] * 2 + [line["stall"][1]] * 2,
                        }
                    )
                else:
                    calls.setdefault(line["id"], {}).update(line)
        return cls(json.loads((record / "run.json").read_text()), events, calls.values())

    def __init__(self, settings, events, calls):
        self.settings, self.T, self.hosts = settings, settings["timeout"], range(settings["hosts"])
        self.events = defaultdict(list)
        for event in sorted(events, key=lambda event: event["t"]):
            self.events[event["kind"]].append(Record(**event))
        self.calls = sorted((Record(**call) for call in calls), key=lambda call: call.start)
        self.zero = min(event["t"][0] for event in events)
        self.last = max(event["t"][3] for event in events)
        # A worker whose script failed exits with 99.
        self.finished = bool(self.events["finished"]) and all(
            worker.status != 99 for worker in self.events["worker"]
        )
        self.workers = {event.who: event for event in self.events["worker"]}
        self.lives = [
            [life for life in self.events["node"] if life.host == host] for host in self.hosts
        ]
        self.flips = defaultdict(list)
        for flip in self.events["flip"]:
            self.flips[flip.obj].append(flip)
        for name in ("spans", "cut", "down", "silence", "trouble", "stalls", "busy"):
            setattr(self, name, functools.cache(getattr(self, name)))
        for name in ("hindrances", "unheard", "catalog_silence", "catalog_trouble"):
            setattr(self, name, functools.cache(getattr(self, name)))
        full = [
            s.t[0]
            for s in self.events["sample"]
            if s.stats["store_used_bytes"] > 0.8 * settings["store"]
        ]
        self.roomy_until = (
            0 if settings["spill"] else min(full, default=FOREVER) - 1
        )  # Nothing is evicted before this.
        self.things, self.jobs = {}, find_jobs(self)
        self._find_things()
        self._follow_things()

    # Who was silent.

    def spans(self, kind, edges, host=None, who=None) -> list:
        chosen = [e for e in self.events[kind] if host in (None, e.host) and who in (None, e.who)]
        return merged((e.t[edges[0]], e.t[edges[1]]) for e in chosen)

    def cut(self, a, b, edges) -> list:
        return merged(
            (e.t[edges[0]], e.t[edges[1]]) for e in self.events["cut"] if [a, b] in e.pairs
        )

    def down(self, host, edges) -> list:
        """When the host had no node, or one that the catalog may not have admitted yet."""
        lives = self.lives[host]
        starts = [self.joined(life) if edges == MAYBE else life.t[0] for life in lives]
        ends = [life.t[2 if edges == MAYBE else 3] for life in lives]
        is_late = host >= len(self.hosts) - self.settings["latecomers"]
        return [(0, start) for start in starts[:is_late]] + merged(
            zip(ends, [*starts[1:], FOREVER], strict=False)
        )

    def joined(self, life) -> float:
        """A node that starts while the catalog is away has half a timeout from its return."""
        when = life.t[1]
        for start, end in touching(self.catalog_silence(life.host), life.t[0], FOREVER):
            when = max(when, end + self.T / 2) if start <= when else when
        return when

    def frozen(self, who, edges=MAYBE) -> list:
        return self.spans("freeze_worker", edges, who=who) if who else []

    def silence(self, a, b, who=None, down=MAYBE) -> list:
        """When node `b`, or the worker `who` on it, may not have answered node `a`."""
        freezes = (
            self.spans("freeze_node", MAYBE, a)
            + self.spans("freeze_node", MAYBE, b)
            + self.frozen(who)
        )
        return merged(freezes + self.cut(a, b, MAYBE) + self.cut(b, a, MAYBE) + self.down(b, down))

    def trouble(self, a=None, b=None, who=None) -> list:
        """Silence, or noise on the wire, between two nodes or anywhere."""
        if a is None:
            return merged(
                span for a in self.hosts for b in self.hosts for span in self.trouble(a, b)
            )
        noise = [
            s
            for kind in ("resets", "choke", "loss", "damage")
            for h in {a, b}
            for s in self.spans(kind, MAYBE, h)
        ]
        return merged(
            self.silence(a, b, who) + self.down(a, MAYBE) + noise + self.spans("reload", MAYBE)
        )

    def hindrances(self, host=None) -> list:
        """When news may not have passed between living nodes: to or from this one, or anywhere."""
        cuts = [
            (e.t[0], e.t[3])
            for e in self.events["cut"]
            if not e.dark and any(host is None or host in pair for pair in e.pairs)
        ]
        kinds = ("freeze_node", "resets", "choke", "loss", "damage")
        others = [span for kind in kinds for span in self.spans(kind, MAYBE, host)]
        return merged(cuts + others + self.spans("reload", MAYBE))

    def catalog_silence(self, host=None, edges=MAYBE) -> list:
        """When the catalog did not answer this node, or some node. The loss of one of etcd's
        machines counts only where it adds to a cut.
        """
        cuts = [
            (e.t[edges[0]], e.t[edges[1]])
            for e in self.events["cut"]
            if any(host in (None, other) for other in e.from_catalog or [])
        ]
        kinds = ["catalog_down", "freeze_catalog"] + ["full_disk", "no_majority"] * (edges == MAYBE)
        lost = [span for span in self.spans("site_lost", edges) if touching(merged(cuts), *span)]
        others = [span for kind in kinds for span in self.spans(kind, edges)]
        return merged(cuts + others + lost * (edges == MAYBE))

    def catalog_trouble(self, host=None) -> list:
        """Also what may delay its news, but excuses no error."""
        resets = self.spans("resets", MAYBE, len(self.hosts))
        return merged(self.catalog_silence(host) + resets + self.spans("site_lost", MAYBE))

    def catalog_seems_dead(self, call) -> bool:
        """A catalog that restarts within half a timeout excuses nothing."""
        silence = self.catalog_silence(call.host) + self.spans("freeze_node", MAYBE, call.host)
        return self._fills_half_a_timeout(merged(silence), call)

    def removals(self, host, start, end) -> list:
        events = self.events["removal"]
        return [e for e in events if e.host == host and e.t[3] >= start and e.t[3] <= end]

    def seems_dead(self, call, b, who=None, a=None, down=MAYBE) -> bool:
        """Was it dead, or silent for half of the last timeout, at some moment of the call?"""
        silence = self.silence(call.host if a is None else a, b, who, down)
        is_down = bool(touching(self.down(b, down), call.start, call.end))
        return is_down or self._fills_half_a_timeout(silence, call)

    def taken_for_down(self, a, start, end) -> set:
        """The living nodes that `a` may have found down. Its own pause is no silence of theirs."""
        window = Record(start=start, end=end)
        return {
            b
            for b in self.hosts
            if b != a and self._fills_half_a_timeout(self.unheard(a, b), window)
        }

    def unheard(self, a, b) -> list:
        paths = [[a, b], [b, a]]
        cuts = [e for e in self.events["cut"] if not e.dark and any(p in e.pairs for p in paths)]
        return merged([(e.t[0], e.t[3]) for e in cuts] + self.spans("freeze_node", MAYBE, b))

    def _fills_half_a_timeout(self, silence, call) -> bool:
        ends = [min(end, call.end) for _, end in touching(silence, call.start, call.end)]
        return any(covered(silence, end - self.T, end) >= self.T / 2 for end in ends)

    def path(self, a, b, who=None, gone=FOREVER) -> list:
        """The stages that a question from `a` and its answer must pass, as the spans in which each
        surely could not.
        """
        node = merged(
            self.spans("freeze_node", SURELY, b)
            + self.down(b, SURELY)
            + [(gone, FOREVER)] * (gone < FOREVER)
        )
        return [
            self.cut(a, b, SURELY),
            node,
            self.frozen(who, SURELY),
            node,
            self.cut(b, a, SURELY),
        ]

    def failure(self, call, path, own_node=False) -> float:
        """The call's first moment after which no answer could come over the path for a timeout.

        The caller's node cannot notice a silence while it is frozen itself, so that time does not
        count.
        """
        pauses = [] if own_node else self.spans("freeze_node", MAYBE, call.host)
        for onset in sorted(
            {max(start, call.start) for stage in path for start, end in stage if end > call.start}
        ):
            answer = self.first_answer(onset, path)
            if answer - covered(pauses, onset, answer) >= onset + self.T:
                return onset
        return FOREVER

    @staticmethod
    def first_answer(when, path) -> float:
        for stage in path:
            when = next((end for start, end in stage if start <= when < end), when)
        return when

    def life_at(self, host, when) -> Record:
        """The node that ran there then, or else the last that had."""
        earlier = [life for life in self.lives[host] if life.t[0] <= when]
        return earlier[-1] if earlier else Record(t=[0, 0, FOREVER, FOREVER])

    def own_life(self, call) -> Record:
        """The node that the call's connection was made to."""
        is_anew = call.visit or self.settings.get("reconnect")
        worker = None if is_anew else self.workers.get(call.who)
        return self.life_at(call.host, worker.t[1] if worker else call.start)

    def stops(self, host, start, end) -> list:
        return [life for life in self.lives[host] if life.t[3] >= start and life.t[2] <= end]

    def draining(self, host, start, end) -> bool:
        return bool(touching(self.spans("drain", MAYBE, host), start, end))

    def closing(self, call) -> bool:
        worker = self.workers.get(call.who)
        return bool(worker) and worker.t[2] <= call.end

    def paused(self, call) -> float:
        """For how long the caller, or its node, was frozen during the call."""
        return covered(
            merged(self.frozen(call.who) + self.spans("freeze_node", MAYBE, call.host)),
            call.start,
            call.end,
        )

    # The machine.

    def stalls(self, host) -> list:
        events = [
            e
            for e in self.events["stall"]
            if e.host == host and not touching(self.frozen(e.who), e.t[0], e.t[3])
        ]
        return merged((e.t[0], e.t[3]) for e in events)

    def stalled(self, start, end) -> float:
        def near(spans):  # A starved machine has thousands.
            first = bisect.bisect_left(spans, start, key=lambda span: span[1])
            return spans[first : bisect.bisect_right(spans, end, key=lambda span: span[0])]

        return max(covered(near(self.stalls(host)), start, end) for host in self.hosts)

    def stalled_share(self) -> float:
        return (
            sum(covered(self.stalls(host), 0, FOREVER) for host in self.hosts)
            / len(self.hosts)
            / (self.last - self.zero)
        )

    def busy(self, host, direction) -> list:
        """When the host sent (0) or received (1) at over half of its link's rate."""
        samples, half = self.events["links"], self.settings["mbit"] * 1e6 / 8 / 2
        return merged(
            (a.t[0], b.t[0])
            for a, b in itertools.pairwise(samples)
            if b.bytes[host][direction] - a.bytes[host][direction] > half * (b.t[0] - a.t[0])
        )

    def idle(self, sender, receivers, start, end) -> float:
        busy = merged(
            self.busy(sender, 0) + [span for host in receivers for span in self.busy(host, 1)]
        )
        return end - start - covered(busy, start, end)

    # Objects.

    def owner_end(self, thing, edge) -> float:
        """When the owner may have ended (edge 2), or had (edge 3)."""
        if thing.job:
            return FOREVER
        worker = self.workers.get(thing.worker)
        return min(self.own_life(thing.put).t[edge], worker.t[edge] if worker else FOREVER)

    def owner_path(self, thing, reader) -> list:
        return self.path(reader, thing.put.host, thing.worker, self.owner_end(thing, 3))

    def damaged(self, thing, host, start=0, end=FOREVER) -> bool:
        if not self.flips:
            return False
        flips = [flip for origin in (*thing.origins, None) for flip in self.flips.get(origin, [])]
        return any(
            host in (None, f.host)
            and f.t[0] <= end
            and f.t[1] >= (start if f.obj else max(start, thing.put.start))
            for f in flips
        )

    def _find_things(self):
        for call in self.calls:
            if call.op in MAKES:
                self._add_made(call)
            elif call.op == "adopt":
                first = self.things[call.objs[0]]
                self.things[call.new] = Thing(
                    call.new,
                    call,
                    first.size,
                    first.crc,
                    call.host,
                    1,
                    call.who,
                    (call.new, *first.origins),
                )
            elif call.op == "dataset_put":
                self.things[call.objs[0]] = Thing(
                    call.objs[0], call, 0, call.crc, None, call.copies
                )

    def _add_made(self, call):
        job = self.jobs[call.job] if call.job or call.detached else None
        if call.job:
            call.copies = job.made.copies
        columns = call.objs, call.made, call.keys or [], call.homes or []
        for uid, made, key, home in itertools.zip_longest(*columns):
            worker = None if job else call.who
            thing = self.things[uid] = Thing(uid, call, *made, call.copies or 1, worker, (uid,))
            if job:  # Its end is a free of all its objects.
                thing.job, thing.key, thing.free_began = job, key, job.end_began
                job.things.append(thing)
            thing.named, thing.home = thing.home, thing.home if home is None else home

    def _follow_things(self):
        for call in self.calls:
            succeeded = call.end and not call.error
            for place, thing in enumerate(map(self.things.get, call.objs)):
                if thing is None:
                    continue
                if call.op in ("free", "dataset_free"):
                    thing.free_began = min(thing.free_began, call.start)
                    if succeeded:
                        thing.frees.append(call)
                        thing.free_returned = min(thing.free_returned, call.end)
                elif call.op in READS or call.op == "push":
                    thing.touched.append((call.host if call.to is None else call.to, call))
                    is_cached = call.op != "push" and call.offset is None  # A range is not.
                    if call.end and is_cached and isinstance(call.out[place], int):
                        known = (
                            call.end + self.T / 2
                        )  # By then its node has reported the copy, if it could.
                        if thing.job:  # Any copy serves, recorded or not.
                            thing.held.append((call.host, call.start, call.end))
                        elif not touching(
                            self.trouble(call.host, thing.put.host, thing.worker),
                            call.start - self.T,
                            known,
                        ):
                            thing.held.append((call.host, call.start, known))
                elif call.op == "locations" and succeeded:
                    thing.held += [(host, thing.put.start, call.end) for host in call.holders]
                elif call.op == "contains" and call.named and succeeded and call.out[place]:
                    thing.held.append((call.host, call.start - self.T, call.end))
            for label, (primaries, _) in (call.listed or {}).items():
                if label in self.things:
                    self.things[label].held += [(host, call.start, call.end) for host in primaries]
        write_off(self)
        for job in self.jobs.values():
            for thing in job.things:
                thing.frees = sorted(thing.frees + job.ends, key=lambda free: free.end)
                thing.free_returned = thing.frees[0].end if thing.frees else FOREVER

    def context(self, call) -> list:
        """Lines that show a call and the faults around it."""
        if call is None:
            return []
        end = call.end or self.last
        facts = {
            k: v for k, v in vars(call).items() if k not in ("objs", "out", "start", "end", *BULKY)
        }
        lines = [
            f"    {call.start - self.zero:.3f} to {end - self.zero:.3f}, {len(call.objs)} "
            f"objects: {facts}"
        ]
        around = []
        for kind in (
            "freeze_node",
            "freeze_worker",
            "cut",
            "drain",
            "removal",
            "resets",
            "choke",
            "loss",
            "damage",
            "node",
            "worker",
            "catalog_down",
            "freeze_catalog",
            "full_disk",
            "site_lost",
            "no_majority",
        ):
            for e in self.events[kind]:
                times = e.t[2:] if e.how else e.t
                if times[0] <= end and times[-1] >= call.start - 2 * self.T:
                    what = " ".join(f"{a}>{b}" for a, b in e.pairs) if e.pairs else e.who or e.host
                    what = f"{what[:70]}..." if len(str(what)) > 70 else what
                    what = f"{what}, catalog from {e.from_catalog}" if e.from_catalog else what
                    around.append(
                        (
                            times[0],
                            f"      {times[0] - self.zero:.3f} to {times[-1] - self.zero:.3f} "
                            f"{e.how or ''} {kind} {what}",
                        )
                    )
        return lines + [line for _, line in sorted(around)][-14:]
