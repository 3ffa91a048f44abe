"""The rules for datasets and paths."""

import bisect
import itertools

from history import FOREVER, MAYBE, touching
from verdict import Verdict


class DatasetRules(Verdict):
    def dataset_put(self, call):
        if call.error == "NodeUnreachable" and (
            self.h.draining(call.host, call.start, call.end)
            or not self.enough_nodes(call, call.host)
        ):
            self.at_stake["dataset_call_cause"] += 1
        else:
            self.usual_error(call, call.error, "dataset_call_cause")

    def dataset_free(self, call):
        if call.error == "NodeUnreachable" and not self.own_node_failed(call):
            self.caused(
                "dataset_call_cause",
                self.is_alone(call),
                "a free raised NodeUnreachable, though some node answered",
                call,
            )
            self.in_time(
                "dataset_in_time",
                call,
                call.end,
                self.last_onset(call, call.end, self.h.hosts),
                "the other nodes",
            )
        else:
            self.usual_error(call, call.error, "dataset_call_cause")

    def dataset_open(self, call):
        thing, out = self.things[call.objs[0]], call.out[0]
        if out == "ObjectFreed":
            self.expect(
                "freed_cause",
                thing.free_began <= call.end,
                f"ObjectFreed for the dataset {thing.id}, which nobody had freed",
                call,
            )
        elif out == "ObjectLost":
            if thing.free_began > call.end:
                why = self.why_not_lost(call, thing, call.host)
                self.caused(
                    "dataset_lasts",
                    not why,
                    f"ObjectLost for the dataset {self.describe(thing)}, {why}",
                    call,
                    self.fate(call, thing),
                )
            self.in_time(
                "dataset_in_time",
                call,
                call.end,
                self.last_onset(call, call.end, self.h.hosts),
                "its last holder",
            )
        elif out == "ObjectCorrupt":
            self.expect(
                "corrupt_cause",
                self.may_be_corrupt(call, thing),
                f"nothing had damaged the dataset {thing.id}",
                call,
            )
        elif isinstance(out, str):
            self.usual_error(call, out, "dataset_call_cause")
        else:
            self.expect(
                "dataset_bytes",
                out == thing.crc,
                f"the files of {thing.id} differ from those that were put",
                call,
            )
            self.at_stake["dataset_lasts"] += bool(
                touching(self.h.trouble(), thing.put.start, call.end)
            )
        self.dataset_gone(call, thing, isinstance(out, int), "was opened")

    def dataset_gone(self, call, thing, present, what):
        """A free takes effect at once where it is heard, and elsewhere within 3 T of the return of
        all nodes.
        """
        h = self.h
        for free in thing.frees[:1]:
            heard = [
                host
                for host in h.hosts
                if not touching(h.trouble(free.host, host), free.start - self.T, free.end + self.T)
            ]
            if free.end + self.T < call.start and (
                len(heard) == len(h.hosts)
                or (free.end + 3 * self.T < call.start and self.calm(call, timeouts=3))
            ):
                remembering = [
                    host for host in [*heard, free.host] if not h.stops(host, free.start, call.end)
                ]
                promised = (
                    len(heard) == len(h.hosts)
                    or free.host in remembering
                    or len(set(remembering)) > len(h.hosts) - 4
                )
                text = (
                    f"the dataset {thing.id} {what} though node {free.host} freed it at "
                    f"{free.end - h.zero:.3f}"
                )
                self.expect("dataset_gone", not present, text, call, note=not promised)

    def ls(self, call):
        h = self.h
        if self.listing_failed(call, 1):
            return
        calm = self.calm(call)
        for thing in self.things.values() if calm else map(self.things.get, call.listed):
            if thing.put.op != "dataset_put" or (thing.put.end or FOREVER) > call.start - self.T:
                continue
            primaries, cached = call.listed.get(thing.id, ([], []))

            def text(thing=thing, primaries=primaries, cached=cached):
                return (
                    f"the dataset {self.describe(thing)} has primaries {primaries} and cache "
                    f"{cached}"
                )

            self.dataset_gone(
                call, thing, thing.id in call.listed, f"is still on {primaries + cached}"
            )
            if not calm or not thing.put.out or thing.free_began <= call.end:
                continue
            if thing.put.error:
                excused = h.own_life(thing.put).t[2] <= thing.put.end or h.closing(thing.put)
                self.expect(
                    "failed_put_leaves_nothing",
                    thing.id not in call.listed,
                    lambda thing=thing, text=text: (
                        f"its put raised {thing.put.error}, but {text()}"
                    ),
                    thing.put,
                    tag="dataset",
                    note=excused,
                )
            elif thing.id in call.listed:
                self.expect("dataset_repaired", len(primaries) >= thing.copies, text, call)
            else:
                self.expect(
                    "dataset_lasts",
                    not self.why_not_lost(call, thing, call.host),
                    text,
                    call,
                    tag="not listed",
                )

    def path_open(self, call):
        versions = self.h.events["master"]
        first = max(0, bisect.bisect(versions, call.start, key=lambda version: version.t[1]) - 1)
        current = [version for version in versions[first:] if version.t[0] <= call.end]
        if not call.error:
            self.expect(
                "path_current",
                call.out[0] in [v.crc for v in current],
                "the files were no version that the master had during the call",
                call,
            )
        if call.error == "NodeUnreachable":
            self.usual_error(call, call.error, "path_opens")
        elif len(current) == 1:
            self.expect(
                "path_opens",
                not call.error,
                f"opening an unchanging path raised {call.error}",
                call,
            )

    def master_reads(self):
        h, first = self.h, {}
        versions = h.events["master"]
        ends = {version.crc: after.t[0] for version, after in itertools.pairwise(versions)}
        sizes = {version.crc: (version.t[1], version.size) for version in versions}
        for call in h.calls:
            if call.op == "path_open" and not call.error and call.out and call.out[0] in sizes:
                crc = call.out[0]
                if (
                    call.bytes_read >= sizes[crc][1]
                    and sizes[crc][0] < call.start
                    and call.end < min(ends.get(crc, FOREVER), h.roomy_until)
                ):
                    other = first.setdefault(crc, call)
                    faults = (
                        h.trouble()
                        + h.spans("freeze_worker", MAYBE)
                        + [tuple(w.t[2:]) for w in h.events["worker"]]
                    )
                    if not touching(faults, other.start - self.T, call.end):
                        self.expect(
                            "path_read_once",
                            other is call,
                            f"{other.id} had already read this version",
                            call,
                            stall=self.T / 20,
                            window=(other.start, call.end),
                        )
