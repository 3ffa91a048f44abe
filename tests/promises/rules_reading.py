"""The rules for gets, streams, frees and questions about where an object is."""

from history import FOREVER, MAYBE, SURELY, Record, merged, touching
from verdict import Verdict

ONE_BLOCK = 256 << 10


class ReadingRules(Verdict):
    def read(self, call):
        h, failures = self.h, {}
        slow = call.end - call.start > self.T / 4
        for place, (uid, out) in enumerate(zip(call.objs, call.out, strict=False)):
            thing = self.things[uid]
            end = (call.times and call.times[place]) or call.end
            if out == "NotYielded":
                self.expect("complete_results", call.error, f"the stream never yielded {uid}", call)
            elif out == "ObjectLost" and self.is_cut_off_from_a_free(call, thing):
                text = f"ObjectLost for {self.describe(thing)}, which was freed"
                self.expect("gone_after_free", False, text, call, tag="cut off", note=True)
            elif isinstance(out, str):
                self.read_error(call, thing, out)
                self.still_there(call, thing, out, end)
            else:
                if out is not None:
                    # Only a bit that flips after the read has checked it is beyond any store. A
                    # read that opts out of the check may also see earlier damage on its own node.
                    since = 0 if call.verify is False else call.start
                    crc = thing.crc if call.offset is None else call.crc
                    crc = call.crcs[place] if call.crcs else crc
                    excused = out != crc and h.damaged(
                        thing, call.host, since, call.checked or call.end
                    )
                    self.expect(
                        "right_bytes",
                        out == crc or excused,
                        lambda thing=thing: f"wrong bytes for {self.describe(thing)}",
                        call,
                    )
                self.still_there(call, thing, None, end)
            if slow and out != "NotYielded":
                failures[place] = self.failure_of_object(call, thing, out, end)
                if call.op != "get_many":
                    self.in_time(failures[place][0], call, end, *failures[place][1:])
                    self.late_across_faults(call, thing, out, end)
        if call.op == "stream":
            self.usual_error(call, call.error)
        if call.op == "adopt":
            self.refuses_primaries(call, {call.host}, not call.error)
        if slow and call.op == "get_many":
            self.gather_in_time(call, failures)

    def is_cut_off_from_a_free(self, call, thing) -> bool:
        """A free is known to the catalog and to the object's steward. To a reader that reaches
        neither, the object is lost.
        """
        h, founder = self.h, thing.put.host
        if not (thing.job and thing.free_began <= call.end):
            return False
        away = h.catalog_silence(call.host, SURELY)
        is_away = any(start <= call.start and call.end <= end for start, end in away)
        return (is_away or h.catalog_seems_dead(call)) and (
            bool(h.stops(founder, thing.put.start, call.end)) or h.seems_dead(call, founder)
        )

    def read_error(self, call, thing, error):
        h = self.h

        def text(why):
            return lambda: f"{error} for {self.describe(thing)}, {why}"

        if error == "OwnerDied":
            self.caused(
                "owner_died_cause",
                self.owner_failed(call, thing, call.host),
                text("which is a job's" if thing.job else "whose owner answered"),
                call,
            )
            if call.op == "get":
                self.fails_at_once(call, thing)
        elif error == "ObjectFreed":
            self.expect(
                "freed_cause", thing.free_began <= call.end, text("which nobody had freed"), call
            )
        elif error in ("ObjectLost", "ObjectCorrupt"):
            why = self.why_not_lost(call, thing, call.host)
            if error == "ObjectLost":
                self.caused("lost_cause", not why, text(why), call, self.fate(call, thing))
            elif not touching(h.spans("damage", MAYBE), call.start - self.T, call.end):
                why = why or (
                    "" if self.may_be_corrupt(call, thing) else "which nothing had damaged"
                )
                self.caused("corrupt_cause", not why, text(why), call)
        elif not (
            call.op == "adopt"
            and error == "NodeUnreachable"
            and h.draining(call.host, call.start, call.end)
        ):
            self.usual_error(call, error)

    def still_there(self, call, thing, error, end):
        """Promise 3b: a late get must give neither bytes nor ObjectLost."""
        h, refused = self.h, error not in (None, "ObjectLost", "ObjectCorrupt")

        def text(what):
            return lambda: f"{self.describe(thing)} gave {error or 'its bytes'} over T after {what}"

        if thing.job:
            for free in thing.frees[:1]:
                if error and free in thing.job.ends and self.may_have_died_out(thing, free.end):
                    continue  # A ref does not name its job, so nobody need know what it was in.
                hosts = {call.host, *self.possible_holders(call, thing, end)}
                if self.has_spread(call, free, hosts):
                    what = f"its free or its job's end at {free.end - h.zero:.3f}"
                    self.expect("gone_after_free", refused, text(what), call)
        # A free that found the owner ended proves nothing.
        elif call.start > thing.free_returned + self.T and thing.free_returned < h.owner_end(
            thing, 2
        ):
            self.expect("gone_after_free", refused, text("its free returned"), call)
        elif call.start > h.owner_end(thing, 3) + self.T:
            self.expect("gone_after_owner", refused, text("its owner ended"), call)
        elif self.owner_isolated(thing, call.host, call.start - self.T, end):
            self.expect("gone_after_owner", refused, text("its owner fell silent"), call)

    def owner_isolated(self, thing, reader, start, end) -> bool:
        """Could no sign of the owner's life reach the reader, even through other nodes?"""
        h, origin = self.h, thing.put.host

        def throughout(spans):
            return any(a <= start and end <= b for a, b in spans)

        if throughout(h.frozen(thing.worker, SURELY)) or (
            origin != reader and throughout(h.spans("freeze_node", SURELY, origin))
        ):
            return True

        def cut(a, b):
            return throughout(h.cut(a, b, SURELY)) or throughout(h.cut(b, a, SURELY))

        if not cut(origin, reader):
            return False
        reached = [origin]
        for a in reached:
            reached += [b for b in h.hosts if b not in reached and not cut(a, b)]
        return reader not in reached

    def may_have_died_out(self, thing, when) -> bool:
        if self.sure_holders(Record(start=when, end=when + self.T), thing):
            return False
        stops = [
            life for host in self.h.hosts for life in self.h.stops(host, thing.put.start, when)
        ]
        return sum(life.how != "drained" for life in stops) >= thing.copies

    def possible_holders(self, call, thing, end) -> set:
        h = self.h
        if self.may_have_moved(thing, end):
            return set(h.hosts)
        others = {host for host, other in thing.touched if other.start < end and host != call.host}
        return others | {thing.home} | ({thing.put.host} if thing.put.op == "scatter" else set())

    def may_have_moved(self, thing, end) -> bool:
        return thing.copies > 1 or self.h.draining(thing.home, thing.put.start, end)

    def failure_of_object(self, call, thing, out, end) -> tuple:
        """The rule, the time from which the call had one timeout to report on this object, and what
        failed.
        """
        h, owner = self.h, thing.put.host
        if thing.job and not isinstance(out, str):
            return "lost_in_time", FOREVER, ""
        if not isinstance(
            out, str
        ):  # The owner may be vouched for through other nodes, so only its own state counts.
            failure = h.failure(call, h.path(owner, owner, thing.worker, h.owner_end(thing, 3)))
            return (
                "owner_in_time",
                failure if failure < end else FOREVER,
                f"the owner of {thing.id}",
            )
        if out not in ("OwnerDied", "ObjectLost", "ObjectFreed", "ObjectCorrupt"):
            return "owner_in_time", FOREVER, ""
        owner_failure = h.failure(call, h.owner_path(thing, call.host))
        owner_trouble = touching(h.trouble(call.host, owner, thing.worker), call.start, end)
        if thing.job:
            owner_failure, owner_trouble = FOREVER, []
        # The owner has to be there to give its word, so the time runs from its return.
        owner_back = max([call.start] + [min(stop, end) for _, stop in owner_trouble])
        moved, holders = self.may_have_moved(thing, end), self.possible_holders(call, thing, end)
        others = {host for host, other in thing.touched if other.start < end and host != call.host}
        lost = FOREVER
        if out == "OwnerDied":
            ended = h.owner_end(thing, 3) if h.owner_end(thing, 2) < end else 0
            owner_failure = min(
                owner_failure, max(ended, self.last_onset(call, end, [owner], thing.worker))
            )
        elif out == "ObjectFreed":
            lost = max(owner_back, min(thing.free_returned, end))
        elif not h.damaged(thing, None, end=end):
            lost = max(owner_back, self.last_onset(call, end, holders))
            # Others may have blocks to give, whenever they can be reached.
            if thing.size > ONE_BLOCK and others:
                lost = self.last_block(call, thing, holders, lost, end)
        if not moved and not others - {thing.home} and call.host != thing.home:
            sole = h.failure(
                call, h.path(call.host, thing.home, gone=h.life_at(thing.home, thing.put.end).t[3])
            )
            if not touching(owner_trouble, call.start, sole + 0.3 * self.T) and (
                thing.put.op != "scatter" or thing.put.end < call.start - self.T
            ):
                lost = min(lost, sole)
        if lost < owner_failure:
            return "lost_in_time", lost, f"the copies of {self.describe(thing)}"
        return "owner_in_time", owner_failure, f"the owner of {self.describe(thing)}"

    def last_block(self, call, thing, holders, lost, end) -> float:
        """When the last block that partial holders could give would have arrived."""
        h = self.h
        back = [
            min(stop, end)
            for host in holders
            for _, stop in touching(h.trouble(call.host, host), call.start, end)
            if stop < end
        ]
        return (
            max(
                [
                    lost,
                    *back,
                    *(other.start for _, other in thing.touched if other.start < end),
                ]
            )
            + 4 * thing.size / self.rate
        )

    def late_across_faults(self, call, thing, out, end):
        """A note: the owner was never reachable for as long as a tick, though one answer may have
        slipped through.
        """
        if out == "OwnerDied":
            spans = [span for stage in self.h.owner_path(thing, call.host) for span in stage]
            for start, _ in touching(merged((a, b + self.T / 20) for a, b in spans), end, end):
                self.in_time(
                    "owner_in_time",
                    call,
                    end,
                    max(start, call.start),
                    "the owner",
                    tag="across faults",
                    note=True,
                )

    def gather_in_time(self, call, failures):
        h = self.h
        arrived = [place for place, out in enumerate(call.out) if not isinstance(out, str)]
        failed = [failures[place] for place in failures if place not in arrived]
        if not failed:
            return
        rule, failure, what = max(failed, key=lambda entry: entry[1])
        if not arrived:
            return self.in_time(rule, call, call.end, failure, what)
        # Sound objects may still be arriving, or waiting for an owner that was silent for a while.
        here = min(
            [when for when, missing in call.polls or [] if not set(missing) & set(arrived)],
            default=FOREVER,
        )
        owners = {
            (thing.put.host, thing.worker)
            for thing in (self.things[call.objs[place]] for place in arrived)
        }
        back = [
            min(end, call.end)
            for owner in owners
            for _, end in touching(h.trouble(call.host, *owner), call.start, call.end)
        ]
        self.in_time(
            "gather_in_time",
            call,
            call.end,
            max(failure, here - 0.75 * self.T, max(back, default=0) - self.T / 2),
            what,
        )
        if not back:
            self.in_time(
                "gather_in_time",
                call,
                call.end,
                failure,
                what,
                tag="sound objects were still arriving",
                note=True,
            )

    def free(self, call):
        if call.error == "OwnerDied":
            things = [self.things[uid] for uid in call.objs if not self.things[uid].job]
            silent = any(self.h.seems_dead(call, thing.put.host, thing.worker) for thing in things)
            self.caused(
                "owner_died_cause",
                silent,
                "free raised OwnerDied, though no owner was silent",
                call,
            )
        elif all(self.things[uid].job for uid in call.objs):
            self.catalog_call(call)
        elif not (any(self.things[uid].job for uid in call.objs) and self.blames_the_catalog(call)):
            self.usual_error(call, call.error)

    def accept(self, call):
        self.catalog_call(call)

    def contains(self, call):
        if call.error not in (None, "Timeout", "NodeUnreachable"):
            self.usual_error(call, call.error)
        elif call.leftover and not call.error:
            self.leftover(call)
        elif call.named and not call.error:
            thing = self.things[call.objs[0]]
            if min(
                thing.free_began, self.h.owner_end(thing, 2)
            ) > call.end and call.host in self.sure_holders(call, thing):
                self.expect(
                    "kept",
                    call.out[0],
                    lambda: f"node {call.host} no longer has {self.describe(thing)}",
                    call,
                )

    def is_suspect(self, call, thing, host) -> bool:
        """An heir does not wait for a holder that has been silent for as little as T/5."""
        spans = touching(self.h.silence(call.host, host), call.start, call.end)
        return self.may_ask_an_heir(call, thing) and any(
            thing.put.start < start <= call.end - self.T / 5 for start, _ in spans
        )

    def may_have_taken(self, thing, host) -> bool:
        """A node that was dead or frozen for all of a put has confirmed no copy."""
        away = self.h.down(host, SURELY) + self.h.spans("freeze_node", SURELY, host)
        return not any(start <= thing.put.start and thing.put.end <= end for start, end in away)

    def locations(self, call):
        h, thing = self.h, self.things[call.objs[0]]
        if call.error == "NodeUnreachable" and not thing.worker:
            return self.listing_failed(call, self.may_miss_a_holder(call, thing))
        if call.error:
            return self.read_error(call, thing, call.error)
        if min(thing.free_began, h.owner_end(thing, 2)) <= call.end or h.damaged(thing, None):
            return
        named, owner = set(call.holders), thing.put.host

        def text():
            return f"locations named {call.holders} for {self.describe(thing)}"

        since_put = Record(start=thing.put.start, end=call.end)
        answering = h.hosts if self.may_ask_an_heir(call, thing) else [owner]
        if thing.copies > 1:
            failed = [
                host
                for host in h.hosts
                if host not in named
                and self.may_have_taken(thing, host)
                and (
                    any(h.seems_dead(since_put, host, a=a) for a in answering)
                    or h.draining(host, thing.put.start, call.end)
                    or self.is_suspect(call, thing, host)
                )
            ]
            if call.start < thing.put.end + self.T:
                self.expect(
                    "copies_made",
                    len(named) + len(failed) >= thing.copies,
                    text,
                    call,
                    stall=0.2 * self.T,
                    window=(thing.put.start, call.end),
                )
        if racks := h.settings["racks"]:
            faults = merged(h.trouble() + h.spans("drain", MAYBE))
            if (
                thing.copies > 1
                and call.end < h.roomy_until
                and not touching(faults, thing.put.start - 2 * self.T, call.end)
            ):
                self.expect(
                    "racks_differ",
                    len({host % racks for host in named}) >= min(racks, thing.copies),
                    text,
                    call,
                )
        self.copies_repaired(call, thing, text)

    def may_miss_a_holder(self, call, thing) -> bool:
        """A member that is long dead still counts here, if it may have had the last copy."""
        h = self.h
        dead = [b for b in h.hosts if touching(h.down(b, MAYBE), call.start, call.end)]
        if thing.copies == 1 or len(dead) != 1:
            return bool(dead)
        died = max(start for start, _ in h.down(*dead, MAYBE) if start <= call.end)
        others = [span for b in h.hosts if b not in dead for span in h.down(b, MAYBE)]
        return bool(touching([*others, *h.hindrances()], died - 2 * self.T, call.end))

    def may_ask_an_heir(self, call, thing) -> bool:
        h, founder, since = self.h, thing.put.host, thing.put.start - 2 * self.T
        away = h.trouble(call.host, founder) + h.spans("removal", MAYBE, founder)
        return bool(
            thing.job and (touching(away, since, call.end) or h.draining(founder, since, call.end))
        )

    def copies_repaired(self, call, thing, text):
        named, owner = set(call.holders), thing.put.host
        looks = [
            look
            for look in self.looks[call.who, thing.id]
            if call.end < look.start < call.end + self.T / 4
        ][: len(named)]
        if (
            thing.copies > 1
            and len(looks) == len(named)
            and not any(look.error for look in looks)
            and self.calm(call, thing)
        ):
            real = {look.host for look in looks if look.out[0]}
            if real or self.why_not_lost(call, thing, owner):
                self.expect(
                    "copies_repaired",
                    len(real) >= thing.copies,
                    lambda: f"{text()}, and {sorted(real)} had it",
                    call,
                )
