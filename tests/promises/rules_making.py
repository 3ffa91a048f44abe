"""The rules for puts and scatters."""

from history import MAYBE, touching
from verdict import JOB_ENDED, Verdict

STALL_LASTS = 10  # Seconds, whatever the timeout (docs/failures.md).


class MakingRules(Verdict):
    def may_open_a_share(self, call) -> bool:
        """Only such a put needs the catalog. A share stays open for T after its last put, unless
        its node has seemed dead to others. Detached objects have a share for each number of copies.
        """
        h, since = self.h, call.start - 0.8 * self.T
        if not (call.job or call.detached):
            return False
        if any(call.host in h.taken_for_down(a, since - self.T, call.end) for a in h.hosts):
            return True
        return not any(
            other.job == call.job
            and (other.copies or 1) == (call.copies or 1)
            and since < other.end < call.start
            and h.own_life(other) is h.own_life(call)
            for other in self.saves[call.host]
        )

    def make(self, call):
        h, homes = self.h, {}
        for uid, error in zip(call.objs, call.out, strict=False):
            thing = self.things[uid]
            homes.setdefault(thing.home, set()).add(error)
            if error is None and call.op == "scatter":
                self.placed(call, thing)
            elif error == "NodeUnreachable":
                is_silent = h.seems_dead(call, thing.home)
                cause = (
                    self.own_node_failed(call)
                    or self.was_in_last_step(call)
                    or (is_silent and not (thing.job and self.was_a_member(thing.home, call)))
                    or (self.may_open_a_share(call) and self.blames_the_catalog(call))
                    or not self.enough_nodes(call, call.host if is_silent else thing.home)
                )
                # A job's put passes over a draining node, even its own.
                refusing = [thing.home] * (call.op == "scatter" and not thing.job)
                refusing += [call.host] * (not thing.job)
                cause = cause or any(h.draining(host, call.start, call.end) for host in refusing)
                self.caused(
                    "unreachable_cause",
                    cause,
                    lambda thing=thing: (
                        f"NodeUnreachable for {self.describe(thing)}, whose nodes answered"
                    ),
                    call,
                )
            elif error == "ObjectCorrupt":
                self.expect(
                    "corrupt_cause",
                    self.may_be_corrupt(call, thing),
                    f"ObjectCorrupt for {uid}, which nothing had damaged",
                    call,
                )
            elif error == "ObjectFreed" and call.job:
                text = f"{call.op} raised ObjectFreed, though nothing had ended its job"
                self.expect("freed_cause", thing.free_began <= call.end, text, call)
            elif error and not (call.job and error == JOB_ENDED):
                self.usual_error(call, error)
        if call.job:
            self.put_into_job(call)
        if "needs the catalog" in (call.messages or {}).get("NodeUnreachable", ""):
            self.catalog_in_time(call)
        for home, errors in homes.items():
            self.refuses_primaries(call, {call.host, home}, None in errors)
        if call.op == "scatter" and (call.copies or 1) == 1 and call.error == "NodeUnreachable":
            self.scatter_in_time(call, homes)
        elif (call.copies or 1) > 1 and call.end - call.start > self.T and call.end < h.roomy_until:
            self.copies_in_time(call, homes)

    def was_a_member(self, host, call) -> bool:
        """A scatter passes over only members. Any other name may be a mistake (3c)."""
        return self.h.joined(self.h.lives[host][0]) < call.start

    def placed(self, call, thing):
        """Only a job's scatter passes a node over, and only one that is in trouble or drains."""
        h, since = self.h, call.start - 2 * self.T
        chokes = h.spans("choke", MAYBE, call.host) + h.spans("choke", MAYBE, thing.named)
        holds = thing.home == thing.named or (
            thing.job
            and (
                touching(h.trouble(call.host, thing.named), since, call.end)
                or touching(h.hindrances(thing.named), since, call.end)
                or touching(chokes, call.start - STALL_LASTS, call.end)
                or h.draining(thing.named, since, call.end)
                or h.removals(thing.named, since, call.end)
            )
        )
        text = f"{thing.id} is on node {thing.home}, though node {thing.named} was named and sound"
        window = (call.start - self.T / 2, call.end)
        self.expect("home_named", holds, text, call, stall=self.T / 40, window=window)

    def copies_in_time(self, call, homes):
        """Promise 6a: each silent node can cost one timeout, and the loss of a home one more."""
        h, sources = self.h, {call.host, *homes}
        silent = sum(
            max(len(touching(h.trouble(a, b), call.start, call.end)) for a in sources)
            for b in h.hosts
        )
        if self.may_open_a_share(call):
            silent += len(touching(h.catalog_silence(call.host), call.start, call.end))
        idle = h.idle(call.host, h.hosts, call.start, call.end) - h.paused(call)
        text = (
            f"with {silent} spells of trouble, making copies left the links idle for "
            f"{idle / self.T:.2f} T"
        )
        self.expect(
            "copies_in_time",
            idle <= (silent + 1) * self.T,
            text,
            call,
            stall=idle - (silent + 0.5) * self.T,
        )

    def scatter_in_time(self, call, homes):
        h = self.h
        failed = [
            home for home, errors in homes.items() if errors != {None} and h.seems_dead(call, home)
        ]
        sound = [
            home for home in homes if home not in failed
        ]  # One that is draining may say so after the transfer.
        if not failed or self.own_node_failed(call):
            return
        failure = max(self.failure_of_node(call, home) for home in failed)
        # A destination that was silent for a while must be waited for.
        returns = [
            end
            for home in sound
            for _, end in touching(h.trouble(call.host, home), call.start, call.end)
        ]
        failure = max([failure] + [min(end, call.end) - self.T / 2 for end in returns])
        ample = (
            call.end < h.roomy_until
            and h.idle(call.host, sound, call.start, call.end) >= self.T / 2
        )
        self.in_time(
            "scatter_in_time",
            call,
            call.end,
            failure,
            f"nodes {failed}",
            note=bool(sound) and not ample,
        )
