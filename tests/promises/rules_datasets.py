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
            or self.blames_the_catalog(call)
        ):
            self.at_stake["dataset_call_cause"] += 1
        else:
            self.usual_error(call, call.error, "dataset_call_cause")

    def dataset_free(self, call):
        self.catalog_call(call)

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
        for free in thing.frees[:1]:
            if self.has_spread(call, free, self.h.hosts):
                text = (
                    f"the dataset {thing.id} {what} though node {free.host} freed it at "
                    f"{free.end - self.h.zero:.3f}"
                )
                self.expect("dataset_gone", not present, text, call)

    def ls(self, call):
        h = self.h
        if call.error == "ObjectLost":
            self.lost_list(call, h.jobs[None])
        elif self.listing_failed(call):
            return
        calm = self.settled(call)
        for thing in self.datasets:
            if (thing.put.end or FOREVER) > call.start:
                continue
            if (
                not (call.error or thing.put.error)
                and thing.put.out
                and thing.free_began > call.end
            ):
                text = f"a whole list lacks the dataset {thing.id}"
                self.expect("refs_complete", thing.id in call.listed, text, call, tag="ls")
            if thing.put.end > call.start - self.T:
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
