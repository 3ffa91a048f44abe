"""The rules for keys and shuffles.

A key names a series of refs, each from its first put to its free. So its calls are linearizable
exactly if none misses a ref that was seen before and is not being freed, or sees one that was gone.
"""

import functools
from collections import defaultdict
from dataclasses import dataclass, field

from history import FOREVER, Thing, touching
from profiles import PRODUCERS
from verdict import JOB_ENDED, Verdict


@dataclass
class Named:
    """One ref of a key."""

    key: tuple | None = None
    seen: float = FOREVER
    gone: float = FOREVER
    free_began: float = FOREVER
    crcs: set = field(default_factory=set)  # Of the puts that gave it, and of its gets.
    puts: list = field(default_factory=list)  # Those that gave it.


class KeyRules(Verdict):
    @functools.cached_property
    def by_op(self) -> dict:
        calls = defaultdict(list)
        for call in self.h.calls:
            calls[call.op].append(call)
        return calls

    @functools.cached_property
    def named(self) -> dict:
        named = defaultdict(Named)
        for call in self.h.calls:
            for name, ref in self.sightings(call):
                named[ref].key, named[ref].seen = (call.job, name), min(named[ref].seen, call.end)
        for call in self.by_op["key_put"]:
            for ref, error, crc in zip(call.refs or [], call.errors or [], call.crcs, strict=False):
                if not error:
                    named[ref].crcs.add(crc)
                    named[ref].puts.append(call)
        for call in self.by_op["key_get"]:
            named[call.ref].crcs |= {call.crc} - {None}
        for call in self.by_op["key_free"]:
            named[call.ref].free_began = min(named[call.ref].free_began, call.start)
            if call.freed:
                named[call.ref].gone = min(named[call.ref].gone, call.end)
        return named

    @functools.cached_property
    def series(self) -> dict:
        series = defaultdict(list)
        for ref, named in self.named.items():
            series[named.key].append(ref)
        return series

    @functools.cached_property
    def attempts(self) -> dict:
        """The puts of each key with the CRCs that they offered, and the writes of each producer."""
        attempts = defaultdict(list)
        for call in self.by_op["key_put"]:
            for name, crc in zip(call.names, call.crcs, strict=True):
                attempts[call.job, name].append((call, crc))
        for call in self.by_op["shuffle_write"]:
            attempts[call.job, call.name, call.producer].append(call)
        return attempts

    @staticmethod
    def sightings(call) -> list:
        pairs = {
            "key_put": zip(call.names or [], call.refs or [], strict=False),
            "lookup": [(call.name, call.ref)],
            "key_list": call.table or [],
        }.get(call.op, [])
        return [(name, ref) for name, ref in pairs if ref is not None]

    def sees(self, call, name, ref):
        for other in self.series[call.job, name]:
            named = self.named[other]
            if other == ref:
                self.expect("key_order", named.gone > call.start, f"{name} was freed before", call)
            elif named.seen < call.start:
                text = f"{name} gave {ref}, but had {other} since {named.seen - self.h.zero:.3f}"
                self.expect("key_order", named.free_began <= call.end, text, call)

    def key_put(self, call):
        for name, ref, error, crc in zip(
            call.names, call.refs or [], call.errors or [], call.crcs, strict=False
        ):
            if ref is None:
                self.write_error(call, error)
                continue
            self.sees(call, name, ref)
            crcs, others = self.named[ref].crcs, self.attempts[call.job, name]
            differs = crc not in crcs and any(c != crc and p.start < call.end for p, c in others)
            text = f"the put of {name} gave {error or 'its ref'}, whose bytes were {crcs}"
            self.expect("key_bytes", differs if error else crcs == {crc}, text, call)

    def write_error(self, call, error):
        """Like any put into a job, it passes over nodes for as long as enough are left."""
        call.copies = self.h.jobs[call.job].made.copies
        homes = [host for host in self.h.hosts if not self.h.seems_dead(call, host)]
        if error != "NodeUnreachable" or not (
            self.blames_the_catalog(call)
            or not all(self.enough_nodes(call, home) for home in {call.host, *homes})
        ):
            self.usual_error(call, error)

    def lookup(self, call):
        h = self.h
        if call.error != "Timeout":
            self.job(call)
        held_up = call.timeout and (
            touching(h.catalog_trouble(call.host) + h.trouble(), call.start - self.T, call.end)
            or h.stalled(call.start, call.end) > call.timeout / 2
        )
        if not call.error or (call.error == "Timeout" and not held_up):
            self.sees(call, call.name, call.ref)

    def key_list(self, call):
        self.job(call)
        table = dict(call.table or [])
        self.expect("key_order", list(table) == sorted(table), "the keys are not sorted", call)
        for job, name in [] if call.error else filter(None, list(self.series)):
            if job == call.job and name.startswith(call.prefix):
                self.sees(call, name, table.get(name))

    def key_free(self, call):
        self.catalog_call(call)

    def key_get(self, call):
        named = self.named[call.ref]
        offers = [(put, crc) for put, crc in self.attempts[named.key] if put.start < call.end]
        if not call.error:
            holds = named.crcs == {call.crc} and call.crc in [crc for _, crc in offers]
            self.expect("key_bytes", holds, f"{named.key} had the bytes {named.crcs}", call)
        elif call.error == "ObjectFreed":
            text = f"ObjectFreed for {named.key}, which nobody had freed"
            self.expect("freed_cause", named.free_began <= call.end, text, call)
        elif call.error != "ObjectLost":
            self.usual_error(call, call.error)
        elif named.free_began > call.end:
            saves = [put for put in named.puts if put.end < call.start]
            self.lost_since(call, (saves or [offers[0][0]])[-1], named.key)

    def lost_since(self, call, put, what):
        """Each put of a key's own bytes, and each rerun, starts the count of failures anew."""
        job = self.h.jobs[call.job]
        why = self.why_not_lost(
            call, Thing("", put, 0, 0, None, job.made.copies, job=job), call.host
        )
        text = f"ObjectLost for {what}, last saved at {put.start - self.h.zero:.3f}, {why}"
        self.caused("lost_cause", not why, text, call, tag="key")

    def shuffle(self, call):
        """It asks the catalog, and then puts the layout, or gets it with a timeout of its own."""
        if "cannot make" in (call.messages or {}).get("NodeUnreachable", ""):
            self.write_error(call, call.error)
            return self.catalog_call(call, has_cause=True)
        away = touching(self.h.catalog_silence(call.host), call.start, call.end)
        if call.error or not away:
            return self.catalog_call(call)
        self.catalog_in_time(call)
        onset = max(self.last_onset(call, call.end, self.h.hosts), min(away[-1][1], call.end))
        self.in_time("end_in_time", call, call.end, onset, "a member")

    def shuffle_free(self, call):
        self.catalog_call(call)

    def freed_shuffle(self, call):
        """For a read or a write that began after the shuffle's free had returned."""
        self.expect("shuffle_gone", call.error, "a freed shuffle was used", call)
        if call.error != JOB_ENDED:
            self.write_error(call, call.error)

    @functools.cached_property
    def winners(self) -> dict:
        """The variants of each producer that a write has claimed, or a read has seen."""
        winners = defaultdict(set)
        for call in self.by_op["shuffle_write"]:
            winners[call.job, call.name, call.producer] |= {call.variant} if call.won else set()
        for call in self.by_op["shuffle_read"]:
            for producer, variant in enumerate(call.variants or []):
                winners[call.job, call.name, producer].add(variant)
        return winners

    def shuffle_write(self, call):
        which = (call.job, call.name, call.producer)
        rivals = [w for w in self.attempts[which] if w is not call and w.start < call.end]
        if call.won:
            text = f"the variants {self.winners[which]} of {which} have each won or been read"
            self.expect("one_attempt", self.winners[which] == {call.variant}, text, call)
        elif call.error == "KeyExists":
            differs = self.winners[which] != {call.variant} and any(
                rival.variant != call.variant for rival in rivals
            )
            self.expect("one_attempt", differs, f"KeyExists for the first pieces of {which}", call)
        elif (
            call.error == "ObjectLost" and rivals
        ):  # A rerun can lose the pieces that it mends with.
            self.lost_since(call, call, f"the rerun of {which}")
        elif call.error:
            self.write_error(call, call.error)
        else:
            self.expect("one_attempt", rivals, f"the first attempt of {which} has lost", call)

    def shuffle_read(self, call):
        def writes(producer) -> list:
            return self.attempts[call.job, call.name, producer]

        for producer, variant in enumerate(call.variants or []):
            winners = self.winners[call.job, call.name, producer]
            written = any(w.variant == variant and w.start < call.end for w in writes(producer))
            holds = written and winners == {variant} and not call.surplus
            text = f"producer {producer} gave the variant {variant}, and others saw {winners}"
            self.expect("one_attempt", holds, text, call)
        if call.error == "ObjectLost":
            self.expect("list_says_lost", call.producers, "ObjectLost named no producer", call)
            for producer in call.producers or []:
                winners = self.winners[call.job, call.name, producer]
                saves = [w for w in writes(producer) if w.won is not None and w.end < call.start]
                saves = [w for w in saves if w.variant in winners]
                self.lost_since(call, (saves or writes(producer)[:1])[-1], f"producer {producer}")
            if call.rerun and self.settled(call):
                holds = set(call.rerun).isdisjoint(call.producers or [])
                self.expect("rerun_mends", holds, "a producer is lost after its rerun", call)
        elif call.error == "Timeout":
            self.expect("timeout_cause", call.end - call.start >= call.timeout, "too early", call)
            done = [any(w.won and w.end < call.start for w in writes(p)) for p in range(PRODUCERS)]
            if self.settled(call):
                self.caused("timeout_cause", not all(done), "all its producers had written", call)
        elif not self.blames_the_catalog(call):
            self.usual_error(call, call.error)
